package node

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/topology"
	"github.com/dovetailforge/meridian/internal/server/auth"
)

const (
	// rendezvousInterval also precedes the first exchange, so a node that finds its peers where they were makes none.
	rendezvousInterval = 500 * time.Millisecond
	rendezvousTimeout  = 2 * time.Second
	// rendezvousSeedCount is the number of seeds that are asked at each interval.
	rendezvousSeedCount = 3
	// maxAddressAge is the age of an address from the topology, which any statement of the node itself overrides.
	maxAddressAge = math.MaxUint32 * time.Millisecond
)

// addressBook holds the peer addresses that nodes have stated since this process started. It stands in for the
// topology while that has no leader because its nodes have moved.
type addressBook struct {
	self  *meridianv1.PeerAddress
	agent *topology.Agent
	// suggestAddress receives each address that is new.
	suggestAddress func(platform.NodeID, string)

	mutex   sync.Mutex
	entries map[uint32]addressEntry
}

type addressEntry struct {
	address    string
	statedTime time.Time
}

// merge keeps the later statement of each node's address.
func (b *addressBook) merge(received *meridianv1.PeerAddresses) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, peer := range received.GetAddresses() {
		age := time.Duration(min(peer.AgeMs, math.MaxUint32)) * time.Millisecond
		entry := addressEntry{peer.Address, time.Now().Add(-age)}
		previous, exists := b.entries[peer.Node]
		if peer.Node == 0 || peer.Node == b.self.Node || exists && !entry.statedTime.After(previous.statedTime) || !exists && len(b.entries) >= topology.MaxNodeCount {
			continue
		}
		if b.entries[peer.Node] = entry; entry.address != previous.address {
			b.suggestAddress(platform.NodeID(peer.Node), entry.address)
		}
	}
}

// list includes the topology's addresses once they are current.
func (b *addressBook) list() *meridianv1.PeerAddresses {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	listed := []*meridianv1.PeerAddress{b.self}
	for node, entry := range b.entries {
		listed = append(listed, &meridianv1.PeerAddress{Node: node, Address: entry.address, AgeMs: uint64(time.Since(entry.statedTime).Milliseconds())})
	}
	for _, node := range b.agent.State().Nodes {
		if b.agent.HasReachedLeader() && node.Location != nil && node.State != meridianv1.NodeState_NODE_STATE_REMOVED {
			listed = append(listed, &meridianv1.PeerAddress{Node: node.Id, Address: node.Location.PeerAddress, AgeMs: uint64(maxAddressAge.Milliseconds())})
		}
	}
	return &meridianv1.PeerAddresses{Addresses: listed}
}

// ExchangePeerAddresses implements the Membership service.
func (s *adminService) ExchangePeerAddresses(_ context.Context, request *meridianv1.PeerAddresses) (*meridianv1.PeerAddresses, error) {
	s.addresses.merge(request)
	return s.addresses.list(), nil
}

// findPeers exchanges addresses with the seeds, in turn, until the topology's leader has answered this node.
func (p *process) findPeers(ctx context.Context) {
	seeds := p.listSeeds()
	// The token that the node joined with may have expired. This one reaches only nodes, which could issue it too.
	token, _, err := issueJoinToken(p.authority, 0)
	if err != nil {
		p.fail(err)
		return
	}
	for round := 0; len(seeds) > 0; round++ {
		select {
		case <-ctx.Done():
			return
		case <-time.After(rendezvousInterval):
		}
		if p.core.Agent().HasReachedLeader() {
			return
		}
		for offset := range min(rendezvousSeedCount, len(seeds)) {
			seed := seeds[(round*rendezvousSeedCount+offset)%len(seeds)]
			go func() {
				if err := p.exchangeAddresses(ctx, seed, token); err != nil {
					p.logger.Debug("cannot exchange peer addresses", "seed", seed, "error", err)
				}
			}()
		}
	}
}

func (p *process) exchangeAddresses(ctx context.Context, seed, token string) error {
	connection, err := auth.DialSeed(seed, token)
	if err != nil {
		return err
	}
	defer connection.Close()
	ctx, cancel := context.WithTimeout(ctx, rendezvousTimeout)
	defer cancel()
	received, err := meridianv1.NewMembershipClient(connection).ExchangePeerAddresses(ctx, p.addresses.list())
	p.addresses.merge(received)
	return err
}

// listSeeds returns the seeds other than this node.
func (p *process) listSeeds() []string {
	return slices.DeleteFunc(slices.Clone(p.config.Seeds), func(seed string) bool { return seed == p.location.ClientAddress })
}
