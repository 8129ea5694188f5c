package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// statusHedgeDelay is the time after which all other nodes are asked for the status, if the first has not answered.
const statusHedgeDelay = time.Second

// leader is the node that leads a shard. Its node is the zero value if none is known.
type leader struct {
	shard uint32
	node
	// followers is the other live nodes with a replica of the shard.
	followers []node
}

func (l leader) isKnown() bool { return l.client != nil }

// clusterView is what the statuses of one or more nodes say together.
type clusterView struct {
	ClusterIdentity
	ancestorClusterIDs []string
	nodes              []node
	// topologyHosts is the nodes with a replica of the topology group, also those that no status shows as live.
	topologyHosts []node
	// leaders has one element for each shard, in slot order.
	leaders []leader
	// retiredShards is from the same status as the shards of leaders.
	retiredShards []*meridianv1.RetiredShard
	// addressError, if it is not nil, says why a live node cannot be called.
	addressError error
}

// verifyLeaders returns an error if a shard has no leader.
func (v *clusterView) verifyLeaders() error {
	if index := slices.IndexFunc(v.leaders, func(found leader) bool { return !found.isKnown() }); index >= 0 {
		return errors.Join(fmt.Errorf("shard %d has no leader", v.leaders[index].shard), v.addressError)
	} else if len(v.leaders) == 0 {
		return errors.New("the status lists no shard")
	}
	return nil
}

// findLeaders returns a view in which every shard has a leader.
func (c *Cluster) findLeaders(ctx context.Context) (*clusterView, error) {
	view, err := c.findShards(ctx)
	if err != nil {
		return nil, err
	}
	return view, view.verifyLeaders()
}

// findShards returns once the nodes' statuses name a leader of each shard, or once every node has answered, failed or gone silent.
// A node that is cut off from its peers answers too, and knows no leader or a deposed one.
func (c *Cluster) findShards(ctx context.Context) (view *clusterView, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		address string
		status  *meridianv1.ClusterStatus
		err     error
	}
	results, isAsked, isPending := make(chan result), map[string]bool{}, map[string]bool{}
	askNodes := func(addresses ...string) {
		for _, address := range addresses {
			if !isAsked[address] {
				isAsked[address], isPending[address] = true, true
				go func() {
					current, err := c.getStatus(ctx, address)
					select {
					case results <- result{address, current, err}:
					case <-ctx.Done():
					}
				}()
			}
		}
	}
	askNodes(c.selectFirstAddress()...)
	var statuses []*meridianv1.ClusterStatus
	failures := []error{errors.New("no node has answered")}
	hedge, probes := time.After(statusHedgeDelay), time.NewTicker(probeInterval)
	defer probes.Stop()
	for len(isPending) > 0 {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-hedge:
		case <-probes.C:
			// The statuses may be from before an election, which the caller's next attempt learns of.
			if !c.areAllSilent(isPending) {
				continue
			} else if view != nil {
				return view, nil
			}
		case answer := <-results:
			delete(isPending, answer.address)
			if answer.err != nil {
				failures = append(failures, answer.err)
				break
			}
			var err error
			statuses = append(statuses, answer.status)
			if view, err = c.mergeStatuses(statuses); err != nil || view.verifyLeaders() == nil && view.addressError == nil {
				return view, err
			}
		}
		askNodes(c.listAddresses()...)
	}
	if view == nil {
		err := errors.Join(failures...)
		if slices.ContainsFunc(failures, isPermanent) {
			err = permanentError{err}
		}
		return nil, err
	}
	return view, nil
}

// areAllSilent probes the nodes at addresses, and reports whether none of them answers.
func (c *Cluster) areAllSilent(addresses map[string]bool) bool {
	areSilent := true
	for address := range addresses {
		if probed, err := c.connect(address); err == nil {
			probed.detector.startProbe()
			areSilent = areSilent && probed.detector.isSilent(minSilenceTimeout)
		}
	}
	return areSilent
}

// selectFirstAddress returns at most one address, and another at each call, so that no node's stale status is used twice in a row.
func (c *Cluster) selectFirstAddress() []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, connection := range c.connections {
		connection.ResetConnectBackoff()
	}
	if c.statusCount++; len(c.addresses) == 0 {
		return nil
	}
	return []string{c.addresses[(c.statusCount-1)%len(c.addresses)]}
}

