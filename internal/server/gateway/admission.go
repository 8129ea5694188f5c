package gateway

import (
	"sync/atomic"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
)

// The cost of a request in flight is its encoded size plus an estimate of the memory that tracks it.
const (
	commandOverheadBytes = 512
	queryOverheadBytes   = 8 << 10
	scanOverheadBytes    = 256 << 10
	// bulkActionBytes is the encoded size from which an action is bulk work.
	bulkActionBytes = 16 << 10
)

// Budgets bounds the cost of the requests in flight, for each admission class. No class can use the
// budget of another, so a flood of actions never delays a session renewal.
type Budgets struct {
	// For interactive requests, loadLimiter chooses a limit of at most NodeBytes.
	ConnectionBytes, NodeBytes [routing.ClassCount]int64
}

// DefaultBudgets are the budgets that docs/limits.md lists.
var DefaultBudgets = Budgets{
	ConnectionBytes: [routing.ClassCount]int64{
		routing.ClassSession: 2 << 20, routing.ClassInteractive: 16 << 20, routing.ClassCheckout: 4 << 20, routing.ClassBulk: 32 << 20,
	},
	NodeBytes: [routing.ClassCount]int64{
		routing.ClassSession: 16 << 20, routing.ClassInteractive: 64 << 20, routing.ClassCheckout: 16 << 20, routing.ClassBulk: 128 << 20,
	},
}

// getNodeLimit returns the usage from which requests are refused. Those of a stream are queued before that, and
// then keep the usage at the adaptive limit. Unary calls cannot wait, so together they have a share beyond it.
func (g *Gateway) getNodeLimit(class routing.Class, isStream bool) int64 {
	const unaryShareDivisor = 4
	if class == routing.ClassInteractive && !isStream {
		if limitBytes := g.limiter.limitBytes.Load(); g.unaryBytes.Load() >= limitBytes/unaryShareDivisor {
			return limitBytes
		}
	}
	return g.options.Budgets.NodeBytes[class]
}

func (g *Gateway) updateLimits(now time.Duration) {
	g.limiter.updateLimit(now, g.usage[routing.ClassInteractive].Load())
}

// getGuaranteedShare returns the usage up to which a stream is served although the node is at nodeLimit,
// so that busy instances cannot starve the others. The shares add up to nodeLimit once more.
func (g *Gateway) getGuaranteedShare(nodeLimit int64) int64 {
	return nodeLimit / max(1, g.counters.connectionCount.Load())
}

// nodeUsage is the cost of all requests in flight, for each class.
type nodeUsage [routing.ClassCount]struct {
	atomic.Int64
	_ [56]byte // One cache line for each class.
}

// classifyRequest returns the admission class and the cost of request, and whether Queries answers it.
func classifyRequest(request *meridianv1.Request, encodedBytes int) (class routing.Class, cost int64, isQuery bool) {
	class, overhead := routing.ClassInteractive, commandOverheadBytes
	switch body := request.Body.(type) {
	case *meridianv1.Request_Action:
		if body.Action.GetCheckout() != nil {
			class = routing.ClassCheckout
		} else if encodedBytes >= bulkActionBytes || body.Action.GetImportAccount() != nil {
			class = routing.ClassBulk
		}
	case *meridianv1.Request_OpenSession, *meridianv1.Request_RenewSession, *meridianv1.Request_CloseSession:
		class = routing.ClassSession
	case *meridianv1.Request_ListOrders, *meridianv1.Request_GetItem, *meridianv1.Request_ListHistory, *meridianv1.Request_GetTransaction:
		overhead, isQuery = queryOverheadBytes, true
	case *meridianv1.Request_GetProvenance:
		class, overhead, isQuery = routing.ClassBulk, scanOverheadBytes, true
	}
	return class, int64(encodedBytes + overhead), isQuery
}
