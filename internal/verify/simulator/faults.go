package simulator

import (
	"slices"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/verify/simulator/environment"
)

// operatorDelay is the interval at which an operator looks at the cluster after the faults.
const operatorDelay = 10 * time.Second

// fault is one kind of failure. inject applies it to a node, if it concerns one.
type fault struct {
	name   string
	inject func(injector *faultInjector, n *node)
}

var faults = []fault{
	{"kill", (*faultInjector).killProcess},
	{"kill-all", applyToAllNodes((*faultInjector).killProcess)},
	{"shutdown", (*faultInjector).shutDownProcess},
	{"power-loss", (*faultInjector).cutPower},
	{"power-loss-all", applyToAllNodes((*faultInjector).cutPower)},
	{"power-loss-during-io", (*faultInjector).cutPowerDuringIO},
	{"pause", (*faultInjector).pauseProcess},
	{"throttle", (*faultInjector).throttleProcess},
	{"partition", (*faultInjector).partitionNetwork},
	{"one-way-partition", (*faultInjector).blockLinks},
	{"bad-network", (*faultInjector).degradeNetwork},
	{"repeated-frames", (*faultInjector).repeatFrames},
	{"clock-jump", (*faultInjector).jumpClock},
	wrongClock,
	{"slow-disk", (*faultInjector).slowDownDisk},
	{"stalled-log", (*faultInjector).stallLog},
	{"crash-during-stall", (*faultInjector).crashDuringStall},
	{"stalled-queue", (*faultInjector).stallQueue},
	{"full-disk", (*faultInjector).fillDisk},
	{"failed-sync", (*faultInjector).failSync},
	{"wiped-disk", (*faultInjector).wipeDisk},
	{"old-disk", (*faultInjector).rollBackDisk},
	{"lost-acknowledgements", (*faultInjector).loseAcknowledgements},
	{"corrupt-disk", (*faultInjector).corruptDisk},
	{"corrupt-machines", (*faultInjector).corruptMachines},
	{"interrupted-split", (*faultInjector).interruptSplit},
	{"old-disk-during-outage", (*faultInjector).rollBackDuringOutage},
	{"interrupted-election", (*faultInjector).interruptElection},
	{"stalled-election", (*faultInjector).stallElection},
	interruptedHandoff,
	{"interrupted-snapshot", (*faultInjector).interruptSnapshot},
	{"interrupted-recovery", (*faultInjector).interruptRecovery},
	{"interrupted-new-group", (*faultInjector).interruptNewGroup},
	{"interrupted-move", (*faultInjector).interruptMove},
	forgottenChangeFault,
}

// membershipChange is enabled more often than the other faults, because it stands for several operations.
var membershipChange = fault{"membership-change", func(injector *faultInjector, _ *node) { injector.system.changeMembership() }}

// interruptedHandoff is enabled more often in TargetLedger, because most actions of two shards are handed off.
var interruptedHandoff = fault{"interrupted-handoff", (*faultInjector).interruptHandoff}

// interruptedMerge is enabled only in the seeds that merge shards.
var interruptedMerge = fault{"interrupted-merge", (*faultInjector).interruptMerge}

// faultInjector injects faults at random times. Each seed enables its own subset of the faults, at its
// own rate, because a run with all of them seldom gets far enough for a deep interleaving of a few.
type faultInjector struct {
	*simulation
	enabledFaults []fault
	meanInterval  time.Duration
	hasEnded      bool
	// lastStateLoss is the time of the latest wipe, rollback or corruption.
	lastStateLoss time.Duration
	// wrongClockNodes lists the nodes whose clocks have been wrong by years.
	wrongClockNodes []*node
}

