package simulator

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/dovetailforge/meridian/internal/base/clusterversion"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/verify/simulator/environment"
)

// replicaSystem runs replica hosts under counter machines. Its clients write to and read from every
// replica that believes that it leads, so a deposed leader is always asked.
type replicaSystem struct {
	*simulation
	tuning replica.Tuning
	groups []*counterGroup
	// isBootstrapped is true once the clients have started. No node calls Bootstrap after that.
	isBootstrapped bool
	isStopped      bool
}

type counterGroup struct {
	id        replica.GroupID
	placement []platform.NodeID
	// machines holds the latest machine of each node, by node index.
	machines []*counterMachine
	// hashes[count] is the hash of every replica that has applied count entries.
	hashes []uint64
	// acknowledgedCount is the highest count that a write or a read has returned.
	acknowledgedCount uint64
}

func newReplicaSystem(s *simulation) *replicaSystem {
	r := &replicaSystem{simulation: s, tuning: s.drawTuning()}
	if len(s.nodes) == s.replicaCount+2 && s.replicaCount == 3 && s.DrawChance(0.6) {
		s.growthCount = 2
	}
	for index := range 1 + s.random.IntN(3) {
		r.groups = append(r.groups, &counterGroup{
			id: replica.GroupID(index + 1), placement: r.drawPlacement(),
			machines: make([]*counterMachine, len(s.nodes)), hashes: []uint64{0},
		})
	}
	return r
}

func (r *replicaSystem) drawPlacement() []platform.NodeID {
	var placement []platform.NodeID
	for _, index := range r.random.Perm(len(r.nodes))[:r.replicaCount+r.growthCount*r.random.IntN(2)] {
		placement = append(placement, r.nodes[index].ID())
	}
	return placement
}

func (r *replicaSystem) startNode(n *node) error {
	return r.openHost(n, replica.HostOptions{Network: r.observeSends(n, n.Process()), OpenMachine: r.observer.observeMachines(n, r.newMachineOpener(n, r))})
}

// newMachineOpener returns the replica.OpenMachine of the running process of n.
func (r *replicaSystem) newMachineOpener(n *node, checker counterChecker) replica.OpenMachine {
	process := n.Process()
	return func(id replica.GroupID, directory string, _ []byte, group replica.Group) (replica.Machine, replica.Checkpoint, error) {
		state, checkpoint, err := readCounterFile(process.FS(), directory)
		machine := &counterMachine{system: checker, process: process, id: id, group: group, directory: directory, state: state}
		r.groups[id-1].machines[n.ID()-1] = machine
		return machine, checkpoint, err
	}
}

// openHost completes options, and starts the host of n.
func (r *replicaSystem) openHost(n *node, options replica.HostOptions) error {
	options.NodeID, options.Runtime, options.FS, options.Directory = n.ID(), n.Process(), n.Process().FS(), dataDirectory
	options.Positions, options.Logger, options.Tuning, options.LogMirror = n.getPositionStore(), r.logger.With("node", n.ID()), r.tuning, n.checker.Mirror
	n.Process().ClusterVersion().Raise(clusterversion.Latest, clusterversion.Latest)
	host, err := replica.OpenHost(options)
	if err != nil {
		return err
	}
	n.host, n.shutDown = host, host.Close
	for _, group := range r.groups {
		host.SetPlacement(group.id, group.placement)
		if !r.isBootstrapped && slices.Contains(group.placement, n.ID()) {
			r.bootstrapGroup(host, group)
		}
	}
	return nil
}

func (r *replicaSystem) bootstrapGroup(host *replica.Host, group *counterGroup) {
	options := replica.BootstrapOptions{Group: group.id, Genesis: []byte("counter")}
	for _, id := range group.placement {
		options.Voters = append(options.Voters, replica.InitialID(id))
	}
	host.Bootstrap(options, func(err error) {
		if err != nil {
			r.fail("bootstrap group %d: %v", group.id, err)
		}
	})
}

func (r *replicaSystem) checkProposal(*environment.Process, replica.GroupID, []byte) {}

func (r *replicaSystem) recordCommittedEntry(*node, replica.GroupID, []byte) {}

