package node

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/dovetailforge/meridian/internal/base/durable"
)

const (
	// A node that has started checks its replicas at intervals that grow from minReadinessInterval to maxReadinessInterval.
	minReadinessInterval = 100 * time.Millisecond
	maxReadinessInterval = 2 * time.Second
	// newNodeFileName exists from a node's join until it is first ready.
	newNodeFileName = "new-node"
)

var errReplicasUnchecked = errors.New("the node is starting")

func (p *process) getNewNodePath() string {
	return filepath.Join(p.config.DataDirectory, newNodeFileName)
}

// markNewNode must precede the write of the identity, so that no crash leaves a new node that counts as established.
func (p *process) markNewNode() error { return durable.WriteFile(p.getNewNodePath(), nil) }

// isNewNode is also true if the file's existence is unknown, which can only delay readiness.
func (p *process) isNewNode() bool {
	_, err := os.Stat(p.getNewNodePath())
	return !errors.Is(err, fs.ErrNotExist)
}

func (p *process) unmarkNewNode() {
	if err := errors.Join(os.Remove(p.getNewNodePath()), durable.SyncDirectory(p.config.DataDirectory)); err != nil {
		p.logger.Warn("after its next start, the node may again wait for the nodes of its rack that are down", "error", err)
	}
}

// awaitReplicas clears replicaError once the node's replicas vote and have caught up. It does not set it again: the loss of one
// shard's leader must not take all its nodes out of a load balancer.
func (p *process) awaitReplicas(ctx context.Context) {
	isNew := p.isNewNode()
	for interval := minReadinessInterval; ctx.Err() == nil; interval = min(interval+interval/16, maxReadinessInterval) {
		_, err := awaitResult(ctx, func(done func(struct{}, error)) {
			p.core.Agent().VerifyReplicas(isNew, func(err error) { done(struct{}{}, err) })
		})
		if err == nil && isNew {
			p.unmarkNewNode()
		}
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
