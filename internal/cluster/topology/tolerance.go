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
	// relayRacks has, for each pair of live nodes without a direct link, racks with a node that is known to be linked to both.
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
		for _, relay := range listKnownRelays(state, reports, pair) {
			isLinked := reports[relay] != nil && !reports[relay].Stopping && !m.isCut(relay, pair[0]) && !m.isCut(relay, pair[1])
			if rack := m.getRack(relay); isLinked && !slices.Contains(racks, rack) && len(racks) < state.GetReplicaCount() {
				racks = append(racks, rack)
			}
		}
		m.relayRacks[pair] = racks
	}
	return m
}

// listKnownRelays returns the relays that either node of pair has confirmed. If neither reports those, as in earlier releases, it returns the
// nodes that share a group with both: only their links are watched while idle, so only for them does an unreported cut not exist.
func listKnownRelays(state State, reports map[uint32]*meridianv1.NodeReport, pair nodePair) (relays []uint32) {
	isReported := false
	for index, node := range pair {
		for _, confirmed := range reports[node].GetUsage().GetConfirmedRelays() {
			if confirmed.Peer == pair[1-index] {
				relays, isReported = append(relays, confirmed.Relays...), true
			}
		}
	}
	if isReported {
		return relays
	}
	secondPeers := state.ListGroupPeers(platform.NodeID(pair[1]))
	for _, peer := range state.ListGroupPeers(platform.NodeID(pair[0])) {
		if slices.Contains(secondPeers, peer) {
			relays = append(relays, uint32(peer))
		}
	}
	return relays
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
