package gateway

import (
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
