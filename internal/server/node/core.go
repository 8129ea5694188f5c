// Package node assembles a node from its parts: Core on the platform interfaces alone, and Run around it
// with sockets, authentication and the gateway.
package node

import (
	"cmp"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/clusterclock"
	"github.com/dovetailforge/meridian/internal/cluster/detour"
	"github.com/dovetailforge/meridian/internal/cluster/health"
	"github.com/dovetailforge/meridian/internal/cluster/relay"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/cluster/round"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/cluster/shardserver"
	"github.com/dovetailforge/meridian/internal/cluster/topology"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/shard"
	"github.com/dovetailforge/meridian/internal/server/backup"
	"github.com/dovetailforge/meridian/internal/storage/diskio/diskwait"
)

// The entries of a data directory that Core owns.
const (
	hostDirectoryName     = "replicas"
	topologyCacheFileName = "topology"
)

// CoreOptions configures a Core.
type CoreOptions struct {
	NodeID   platform.NodeID
	Location *meridianv1.NodeLocation
	// Topology is any version that lists this node: from its formation, or from its join.
	Topology topology.State
	Runtime  platform.Runtime
	// Network must not have started.
	Network platform.Network
	FS      vfs.FS
	// Directory is the node's data directory, which must exist.
	Directory string
	// Positions may be nil; see replica.HostOptions.
	Positions replica.PositionStore
	// ResidentBytes is the memory for resident accounts and books, which the node's replicas share.
	ResidentBytes int64
	// Shards holds the caches, sizes and hooks of the shard servers. Core sets the other fields.
	Shards shardserver.Options
	Logger *slog.Logger

	// The remaining fields are optional.
	ReplicaTuning      replica.Tuning
	TopologyTuning     topology.Tuning
	RoundTuning        round.Tuning
	RouterTickInterval time.Duration
	// Release is that of topology.Options.
	Release string
	// MaxDirectCount is that of relay.NewLayout. The default is from relay.ChooseMaxDirectCount.
	MaxDirectCount int
	// MachineFS is FS for the state machines. Without it, a full disk in a checkpoint stops the node.
	MachineFS *diskwait.FS
	// OnTopologyChange is called with the records that changed, first inside OpenCore with all of them.
	OnTopologyChange func(changes *meridianv1.Topology)
	// Incarnation, MeasureUsage and MeasureLoad are those of topology.Options.
	Incarnation  uint64
	MeasureUsage func(*meridianv1.NodeUsage)
	MeasureLoad  func(*meridianv1.NodeReport)
	// GetStealFraction, if set, is that of health.Source.
	GetStealFraction func() float64
	// AcceptsClockSteps is clusterclock.Options.AcceptsSteps.
	AcceptsClockSteps bool
	// Fence is that of detour.Network.
	Fence detour.Fence
	// LogMirror is that of replica.HostOptions.
	LogMirror *replica.LogMirror
	// WrapNetwork, if set, holds back or observes the frames before they take a detour.
	WrapNetwork func(platform.Network) platform.Network
	// WrapOpenMachine lets a test observe the machines.
	WrapOpenMachine func(replica.OpenMachine) replica.OpenMachine
}

// Core is the part of a node that runs only on platform.Runtime, platform.Network and vfs.FS, so that
// the simulator can run it: the replicas with their shard servers, the router, the topology agent and the clock.
type Core struct {
	options   CoreOptions
	agent     *topology.Agent
	clock     *clusterclock.Clock
	rounds    *round.Scheduler
	detours   *detour.Network
	health    *health.Table
	relay     *relay.Network
	router    *routing.Router
	host      *replica.Host
	machineFS vfs.FS
	growth    growthTracker
	isBusy    atomic.Bool
	// busyShardsEndTime is the monotonic time until which the node leads busy shards.
	busyShardsEndTime atomic.Int64
	utilization       atomic.Pointer[float64]
	derivedShards     derivedShards

	mutex    sync.Mutex
	machines map[command.ShardID]*shardMachine
}

