package knownissue

import (
	"errors"
	"testing"
)

type failureRecorder struct {
	testing.TB
	hasFailed bool
}

func (r *failureRecorder) Error(...any) { r.hasFailed = true }

func TestOnlyAViolationPasses(t *testing.T) {
	for _, violation := range []error{nil, errors.New("the balance is 2, expected 1")} {
		recorder := &failureRecorder{TB: t}
		ExpectFailure(recorder, violation)
		if expected := violation == nil; recorder.hasFailed != expected {
			t.Errorf("with violation %v, hasFailed is %t, expected %t", violation, recorder.hasFailed, expected)
		}
	}
}
