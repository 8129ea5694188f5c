// Package simulator runs a cluster of production nodes on a simulated network, disk and clock, injects
// faults, and checks safety and liveness. One seed determines the cluster, the workload and the faults.
package simulator

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"
	"strings"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/verify/simulator/durability"
	"github.com/dovetailforge/meridian/internal/verify/simulator/environment"
)

// Target selects the code under simulation.
type Target string

// The targets.
const (
	// TargetReplica is the replica host and its write-ahead log, under a minimal state machine.
	TargetReplica Target = "replica"
	// TargetLedger is the whole core of a node, from the router to the store.
	TargetLedger Target = "ledger"
	// TargetFork is TargetReplica with one schedule, in which old disks of a group's former voters return.
	TargetFork Target = "fork"
)

const (
	faultPhaseDuration = 6 * time.Second
	// livenessTimeout bounds each wait for progress while there are no faults.
	livenessTimeout = 60 * time.Second
)

// corruptMachinesSeedInterval selects the seeds of TargetLedger that start with corruptMachines. That fault needs a healthy
// cluster without a state loss, which few seeds have after their first faults.
const corruptMachinesSeedInterval = 31

// concurrentSplitSeedInterval selects the seeds of TargetLedger that start by splitting all shards at once. Only about one in
// fifteen other seeds has concurrent splits.
const concurrentSplitSeedInterval = 7

// collectionSeedInterval selects the seeds in which every node collects garbage for three tenths of each second.
const collectionSeedInterval = 11

// Options selects one simulation.
type Options struct {
	Target Target
	Seed   uint64
	// AwaitedViolation, if set, lets the run continue after a violation of durability that does not contain this
	// text. That shows what a planted bug leads to, and that the later checks work too.
	AwaitedViolation string
	// Trace, if not nil, receives the faults and the nodes' logs.
	Trace io.Writer
}

// Result describes a simulation, up to its first violation if it has one.
type Result struct {
	// Digest is equal for every run of the same Options.
	Digest        uint64
	EventCount    uint64
	SimulatedTime time.Duration
	// Counts says how often each fault and each kind of outcome occurred.
	Counts map[string]int
}

// system is the code under simulation, with its clients.
type system interface {
	// startNode starts the system in the node's new process, and sets the node's host.
	startNode(n *node) error
	startClients()
	// checkProposal receives each entry that a leader in process proposes.
	checkProposal(process *environment.Process, group replica.GroupID, data []byte)
	// recordCommittedEntry receives each entry when the first machine, on n, is given it.
	recordCommittedEntry(n *node, group replica.GroupID, data []byte)
	// changeMembership starts a random change of the replicas' placement or leadership.
	changeMembership()
	// isPlacementComplete reports whether no membership change is outstanding.
	isPlacementComplete() bool
	// verify runs in the healed cluster. It stops the clients, and checks their results and the final state.
	verify()
}

// simulation is one run. It has three phases: the cluster starts, faults hit it while clients use it,
// and then the faults end and it must recover by itself. Safety is checked in all three.
type simulation struct {
	*environment.Environment
	random *rand.Rand
	trace  io.Writer
	logger *slog.Logger

	// replicaCount is the size of a placement. If growthCount is not 0, a placement can also have that many more nodes.
	replicaCount, growthCount int
	// hasUndecidedStart is drawn before the first event, so that a change of the simulated code does not change which seeds have one.
	hasUndecidedStart bool
	// startsWithCorruptMachines makes corruptMachines the first fault.
	startsWithCorruptMachines bool
	startsWithSplits          bool
	// hasCollections holds the followers back as garbage collections do.
	hasCollections bool
	nodes          []*node
	system         system
	observer       *logObserver
	siteObserver   siteObserver
	durability     *durability.Checker
	outputs        *durability.OutputChecker

	hasEndedFaults   bool
	counts           map[string]int
	violation        error
	awaitedViolation string
}

