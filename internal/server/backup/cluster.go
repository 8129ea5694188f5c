package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

const (
	callTimeout = 5 * time.Second
	// An operation on all shards is repeated for retryTimeout, which outlasts elections and splits.
	retryTimeout  = 30 * time.Second
	retryInterval = 200 * time.Millisecond
)

// Cluster is an operator's direct access to the leaders of a cluster. It is not safe for concurrent use.
type Cluster struct {
	credentials *client.Credentials
	connections map[string]*grpc.ClientConn
	// addresses is in the order in which the nodes are asked for the status.
	addresses []string
	// nodes is those of the last status.
	nodes []meridianv1.BackupsClient
}

// NewCluster returns a Cluster, which the caller closes. It connects when it is used.
func NewCluster(credentials *client.Credentials) *Cluster {
	return &Cluster{credentials: credentials, connections: map[string]*grpc.ClientConn{}, addresses: slices.Clone(credentials.Addresses)}
}

// Close closes the connections.
func (c *Cluster) Close() {
	for _, connection := range c.connections {
		connection.Close()
	}
}

func (c *Cluster) connect(address string) (connection *grpc.ClientConn, err error) {
	if connection = c.connections[address]; connection == nil {
		if connection, err = c.credentials.DialGRPC(address); err == nil {
			c.connections[address] = connection
		}
	}
	return connection, err
}

// demoteAddress makes the node at address the last to be asked for the status.
func (c *Cluster) demoteAddress(address string) {
	c.addresses = append(slices.DeleteFunc(c.addresses, func(other string) bool { return other == address }), address)
}

func (c *Cluster) getStatus(ctx context.Context) (*meridianv1.ClusterStatus, error) {
	for _, connection := range c.connections {
		connection.ResetConnectBackoff()
	}
	var failures []error
	for _, address := range slices.Clone(c.addresses) {
		connection, err := c.connect(address)
		if err != nil {
			return nil, err
		}
		callContext, cancel := context.WithTimeout(ctx, callTimeout)
		current, err := meridianv1.NewClusterClient(connection).GetStatus(callContext, &meridianv1.GetStatusRequest{})
		if cancel(); err == nil {
			return current, nil
		}
		c.demoteAddress(address)
		failures = append(failures, fmt.Errorf("%s: %w", address, err))
	}
	return nil, errors.Join(failures...)
}

// leader is the node that leads a shard.
type leader struct {
	shard      uint32
	address    string
	connection *grpc.ClientConn
	client     meridianv1.BackupsClient
	// followers is the other nodes with a replica of the shard.
	followers []meridianv1.BackupsClient
}

// findLeaders returns the cluster's ID and the leaders of its shards, in slot order.
func (c *Cluster) findLeaders(ctx context.Context) (clusterID string, leaders []leader, err error) {
	current, err := c.getStatus(ctx)
	if err != nil {
		return "", nil, err
	}
	nodes, err := c.connectToNodes(current.Nodes)
	if err != nil {
		return "", nil, err
	}
	for _, shard := range current.Shards {
		found, isKnown := nodes[shard.Leader]
		if !isKnown {
			return "", nil, fmt.Errorf("shard %d has no leader", shard.Id)
		}
		found.shard = shard.Id
		for _, replica := range shard.Replicas {
			if other, isKnown := nodes[replica.Node]; isKnown && replica.Node != shard.Leader {
				found.followers = append(found.followers, other.client)
			}
		}
		leaders = append(leaders, found)
	}
	return current.ClusterId, leaders, nil
}

// connectToNodes replaces c.nodes, and returns each node's fields of a leader by its ID.
func (c *Cluster) connectToNodes(nodes []*meridianv1.NodeStatus) (map[uint32]leader, error) {
	connected := map[uint32]leader{}
	c.nodes = nil
	for _, node := range nodes {
		address := node.Location.GetClientAddress()
		if address == "" {
			continue
		}
		connection, err := c.connect(address)
		if err != nil {
			return nil, err
		}
		connected[node.Id] = leader{address: address, connection: connection, client: meridianv1.NewBackupsClient(connection)}
		if c.nodes = append(c.nodes, connected[node.Id].client); !slices.Contains(c.addresses, address) {
			c.addresses = append(c.addresses, address)
		}
	}
	return connected, nil
}