func newFaultInjector(s *simulation) *faultInjector {
	injector := &faultInjector{simulation: s, meanInterval: drawElement[time.Duration](s.random, 100, 250, 500, 1000) * time.Millisecond}
	probability := drawElement(s.random, 0.1, 0.25, 0.6)
	for len(injector.enabledFaults) == 0 {
		for _, candidate := range faults {
			if s.DrawChance(probability) {
				injector.enabledFaults = append(injector.enabledFaults, candidate)
			}
		}
	}
	if s.DrawChance(0.5) {
		injector.enabledFaults = append(injector.enabledFaults, slices.Repeat([]fault{membershipChange}, 1+len(injector.enabledFaults)/2)...)
	}
	if _, isLedger := s.system.(*ledgerSystem); isLedger && s.DrawChance(0.4) {
		injector.enabledFaults = append(injector.enabledFaults, slices.Repeat([]fault{interruptedHandoff}, 1+len(injector.enabledFaults)/4)...)
	}
	if ledger, isLedger := s.system.(*ledgerSystem); isLedger && ledger.placement.mergesShards && s.DrawChance(0.6) {
		injector.enabledFaults = append(injector.enabledFaults, slices.Repeat([]fault{interruptedMerge}, 1+len(injector.enabledFaults)/2)...)
	}
	if _, isReplica := s.system.(*replicaSystem); isReplica && s.DrawChance(0.2) {
		injector.enabledFaults = append(injector.enabledFaults, slices.Repeat([]fault{forgottenChangeFault}, len(injector.enabledFaults))...)
	}
	return injector
}

// scheduleDuringFaults runs action after delay, unless the faults have ended by then.
func (f *faultInjector) scheduleDuringFaults(delay time.Duration, action func()) {
	f.Schedule(delay, func() {
		if !f.hasEnded {
			action()
		}
	})
}

func (f *faultInjector) scheduleFault() {
	f.scheduleDuringFaults(f.DrawDuration(0, 2*f.meanInterval), func() {
		f.updateStateLoss()
		f.injectFault(drawElement(f.random, f.enabledFaults...), f.drawTarget())
		f.scheduleFault()
	})
}

func (f *faultInjector) injectFault(chosen fault, target *node) {
	f.logger.Warn("inject fault", "fault", chosen.name, "node", target.ID())
	f.counts["fault "+chosen.name]++
	chosen.inject(f, target)
}

// drawLeader returns the node that leads a random group, or nil if that has no leader.
func (f *faultInjector) drawLeader() *node {
	if leader, exists := f.findLeaders()[drawElement(f.random, f.observer.groupIDs...)]; exists {
		return f.getNode(leader.Leader.Node())
	}
	return nil
}

// drawTarget returns a random node, with a bias toward leaders.
func (f *faultInjector) drawTarget() *node {
	if leader := f.drawLeader(); leader != nil && f.DrawChance(0.4) {
		return leader
	}
	return drawElement(f.random, f.nodes...)
}

// drawFaultDuration returns a duration that is as often below an election timeout as above it.
func (f *faultInjector) drawFaultDuration() time.Duration {
	return f.DrawDuration(0, drawElement[time.Duration](f.random, 50, 400, 1500, 3000)*time.Millisecond)
}

func applyToAllNodes(inject func(*faultInjector, *node)) func(*faultInjector, *node) {
	return func(f *faultInjector, _ *node) {
		for _, n := range f.nodes {
			inject(f, n)
		}
	}
}

func (f *faultInjector) killProcess(n *node) {
	n.downtime = f.drawFaultDuration()
	n.Kill()
}

// restartProcess kills a process that its supervisor restarts at once, while its frames and elections are in flight.
func (f *faultInjector) restartProcess(n *node) {
	n.downtime = 0
	n.Kill()
}

// shutDownProcess stops a process cleanly. If that hangs, the cluster never becomes healthy.
func (f *faultInjector) shutDownProcess(n *node) {
	shutDown, process := n.shutDown, n.Process()
	if shutDown == nil {
		return
	}
	n.shutDown = nil
	process.RunInBackground(func() {
		shutDown(func() {
			f.Schedule(0, func() {
				if n.Process() == process {
					f.killProcess(n)
				}
			})
		})
	})
}

func (f *faultInjector) cutPower(n *node) {
	n.downtime = f.drawFaultDuration()
	n.PowerOff()
}

