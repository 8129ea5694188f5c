package node

import (
	"context"
	"time"
)

// handoverTimeout limits the part of a stop in which the node still serves. With the rest, it is below the 10 s
// after which Docker kills a container.
const handoverTimeout = 6 * time.Second

// handOver moves the node's leaders and clients to other nodes, finishes the calls that it has accepted, and spends what
// remains of handoverTimeout on checkpoints.
func (p *process) handOver() {
	startTime := time.Now()
	p.logger.Info("node is stopping; it first hands over its leaders and clients")
	ctx, cancel := context.WithTimeout(context.Background(), handoverTimeout)
	defer cancel()
	_, _ = awaitResult(ctx, func(done func(struct{}, error)) {
		// In this order, every status that follows a failed health check has the node as stopping.
		p.core.Agent().HandOverLeaderships(func() { done(struct{}{}, nil) })
		p.gateway.SendClientsAway(ctx)
	})
	p.gateway.FinishCalls()
	p.logger.Info("handover finished", "duration", time.Since(startTime))
	p.saveStopCheckpoints(startTime.Add(handoverTimeout))
}