func (l leader) listCredentials(ctx context.Context) ([]*meridianv1.Credential, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	list, err := meridianv1.NewCredentialsClient(l.connection).ListCredentials(ctx, &meridianv1.ListCredentialsRequest{})
	return list.GetCredentials(), err
}

// permanentError is an error that a retry cannot fix.
type permanentError struct{ error }

func isPermanent(err error) bool {
	_, isMarked := errors.AsType[permanentError](err)
	return isMarked || status.Code(err) == codes.PermissionDenied || status.Code(err) == codes.Unauthenticated
}

// retryAttempt calls attempt until it succeeds, fails for good, or has failed for retryTimeout.
func retryAttempt(ctx context.Context, attempt func() error) error {
	for start := time.Now(); ; {
		err := attempt()
		if err == nil || isPermanent(err) || time.Since(start) > retryTimeout {
			return err
		}
		select {
		case <-time.After(retryInterval):
		case <-ctx.Done():
			return errors.Join(ctx.Err(), err)
		}
	}
}

// slotOwner is a shard's own report of its slots.
type slotOwner interface {
	GetFirstSlot() uint32
	GetLastSlot() uint32
}

// verifyCoverage checks that owners, in slot order, have each slot once. They do not during a split.
func verifyCoverage[Owner slotOwner](owners []Owner) error {
	var next uint32
	for _, owner := range owners {
		if owner.GetFirstSlot() != next || owner.GetLastSlot() < next {
			return fmt.Errorf("the shard that follows slot %d has the slots %d to %d", int(next)-1, owner.GetFirstSlot(), owner.GetLastSlot())
		}
		next = owner.GetLastSlot() + 1
	}
	if next != command.SlotCount {
		return fmt.Errorf("the shards have %d slots, expected %d", next, command.SlotCount)
	}
	return nil
}

// Seal makes every shard of the cluster with clusterID refuse actions and sessions for ever.
func (c *Cluster) Seal(ctx context.Context, clusterID string) error {
	return retryAttempt(ctx, func() error { return c.callSeal(ctx, clusterID, false) })
}

// VerifySealed returns an error unless the cluster has clusterID and all its shards are sealed.
func (c *Cluster) VerifySealed(ctx context.Context, clusterID string) error {
	return c.callSeal(ctx, clusterID, true)
}

func (c *Cluster) callSeal(ctx context.Context, clusterID string, checkOnly bool) error {
	actualID, leaders, err := c.findLeaders(ctx)
	if err != nil {
		return err
	}
	if actualID != clusterID {
		return permanentError{fmt.Errorf("the cluster has ID %s, expected %s", actualID, clusterID)}
	}
	responses := make([]*meridianv1.SealShardResponse, len(leaders))
	err = runOnAll(ctx, len(leaders), len(leaders), func(ctx context.Context, index int) (err error) {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		responses[index], err = leaders[index].client.SealShard(ctx, &meridianv1.SealShardRequest{Shard: leaders[index].shard, CheckOnly: checkOnly})
		return err
	})
	if err != nil {
		return err
	}
	if index := slices.IndexFunc(responses, func(response *meridianv1.SealShardResponse) bool { return !response.Sealed }); index >= 0 {
		return fmt.Errorf("shard %d is not sealed", leaders[index].shard)
	}
	return verifyCoverage(responses)
}

// runOnAll calls run for each index below count, at most concurrency at a time, and returns the first error.
func runOnAll(ctx context.Context, count, concurrency int, run func(ctx context.Context, index int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(1, concurrency))
	for index := range count {
		group.Go(func() error { return run(ctx, index) })
	}
	return group.Wait()
}
