package simulator

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/clusterclock"
	"github.com/dovetailforge/meridian/internal/cluster/notification"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/cluster/round"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/cluster/shardserver"
	"github.com/dovetailforge/meridian/internal/cluster/topology"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/shard"
	ledgernode "github.com/dovetailforge/meridian/internal/server/node"
	"github.com/dovetailforge/meridian/internal/storage/history"
	"github.com/dovetailforge/meridian/internal/storage/store"
	"github.com/dovetailforge/meridian/internal/storage/wal"
	"github.com/dovetailforge/meridian/internal/verify/simulator/durability"
	"github.com/dovetailforge/meridian/internal/verify/simulator/environment"
	"github.com/dovetailforge/meridian/internal/verify/simulator/traffic"
)

const (
	cacheBytes    = 256 << 10
	maxNodeCount  = 8
	maxShardCount = 6
)

// ledgerSystem runs the production core of every node, under the clients of package traffic.
type ledgerSystem struct {
	*simulation
	replicaTuning  replica.Tuning
	topologyTuning topology.Tuning
	historyOptions history.Options
	// archive is nil in most runs.
	archive       *simulatedArchive
	residentSizes []int64
	// maxDirectCount is 2 in the runs that relay calls as a large cluster does.
	maxDirectCount int
	// initialTopologies holds what each node was created with, which survives the loss of its disk.
	initialTopologies map[platform.NodeID]topology.State
	gateways          map[platform.NodeID]gateway
	clients           *traffic.Clients
	// stateDigests holds the first digest that any replica reported after each entry.
	stateDigests map[appliedEntry]uint64
	digests      *digestObserver
	// queryContext ends with the simulation.
	queryContext   context.Context
	initialSlotMap *command.SlotMap
	feed           feedReader
	isVerifying    bool
	// runningScanCount counts the audits and feed reads in progress.
	runningScanCount int
	times            timeObserver
	placement        placementConditions
	// countedChanges holds the changes of the placement that are in the counts.
	countedChanges map[string]bool
	// With hasSmallWorkBudget, many requests exceed the shards' work budget.
	hasSmallWorkBudget, hasContracts bool
}

// gateway is the way into one process of a node.
type gateway struct {
	core  *ledgernode.Core
	queue platform.Queue
	hub   *notification.Hub
}

type appliedEntry struct {
	shard command.ShardID
	index uint64
}

func newLedgerSystem(queryContext context.Context, s *simulation) (*ledgerSystem, error) {
	l := &ledgerSystem{
		simulation: s, queryContext: queryContext, replicaTuning: s.drawTuning(), maxDirectCount: drawElement(s.random, 0, 0, 2),
		topologyTuning: topology.Tuning{DeadNodeTimeout: drawElement(s.random, time.Second, time.Minute), SettleTime: 500 * time.Millisecond},
		historyOptions: history.Options{
			SegmentBytes: drawElement[int64](s.random, 8<<10, 1<<20), MemtablePostingCount: drawElement(s.random, 64, 512, 4096),
		},
		digests:           newDigestObserver(),
		times:             timeObserver{exactProcesses: map[*environment.Process]bool{}},
		countedChanges:    map[string]bool{},
		residentSizes:     []int64{1, 16 << 10, 64 << 20},
		initialTopologies: map[platform.NodeID]topology.State{}, gateways: map[platform.NodeID]gateway{}, stateDigests: map[appliedEntry]uint64{},
	}
	l.drawArchive()
	settings := &meridianv1.ClusterSettings{
		ClusterId: "simulation", ReplicaCount: uint32(s.replicaCount), InitialNodeCount: uint32(len(s.nodes)),
		InitialShardCount: drawElement[uint32](s.random, 1, 2, 2, 3, 3, 4),
	}
	l.drawPlacementConditions()
	// These have a source of their own, so the other seeds do not depend on them.
	variants := rand.New(rand.NewPCG(l.placement.busyCoresSeed, 2))
	l.hasSmallWorkBudget, l.hasContracts = variants.IntN(4) == 0, variants.IntN(4) == 0
	var locations []*meridianv1.NodeLocation
	for _, n := range s.nodes {
		locations = append(locations, l.drawLocation(fmt.Sprint(n.ID())))
	}
	initial, err := topology.NewInitialState(settings, locations, nil)
	for _, n := range s.nodes {
		l.initialTopologies[n.ID()] = initial
	}
	l.initialSlotMap = command.NewSlotMap(int(settings.InitialShardCount))
	return l, err
}