// cutPowerDuringIO hits one node, or several at nearly the same instant.
func (f *faultInjector) cutPowerDuringIO(target *node) {
	othersProbability := drawElement(f.random, 0.0, 0.0, 1.0)
	for _, n := range f.nodes {
		if n.Process() != nil && (n == target || f.DrawChance(othersProbability)) {
			n.downtime = f.drawFaultDuration()
			n.PowerOffDuringIO(1 + f.random.IntN(drawElement(f.random, 4, 60)))
		}
	}
}

func (f *faultInjector) pauseProcess(n *node) {
	n.Pause()
	f.Schedule(f.drawFaultDuration(), n.Resume)
}

// throttleProcess stops a process for most of each period, which is too short for an election.
func (f *faultInjector) throttleProcess(n *node) {
	period, duration := f.DrawDuration(30*time.Millisecond, 250*time.Millisecond), f.DrawDuration(time.Second, 4*time.Second)
	for start := time.Duration(0); start < duration; start += period {
		f.scheduleDuringFaults(start, n.Pause)
		f.Schedule(start+period*7/10, n.Resume)
	}
	if ledger, isLedger := f.system.(*ledgerSystem); isLedger {
		f.Schedule(duration, func() {
			if core := ledger.gateways[n.ID()].core; core != nil && core.Health().IsSlow(n.ID()) {
				f.counts["slow node"]++
			}
		})
	}
}

func (f *faultInjector) partitionNetwork(target *node) {
	side := []platform.NodeID{target.ID()}
	if f.DrawChance(0.3) {
		side = append(side, drawElement(f.random, f.nodes...).ID())
	}
	f.Partition(side...)
	f.Schedule(f.drawFaultDuration(), f.Heal)
}

func (f *faultInjector) blockLinks(target *node) {
	isOutbound, probability := f.DrawChance(0.5), drawElement(f.random, 0.5, 1)
	for _, n := range f.nodes {
		switch {
		case n == target || !f.DrawChance(probability):
		case isOutbound:
			f.BlockLink(target.ID(), n.ID())
		default:
			f.BlockLink(n.ID(), target.ID())
		}
	}
	f.Schedule(f.drawFaultDuration(), f.Heal)
}

func (f *faultInjector) degradeNetwork(*node) {
	f.SetConditions(environment.Conditions{
		MaxDelay:             drawElement[time.Duration](f.random, 1, 5, 30) * time.Millisecond,
		LossProbability:      drawElement(f.random, 0, 0.02, 0.2),
		DuplicateProbability: drawElement(f.random, 0, 0.05, 0.3),
		LongDelayProbability: drawElement(f.random, 0, 0.01, 0.1),
		MaxLongDelay:         3 * time.Second,
	})
}

func (f *faultInjector) repeatFrames(n *node) { n.RepeatRecentFrames(f.drawFaultDuration()) }

// endFaults repairs the machines and the network. The cluster then gets no help, except that an operator
// confirms the intact disks if it lost some disk and stays unavailable.
func (f *faultInjector) endFaults() {
	f.logger.Warn("end faults")
	f.hasEnded, f.observer.triggeredActions = true, nil
	f.Heal()
	f.SetConditions(environment.DefaultConditions)
	for _, n := range f.nodes {
		n.Disk().SyncLatency = environment.DefaultSyncLatency
		n.Disk().SetFull(false)
		n.Disk().FailNextSync(nil)
		n.Resume()
		f.startNode(n)
		n.PowerOffDuringIO(0)
	}
	f.Schedule(operatorDelay, f.confirmIntactDisks)
}

func (f *faultInjector) confirmIntactDisks() {
	f.Schedule(operatorDelay, f.confirmIntactDisks)
	if f.countNodesWithLostState() == 0 {
		return
	}
	leaders := f.findLeaders()
	for _, n := range f.nodes {
		if !n.hasLostState && hasLeaderlessReplica(n.listReplicas(), leaders) {
			f.logger.Warn("confirm disk", "node", n.ID())
			f.counts["operator confirmation"]++
			n.host.ConfirmDisk()
		}
	}
}

func hasLeaderlessReplica(replicas []replica.GroupStatus, leaders map[replica.GroupID]replica.GroupStatus) bool {
	for _, status := range replicas {
		if _, hasLeader := leaders[status.Group]; !hasLeader {
			return true
		}
	}
	return false
}