func (r *replicaSystem) changeMembership() {
	group := drawElement(r.random, r.groups...)
	isTransfer, newLeader := r.DrawChance(0.3), drawElement(r.random, group.placement...)
	if !isTransfer {
		group.placement = r.drawPlacement()
	}
	r.logger.Warn("change membership", "group", group.id, "placement", group.placement, "transfer", isTransfer)
	for _, n := range r.nodes {
		// Nodes learn of a placement at different times.
		r.Schedule(r.DrawDuration(0, 200*time.Millisecond), func() {
			if n.host != nil && isTransfer {
				n.host.TransferLeadership(group.id, newLeader)
			} else if n.host != nil {
				n.host.SetPlacement(group.id, group.placement)
			}
		})
	}
}

func (r *replicaSystem) isPlacementComplete() bool {
	leaders := r.findLeaders()
	for _, group := range r.groups {
		if len(leaders[group.id].Members) != len(group.placement) {
			return false
		}
		for _, id := range group.placement {
			if !hasMemberOn(leaders[group.id], id) {
				return false
			}
		}
	}
	return true
}

func (r *replicaSystem) startClients() {
	r.isBootstrapped = true
	for _, group := range r.groups {
		r.scheduleRequest(group, drawElement[time.Duration](r.random, 10, 40, 400)*time.Millisecond)
	}
}

func (r *replicaSystem) scheduleRequest(group *counterGroup, maxInterval time.Duration) {
	r.Schedule(r.DrawDuration(0, maxInterval), func() {
		if r.isStopped {
			return
		}
		for _, machine := range group.machines {
			if machine == nil || machine.leadership == 0 {
				continue
			}
			if r.DrawChance(0.7) {
				r.submitWrite(machine)
			} else {
				r.submitRead(machine)
			}
		}
		r.scheduleRequest(group, maxInterval)
	})
}

func (r *replicaSystem) submitWrite(m *counterMachine) {
	data := make([]byte, 8+r.random.IntN(drawElement(r.random, 50, 50, 500, 3000)))
	binary.LittleEndian.PutUint64(data, r.random.Uint64())
	for index := 8; index < len(data); index++ {
		data[index] = data[index%8]
	}
	m.group.ApplyQueue().Post(func() {
		if m.leadership != 0 {
			m.proposals = append(m.proposals, xxh3.Hash(data))
			m.group.Propose(m.leadership, data)
		}
	})
}

func (r *replicaSystem) submitRead(m *counterMachine) {
	group := r.groups[m.id-1]
	minCount := group.acknowledgedCount
	m.group.ApplyQueue().Post(func() {
		m.group.ConfirmLeadership(m.leadership, func(isConfirmed bool) {
			if !isConfirmed || !m.process.IsAlive() {
				return
			}
			if m.state.count < minCount {
				r.fail("group %d: stale read of count %d, expected at least %d", m.id, m.state.count, minCount)
			}
			r.counts["read"]++
			group.acknowledgedCount = max(group.acknowledgedCount, m.state.count)
		})
	})
}

func (r *replicaSystem) acknowledgeWrite(m *counterMachine) {
	if group := r.groups[m.id-1]; m.process.IsAlive() {
		r.counts["write"]++
		group.acknowledgedCount = max(group.acknowledgedCount, m.state.count)
	}
}

// checkState checks that the machine has the state that every replica had after as many entries.
func (r *replicaSystem) checkState(m *counterMachine, _ counterState) {
	switch group := r.groups[m.id-1]; {
	case !m.process.IsAlive():
	case m.state.count == uint64(len(group.hashes)):
		group.hashes = append(group.hashes, m.state.hash)
	case m.state.count > uint64(len(group.hashes)) || group.hashes[m.state.count] != m.state.hash:
		r.fail("group %d: a replica has state %+v, which no other replica had", m.id, m.state)
	}
}

func (r *replicaSystem) verify() {
	for _, group := range r.groups {
		healedCount := uint64(len(group.hashes))
		r.waitUntil("a new write is acknowledged", func() bool { return group.acknowledgedCount >= healedCount })
	}
	r.isStopped = true
	r.waitUntil("every replica has applied every entry", func() bool {
		for _, group := range r.groups {
			for _, id := range group.placement {
				if machine := group.machines[id-1]; machine == nil || machine.state.count+1 != uint64(len(group.hashes)) {
					return false
				}
			}
		}
		return true
	})
}
