package gateway

import (
	"crypto/tls"
	"sync/atomic"
	"testing"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/server/admission"
)

func TestStreamOverTheResponseBudgetIsNotRead(t *testing.T) {
	budgets := admission.DefaultBudgets
	budgets[admission.PoolResponses] = 5 * flushOutputBytes
	clock := platform.NewSystem(nil)
	g := &Gateway{admission: admission.NewController(admission.Options{GetTime: clock.MonotonicTime, ProcessorCount: 1, Budgets: budgets})}
	e := &exchange{}
	g.initializeExchange(t.Context(), e, newWriteSignal())
	for _, expected := range []bool{false, true} {
		if e.refuseRequest(1, make([]byte, flushOutputBytes)); e.isOutputFull() != expected {
			t.Errorf("isOutputFull is %t with %d unread bytes, expected %t", !expected, len(e.output), expected)
		}
	}
}

func TestStreamIsNotUnreadWhileALargeBatchAdvances(t *testing.T) {
	g := New(Options{Runtime: constantClock{}, TLS: &tls.Config{MinVersion: tls.VersionTLS13}})
	t.Cleanup(g.Close)
	var writtenBytes atomic.Int64
	e := &exchange{cancel: func(error) {}, countProgress: writtenBytes.Load}
	g.initializeExchange(t.Context(), e, newWriteSignal())
	e.isOutputWatched = true // Only the test checks the stream.
	e.refuseRequest(1, make([]byte, 1<<20))
	writtenBytes.Add(1)
	if unreadBytes := e.checkOutput(maxUnreadTime); unreadBytes != 0 {
		t.Errorf("%d bytes are unread after progress, expected 0", unreadBytes)
	}
	if e.checkOutput(2*maxUnreadTime) == 0 {
		t.Errorf("no bytes are unread after %v without progress", maxUnreadTime)
	}
}
