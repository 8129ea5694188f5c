package replica

import (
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
//   - Without a trusted quorum, the recovery waits while the silent witnesses are enough to be the intact majority of a newer
//     configuration. For fewer it waits witnessTimeout, so one dead node blocks no group of which it is no member.
//
// The replica keeps asking the witnesses that were silent. obsolete.go covers a newer configuration on nodes that are no witnesses.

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
	// HasUnknownPeer reports whether a node that this copy lacks has made contact. ListWitnesses then includes it.
	HasUnknownPeer() bool
	// IsActive reports whether node may get new replicas.
	IsActive(node platform.NodeID) bool
}

type witnessState struct {
	// answeredNodes have named no newer configuration, since the start of the recovery or the last change of recordedIndex.
	answeredNodes []platform.NodeID
	// recordedIndex is the highest configuration index that a topology has named while it was above the replica's, and recordedTime when it did.
	recordedIndex uint64
	recordedTime  time.Duration
	// unverifiedIndex is the index of the configuration with which the replica has recovered without a trusted quorum or been confirmed, or 0.
	unverifiedIndex uint64
	lastQueryTime   time.Duration
}

func (h *Host) getRecordedIndex(group GroupID) uint64 {
	if h.options.Topology == nil {
		return 0
	}
	return h.options.Topology.GetConfigurationIndex(group)
}

func (g *group) observeRecordedIndex(index uint64) {
	if w := &g.witnesses; index > max(w.recordedIndex, g.getKnownConfiguration().index) {
		w.recordedIndex, w.recordedTime, w.answeredNodes = index, g.host.now, nil
	}
}

func (g *group) listSilentWitnesses() []platform.NodeID {
	if g.host.options.Topology == nil {
		return nil
	}
	return slices.DeleteFunc(g.host.options.Topology.ListWitnesses(g.id), func(node platform.NodeID) bool {
		return node == g.host.options.NodeID || slices.Contains(g.witnesses.answeredNodes, node)
	})
}

// queryWitnesses asks the silent witnesses, if the replica has a reason to doubt its configuration.
func (g *group) queryWitnesses() {
	topology := g.host.options.Topology
	if topology == nil {
		return
	}
	g.observeRecordedIndex(topology.GetConfigurationIndex(g.id))
	w, index := &g.witnesses, g.getKnownConfiguration().index
	isInDoubt := index > 0 && (w.unverifiedIndex >= index || w.recordedIndex > index || topology.HasUnknownPeer())
	if g.isSuspect || isInDoubt && g.host.hasElapsed(&w.lastQueryTime, witnessQueryInterval) {
		for _, node := range g.listSilentWitnesses() {
			g.sendMessage(message{kind: messageWitnessQuery, to: ID(node) << 32})
		}
	}
}

// handleWitnessQuery marks its reply as incomplete while the local replica may have a newer configuration than it can name.
func (h *Host) handleWitnessQuery(m *message) {
	reply := message{kind: messageWitnessReply, group: m.group, from: m.to, to: m.from, number: h.getRecordedIndex(m.group), isTrusted: true}
	if g := h.groupsByID[m.group]; g != nil && g.obsolete == nil {
		g.processReady()
		reply.configuration, reply.isTrusted = g.configuration, g.phase.runsRaft() && !g.mayLackCommittedChange()
	}
	h.outbox.addMessage(&reply)
}

func (g *group) handleWitnessReply(m *message) {
	g.observeRecordedIndex(m.number)
	switch w, r := &g.witnesses, g.recovery; {
	case r != nil && m.configuration.index > r.configuration.index:
		g.recovery = &recoveryState{nonce: g.host.runtime.Random(), configuration: m.configuration}
		g.advanceRecovery()
	case r == nil && m.configuration.index > g.getKnownConfiguration().index:
		g.challengeConfiguration(m.configuration.index)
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
	silentNodes := g.listSilentWitnesses()
	if len(silentNodes) == 0 || r.hasTrustedQuorum() || r.hasCommitAfterFence() {
		return false
	}
	activeNodes := slices.DeleteFunc(silentNodes, func(node platform.NodeID) bool { return !g.host.options.Topology.IsActive(node) })
	return g.host.now < r.fenceTime+witnessTimeout || 2*len(activeNodes) > len(r.configuration.voters)-len(r.configuration.joining)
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
