package node

import (
	"context"
	"errors"
	"sync"
	"time"
)

const (
	// handoverTimeout limits the part of a stop in which the node still serves. With the rest, it is below the 10 s
	// after which Docker kills a container.
	handoverTimeout = 6 * time.Second
	// A node that has started checks its replicas at intervals that grow from minReadinessInterval to maxReadinessInterval.
	minReadinessInterval = 100 * time.Millisecond
	maxReadinessInterval = 2 * time.Second
)

var errReplicasUnchecked = errors.New("the node is starting")

// handOver moves the node's leaders and clients to other nodes, and finishes the calls that it has accepted.
func (p *process) handOver() {
	startTime := time.Now()
	p.logger.Info("node is stopping; it first hands over its leaders and clients")
	ctx, cancel := context.WithTimeout(context.Background(), handoverTimeout)
	defer cancel()
	var steps sync.WaitGroup
	steps.Go(func() { p.gateway.SendClientsAway(ctx) })
	steps.Go(func() {
		_, _ = awaitResult(ctx, func(done func(struct{}, error)) { p.core.Agent().HandOverLeaderships(func() { done(struct{}{}, nil) }) })
	})
	steps.Wait()
	p.gateway.FinishCalls()
	p.logger.Info("handover finished", "duration", time.Since(startTime))
}

// awaitReplicas clears replicaError once the node's replicas vote and have caught up. It does not set it again: the loss of one
// shard's leader must not take all its nodes out of a load balancer.
func (p *process) awaitReplicas(ctx context.Context) {
	for interval := minReadinessInterval; ctx.Err() == nil; interval = min(interval+interval/16, maxReadinessInterval) {
		_, err := awaitResult(ctx, func(done func(struct{}, error)) {
			p.core.Agent().VerifyReplicas(p.hasJoined, func(err error) { done(struct{}{}, err) })
		})
		if p.replicaError.Store(&err); err == nil {
			p.logger.Info("the node's replicas vote and have caught up")
			return
		}
		time.Sleep(interval)
	}
}

// verifyReplicas returns why another node must not be stopped yet, or nil.
func (p *process) verifyReplicas() error {
	if err := p.replicaError.Load(); err != nil {
		return *err
	}
	return errReplicasUnchecked
}
