package routing

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/round"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

const defaultTickInterval = 20 * time.Millisecond

// Options configures a Router.
type Options struct {
	NodeID  platform.NodeID
	Runtime platform.Runtime
	// Network must not have started: NewRouter sets the handlers of calls, replies and channel packets.
	Network platform.Network
	// TickInterval is the unit of all of the Router's timeouts. The default is 20 ms.
	TickInterval time.Duration
	// IsIsolated, if set, reports whether this node is cut off from the majority of every shard.
	IsIsolated func() bool
	// Rounds, which may be nil, learns the load and the times at which frames arrive, and lets frames be merged.
	Rounds *round.Scheduler
	// NeedsRelay, if set, reports whether the frames for node pass through another node.
	NeedsRelay func(node platform.NodeID) bool
}

// Router is a Cluster and a PacketSender.
//
// It keeps a route for each shard: the presumed leader, and a table of the calls that await a reply.
// A call takes only its route's mutex, once on the way out and once on the way back, and one periodic
// tick serves as the timer of all calls.
//
// The Router learns of leaders from local replicas and by probing a shard's nodes. It probes only when
// the presumed leader refuses, disconnects or falls silent while in use, so a healthy or unused shard
// costs no messages. Until it finds a leader it holds the shard's calls. It sends a call a second time
// only after a refusal, never after silence: whether to retry an unknown outcome is the client's decision.
type Router struct {
	options Options
	queue   platform.Queue
	// incarnation tells the replies to this process from those to an earlier one on the same node.
	incarnation uint64
	// tick counts the timer's periods from 1. Timeouts count ticks, so a pause of this process is not
	// mistaken for the silence of another.
	tick atomic.Int64

	droppedReplyCount atomic.Uint64

	// table and peers are copied on write, under mutex.
	table atomic.Pointer[routeTable]
	peers atomic.Pointer[map[platform.NodeID]*peer]
	mutex sync.Mutex
	// nextSlotMaps holds the results of the splits or the merge that may not have happened yet, or is nil.
	nextSlotMaps atomic.Pointer[[]*command.SlotMap]
	returnPaths  returnPathTable
}

// routeTable finds routes. It is immutable.
type routeTable struct {
	slotMap      *command.SlotMap
	shardsBySlot *[command.SlotCount]uint16
	// routes is indexed by shard ID, and may have nil elements.
	routes []*route
}

// peer is what the Router knows of another node.
type peer struct {
	// heardTick is the tick in which the node's last reply, hint or packet arrived, and askedTick that of its last call or
	// probe. Those do not show that it hears this node: one behind a one-way cut keeps sending them.
	heardTick, askedTick atomic.Int64
	sink                 atomic.Pointer[remoteSink]
	returnPaths          outbox
}

// NewRouter returns a Router for the shards of slotMap. It holds calls until SetPlacement names their nodes.
func NewRouter(options Options, slotMap *command.SlotMap) *Router {
	options.TickInterval = cmp.Or(options.TickInterval, defaultTickInterval)
	r := &Router{options: options, queue: options.Runtime.NewQueue("router"), incarnation: options.Runtime.Random()}
	r.tick.Store(1)
	r.table.Store(&routeTable{})
	r.peers.Store(&map[platform.NodeID]*peer{})
	r.SetSlotMap(slotMap)
	options.Network.Handle(platform.ServiceCall, r.handleCallFrame)
	options.Network.Handle(platform.ServiceReply, r.handleReplyFrame)
	options.Network.Handle(platform.ServiceLargeReply, r.handleReplyFrame)
	options.Network.Handle(platform.ServiceChannel, r.handlePacketFrame)
	options.Network.HandleDisconnect(r.handleDisconnect)
	options.Network.HandleConnectionLoss(r.handleConnectionLoss)
	r.queue.PostAfter(options.TickInterval, r.runTick)
	return r
}

// Close stops the timer and fails the waiting calls, and all later ones, with StatusUnavailable.
func (r *Router) Close() {
	r.queue.Close()
	r.visitRoutes((*route).close)
}

// GetSlotMap implements Cluster.
func (r *Router) GetSlotMap() *command.SlotMap { return r.table.Load().slotMap }

