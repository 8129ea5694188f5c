package gateway

import (
	"context"
	"sync/atomic"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/codec"
)

const (
	// maxRoutingClientCount bounds the clients of a cluster that route. Each of them has a connection to every node that leads a shard.
	maxRoutingClientCount = 10_000
	// A stream keeps its permit until its node has permitRetentionFactor times its share of those clients, which covers the loss of a rack.
	permitRetentionFactor = 2
)

// emptyRoutesResponse names no leader, so its receiver closes its direct links and sends every call to its home node.
var emptyRoutesResponse = codec.AppendProto(nil, &meridianv1.Response{Routes: &meridianv1.Routes{}})

// routingPermits keeps the connections of a cluster from growing with its clients times its nodes. It is safe for concurrent use.
//
// A stream gets the routes only with a permit, which a node gives while it is the home of at most its share of maxRoutingClientCount
// clients. The holders are among those, so that share bounds them too. The number of all connections would not do: clients that
// start together would pass a threshold on it before any of them had dialed. See journal/design/many-instances.md.
type routingPermits struct {
	// homeStreamCount counts the streams that have sent a session call or asked for a permit, which direct links never do.
	homeStreamCount atomic.Int64
}

// routingState is the part of an exchange, under its mutex, that belongs to routingPermits.
type routingState struct {
	// isRouted is set once the caller has sent GetRoutes, and so understands ResponseBatch.is_busy.
	isRouted                       bool
	isHomeStream, hasRoutingPermit bool
	// announcedFailoverTimeout is the latest ResponseBatch.min_failover_timeout_ms of a home stream.
	announcedFailoverTimeout time.Duration
}

// countHomeStream adds e to homeStreamCount until it ends, unless it is counted or is a unary call. The caller holds its mutex.
func (e *exchange) countHomeStream() {
	if count := &e.gateway.routingPermits.homeStreamCount; !e.isHomeStream && e.cancel != nil {
		e.isHomeStream = true
		count.Add(1)
		context.AfterFunc(e.ctx, func() { count.Add(-1) })
	}
}

// shouldPermitRouting decides on a home stream. Direct links take at most half of the node's connections.
func (g *Gateway) shouldPermitRouting(hasPermit bool) bool {
	nodeCount := max(1, g.options.GetNodeCount())
	share := (min(maxRoutingClientCount, computeConnectionLimit()/2) + nodeCount - 1) / nodeCount
	if hasPermit {
		share *= permitRetentionFactor
	}
	return g.routingPermits.homeStreamCount.Load() <= int64(share)
}

// answerRoutes answers a GetRoutes.
func (e *exchange) answerRoutes(tag, knownDigest uint64) {
	response := e.gateway.options.GetRoutes(knownDigest)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	// A direct link sends one GetRoutes, with the digest from its home node.
	if knownDigest == 0 || e.isRouted {
		e.countHomeStream()
	}
	if e.isRouted = true; e.isHomeStream {
		if e.hasRoutingPermit = e.gateway.shouldPermitRouting(e.hasRoutingPermit); !e.hasRoutingPermit {
			response = emptyRoutesResponse
		}
	}
	e.appendResponse(tag, response)
}
