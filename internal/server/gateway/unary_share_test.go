package gateway

import (
	"testing"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
)

func TestUnaryCallsHaveAShareWhileStreamsFillTheLimit(t *testing.T) {
	const expectedCount = 8
	g := &Gateway{options: Options{Budgets: DefaultBudgets, Runtime: platform.NewSystem(nil)}, limiter: newLoadLimiter(minLimitBytes, 1)}
	g.usage[routing.ClassInteractive].Store(minLimitBytes)
	e := g.makeExchange(t.Context(), newWriteSignal(), false)
	for round := range 2 {
		request := pendingRequest{class: routing.ClassInteractive, cost: minLimitBytes / 4 / expectedCount, batchIndex: e.openBatch(0, false)}
		var tokens []uint64
		for range 2 * expectedCount {
			if token, refusal := e.admitRequest(request); refusal == nil {
				tokens = append(tokens, token)
			}
		}
		if len(tokens) != expectedCount {
			t.Fatalf("round %d: %d calls were admitted, expected %d", round, len(tokens), expectedCount)
		}
		for _, token := range tokens {
			e.DeliverReply(token, routing.StatusAnswered, nil)
		}
	}
}