// SetSlotMap replaces the slot map, unless the Router has one that is at least as recent.
func (r *Router) SetSlotMap(slotMap *command.SlotMap) {
	if current := r.GetSlotMap(); current != nil && current.Version >= slotMap.Version {
		return
	}
	shardsBySlot := new([command.SlotCount]uint16)
	for _, shardRange := range slotMap.Ranges {
		r.getOrCreateRoute(shardRange.Shard)
		for slot := int(shardRange.Slots.First); slot <= int(shardRange.Slots.Last); slot++ {
			shardsBySlot[slot] = uint16(shardRange.Shard)
		}
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if table := r.table.Load(); table.slotMap == nil || table.slotMap.Version < slotMap.Version {
		r.table.Store(&routeTable{slotMap: slotMap, shardsBySlot: shardsBySlot, routes: table.routes})
	}
}

// ExpectSlotMap announces the slot maps that the planned splits or merge will produce, in the order in which they take effect. The
// Router adopts one when a shard first refuses a slot that it moves, so calls do not wait for the topology group.
func (r *Router) ExpectSlotMap(next ...*command.SlotMap) { r.nextSlotMaps.Store(&next) }

// handleWrongShard acts on the proof that shard no longer owns slot.
func (r *Router) handleWrongShard(shard command.ShardID, slot command.Slot) {
	current, expected := r.GetSlotMap(), r.nextSlotMaps.Load()
	if expected == nil || current.FindShard(slot) != shard {
		return
	}
	for _, next := range *expected {
		if next.Version > current.Version && next.FindShard(slot) != shard {
			r.SetSlotMap(next)
			return
		}
	}
}

// SetPlacement names the nodes that may hold a replica of shard, the most likely leader first.
// The Router keeps nodes.
func (r *Router) SetPlacement(shard command.ShardID, nodes []platform.NodeID) {
	r.getOrCreateRoute(shard).setPlacement(nodes)
}

// RetireShard ends the search for the leader of a shard that the slot map no longer has, and submits its held calls again.
func (r *Router) RetireShard(shard command.ShardID) {
	if retired := r.findRoute(uint64(shard)); retired != nil {
		retired.update(func(work *followUp) {
			retired.isRetired = true
			retired.releaseHeldCalls(work)
		})
	}
}

// SetServer sets this node's replica of shard, or with nil removes it.
func (r *Router) SetServer(shard command.ShardID, server Server) {
	r.getOrCreateRoute(shard).server.Store(&server)
}

// SetLocalLeader reports the leader that this node's replica of shard knows in term, or 0 for none.
func (r *Router) SetLocalLeader(shard command.ShardID, leader platform.NodeID, term uint64) {
	r.getOrCreateRoute(shard).setLocalLeader(leaderHint{leader, term})
}

// AnnounceLeader tells this Router and its recent peers that the local replica of shard has begun to serve, so
// that their searches end before the next tick.
func (r *Router) AnnounceLeader(shard command.ShardID) {
	r.sendProbe(r.getOrCreateRoute(shard), r.options.NodeID)
	for _, node := range slices.Sorted(maps.Keys(*r.peers.Load())) {
		if r.wasHeardRecently(node) || r.isRecent(r.getPeer(node).askedTick.Load()) {
			r.sendHint(node, uint64(shard))
		}
	}
}

// GetLeader implements PacketSender.
func (r *Router) GetLeader(shard command.ShardID) platform.NodeID {
	if route := r.findRoute(uint64(shard)); route != nil {
		return platform.NodeID(route.target.Load())
	}
	return 0
}

// Submit implements Submitter. It passes on the calls of one shard together, in their order.
func (r *Router) Submit(calls []Call) {
	r.options.Rounds.RecordCalls(len(calls))
	table := r.table.Load()
	scratch := getScratch()
	defer scratch.release()
	scratch.groupByShard(table, calls)
	now := r.options.Runtime.MonotonicTime()
	for _, shard := range scratch.shards {
		table.routes[shard].submit(scratch.takeGroup(shard, calls), now, scratch)
	}
}

func (r *Router) findRoute(shard uint64) *route {
	if routes := r.table.Load().routes; shard < uint64(len(routes)) {
		return routes[shard]
	}
	return nil
}

func (r *Router) getOrCreateRoute(shard command.ShardID) *route {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if existing := r.findRoute(uint64(shard)); existing != nil {
		return existing
	}
	table := *r.table.Load()
	table.routes = append(slices.Clone(table.routes), make([]*route, max(0, int(shard)+1-len(table.routes)))...)
	table.routes[shard] = newRoute(r, shard)
	r.table.Store(&table)
	return table.routes[shard]
}

func (r *Router) visitRoutes(visit func(*route)) {
	for _, route := range r.table.Load().routes {
		if route != nil {
			visit(route)
		}
	}
}

func (r *Router) getPeer(node platform.NodeID) *peer {
	if found := (*r.peers.Load())[node]; found != nil {
		return found
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	peers := maps.Clone(*r.peers.Load())
	if peers[node] == nil {
		peers[node] = &peer{}
		peers[node].returnPaths.initialize(r, platform.ServiceCall, targetFrameBytes, nil)
		r.peers.Store(&peers)
	}
	return peers[node]
}

// recordFrame notes that source is alive.
func (r *Router) recordFrame(source platform.NodeID) {
	peer := r.getPeer(source)
	r.storeTick(&peer.heardTick)
}

func (r *Router) storeTick(stored *atomic.Int64) {
	if tick := r.tick.Load(); stored.Load() != tick {
		stored.Store(tick)
	}
}

func (r *Router) isRecent(tick int64) bool {
	return tick != 0 && r.tick.Load()-tick < probeLeaderTickCount
}

func (r *Router) wasHeardRecently(node platform.NodeID) bool {
	return r.isRecent(r.getPeer(node).heardTick.Load())
}

func (r *Router) handleDisconnect(node platform.NodeID) {
	r.visitRoutes(func(route *route) { route.handleDisconnect(node) })
}

// handleConnectionLoss fails the calls that were sent to node. If it is alive, nothing else would end the
// lost ones before their deadlines.
func (r *Router) handleConnectionLoss(node platform.NodeID) {
	r.visitRoutes(func(route *route) { route.update(func(work *followUp) { route.failSentCalls(work, node) }) })
}

func (r *Router) runTick() {
	if r.tick.Add(1)%returnPathTickCount == 0 {
		r.returnPaths.expirePaths()
	}
	r.visitRoutes(func(route *route) {
		if route.needsTick.Load() {
			route.runTick()
		}
	})
	r.queue.PostAfter(r.options.TickInterval, r.runTick)
}