// OpenCore starts the replicas that are in the data directory, and follows the topology from then on.
func OpenCore(options CoreOptions) (_ *Core, err error) {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	options.Shards.MemoryPool = shardserver.NewMemoryPool(options.ResidentBytes)
	options.Shards.QueryLimiter = new(shardserver.QueryLimiter)
	detours := detour.NewNetwork(options.NodeID, options.Runtime, options.Network, options.Logger)
	detours.Fence = options.Fence
	if options.Network = detours; options.WrapNetwork != nil {
		options.Network = options.WrapNetwork(detours)
	}
	c := &Core{options: options, detours: detours, machines: map[command.ShardID]*shardMachine{}}
	c.options.Shards.Merges = c.newMergeCombiner()
	c.clock = clusterclock.New(clusterclock.Options{
		NodeID: options.NodeID, Runtime: options.Runtime, Network: options.Network, Logger: options.Logger, AcceptsSteps: options.AcceptsClockSteps,
	})
	c.health = health.NewTable(health.Options{NodeID: options.NodeID, Runtime: options.Runtime, Network: options.Network, Logger: options.Logger})
	c.rounds = round.NewScheduler(round.Options{Runtime: options.Runtime, GetClusterTime: c.clock.WallTime, Tuning: options.RoundTuning})
	c.agent = topology.NewAgent(topology.Options{
		NodeID: options.NodeID, Location: options.Location, Runtime: options.Runtime, Network: options.Network, FS: options.FS,
		CachePath: options.FS.PathJoin(options.Directory, topologyCacheFileName), Initial: options.Topology, Release: options.Release,
		EncodeGenesis: encodeGenesis, PrepareSplit: c.prepareSplit, ProposeSplit: c.proposeSplit, PrepareMerge: c.prepareMerge, ProposeMerge: c.proposeMerge,
		OnChange:     c.applyTopology,
		MeasureUsage: c.measureUsage, HasLossyLinks: detours.IsLossy, Logger: options.Logger, Tuning: options.TopologyTuning, AreShardsTicking: true,
		Incarnation: options.Incarnation, MeasureLoad: c.measureLoad,
	})
	c.agent.FollowHealth(c.health)
	detours.CountMajorities = func(isIncluded func(platform.NodeID) bool) (int, int) {
		return countMajorities(c.agent.State().Shards(), isIncluded)
	}
	detours.GetRack = func(node platform.NodeID) string {
		return c.agent.State().FindNode(uint32(node)).GetLocation().GetRack()
	}
	state := c.agent.State()
	if err := state.ApplyVersions(options.Runtime.ClusterVersion()); err != nil {
		return nil, err
	}
	c.relay = relay.NewNetwork(options.NodeID, options.Runtime, options.Network)
	c.relay.IsSlow = c.health.IsSlow
	c.relay.Rounds = c.rounds
	c.router = routing.NewRouter(routing.Options{
		NodeID: options.NodeID, Runtime: options.Runtime, Network: c.relay, TickInterval: options.RouterTickInterval, IsIsolated: c.IsIsolated,
		Rounds: c.rounds, NeedsRelay: c.relay.NeedsRelay,
	}, state.BuildSlotMap())
	c.applyTopology(state, state.Topology)

	var isWaitingForSpace func() bool
	if c.machineFS = options.FS; options.MachineFS != nil {
		c.machineFS, isWaitingForSpace = options.MachineFS, options.MachineFS.IsWaiting
	}
	openMachine := c.openMachine
	if options.WrapOpenMachine != nil {
		openMachine = options.WrapOpenMachine(openMachine)
	}
	c.host, err = replica.OpenHost(replica.HostOptions{
		NodeID: options.NodeID, Runtime: options.Runtime, Network: options.Network, FS: options.FS,
		Directory: options.FS.PathJoin(options.Directory, hostDirectoryName), Positions: options.Positions, IsWaitingForSpace: isWaitingForSpace,
		OpenMachine: openMachine, OnLeaderChange: c.handleLeaderChange, Logger: options.Logger, Tuning: options.ReplicaTuning,
		LogMirror: options.LogMirror, Topology: c.agent, Rounds: c.rounds,
	})
	if err != nil {
		return nil, err
	}
	c.clock.Start()
	c.health.Start(healthSource{c})
	c.agent.Start(c.host)
	return c, nil
}

