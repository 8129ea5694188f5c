package node

import (
	"context"
	"errors"
	"sync"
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
	// distributionMargin covers the answers that a silent node gets from peers before those have the new State.
	distributionMargin     = 100 * time.Millisecond
	distributionRetryDelay = 20 * time.Millisecond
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

// EnforceRevocation implements auth.Registry. Only the shards decide its result.
func (s *adminService) EnforceRevocation(ctx context.Context, credentialID uint64) error {
	var notifications sync.WaitGroup
	notificationContext, cancelNotifications := context.WithTimeout(context.WithoutCancel(ctx), s.agent.GetSilenceTimeout()+distributionMargin)
	defer cancelNotifications()
	for _, node := range listMemberIDs(s.agent.State()) {
		notifications.Go(func() { s.notifyNode(notificationContext, uint32(node)) })
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	err := s.queries.RevokeCredential(ctx, credentialID)
	notifications.Wait()
	return err
}

// notifyNode returns once node has this node's State, and so has closed the connections of the revoked credentials, or when ctx
// ends. That protects only what needs no shard, such as the status.
func (s *adminService) notifyNode(ctx context.Context, node uint32) {
	// A lost connection fails a request at once, while the node still trusts its State.
	for ; ctx.Err() == nil; time.Sleep(distributionRetryDelay) {
		request := &meridianv1.TopologyRequest{Body: &meridianv1.TopologyRequest_AwaitVersion{AwaitVersion: true}}
		if _, err := s.sendRequest(ctx, node, request); err == nil {
			return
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

// gatedCluster refuses clients' calls while the node may lack a revocation. That covers one that is stored, but which a shard
// has yet to log: an unfinished one, or one from before an upgrade.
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
