package conformance

import (
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

func TestBuildersAgreeWithThoseOfTheGoSDK(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		built := startDriver(t, tested).runCommand(message{Name: "build_requests"}).Requests
		for name, encoded := range buildRequests() {
			if actual, expected := decodeProto[meridianv1.Request](built[name]), decodeProto[meridianv1.Request](encoded); !actual.EqualVT(expected) {
				t.Errorf("request %s is {%v}, expected {%v}", name, actual, expected)
			}
		}
	})
}