func (c *Cluster) getStatus(ctx context.Context, address string) (*meridianv1.ClusterStatus, error) {
	asked, err := c.connect(address)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var answering peer.Peer
	current, err := meridianv1.NewClusterClient(asked.connection).GetStatus(ctx, &meridianv1.GetStatusRequest{}, grpc.Peer(&answering))
	if err == nil {
		err = c.pinIdentity(ClusterIdentity{current.ClusterId, current.FormationId})
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", address, err)
	}
	c.recordAnsweringNode(address, &answering)
	return current, nil
}

// pinIdentity returns an error if reported differs from what an earlier status had, as when an address leads to another cluster.
func (c *Cluster) pinIdentity(reported ClusterIdentity) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := reported.verifyEqual(c.identity); err != nil {
		return err
	}
	c.identity = c.identity.merge(reported)
	return nil
}

func (c *Cluster) getIdentity() ClusterIdentity {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.identity
}

// mergeStatuses returns the nodes of the newest topology in statuses, and the latest list of shards. Each split and merge
// adds a shard to the present and the retired ones. A status lists an unrecorded one only if its node reaches a replica of that.
func (c *Cluster) mergeStatuses(statuses []*meridianv1.ClusterStatus) (*clusterView, error) {
	newest, isLive := statuses[0], map[uint32]bool{}
	for _, current := range statuses {
		if current.TopologyVersion > newest.TopologyVersion {
			newest = current
		}
		for _, listed := range current.Nodes {
			isLive[listed.Id] = isLive[listed.Id] || listed.Live
		}
	}
	view, liveNodes := &clusterView{ClusterIdentity: c.getIdentity(), ancestorClusterIDs: newest.AncestorClusterIds}, map[uint32]node{}
	liveCounts := map[string]int{}
	for _, listed := range newest.Nodes {
		if isLive[listed.Id] {
			liveCounts[listed.Location.GetClientAddress()]++
		}
	}
	for _, listed := range newest.Nodes {
		if address := listed.Location.GetClientAddress(); address != "" {
			var addressError error
			if isLive[listed.Id] && liveCounts[address] > 1 {
				address, addressError = c.findOwnAddress(listed)
				view.addressError = cmp.Or(view.addressError, addressError)
			}
			connected, err := c.connect(address)
			if err != nil {
				return nil, err
			}
			if view.nodes = append(view.nodes, connected); isLive[listed.Id] && addressError == nil {
				liveNodes[listed.Id] = connected
			}
			if slices.ContainsFunc(newest.TopologyGroup.GetReplicas(), func(replica *meridianv1.ReplicaStatus) bool { return replica.Node == listed.Id }) {
				view.topologyHosts = append(view.topologyHosts, connected)
			}
		}
	}
	latest := slices.MaxFunc(statuses, func(left, right *meridianv1.ClusterStatus) int {
		return len(left.Shards) + len(left.RetiredShards) - len(right.Shards) - len(right.RetiredShards)
	})
	view.retiredShards = latest.RetiredShards
	for _, shard := range latest.Shards {
		view.leaders = append(view.leaders, mergeShardStatuses(shard.Id, statuses, liveNodes))
	}
	return view, nil
}

// mergeShardStatuses returns the leader with the highest term that any of statuses has for shard.
func mergeShardStatuses(shard uint32, statuses []*meridianv1.ClusterStatus, liveNodes map[uint32]node) leader {
	var leading *meridianv1.GroupStatus
	hasReplica := map[uint32]bool{}
	for _, current := range statuses {
		index := slices.IndexFunc(current.Shards, func(group *meridianv1.GroupStatus) bool { return group.Id == shard })
		if index < 0 {
			continue
		}
		group := current.Shards[index]
		if group.Leader != 0 && group.Term >= leading.GetTerm() {
			leading = group
		}
		for _, replica := range group.Replicas {
			hasReplica[replica.Node] = true
		}
	}
	found := leader{shard: shard, node: liveNodes[leading.GetLeader()]}
	for _, id := range slices.Sorted(maps.Keys(hasReplica)) {
		if other, isLive := liveNodes[id]; isLive && id != leading.GetLeader() {
			found.followers = append(found.followers, other)
		}
	}
	return found
}
