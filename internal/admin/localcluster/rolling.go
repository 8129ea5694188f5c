package localcluster

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"
)

// SetBinary selects the executable of the node processes that start from now on.
func (c *Cluster) SetBinary(path string) { c.binary.Store(&path) }

func (c *Cluster) getBinary() string {
	if path := c.binary.Load(); path != nil {
		return *path
	}
	return c.options.Binary
}

// WaitUntilReady waits until the node passes its health check, after which an orchestrator would stop the next.
func (n *Node) WaitUntilReady(ctx context.Context) error {
	for {
		err := n.CheckHealth(ctx)
		if err == nil {
			return nil
		}
		if err := n.checkProcess(); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("wait until %s is ready: %w", n.Name, errors.Join(ctx.Err(), err))
		case <-time.After(statusPollInterval):
		}
	}
}

// CheckHealth returns an error unless the node passes its health check.
func (n *Node) CheckHealth(ctx context.Context) error {
	return n.callGRPC(ctx, func(ctx context.Context, connection *grpc.ClientConn) error {
		response, err := grpc_health_v1.NewHealthClient(connection).Check(ctx, &grpc_health_v1.HealthCheckRequest{})
		if err == nil && response.Status != grpc_health_v1.HealthCheckResponse_SERVING {
			return fmt.Errorf("%s has the health status %v", n.Name, response.Status)
		}
		return err
	})
}
