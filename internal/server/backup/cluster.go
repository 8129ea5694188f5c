package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/base/monotonic"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

const (
	callTimeout = 5 * time.Second
	// An operation on all shards is repeated for retryTimeout, which outlasts elections and splits.
	retryTimeout  = 30 * time.Second
	retryInterval = 200 * time.Millisecond
)

// Cluster is an operator's direct access to the leaders of a cluster. It is safe for concurrent use.
type Cluster struct {
	credentials *client.Credentials
	// knownList is the latest list of credentials from any node.
	knownList atomic.Pointer[meridianv1.CredentialList]

	mutex       sync.Mutex
	connections map[string]*grpc.ClientConn
	detectors   map[string]*failureDetector
	// addresses has those of the credentials and of every node that a status has listed.
	addresses []string
	// answeringNodes has the ID of the node that has last answered a status at an address, or 0.
	answeringNodes map[string]uint32
	// statusCount counts the calls of findShards, each of which asks another node first.
	statusCount int
	// identity is that of the first statuses.
	identity ClusterIdentity
}

// NewCluster returns a Cluster, which the caller closes. It connects when it is used.
func NewCluster(credentials *client.Credentials) *Cluster {
	return &Cluster{
		credentials: credentials, addresses: slices.Clone(credentials.Addresses),
		connections: map[string]*grpc.ClientConn{}, detectors: map[string]*failureDetector{}, answeringNodes: map[string]uint32{},
	}
}

// cloneCluster returns a Cluster with the addresses that c knows and with connections of its own, which the caller closes.
func (c *Cluster) cloneCluster() *Cluster {
	clone := NewCluster(c.credentials)
	clone.addresses, clone.identity = c.listAddresses(), c.getIdentity()
	return clone
}

// Close closes the connections.
func (c *Cluster) Close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, connection := range c.connections {
		connection.Close()
	}
}

func (c *Cluster) listAddresses() []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.addresses)
}

// connect returns the node at address, which it adds to c.addresses.
func (c *Cluster) connect(address string) (_ node, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	connection := c.connections[address]
	if connection == nil {
		if connection, err = c.credentials.DialGRPC(address); err != nil {
			return node{}, err
		}
		if c.connections[address] = connection; !slices.Contains(c.addresses, address) {
			c.addresses = append(c.addresses, address)
		}
	}
	if c.detectors[address] == nil {
		c.detectors[address] = newFailureDetector(connection)
	}
	return node{
		address: address, connection: connection, client: meridianv1.NewBackupsClient(connection), detector: c.detectors[address], knownList: &c.knownList,
	}, nil
}

// node is a connection to the client port of a node.
type node struct {
	address    string
	connection *grpc.ClientConn
	client     meridianv1.BackupsClient
	detector   *failureDetector
	knownList  *atomic.Pointer[meridianv1.CredentialList]
}

// permanentError is an error that a retry cannot fix.
type permanentError struct{ error }

func isPermanent(err error) bool {
	_, isMarked := errors.AsType[permanentError](err)
	return isMarked || status.Code(err) == codes.PermissionDenied || status.Code(err) == codes.Unauthenticated
}

// retryAttempt calls attempt until it succeeds, fails for good, or fails more than retryTimeout after its first failure.
func retryAttempt(ctx context.Context, attempt func() error) error {
	for firstFailureTime := (time.Time{}); ; {
		err := attempt()
		if firstFailureTime = cmp.Or(firstFailureTime, time.Now()); err == nil || isPermanent(err) || time.Since(firstFailureTime) > retryTimeout {
			return err
		}
		if monotonic.Sleep(ctx, retryInterval) != nil {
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

// Seal makes every shard of the cluster with clusterID refuse actions and sessions for ever, and waits until
// the earlier actions are decided.
func (c *Cluster) Seal(ctx context.Context, clusterID string) error {
	return retryAttempt(ctx, func() error { return c.callSeal(ctx, ClusterIdentity{ClusterID: clusterID}, false) })
}

// VerifySealed returns an error unless the cluster is the expected one and all its shards are sealed.
func (c *Cluster) VerifySealed(ctx context.Context, expected ClusterIdentity) error {
	return c.callSeal(ctx, expected, true)
}

func (c *Cluster) callSeal(ctx context.Context, expected ClusterIdentity, checkOnly bool) error {
	view, err := c.findLeaders(ctx)
	if err != nil {
		return err
	}
	leaders := view.leaders
	if expected.ClusterID == "" {
		return permanentError{errors.New("the expected cluster ID is empty")}
	} else if err := view.verifyEqual(expected); err != nil {
		return permanentError{err}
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
		return fmt.Errorf("shard %d is not sealed, or has undecided actions", leaders[index].shard)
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