// newLocation returns a location in a rack of its own. The addresses are names only: nothing dials them.
func newLocation(name string) *meridianv1.NodeLocation {
	host := "node-" + name + ".invalid"
	return &meridianv1.NodeLocation{PeerAddress: host + ":1", ClientAddress: host + ":2", Machine: "machine-" + name, Rack: "rack-" + name}
}

func (l *ledgerSystem) startNode(n *node) error {
	process, initial, cache := n.Process(), l.initialTopologies[n.ID()], store.NewCache(cacheBytes)
	n.release = cache.Close
	if err := process.FS().MkdirAll(dataDirectory, 0o700); err != nil {
		return err
	}
	if err := wal.SyncDirectory(process.FS(), "/"); err != nil {
		return err
	}
	shards := shardserver.Options{Cache: cache, Deterministic: true, History: l.historyOptions, BuildID: l.digests.drawBuildID(l.simulation)}
	shards.Limits.MaxLoggedViewBytes, shards.Limits.MaxMessageBytes, shards.Limits.MaxFenceMessagesPerTick = 64, 160, 1
	if l.hasSmallWorkBudget {
		shards.Limits.FreeWorkUnits, shards.Limits.MaxTickWorkUnits = smallFreeWorkUnits, smallTickWorkUnits
	}
	shards.History.Cache = history.NewCache(drawElement[int64](l.random, 16<<10, cacheBytes))
	shards.History.Archive = l.archive.start(n)
	shards.NotificationBytes = drawElement(l.random, 0, 0, 0, 2<<10)
	shards.OnApplied = func(shard command.ShardID, index, digest uint64) {
		l.reportFreeze(n, shard, index)
		if process.IsAlive() && !l.digests.hasWrongResults(n) {
			l.checkStateDigest(n, appliedEntry{shard, index}, digest)
		}
		if process.IsAlive() && !l.observer.skipsEntries {
			l.outputs.CheckExecution(shard, index)
		}
	}
	core, err := ledgernode.OpenCore(ledgernode.CoreOptions{
		NodeID: n.ID(), Location: initial.FindNode(uint32(n.ID())).Location, Topology: initial,
		Runtime: process, Network: process, FS: process.FS(), Directory: dataDirectory, Positions: n.getPositionStore(),
		// Each process has its own memory limit, so the replicas of a shard differ in what they evict.
		ResidentBytes: drawElement(l.random, l.residentSizes...), Shards: shards,
		Logger: l.logger.With("node", n.ID()), ReplicaTuning: l.replicaTuning, TopologyTuning: l.topologyTuning, MaxDirectCount: l.maxDirectCount,
		RoundTuning: round.Tuning{IsAlwaysLoaded: drawElement(l.random, true, false), LoadedInterval: drawElement(l.random, time.Millisecond, round.MaxInterval)},
		MeasureLoad: func(report *meridianv1.NodeReport) { l.amplifyLoad(n, report) }, OnTopologyChange: l.observeTopology,
		LogMirror:   n.checker.Mirror,
		WrapNetwork: func(network platform.Network) platform.Network { return l.observeSends(n, network) },
		WrapOpenMachine: func(open replica.OpenMachine) replica.OpenMachine {
			return l.observer.observeMachines(n, l.observeDigests(n, open))
		},
	})
	if err != nil {
		return err
	}
	n.host, n.shutDown, l.gateways[n.ID()] = core.Host(), core.Close, gateway{core, process.NewQueue("gateway"), notification.NewHub(core.Router(), process)}
	l.scheduleScrub(n, core)
	return nil
}

