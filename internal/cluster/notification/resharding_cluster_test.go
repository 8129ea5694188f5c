package notification

import (
	"bytes"
	"math"
	"slices"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/ordering"
	"github.com/dovetailforge/meridian/internal/ledger/shard"
	"github.com/dovetailforge/meridian/internal/verify/simulator/environment"
)

// modelCluster is shards that only commit deposits, each with the Publishers of two replicas. It implements routing.Cluster.
type modelCluster struct {
	*environment.Environment
	process *environment.Process
	// shards is in slot order.
	shards []*modelShard
	// slotMaps has every slot map so far.
	slotMaps []*command.SlotMap
	// hasFaults makes calls and replies late, and repeats calls.
	hasFaults bool
	deposits  []*deposit
}

// deposit has a timestamp once it has committed.
type deposit struct {
	id, account uint64
	session     command.Session
	voteClock   int64
	timestamp   int64
}

// modelShard implements Source.
type modelShard struct {
	slots     command.SlotRange
	clock     int64
	undecided []*deposit
	// The first of publishers leads.
	publishers [2]*Publisher
}

func (s *modelShard) Slots() command.SlotRange                          { return s.slots }
func (s *modelShard) Clock() int64                                      { return s.clock }
func (s *modelShard) GetLiveIncarnations(uint64) (ended, opened uint64) { return 0, 1 }
func (s *modelShard) ListRevokedCredentials() []uint64                  { return nil }

func (s *modelShard) GetClosedTimestamp() int64 {
	if len(s.undecided) > 0 {
		return s.undecided[0].voteClock
	}
	return s.clock
}

func (s *modelShard) HasReservations(account uint64) bool {
	return slices.ContainsFunc(s.undecided, func(d *deposit) bool { return d.account == account })
}

func (s *modelShard) endEntry() {
	for _, publisher := range s.publishers {
		publisher.EndEntry()
	}
	s.publishers[0].AnswerPolls(replyToPoll)
}

// failPolls ends the leader's polls.
func (s *modelShard) failPolls() {
	s.publishers[0].FailPolls(math.MaxInt64, routing.StatusWrongShard, replyToPoll)
}

func replyToPoll(call routing.Call, status routing.Status, payload []byte) {
	call.Sink.DeliverReply(call.Token, status, payload)
}

func newModelCluster(seed uint64) *modelCluster {
	c := &modelCluster{Environment: environment.New(seed), hasFaults: true}
	c.process = c.AddNode(1).Start()
	c.replaceShards(0, 0, c.openShard(command.SlotRange{Last: command.SlotCount - 1}, c.WallTime()))
	c.tickShards()
	return c
}

func (c *modelCluster) tickShards() {
	for _, s := range c.shards {
		s.publishers[0].FailPolls(c.process.MonotonicTime(), routing.StatusDeadlineExceeded, replyToPoll)
		s.endEntry()
	}
	c.Schedule(50*time.Millisecond, c.tickShards)
}

func (c *modelCluster) openShard(slots command.SlotRange, clock int64) *modelShard {
	s := &modelShard{slots: slots, clock: clock}
	c.restartReplica(s, 0)
	c.restartReplica(s, 1)
	return s
}

func (c *modelCluster) restartReplica(s *modelShard, index int) {
	s.publishers[index] = NewPublisher(c.process, 0)
	s.publishers[index].SetSource(s)
}

func (c *modelCluster) replaceShards(start, end int, added ...*modelShard) {
	c.shards = slices.Replace(c.shards, start, end, added...)
	slotMap := &command.SlotMap{}
	for _, s := range c.shards {
		slotMap.Ranges = append(slotMap.Ranges, command.ShardRange{Slots: s.slots})
	}
	c.slotMaps = append(c.slotMaps, slotMap)
}

func (c *modelCluster) findShardIndex(slot command.Slot) int {
	return slices.IndexFunc(c.shards, func(s *modelShard) bool { return s.slots.Contains(slot) })
}

// startDeposit votes on a deposit into account, which session leases, and commits it after delay.
func (c *modelCluster) startDeposit(account uint64, session command.Session, delay time.Duration) {
	s := c.shards[c.findShardIndex(command.AccountSlot(account))]
	s.clock = max(s.clock+1, c.WallTime())
	started := &deposit{id: uint64(len(c.deposits) + 1), account: account, session: session, voteClock: s.clock}
	c.deposits, s.undecided = append(c.deposits, started), append(s.undecided, started)
	c.Schedule(delay, func() { c.commitDeposit(s, started) })
}