// Router returns the node's access to all shards.
func (c *Core) Router() *routing.Router { return c.router }

// Host returns the node's replicas.
func (c *Core) Host() *replica.Host { return c.host }

// Agent returns the node's access to the topology, through which it joins, drains and splits.
func (c *Core) Agent() *topology.Agent { return c.agent }

// Servers returns the shard servers that are open.
func (c *Core) Servers() map[command.ShardID]*shardserver.Server {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	servers := map[command.ShardID]*shardserver.Server{}
	for id, machine := range c.machines {
		servers[id] = machine.Server
	}
	return servers
}

// Close fails the waiting calls, closes the replicas and calls done.
func (c *Core) Close(done func()) {
	c.rounds.Close()
	c.clock.Close()
	c.health.Close()
	c.router.Close()
	c.relay.Close()
	c.detours.Close()
	c.agent.Close(func() { c.host.Close(done) })
}

func encodeGenesis(settings *meridianv1.ClusterSettings) []byte {
	return shardserver.EncodeGenesis(topology.BuildInitialSlotMap(settings))
}

func (c *Core) applyTopology(state topology.State, changes *meridianv1.Topology) {
	c.clock.SetMembership(buildClockMembership(state))
	// The joins that form a cluster are no growth.
	if isFormed := len(state.Groups[0].Placement) > 0; isFormed {
		c.growth.recordNodeCount(len(state.Nodes), len(state.ListGroupPeers(c.options.NodeID)) > 0, c.options.Runtime.MonotonicTime())
	}
	if len(changes.Nodes) > 0 {
		members := make([]relay.Member, len(state.Nodes))
		for index, node := range state.Nodes {
			members[index] = relay.Member{
				ID: platform.NodeID(node.Id), Machine: node.Location.GetMachine(), Rack: node.Location.GetRack(),
				IsRemoved: node.State == meridianv1.NodeState_NODE_STATE_REMOVED,
			}
		}
		c.health.SetRecordedSlowNodes(state.ListSlowNodes())
		memberIDs, maxDirectCount := listMemberIDs(state), cmp.Or(c.options.MaxDirectCount, relay.ChooseMaxDirectCount(len(members)))
		c.detours.SetMembers(memberIDs)
		c.relay.SetLayout(relay.NewLayout(members, maxDirectCount))
		c.rounds.SetPeerCount(min(len(memberIDs)-1, maxDirectCount))
	}
	if len(changes.Groups) > 0 {
		c.detours.WatchLinks(state.ListGroupPeers(c.options.NodeID))
		c.health.SetPeers(state.ListShardPeers(c.options.NodeID))
	}
	for _, group := range changes.Groups {
		if replica.GroupID(group.Id) != replica.TopologyGroupID {
			c.router.SetPlacement(command.ShardID(group.Id), topology.ListHosts(group))
		}
	}
	if state.SlotMapVersion > c.router.GetSlotMap().Version {
		c.router.SetSlotMap(state.BuildSlotMap())
	}
	if splits := state.ListSplits(); len(splits) > 0 {
		slotMaps := make([]*command.SlotMap, len(splits))
		for index, split := range splits {
			c.router.SetPlacement(split.Child, split.Nodes)
			slotMaps[index] = split.SlotMap
		}
		c.router.ExpectSlotMap(slotMaps...)
	}
	c.routeMerges(state, changes)
	if c.options.OnTopologyChange != nil {
		c.options.OnTopologyChange(changes)
	}
}

func (c *Core) handleLeaderChange(group replica.GroupID, leader platform.NodeID, term uint64) {
	if group == replica.TopologyGroupID {
		c.agent.SetLocalLeader(leader)
	} else {
		c.router.SetLocalLeader(command.ShardID(group), leader, term)
	}
}