func (l *ledgerSystem) recordCommittedEntry(n *node, group replica.GroupID, data []byte) {
	if group == replica.TopologyGroupID {
		return
	}
	shardserver.InspectEntry(data, l.outputs.RecordCommand, func(packet []byte) {
		if l.outputs.RecordPacket(command.ShardID(group), packet); shard.HasHandoff(packet) {
			l.observer.reportTrigger(triggerHandoffApplied, n)
		}
	})
}

// checkStateDigest checks that all replicas of a shard, whatever checkpoints, restarts and evictions
// they went through, have the same protocol state after an entry and record the same effects for it.
func (l *ledgerSystem) checkStateDigest(n *node, entry appliedEntry, digest uint64) {
	if expected, exists := l.stateDigests[entry]; !exists {
		l.stateDigests[entry] = digest
	} else if digest != expected {
		l.fail("shard %d: node %d has digest %016x after index %d, another replica had %016x", entry.shard, n.ID(), digest, entry.index, expected)
	}
}

func (l *ledgerSystem) startClients() {
	l.clients = traffic.New(traffic.Options{
		Environment: l.Environment, Send: l.sendCommand, Query: l.startQuery, Subscribe: l.subscribeStream, Fail: l.fail, Logger: l.logger, Counts: l.counts,
		HasContracts: l.hasContracts,
	})
	l.clients.Start()
	l.times.outageEndTime = l.Now() + maxReadingDelay + clusterclock.SampleLifetime
	l.scheduleClockOperator()
	if l.placement.changesPolicy {
		l.schedulePolicyChange()
	}
	if l.placement.mergesShards {
		l.scheduleMerge()
	}
	if l.DrawChance(0.3) {
		l.repeatUntilVerification(l.readFeed)
	}
	if l.DrawChance(0.2) {
		l.repeatUntilVerification(l.runAudit)
	}
}

// sendCommand sends a call of a client, and checks its reply.
func (l *ledgerSystem) sendCommand(call routing.Call, timeout time.Duration) {
	if !l.observer.skipsEntries {
		call.Sink = checkedSink{call.Sink, l.outputs, call.Payload}
	}
	l.sendCall(call, timeout)
}

type checkedSink struct {
	sink           routing.Sink
	outputs        *durability.OutputChecker
	encodedCommand []byte
}

func (c checkedSink) DeliverReply(token uint64, status routing.Status, payload []byte) {
	if status == routing.StatusAnswered {
		c.outputs.CheckReply(c.encodedCommand, payload)
	}
	c.sink.DeliverReply(token, status, payload)
}

// sendCall submits call to the router of a random node, as that node's gateway would.
func (l *ledgerSystem) sendCall(call routing.Call, timeout time.Duration) {
	l.sendCallThrough(drawElement(l.random, l.nodes...), call, timeout)
}

func (l *ledgerSystem) sendCallThrough(n *node, call routing.Call, timeout time.Duration) {
	if n.host == nil {
		call.Sink.DeliverReply(call.Token, routing.StatusUnavailable, nil)
		return
	}
	process, entrance := n.Process(), l.gateways[n.ID()]
	call.Sink = processSink{call.Sink, process.IsAlive}
	entrance.queue.Post(func() {
		if call.Deadline = process.MonotonicTime() + timeout; l.hasSmallWorkBudget {
			call = l.limitWork(call, entrance.core.Router(), process)
		}
		entrance.core.Router().Submit([]routing.Call{call})
	})
}

// subscribeStream passes stream to the hub of a random node, as that node's gateway would.
func (l *ledgerSystem) subscribeStream(stream notification.Stream, session command.Session, resumeTimestamp int64) (isAlive func() bool) {
	n := drawElement(l.random, l.nodes...)
	if n.host == nil {
		return func() bool { return false }
	}
	l.gateways[n.ID()].hub.Subscribe(stream, 0, session, 0, resumeTimestamp)
	return n.Process().IsAlive
}

// processSink drops the replies that a process delivers after it has stopped.
type processSink struct {
	sink    routing.Sink
	isAlive func() bool
}

