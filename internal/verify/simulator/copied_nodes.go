package simulator

import (
	"slices"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/lineage"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/storage/wal"
	"github.com/dovetailforge/meridian/internal/verify/simulator/environment"
)

// copiedNode is a fault whose seeds run package lineage on every node. The other seeds do not, so that a frame can
// arrive there after its sender has rebooted.
var copiedNode = fault{"copied-node", (*faultInjector).copyNode}

// positionFile is what a node keeps in shared memory.
type positionFile struct {
	replica.MemoryPositionStore
	lineage      uint64
	isSuperseded bool
}

// endpoint is the lineage of one process, and stands in for the handshakes of its transport.
type endpoint struct {
	node      *node
	process   *environment.Process
	registry  *lineage.Registry
	history   []uint64
	connected map[*endpoint]bool
}

func (e *endpoint) getLineage() uint64 { return e.history[len(e.history)-1] }

// openLineage continues or starts the lineage of the running process of n. It returns false if that is superseded.
func (s *simulation) openLineage(n *node) (isUsable bool, err error) {
	process := n.Process()
	if err := createDataDirectory(process); err != nil {
		return false, err
	}
	if n.lineages, err = lineage.Open(process.FS(), dataDirectory+"/lineages", n.ID(), s.logger); err != nil {
		return false, err
	}
	if !n.lineages.IsContinued(n.positions.lineage) {
		n.positions = &positionFile{lineage: n.lineages.StartLineage(process.Random())}
	}
	opened := &endpoint{n, process, n.lineages, n.lineages.GetHistory(n.ID()), map[*endpoint]bool{}}
	s.endpoints[process] = opened
	process.AdmitSender = func(sender *environment.Process) bool {
		return sender == process || s.connect(s.endpoints[sender], opened)
	}
	return !n.positions.isSuperseded, nil
}

func createDataDirectory(process *environment.Process) error {
	if err := process.FS().MkdirAll(dataDirectory, 0o700); err != nil {
		return err
	}
	return wal.SyncDirectory(process.FS(), "/")
}

// connect reports whether sender has a connection to receiver. The first frame of a live sender opens one.
func (s *simulation) connect(sender, receiver *endpoint) bool {
	source, destination := sender.node.ID(), receiver.node.ID()
	if known := sender.registry.GetHistory(destination); slices.Contains(known[:max(1, len(known))-1], receiver.getLineage()) {
		s.refuseProcess(receiver, sender)
		return false
	}
	if !receiver.connected[sender] && sender.process.IsAlive() {
		receiver.connected[sender] = true
		receiver.registry.Admit(source, sender.history)
	}
	isCurrent := receiver.registry.GetCurrent(source) == sender.getLineage()
	if !isCurrent {
		s.refuseProcess(sender, receiver)
	}
	return isCurrent
}

// refuseProcess stops refused once it has dialled peer again, which can take a while.
func (s *simulation) refuseProcess(refused, peer *endpoint) {
	if !refused.process.IsAlive() || !peer.process.IsAlive() || refused.node.refusedProcess == refused.process {
		return
	}
	n := refused.node
	n.refusedProcess = refused.process
	s.Schedule(s.DrawDuration(0, drawElement(s.random, 5*time.Millisecond, time.Second)), func() {
		if !refused.process.IsAlive() {
			return
		}
		s.logger.Warn("refused a superseded process", "address", n.Address(), "peer", peer.node.Address())
		s.counts["superseded process refused"]++
		if n.copy == nil && n.Address() == n.ID() {
			s.fail("node %d has no copy, but node %d refuses it", n.ID(), peer.node.ID())
		}
		n.positions.isSuperseded = true
		n.Kill()
	})
}

// copyNode starts a second machine from an image of the disk of n, while n is unreachable from there, paused or down.
// Some peers then reach only one of the two. The operator later stops the copy, and returns to the original.
func (f *faultInjector) copyNode(n *node) {
	n.images = append(n.images, n.Disk().SaveImage())
	f.scheduleDuringFaults(f.drawFaultDuration(), func() {
		if n.copy != nil || !f.mayLoseState(n) {
			return
		}
		f.recordStateLoss(n)
		copied := f.newNode(n.AddCopy())
		n.copy, copied.hasCorruptFile = copied, n.hasCorruptFile
		copied.Disk().RestoreImage(drawElement(f.random, n.images...))
		f.logger.Warn("start a copy", "node", n.ID())
		f.counts["copy of a node"]++
		drawElement(f.random, f.killProcess, f.pauseProcess, f.partitionNetwork, f.cutLinksOfCopies, f.cutLinksOfCopies)(n)
		f.startNode(copied)
		f.disturbCopy(n, copied)
		f.scheduleDuringFaults(f.DrawDuration(0, faultPhaseDuration), func() {
			f.stopCopy(n)
			f.scheduleDuringFaults(f.drawFaultDuration(), func() { f.returnToOriginal(n) })
		})
	})
}

// cutLinksOfCopies cuts each peer off from n or from its copy, and in half of the cases the two groups of peers from each other.
func (f *faultInjector) cutLinksOfCopies(n *node) {
	side := []platform.NodeID{n.ID()}
	for _, peer := range f.nodes {
		unreachable := drawElement(f.random, n, n.copy)
		if peer != n && unreachable != n {
			side = append(side, peer.ID())
		}
		f.BlockLink(peer.ID(), unreachable.Address())
		f.BlockLink(unreachable.Address(), peer.ID())
	}
	if f.DrawChance(0.5) {
		f.Partition(side...)
	}
	f.Schedule(f.drawFaultDuration(), f.Heal)
}

// disturbCopy injects faults into the copy, which the other faults do not target, for as long as n has it.
func (f *faultInjector) disturbCopy(n, copied *node) {
	f.scheduleDuringFaults(f.DrawDuration(0, 2*time.Second), func() {
		if n.copy == copied {
			f.Heal()
			f.cutLinksOfCopies(n)
			if f.DrawChance(0.3) {
				drawElement(f.random, f.killProcess, f.cutPower, f.pauseProcess)(copied)
			}
			f.disturbCopy(n, copied)
		}
	})
}

func (f *faultInjector) stopCopy(n *node) {
	n.copy.isRetired = true
	n.copy.Kill()
}

// returnToOriginal ends the copy of n, if it has one, and restarts n without its position file, as the manual says.
func (f *faultInjector) returnToOriginal(n *node) {
	if n.copy == nil {
		return
	}
	f.logger.Warn("return to the original", "node", n.ID())
	f.stopCopy(n)
	f.restartProcess(n)
	n.copy, n.positions, f.lastStateLoss = nil, &positionFile{}, f.Now()
}

// listMachines returns the nodes and their copies.
func (s *simulation) listMachines() []*node {
	machines := slices.Clip(s.nodes)
	for _, n := range s.nodes {
		if n.copy != nil {
			machines = append(machines, n.copy)
		}
	}
	return machines
}
