package simulator

import (
	"slices"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
)

// forkSystem is a replicaSystem of one group, whose former voters return with old disks. Their history may be a second one, so it
// replaces the checks of a single log with checks on the tree of the machines' states. fork_schedule.go has its faults.
type forkSystem struct {
	*replicaSystem
	group *counterGroup
	// topologies has an element for each node, by node index.
	topologies []*forkTopology
	// previousStates holds the state before each one that a machine has had.
	previousStates map[counterState]counterState
	// acknowledged is the last state that the present history has acknowledged, and forkState that when the old disks returned.
	acknowledged, forkState counterState
	// mayFork is set once old disks run that do not know the present voters' nodes.
	mayFork   bool
	hasForked bool
	// hasConflict is set once the replicas have stopped for an operator.
	hasConflict bool
}

// forkTopology is a replica.Topology that knows some nodes and no configuration.
type forkTopology struct{ nodes []platform.NodeID }

func (*forkTopology) GetConfigurationIndex(replica.GroupID) uint64     { return 0 }
func (*forkTopology) HasUnknownPeer() bool                             { return false }
func (*forkTopology) HasAlwaysLoggedBranches() bool                    { return true }
func (*forkTopology) RecordBranches(replica.GroupID, []replica.Branch) {}

func (t *forkTopology) ListWitnesses(replica.GroupID) []platform.NodeID { return slices.Clone(t.nodes) }

func (t *forkTopology) ListPossibleVoters(group replica.GroupID) []platform.NodeID {
	return t.ListWitnesses(group)
}

// newForkSystem adds nodes up to three placements: the former voters, and one for each history to move to.
func newForkSystem(s *simulation) *forkSystem {
	for len(s.nodes) < 3*s.replicaCount {
		s.addNode(platform.NodeID(len(s.nodes) + 1))
	}
	group := &counterGroup{id: 1, placement: listNodeIDs(s.nodes[:s.replicaCount]), machines: make([]*counterMachine, len(s.nodes))}
	f := &forkSystem{
		replicaSystem: &replicaSystem{simulation: s, tuning: s.drawTuning(), groups: []*counterGroup{group}},
		group:         group, previousStates: map[counterState]counterState{},
	}
	for range s.nodes {
		f.topologies = append(f.topologies, &forkTopology{listNodeIDs(s.nodes)})
	}
	return f
}

func listNodeIDs(nodes []*node) (ids []platform.NodeID) {
	for _, n := range nodes {
		ids = append(ids, n.ID())
	}
	return ids
}

func (f *forkSystem) startNode(n *node) error {
	return f.openHost(n, replica.HostOptions{Network: n.Process(), OpenMachine: f.newMachineOpener(n, f), Topology: f.topologies[n.ID()-1]})
}

func (f *forkSystem) checkState(m *counterMachine, previous counterState) {
	f.previousStates[m.state] = previous
}

// includes reports whether state is earlier or the same, in the history of later.
func (f *forkSystem) includes(later, state counterState) bool {
	for later.count > state.count {
		later = f.previousStates[later]
	}
	return later == state
}

func (f *forkSystem) acknowledgeWrite(m *counterMachine) {
	switch {
	case !m.process.IsAlive() || f.includes(f.acknowledged, m.state):
	case f.includes(m.state, f.acknowledged):
		f.counts["write"]++
		f.acknowledged = m.state
	case f.mayFork && !f.includes(m.state, f.forkState):
		f.counts["write of an obsolete history"]++
		f.hasForked = true
	default:
		f.fail("a second history acknowledges state %+v, which lacks the acknowledged state %+v", m.state, f.acknowledged)
	}
}

// scheduleWrite writes at every replica that believes that it leads.
func (f *forkSystem) scheduleWrite(maxInterval time.Duration) {
	f.Schedule(f.DrawDuration(0, maxInterval), func() {
		for _, machine := range f.group.machines {
			if machine != nil && machine.leadership != 0 && !f.isStopped {
				f.submitWrite(machine)
			}
		}
		f.scheduleWrite(maxInterval)
	})
}

// findPlacedLeader returns the status of a leader on one of nodes whose members are exactly its caught-up voters on those nodes.
func findPlacedLeader(nodes []*node) (_ replica.GroupStatus, isFound bool) {
	for _, n := range nodes {
		for _, status := range n.listReplicas() {
			if status.IsServing && !status.IsChangingMembers && len(status.Members) == len(nodes) && !slices.ContainsFunc(status.Members, func(m replica.MemberStatus) bool {
				return m.IsLearner || !m.IsCaughtUp || !slices.Contains(listNodeIDs(nodes), m.Replica.Node())
			}) {
				return status, true
			}
		}
	}
	return replica.GroupStatus{}, false
}

// verifyPresentHistory checks that the present history goes on alone, on voters, and that the other one is reported.
func (f *forkSystem) verifyPresentHistory(voters, intactVoters []*node) {
	reportsObsolete := func(n *node) bool { return n.host != nil && len(n.host.Status().ObsoleteGroups) > 0 }
	previous := f.acknowledged
	f.waitUntil("the present history goes on alone", func() bool {
		if slices.ContainsFunc(intactVoters, reportsObsolete) {
			f.fail("an intact voter of the present history is set aside as obsolete")
		}
		_, isPlaced := findPlacedLeader(voters)
		return isPlaced && f.acknowledged != previous && !slices.ContainsFunc(f.nodes, func(n *node) bool {
			return !slices.Contains(voters, n) && slices.ContainsFunc(n.listReplicas(), func(status replica.GroupStatus) bool { return status.Leader != 0 })
		})
	})
	f.isStopped = true
	f.waitUntil("every voter has the acknowledged state", func() bool {
		return !slices.ContainsFunc(voters, func(n *node) bool {
			machine := f.group.machines[n.ID()-1]
			return machine == nil || !f.includes(machine.state, f.acknowledged)
		})
	})
	if f.hasForked && !f.hasConflict && !slices.ContainsFunc(f.nodes, reportsObsolete) {
		f.fail("no node reports the obsolete history")
	}
}