func (p processSink) DeliverReply(token uint64, status routing.Status, payload []byte) {
	if p.isAlive() {
		p.sink.DeliverReply(token, status, payload)
	}
}

// changeMembership does what an operator can: split a shard, or drain, remove, reactivate or add a node.
func (l *ledgerSystem) changeMembership() {
	agent := l.gateways[drawElement(l.random, l.nodes...).ID()].getAgent()
	if agent == nil {
		return
	}
	state, request := agent.State(), &meridianv1.TopologyRequest{}
	switch choice := l.random.IntN(10); {
	case choice < 5 && len(state.Shards()) < maxShardCount:
		shard := drawElement(l.random, state.Shards()...)
		request = newSplitRequest(shard)
		if choice < 2 {
			splitAllShards(agent)
		}
	case choice == 5 && len(state.Nodes) < maxNodeCount:
		key := l.random.Uint64() | 1
		request.Body = &meridianv1.TopologyRequest_Join{Join: &meridianv1.NodeRecord{Location: l.drawLocation(fmt.Sprintf("%x", key)), JoinKey: key}}
	default:
		nodeState := drawElement(l.random, meridianv1.NodeState_NODE_STATE_DRAINING, meridianv1.NodeState_NODE_STATE_REMOVING, meridianv1.NodeState_NODE_STATE_ACTIVE)
		request.Body = &meridianv1.TopologyRequest_SetNodeState{SetNodeState: &meridianv1.NodeRecord{Id: drawElement(l.random, state.Nodes...).Id, State: nodeState}}
	}
	l.logger.Warn("change the topology", "request", request)
	agent.SendRequest(0, request, time.Second, func(response *meridianv1.TopologyResponse, err error) {
		if err == nil && request.GetJoin() != nil {
			l.Schedule(0, func() { l.addJoinedNode(platform.NodeID(response.CreatedId), agent.State()) })
		}
	})
}

// splitAllShards does nothing if agent is nil or the shards are too many.
func splitAllShards(agent *topology.Agent) {
	if agent == nil || 2*len(agent.State().Shards()) > maxShardCount+2 {
		return
	}
	for _, record := range agent.State().Shards() {
		agent.SendRequest(0, newSplitRequest(record), time.Second, func(*meridianv1.TopologyResponse, error) {})
	}
}

func newSplitRequest(shard *meridianv1.GroupRecord) *meridianv1.TopologyRequest {
	return &meridianv1.TopologyRequest{Body: &meridianv1.TopologyRequest_SplitShard{SplitShard: &meridianv1.GroupRecord{Id: shard.Id, LastSlot: shard.LastSlot}}}
}

func (g gateway) getAgent() *topology.Agent {
	if g.core == nil {
		return nil
	}
	return g.core.Agent()
}

func (l *ledgerSystem) addJoinedNode(id platform.NodeID, state topology.State) {
	if !l.isVerifying {
		l.counts["joined node"]++
		l.initialTopologies[id] = state
		l.simulation.startNode(l.addNode(id))
	}
}

// getTopology returns the latest topology that any node has known.
func (l *ledgerSystem) getTopology() topology.State {
	latest := l.initialTopologies[1]
	for _, entrance := range l.gateways {
		if state := entrance.core.Agent().State(); state.Version > latest.Version {
			latest = state
		}
	}
	return latest
}

func (l *ledgerSystem) isPlacementComplete() bool {
	leaders := l.findLeaders()
	return !slices.ContainsFunc(l.getTopology().Groups, func(group *meridianv1.GroupRecord) bool {
		hasReplicaCount := len(group.Placement) == l.getTopology().GetReplicaCount() && len(leaders[replica.GroupID(group.Id)].Members) == len(group.Placement)
		return group.Child != nil || group.Merge != nil || !hasReplicaCount || slices.ContainsFunc(group.Placement, func(id uint32) bool {
			return !hasMemberOn(leaders[replica.GroupID(group.Id)], platform.NodeID(id))
		})
	})
}
