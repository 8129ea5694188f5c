package gateway

import (
	"context"
	"sync/atomic"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/codec"
)

// maxRoutingClientCount bounds the clients of a cluster that route. Each of them has a connection to every node that leads a shard.
const maxRoutingClientCount = 5000

// emptyRoutesResponse names no leader, so its receiver closes its direct links and sends every call to its home node.
var emptyRoutesResponse = codec.AppendProto(nil, &meridianv1.Response{Routes: &meridianv1.Routes{}})

// routingPermits keeps the connections of a cluster from growing with its clients times its nodes. It is safe for concurrent use.
//
// A stream gets the routes only while it holds a permit of its node, and each node has an equal share of the permits. A
// threshold on the node's connections alone would not do: all clients that start together would pass it before any of them had
// dialed. See journal/many-instances.md.
type routingPermits struct {
	heldCount atomic.Int64
}

// tryAcquire takes one of permitCount permits until ctx ends.
func (p *routingPermits) tryAcquire(ctx context.Context, permitCount int) bool {
	if p.heldCount.Add(1) > int64(permitCount) {
		p.heldCount.Add(-1)
		return false
	}
	context.AfterFunc(ctx, func() { p.heldCount.Add(-1) })
	return true
}

// countRoutingPermits returns the node's share of the permits. It is 0 on a node that has more connections than direct links
// may take: half of its limit stays for the clients' first connections.
func (g *Gateway) countRoutingPermits() int {
	clientCount := min(maxRoutingClientCount, computeConnectionLimit()/2)
	if g.counters.connectionCount.Load() > int64(clientCount) {
		return 0
	}
	nodeCount := max(1, g.options.GetNodeCount())
	return (clientCount + nodeCount - 1) / nodeCount
}

// answerRoutes answers a GetRoutes.
func (e *exchange) answerRoutes(tag, knownDigest uint64) {
	g, response := e.gateway, e.gateway.options.GetRoutes(knownDigest)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	// A direct link sends one GetRoutes, with the digest from its home node. A unary call has no stream to hold a permit.
	if needsPermit := e.cancel != nil && (knownDigest == 0 || e.isRouted); needsPermit && !e.hasRoutingPermit {
		if e.hasRoutingPermit = g.routingPermits.tryAcquire(e.ctx, g.countRoutingPermits()); !e.hasRoutingPermit {
			response = emptyRoutesResponse
		}
	}
	e.isRouted = true
	e.appendResponse(tag, response)
}
