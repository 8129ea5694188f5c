// Package querytest runs unreplicated shards in one process, for tests of the queries and the audit.
package querytest

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/query"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/cluster/shardserver"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/storage/history"
	"github.com/dovetailforge/meridian/internal/storage/store"
)

const retryInterval = 2 * time.Millisecond

// Cluster is a routing.Cluster of real shard servers on an in-memory file system. Its GetSlotMap never
// learns of a split or a merge, like that of a node with outdated topology.
type Cluster struct {
	Queries *query.Service
	FS      vfs.FS
	// PacketDelay delays every channel packet, in nanoseconds.
	PacketDelay atomic.Int64
	// FailurePeriod, if not 0, makes one in so many bulk calls fail as during a failover.
	FailurePeriod atomic.Int64

	t          testing.TB
	system     *skippingSystem
	options    shardserver.Options
	initialMap *command.SlotMap
	slotMap    atomic.Pointer[command.SlotMap]
	bulkCount  atomic.Int64

	mutex  sync.Mutex
	groups map[command.ShardID]*group
}

// Start returns a cluster of shardCount shards, which stops when the test ends.
func Start(t testing.TB, shardCount int) *Cluster {
	c := &Cluster{FS: vfs.NewMem(), t: t, initialMap: command.NewSlotMap(shardCount), groups: map[command.ShardID]*group{}}
	c.system = &skippingSystem{System: platform.NewSystem(func(err error) { t.Error(err) })}
	c.Queries = query.NewService(c, c.system)
	c.slotMap.Store(c.initialMap)
	c.options = shardserver.Options{
		Runtime: c.system, FS: c.FS, Packets: c, Cluster: c, Cache: store.NewCache(1 << 20), MemoryLimitBytes: func() int64 { return 64 << 20 },
		History: history.Options{SegmentBytes: 16 << 10, MemtablePostingCount: 200}, OnSplit: c.startChild,
		QueryLimiter: new(shardserver.QueryLimiter), Merges: &shardserver.MergeCombiner{Create: c.startMergedShard},
	}
	c.openShards()
	t.Cleanup(func() {
		c.closeShards()
		c.system.Stop()
		c.options.Cache.Close()
	})
	return c
}

func getDirectory(id command.ShardID) string { return fmt.Sprint("shard-", id) }

func (c *Cluster) openShards() {
	for _, shardRange := range c.slotMap.Load().Ranges {
		c.openShard(shardRange.Shard, 0)
	}
}

// openShard starts the shard id, whose log has at least the entries up to minIndex.
func (c *Cluster) openShard(id command.ShardID, minIndex uint64) {
	opened := &group{t: c.t, queue: c.system.NewQueue(getDirectory(id))}
	server, checkpoint, err := shardserver.Open(c.options, replica.GroupID(id), getDirectory(id), shardserver.EncodeGenesis(c.initialMap), opened)
	if err != nil {
		panic(err)
	}
	opened.server, opened.index = server, max(minIndex, checkpoint.Index)
	opened.queue.Post(func() { server.SetLeadership(replica.Leadership(c.system.MonotonicTime())) })
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.groups[id] = opened
}

func (c *Cluster) closeShards() {
	c.mutex.Lock()
	groups := slices.Collect(maps.Values(c.groups))
	clear(c.groups)
	c.mutex.Unlock()
	for _, closed := range groups {
		closed.close()
	}
}

// Restart checkpoints and stops the idle shards, calls modify with the rows of each, and starts them again.
func (c *Cluster) Restart(modify func(rows *store.Store)) {
	c.closeShards()
	for _, shardRange := range c.slotMap.Load().Ranges {
		rows, err := store.Open(store.Options{FS: c.FS, Directory: getDirectory(shardRange.Shard) + "/rows"})
		if err != nil {
			c.t.Fatal(err)
		}
		modify(rows)
		rows.Close()
	}
	c.openShards()
}

func (c *Cluster) findServer(id command.ShardID) *shardserver.Server {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if found := c.groups[id]; found != nil {
		return found.server
	}
	return nil
}

// GetSlotMap implements routing.Cluster.
func (c *Cluster) GetSlotMap() *command.SlotMap { return c.initialMap }

// GetLeader implements routing.PacketSender.
func (c *Cluster) GetLeader(command.ShardID) platform.NodeID { return 1 }

// SendPacket implements routing.PacketSender.
func (c *Cluster) SendPacket(destination command.ShardID, packet []byte) {
	packet = slices.Clone(packet)
	time.AfterFunc(time.Duration(c.PacketDelay.Load()), func() {
		if server := c.findServer(destination); server != nil {
			server.ReceivePacket(packet)
		}
	})
}

// Submit implements routing.Cluster.
func (c *Cluster) Submit(calls []routing.Call) {
	for _, call := range calls {
		if period := c.FailurePeriod.Load(); call.Class == routing.ClassBulk && period != 0 && c.bulkCount.Add(1)%period == 0 {
			call.Sink.DeliverReply(call.Token, routing.StatusUnavailable, nil)
			continue
		}
		(&routedCall{c, call}).send()
	}
}

// routedCall repeats a call until it reaches the shard that owns its slot.
type routedCall struct {
	cluster *Cluster
	call    routing.Call
}

func (r *routedCall) send() {
	server := r.cluster.findServer(r.cluster.slotMap.Load().FindShard(r.call.Slot))
	if server == nil {
		r.DeliverReply(0, routing.StatusUnavailable, nil)
		return
	}
	forwarded := r.call
	forwarded.Sink = r
	server.Submit([]routing.Call{forwarded})
}

// DeliverReply implements routing.Sink.
func (r *routedCall) DeliverReply(_ uint64, status routing.Status, payload []byte) {
	if status == routing.StatusNotLeader || status == routing.StatusWrongShard {
		time.AfterFunc(retryInterval, r.send)
		return
	}
	r.call.Sink.DeliverReply(r.call.Token, status, payload)
}

// NewContext returns a context that ends with the test, or after a timeout that no passing test reaches.
func (c *Cluster) NewContext() context.Context {
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Minute)
	c.t.Cleanup(cancel)
	return ctx
}

// GetRuntime returns the runtime whose clock the deadlines of calls use.
func (c *Cluster) GetRuntime() platform.Runtime { return c.system }

// SkipTime advances the monotonic time of the shards and the queries. Calls that are in progress may time out.
func (c *Cluster) SkipTime(duration time.Duration) { c.system.skippedTime.Add(int64(duration)) }

type skippingSystem struct {
	*platform.System
	skippedTime atomic.Int64
}

func (s *skippingSystem) MonotonicTime() time.Duration {
	return s.System.MonotonicTime() + time.Duration(s.skippedTime.Load())
}
