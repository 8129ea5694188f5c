package replica

import (
	"maps"
	"slices"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

// Witnesses.
//
// Old disks of a former voter set agree with each other, so only a node outside that set can tell them from a group that has lost
// power. A suspect replica therefore also asks its witnesses, the nodes that HostOptions.Topology lists, for the newest committed
// configuration that they know.
//
//   - If a witness has a replica with a newer one, the recovery starts again with its voters.
//   - If a topology names a configuration index that no voter's log reaches, the recovery does not end. The longest log of
//     an intact group has every committed entry, so this delays no other recovery.
//   - Without a trusted quorum, the recovery waits while the possible voters that are silent could be the intact majority of a newer
//     configuration. For fewer it waits witnessTimeout, so one dead node blocks no group of which it is no member.
//
// So an intact present voter answers, provided that the present voters are among the possible ones. No rule can cover nodes that joined
// after the disks' time: to the disks, their silence is a power loss of the whole cluster. obsolete.go ends the history that then starts.

const (
	// witnessTimeout counts from the first reply of the last voter.
	witnessTimeout = 2 * time.Second
	// witnessQueryInterval is the period of the queries of a replica that is not suspect.
	witnessQueryInterval = time.Second
)

// Topology is the node's copy of what the cluster has recorded about its groups. Its methods run on the host's queue and must not block.
type Topology interface {
	// GetConfigurationIndex returns the log index of a committed configuration of group, or 0.
	GetConfigurationIndex(group GroupID) uint64
	// ListWitnesses returns the nodes that hold a replica of group, and others that may know of a newer configuration.
	ListWitnesses(group GroupID) []platform.NodeID
	// ListPossibleVoters returns the nodes to which the voters of group may have moved. One that is no witness counts as silent.
	ListPossibleVoters(group GroupID) []platform.NodeID
	// HasUnknownPeer reports whether a node that this copy lacks has made contact. ListWitnesses then includes it.
	HasUnknownPeer() bool
	// HasAlwaysLoggedBranches reports whether the cluster was created at clusterversion.Version5 or later.
	HasAlwaysLoggedBranches() bool
	// RecordBranches receives the branches of the local replica of group, before its machine is given any later entry or leadership.
	RecordBranches(group GroupID, branches []Branch)
}

type witnessState struct {
	// answeredNodes have named no newer configuration, since the start of the process or the last rise of recordedIndex.
	answeredNodes []platform.NodeID
	// verifiedPeers have named a configuration that may belong to the replica's history, since its own last changed.
	verifiedPeers []ID
	// recordedIndexes holds the configuration index that each node's topology has last named, if that was above the replica's.
	// It can fall, because a topology may be obsolete too.
	recordedIndexes map[platform.NodeID]uint64
	// recordedIndex is the highest of recordedIndexes, and recordedTime when it last rose.
	recordedIndex uint64
	recordedTime  time.Duration
	// isUnverified reports that this process has ended a recovery without a trusted quorum.
	isUnverified  bool
	lastQueryTime time.Duration
	// recoveredConfigurationIndex is that of the newest configuration that this process's last recovery knew to be committed, or 0.
	recoveredConfigurationIndex uint64
	// ignoredRemovalIndex is that of the last configuration for which logIgnoredRemoval has logged.
	ignoredRemovalIndex uint64
}

func (h *Host) getRecordedIndex(group GroupID) uint64 {
	if h.options.Topology == nil {
		return 0
	}
	return h.options.Topology.GetConfigurationIndex(group)
}

// observeRecordedIndex takes the configuration index that the topology of node names. knownIndex is that of the replica.
func (w *witnessState) observeRecordedIndex(node platform.NodeID, index, knownIndex uint64, now time.Duration) {
	if w.recordedIndexes == nil {
		w.recordedIndexes = map[platform.NodeID]uint64{}
	}
	if delete(w.recordedIndexes, node); index > knownIndex {
		if w.recordedIndexes[node] = index; index > w.recordedIndex {
			w.recordedTime, w.answeredNodes = now, nil
		}
	}
	w.recordedIndex = 0
	for _, recorded := range w.recordedIndexes {
		w.recordedIndex = max(w.recordedIndex, recorded)
	}
}

// selectSilentNodes deletes from nodes the local one and those that have answered.
func (g *group) selectSilentNodes(nodes []platform.NodeID) []platform.NodeID {
	return slices.DeleteFunc(nodes, func(node platform.NodeID) bool {
		return node == g.host.options.NodeID || slices.Contains(g.witnesses.answeredNodes, node)
	})
}

func (g *group) listSilentWitnesses() []platform.NodeID {
	if g.host.options.Topology == nil {
		return nil
	}
	return g.selectSilentNodes(g.host.options.Topology.ListWitnesses(g.id))
}

// queryWitnesses asks the silent witnesses, if the replica has a reason to doubt its configuration. A suspect one also asks those
// whose topologies block its recovery.
func (g *group) queryWitnesses() {
	topology := g.host.options.Topology
	if topology == nil {
		return
	}
	w, known := &g.witnesses, g.getKnownConfiguration()
	w.observeRecordedIndex(g.host.options.NodeID, topology.GetConfigurationIndex(g.id), known.index, g.host.now)
	isInDoubt := known.index > 0 && (w.isUnverified || len(known.branches) > 0 || w.recordedIndex > known.index || topology.HasUnknownPeer())
	if !g.isSuspect && (!isInDoubt || !g.host.hasElapsed(&w.lastQueryTime, witnessQueryInterval)) {
		return
	}
	nodes := g.listSilentWitnesses()
	if g.recovery != nil && g.lacksRecordedConfiguration() {
		nodes = slices.Compact(slices.Sorted(slices.Values(slices.AppendSeq(nodes, maps.Keys(w.recordedIndexes)))))
	}
	for _, node := range nodes {
		if node != g.host.options.NodeID {
			g.queryWitness(ID(node) << 32)
		}
	}
}

// queryWitness exchanges configurations with the node of peer.
func (g *group) queryWitness(peer ID) {
	g.sendMessage(message{kind: messageWitnessQuery, to: peer, configuration: g.configuration})
}

// handleWitnessQuery marks its reply as incomplete while the local replica may have a newer configuration than it can name.
func (h *Host) handleWitnessQuery(m *message) {
	reply := message{kind: messageWitnessReply, group: m.group, from: m.to, to: m.from, number: h.getRecordedIndex(m.group), isTrusted: true}
	g := h.groupsByID[m.group]
	if g != nil && g.obsolete == nil && g.phase.runsRaft() {
		g.challengeConfiguration(m.configuration)
	}
	if g != nil && g.obsolete == nil {
		reply.configuration, reply.isTrusted = g.configuration, g.phase.runsRaft() && !g.mayLackCommittedChange()
	}
	h.outbox.addMessage(&reply)
}

func (g *group) handleWitnessReply(m *message) {
	g.witnesses.observeRecordedIndex(m.from.Node(), m.number, g.getKnownConfiguration().index, g.host.now)
	if g.processReady(); !g.admitConfiguration(m.configuration) {
		// The two replicas are of different histories, and the query or this reply ends one or stops both.
		return
	}
	w, r := &g.witnesses, g.recovery
	if m.configuration.hasMember(m.from) && !slices.Contains(w.verifiedPeers, m.from) {
		w.verifiedPeers = append(w.verifiedPeers, m.from)
	}
	switch {
	case r != nil && m.configuration.isNewerThan(r.configuration):
		g.recovery = &recoveryState{nonce: g.host.runtime.Random(), configuration: m.configuration}
		g.advanceRecovery()
	case r == nil && m.configuration.index > g.getKnownConfiguration().index:
		g.challengeConfiguration(m.configuration)
	case r == nil && m.configuration.index > 0 && m.configuration.index < g.configuration.index:
		// That replica lags, or is of another history. Only its leader can tell, and it may have none yet.
	case m.isTrusted && !slices.Contains(w.answeredNodes, m.from.Node()):
		w.answeredNodes = append(w.answeredNodes, m.from.Node())
		if r != nil && r.isAwaitingWitnesses && !g.mustAwaitWitnesses() {
			g.advanceRecovery()
		}
	}
}

// lacksRecordedConfiguration reports whether no log that a suspect replica has heard of reaches a configuration that a topology names.
func (g *group) lacksRecordedConfiguration() bool {
	r := g.recovery
	return g.witnesses.recordedIndex > max(r.configuration.index, r.highestEntry.index, g.lastEntry.index)
}

// mustAwaitWitnesses reports whether a recovery whose voters have answered may not end yet.
func (g *group) mustAwaitWitnesses() bool {
	r := g.recovery
	if g.lacksRecordedConfiguration() {
		return true
	}
	if g.host.options.Topology == nil || r.hasTrustedQuorum() || r.hasCommitAfterFence() {
		return false
	}
	silentCount := len(g.selectSilentNodes(g.host.options.Topology.ListPossibleVoters(g.id)))
	return silentCount > 0 && g.host.now < r.fenceTime+witnessTimeout || 2*silentCount > len(r.configuration.voters)-len(r.configuration.joining)
}

// listAwaitedReplicas returns the silent voters or, if the recovery waits only for witnesses, an ID on each silent witness.
func (g *group) listAwaitedReplicas() []ID {
	awaited := g.getAwaitedVoters()
	if g.recovery != nil && len(awaited) == 0 && g.recovery.isAwaitingWitnesses {
		for _, node := range g.listSilentWitnesses() {
			awaited = append(awaited, ID(node)<<32)
		}
	}
	return awaited
}