func (c *Core) openMachine(id replica.GroupID, directory string, genesis []byte, group replica.Group) (replica.Machine, replica.Checkpoint, error) {
	if id == replica.TopologyGroupID {
		return c.agent.OpenMachine(c.machineFS, directory, group)
	}
	if source := c.agent.State().Settings.GetRestore(); source != nil && len(genesis) > 0 {
		if err := backup.RestoreReplica(c.options.FS, source, command.ShardID(id), directory); err != nil {
			return nil, replica.Checkpoint{}, err
		}
	}
	options := c.options.Shards
	options.Runtime, options.GetTimeBounds = c.clock, c.clock.GetTimeBounds
	options.FS, options.Logger, options.Cluster = c.machineFS, c.options.Logger, c.router
	options.Packets, options.MemoryLimitBytes, options.OnSplit = c.router, c.getReplicaMemoryLimit, c.createChild
	options.SendReturnPaths = c.router.SendReturnPaths
	options.History.RecentRequests, options.HasCachedFiles = c.derivedShards.takeChild(command.ShardID(id))
	server, checkpoint, err := shardserver.Open(options, id, directory, genesis, group)
	if err != nil {
		return nil, checkpoint, err
	}
	machine := &shardMachine{Server: server, core: c, group: group, id: command.ShardID(id)}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.machines[machine.id] = machine
	c.router.SetServer(machine.id, server)
	return machine, checkpoint, nil
}

// shardMachine is a shard server that tells the router when it begins to serve, and when the host closes it.
type shardMachine struct {
	*shardserver.Server
	core  *Core
	group replica.Group
	id    command.ShardID
}

func (m *shardMachine) SetLeadership(leadership replica.Leadership) {
	if m.Server.SetLeadership(leadership); m.IsServing() {
		m.core.router.AnnounceLeader(m.id)
	}
}

func (m *shardMachine) Close(done func()) {
	m.core.mutex.Lock()
	// The host may already have opened the replica that replaces this one.
	if m.core.machines[m.id] == m {
		delete(m.core.machines, m.id)
		m.core.router.SetServer(m.id, nil)
	}
	m.core.mutex.Unlock()
	m.Server.Close(done)
}

// getReplicaMemoryLimit divides the memory among the replicas that the node has or is about to get.
func (c *Core) getReplicaMemoryLimit() int64 {
	placedCount := 0
	for _, record := range c.agent.State().Shards() {
		if slices.Contains(record.Placement, uint32(c.options.NodeID)) {
			placedCount++
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.options.ResidentBytes / int64(max(1, placedCount, len(c.machines)))
}

func (c *Core) findMachine(id command.ShardID) *shardMachine {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.machines[id]
}

func (c *Core) prepareSplit(split topology.Split) {
	if machine := c.findMachine(split.Parent); machine != nil {
		machine.PrepareSplit(split.SlotMap.Version)
	}
}

func (c *Core) proposeSplit(split topology.Split, metadata []byte) {
	if machine := c.findMachine(split.Parent); machine != nil && metadata == nil {
		machine.WithdrawSplit()
	} else if machine != nil {
		machine.ProposeSplitAfter(shard.Split{SlotMap: split.SlotMap, Child: split.Child, Metadata: metadata}, split.AwaitedVersion)
	}
}

func (c *Core) createChild(child shardserver.Child, done func()) {
	c.router.SetSlotMap(child.SlotMap)
	c.derivedShards.addChild(child)
	parent := replica.GroupID(child.Parent)
	options := replica.BootstrapOptions{Group: replica.GroupID(child.Child), Parent: &parent, Directory: child.Directory, Index: child.Index}
	c.agent.BootstrapChild(options, child.Metadata, done)
}

// Clock returns the node's time. Until it is known, the node's shards propose no entry.
func (c *Core) Clock() *clusterclock.Clock { return c.clock }