// commitDeposit takes any timestamp since the vote, as another shard's decision may have.
func (c *modelCluster) commitDeposit(s *modelShard, d *deposit) {
	if d.timestamp != 0 {
		return
	}
	d.timestamp = d.voteClock + 1 + c.Random().Int64N(max(1, c.WallTime()-d.voteClock))
	s.clock, s.undecided = max(s.clock, d.timestamp), slices.DeleteFunc(s.undecided, func(other *deposit) bool { return other == d })
	body, _ := (&meridianv1.Notification{Account: d.account, Timestamp: d.timestamp, TransactionId: d.id}).MarshalVT()
	for _, publisher := range s.publishers {
		publisher.AddNotification(shard.Notification{
			Session: d.session, Account: d.account, Position: ordering.Position{Timestamp: d.timestamp, TransactionID: d.id}, Body: body,
		})
	}
	s.endEntry()
}

func (c *modelCluster) drainShard(s *modelShard) {
	for len(s.undecided) > 0 {
		c.commitDeposit(s, s.undecided[0])
	}
}

// toggleBoundary merges the two shards that meet at slot, or else splits its shard there.
func (c *modelCluster) toggleBoundary(slot command.Slot) {
	index := c.findShardIndex(slot)
	upper := c.shards[index]
	if c.drainShard(upper); upper.slots.First < slot {
		parent, child := upper, c.openShard(command.SlotRange{First: slot, Last: upper.slots.Last}, upper.clock)
		parent.slots.Last = slot - 1
		for _, publisher := range parent.publishers {
			publisher.RecordSplit(child.slots.Last)
		}
		c.replaceShards(index+1, index+1, child)
		parent.endEntry()
		return
	}
	lower := c.shards[index-1]
	c.drainShard(lower)
	merged := c.openShard(command.SlotRange{First: lower.slots.First, Last: upper.slots.Last}, max(lower.clock, upper.clock))
	for replica, publisher := range merged.publishers {
		// A replica that gets the new shard from a snapshot inherits nothing.
		if c.DrawChance(0.9) {
			publisher.Inherit(lower.publishers[replica].CopyBacklog(), upper.publishers[replica].CopyBacklog())
		}
	}
	c.replaceShards(index-1, index+1, merged)
	lower.failPolls()
	upper.failPolls()
}

func (c *modelCluster) changeLeader(s *modelShard) {
	s.failPolls()
	if s.publishers[0], s.publishers[1] = s.publishers[1], s.publishers[0]; c.DrawChance(0.2) {
		c.restartReplica(s, 1)
	}
}

// GetSlotMap returns a map that may be out of date.
func (c *modelCluster) GetSlotMap() *command.SlotMap {
	return c.slotMaps[c.Random().IntN(len(c.slotMaps))]
}

func (c *modelCluster) drawDelay() time.Duration {
	if c.hasFaults && c.DrawChance(0.03) {
		return c.DrawDuration(0, 2*pollTimeout)
	}
	return c.DrawDuration(0, 5*time.Millisecond)
}

func (c *modelCluster) Submit(calls []routing.Call) {
	for _, call := range calls {
		routed := &routedPoll{cluster: c, call: call}
		c.Schedule(call.Deadline-c.process.MonotonicTime(), func() { routed.finish(routing.StatusDeadlineExceeded, nil) })
		if routed.sendCopy(); c.hasFaults && c.DrawChance(0.1) {
			routed.sendCopy()
		}
	}
}

// routedPoll gives a call the first reply to any of its copies, as a router does.
type routedPoll struct {
	cluster    *modelCluster
	call       routing.Call
	isFinished bool
}

// sendCopy delivers the call even if it has ended meanwhile.
func (r *routedPoll) sendCopy() {
	c := r.cluster
	c.Schedule(c.drawDelay(), func() {
		var query command.Command
		if err := query.Decode(r.call.Payload); err != nil {
			panic(err)
		}
		s, call := c.shards[c.findShardIndex(r.call.Slot)], r.call
		call.Sink, call.Deadline = r, c.process.MonotonicTime()+pollTimeout
		clock, err := s.publishers[0].AddPoll(call, query.Payload)
		if err != nil {
			panic(err)
		}
		s.clock = max(s.clock, clock)
		s.endEntry()
	})
}

func (r *routedPoll) DeliverReply(_ uint64, status routing.Status, payload []byte) {
	if payload = bytes.Clone(payload); status != routing.StatusWrongShard {
		r.cluster.Schedule(r.cluster.drawDelay(), func() { r.finish(status, payload) })
	} else if !r.isFinished {
		r.sendCopy()
	}
}

func (r *routedPoll) finish(status routing.Status, payload []byte) {
	if !r.isFinished {
		r.isFinished = true
		replyToPoll(r.call, status, payload)
	}
}
