package runner

import (
	"context"
	"time"

	"github.com/dovetailforge/meridian/internal/admin/localcluster"
)

// restartInTurn runs a workload.RestartNodes fault as an orchestrator would: it stops each of nodes with SIGTERM, starts it
// after the fault's duration, and goes on to the next as soon as it passes its health check.
func (r *run) restartInTurn(ctx context.Context, fault *injectedFault, nodes []*localcluster.Node) error {
	if err := r.sleepUntil(ctx, fault.At); err != nil {
		return err
	}
	if fault.Binary != "" {
		r.target.local.SetBinary(fault.Binary)
	}
	fault.beginTime = time.Now()
	fault.injectedTime = fault.beginTime
	for _, node := range nodes {
		if err := r.restartNode(ctx, node, fault.Duration); err != nil {
			return err
		}
	}
	fault.returnTime = time.Now()
	return nil
}

func (r *run) restartNode(ctx context.Context, node *localcluster.Node, downtime time.Duration) error {
	signalTime := time.Now()
	if err := node.Stop(); err != nil {
		return err
	}
	r.logf("%s exited %.1f s after SIGTERM", node.Name, time.Since(signalTime).Seconds())
	if err := sleep(ctx, downtime); err != nil {
		return err
	}
	startTime := time.Now()
	if err := node.Restart(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	if err := node.WaitUntilReady(ctx); err != nil {
		return err
	}
	r.logf("%s was ready %.1f s after its start", node.Name, time.Since(startTime).Seconds())
	return nil
}