// Run runs one simulation and returns its first violation. A panic of the simulated code is a violation.
func Run(options Options) (result Result, violation error) {
	s := &simulation{Environment: environment.New(options.Seed), trace: options.Trace, counts: map[string]int{}, awaitedViolation: options.AwaitedViolation}
	s.random, s.logger, s.observer = s.Random(), s.newLogger(), newLogObserver(s)
	s.replicaCount = drawElement(s.random, 3, 3, 5)
	for index := range s.replicaCount + s.random.IntN(3) {
		s.addNode(platform.NodeID(index + 1))
	}
	s.hasUndecidedStart = options.Target == TargetLedger && s.DrawChance(undecidedStartProbability)
	s.hasCollections = options.Seed%collectionSeedInterval == collectionSeedInterval-1
	s.startsWithCorruptMachines = options.Target == TargetLedger && options.Seed%corruptMachinesSeedInterval == 0
	s.startsWithSplits = options.Seed%concurrentSplitSeedInterval == 0 && !s.startsWithCorruptMachines
	run := s.runPhases
	switch options.Target {
	case TargetFork:
		fork := newForkSystem(s)
		s.system, run = fork, fork.runSchedule
	case TargetReplica:
		s.system = newReplicaSystem(s)
	case TargetLedger:
		queryContext, stopQueries := context.WithCancel(context.Background())
		defer stopQueries()
		ledger, err := newLedgerSystem(queryContext, s)
		if err != nil {
			return Result{}, err
		}
		s.system = ledger
		ledger.digests.drawConditions(s)
	default:
		return Result{}, fmt.Errorf("target %q, expected %q, %q or %q", options.Target, TargetReplica, TargetLedger, TargetFork)
	}
	defer func() {
		if value := recover(); value != nil {
			s.fail("panic: %v\n%s", value, debug.Stack())
		}
		result, violation = Result{s.Digest(), s.EventCount(), s.Now(), s.counts}, s.violation
		s.releaseNodes()
	}()
	run()
	return result, violation
}

func (s *simulation) runPhases() {
	injector := newFaultInjector(s)
	if s.DrawChance(0.05) {
		injector.injectFault(wrongClock, drawElement(s.random, s.nodes...))
	}
	for _, n := range s.nodes {
		s.startNode(n)
	}
	if !s.waitUntil("the cluster is healthy after its start", s.isHealthy) {
		return
	}
	s.system.startClients()
	if s.startsWithCorruptMachines && !s.RunUntil(s.hasFailed, time.Second) {
		injector.corruptMachines(s.nodes[0])
	}
	if ledger, isLedger := s.system.(*ledgerSystem); isLedger {
		if ledger.scheduleMemoryDamage(); s.startsWithSplits {
			splitAllShards(ledger.gateways[s.nodes[0].ID()].getAgent())
		}
	}
	injector.scheduleFault()
	if s.RunUntil(s.hasFailed, faultPhaseDuration) {
		return
	}
	injector.endFaults()
	s.hasEndedFaults = true
	if s.waitUntil("the cluster is healthy after the faults", s.isHealthy) {
		s.system.verify()
	}
}

func (s *simulation) hasFailed() bool { return s.violation != nil }

// fail records a violation, which ends the simulation.
func (s *simulation) fail(format string, arguments ...any) {
	if s.violation == nil {
		s.violation = fmt.Errorf("at %v: %s", s.Now(), fmt.Sprintf(format, arguments...))
	}
}

func (s *simulation) failDurability(format string, arguments ...any) {
	if violation := fmt.Sprintf(format, arguments...); strings.Contains(violation, s.awaitedViolation) {
		s.fail("%s", violation)
	} else {
		s.logger.Error("ignored a violation", "violation", violation)
	}
}

// waitUntil polls condition, and reports whether it became true without a violation.
func (s *simulation) waitUntil(description string, condition func() bool) bool {
	const pollInterval = 20 * time.Millisecond
	for deadline := s.Now() + livenessTimeout; !s.hasFailed() && !condition(); s.RunUntil(s.hasFailed, pollInterval) {
		if s.Now() >= deadline {
			s.fail("liveness: waited %v until %s\n%s", livenessTimeout, description, s.describeReplicas())
		}
	}
	return !s.hasFailed()
}

// newLogger returns a logger that writes to the trace, with simulated times.
func (s *simulation) newLogger() *slog.Logger {
	if s.trace == nil {
		return slog.New(slog.DiscardHandler)
	}
	replaceTime := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			return slog.String(slog.TimeKey, fmt.Sprintf("%.6f", s.Now().Seconds()))
		}
		return attribute
	}
	return slog.New(slog.NewTextHandler(s.trace, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: replaceTime}))
}

func drawElement[Element any](random *rand.Rand, elements ...Element) Element {
	return elements[random.IntN(len(elements))]
}
