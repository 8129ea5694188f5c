package topology

import (
	"cmp"
	"maps"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
)

// ListGroupPeers returns the other nodes that hold a replica of a group of node.
func (s State) ListGroupPeers(node platform.NodeID) []platform.NodeID {
	return listOtherHosts(s.Groups, node)
}

// ListShardPeers is ListGroupPeers without the topology group.
func (s State) ListShardPeers(node platform.NodeID) []platform.NodeID {
	return listOtherHosts(s.Shards(), node)
}

func listOtherHosts(groups []*meridianv1.GroupRecord, node platform.NodeID) (peers []platform.NodeID) {
	for _, group := range groups {
		if isHost(group, uint32(node)) {
			peers = append(peers, ListHosts(group)...)
		}
	}
	slices.Sort(peers)
	return slices.DeleteFunc(slices.Compact(peers), func(peer platform.NodeID) bool { return peer == node })
}

// nodePair holds two node IDs in ascending order.
type nodePair [2]uint32

func newNodePair(first, second uint32) nodePair {
	return nodePair{min(first, second), max(first, second)}
}

// failureModel knows which nodes fail together, and which pairs depend on a third node.
type failureModel struct {
	state State
	// relayRacks has, for each pair of live nodes without a direct link, racks with a node that is linked to both.
	// It stops at a number of racks that no group can lose.
	relayRacks map[nodePair][]string
}

func newFailureModel(state State, reports map[uint32]*meridianv1.NodeReport) failureModel {
	m := failureModel{state, map[nodePair][]string{}}
	for node, report := range reports {
		for _, peer := range report.GetUsage().GetDetouredPeers() {
			if reports[peer] != nil {
				m.relayRacks[newNodePair(node, peer)] = nil
			}
		}
	}
	for pair, racks := range m.relayRacks {
		for _, relay := range state.Nodes {
			isLinked := reports[relay.Id] != nil && !reports[relay.Id].Stopping && !slices.Contains(pair[:], relay.Id) && !m.isCut(relay.Id, pair[0]) && !m.isCut(relay.Id, pair[1])
			if rack := relay.Location.GetRack(); isLinked && !slices.Contains(racks, rack) && len(racks) < state.GetReplicaCount() {
				racks = append(racks, rack)
			}
		}
		m.relayRacks[pair] = racks
	}
	return m
}

func (m failureModel) isCut(first, second uint32) bool {
	_, isCut := m.relayRacks[newNodePair(first, second)]
	return isCut
}

func (m failureModel) listCutLinks() []nodePair {
	return slices.SortedFunc(maps.Keys(m.relayRacks), func(a, b nodePair) int { return cmp.Or(cmp.Compare(a[0], b[0]), cmp.Compare(a[1], b[1])) })
}

func (m failureModel) getRack(node uint32) string {
	return m.state.FindNode(node).GetLocation().GetRack()
}

// countToleratedFailures returns how many racks can fail, besides failedRacks, while one of voters still reaches
// quorumSize of them. It is -1 if none does now.
func (m failureModel) countToleratedFailures(voters []uint32, quorumSize int, failedRacks []string) int32 {
	hasFailed := func(rack string) bool { return slices.Contains(failedRacks, rack) }
	voters = slices.DeleteFunc(slices.Clone(voters), func(node uint32) bool { return hasFailed(m.getRack(node)) })
	var neededRacks []string
	hasQuorum := false
	for _, candidate := range voters {
		reachedCount := 0
		for _, voter := range voters {
			racks, isCut := m.relayRacks[newNodePair(candidate, voter)]
			if racks = slices.DeleteFunc(slices.Clone(racks), hasFailed); !isCut || len(racks) > 0 {
				reachedCount++
			}
			neededRacks = append(neededRacks, racks...)
		}
		neededRacks, hasQuorum = append(neededRacks, m.getRack(candidate)), hasQuorum || reachedCount >= quorumSize
	}
	if !hasQuorum {
		return -1
	}
	count := int32(len(voters) - quorumSize)
	for _, rack := range slices.Compact(slices.Sorted(slices.Values(neededRacks))) {
		if count > 0 {
			count = min(count, 1+m.countToleratedFailures(voters, quorumSize, append(slices.Clip(failedRacks), rack)))
		}
	}
	return count
}
