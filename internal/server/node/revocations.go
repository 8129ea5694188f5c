package node

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc/status"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/cluster/topology"
	"github.com/dovetailforge/meridian/internal/server/backup"
)

const (
	// firstAnswerTimeout is how long after the start a token waits for any other node to answer.
	firstAnswerTimeout    = 2 * time.Second
	freshnessPollInterval = 5 * time.Millisecond
)

var errRevocationsLost = errors.New("this node's copy of the topology is damaged, so it cannot check tokens until it reaches another node")

func (p *process) revokeCredentials(changes *meridianv1.Topology) {
	p.verifier.RefuseExpired(changes.DeletedExpireTime)
	for _, record := range changes.Credentials {
		if record.Credential.GetRevoked() {
			p.verifier.Revoke(record.Credential.Id)
		}
	}
}

// awaitRevocations waits until the node has caught up with the topology. A node that reaches no other goes by an intact cache,
// so that it can report its status. gatedCluster then keeps the calls from the shards.
func (p *process) awaitRevocations(ctx context.Context, credential *meridianv1.Credential) error {
	// Nodes find each other with join tokens. The topology group's leader checks the token of a join itself.
	for credential.Role != meridianv1.Role_ROLE_JOIN {
		switch freshness := p.core.Agent().GetFreshness(); {
		case freshness == topology.FreshnessCurrent:
			return nil
		case freshness == topology.FreshnessPending || p.runtime.MonotonicTime()-p.startTime < firstAnswerTimeout:
		case freshness == topology.FreshnessLost:
			return errRevocationsLost
		default:
			return nil
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(freshnessPollInterval):
		}
	}
	return nil
}

// checkRevocations returns a gRPC status error while the node may lack the revocation of the caller's credential. It guards
// the operators' calls that pass neither the router nor the topology group's leader.
func checkRevocations(ctx context.Context, agent *topology.Agent) error {
	if agent.GetFreshness() != topology.FreshnessCurrent {
		return backup.ErrRevocationCheckUnavailable
	}
	// A revocation that has arrived since the authentication has ended ctx.
	return status.FromContextError(ctx.Err()).Err()
}

// gatedCluster refuses clients' calls while the node may lack a revocation. The router would hold them until it
// reaches the shards, and then send those of a credential that has long been revoked.
type gatedCluster struct {
	routing.Cluster
	agent *topology.Agent
}

func (c gatedCluster) Submit(calls []routing.Call) {
	if c.agent.GetFreshness() == topology.FreshnessCurrent {
		c.Cluster.Submit(calls)
		return
	}
	for _, call := range calls {
		call.Sink.DeliverReply(call.Token, routing.StatusNoQuorum, nil)
	}
}
