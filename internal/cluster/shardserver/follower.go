package shardserver

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/shard"
)

const (
	// deltaTimeout is the time after a delta's arrival for which entries wait for the next one. It and the bounds
	// below must hold on a saturated node, where executing the entries too would deepen the overload.
	deltaTimeout = time.Second
	// maxWaitingEntryBytes bounds the entries that wait for a delta, and maxQueuedDeltaBytes the deltas
	// that wait for their entries.
	maxWaitingEntryBytes = 16 << 20
	maxQueuedDeltaBytes  = 24 << 20
	// On a busy node a delta waits in steps of busyDelay, until maxBusyDelay after its arrival.
	busyDelay    = 5 * time.Millisecond
	maxBusyDelay = 250 * time.Millisecond
)

// Followers is the unreliable link from a leader to the other replicas of its shard. It is safe for concurrent use.
type Followers interface {
	// HasFollowers reports whether shard has another replica.
	HasFollowers(shard command.ShardID) bool
	// SendDelta copies frame, which may reach DeliverDelta on the other replicas' nodes, and never blocks.
	SendDelta(shard command.ShardID, frame []byte)
}

// follower holds committed entries back, so that the leader's delta can take the place of their execution.
//
// The log alone decides the state: a delta is a function of committed entries, so it is valid whoever sent
// it and whenever, and it is used only once those entries are in this replica's own log. Deltas are neither
// stored nor retransmitted. The replica executes the entries whose delta is lost or late, and those that
// wait when it begins a checkpoint or becomes the leader.
type follower struct {
	entries    []waitingEntry
	entryBytes int
	// isPostponed is true while a timer of busyDelay runs.
	isPostponed bool

	// mutex protects the remaining fields.
	mutex sync.Mutex
	// deltas is in index order.
	deltas     []receivedDelta
	deltaBytes int
	// deadline is the time from which entries do not wait.
	deadline time.Duration
}

type waitingEntry struct {
	index uint64
	data  []byte
}

// receivedDelta covers the entries after startIndex, up to endIndex. If data is empty, they must be executed.
type receivedDelta struct {
	startIndex, endIndex uint64
	data                 []byte
	arrivalTime          time.Duration
}

// DeliverDelta passes a frame of Followers.SendDelta, which it copies, to the server that findServer returns
// for its shard, unless that is nil. It never blocks, and is safe on any goroutine.
func DeliverDelta(frame []byte, findServer func(command.ShardID) *Server) {
	reader := codec.NewReader(frame)
	s := findServer(command.ShardID(reader.Uint()))
	delta := receivedDelta{startIndex: reader.Uint(), endIndex: reader.Uint(), data: copyDelta(reader.Rest())}
	if s != nil && reader.Err() == nil && s.follower.addDelta(delta, s.options.Runtime.MonotonicTime()) {
		advance := func() { s.applyWaitingEntries(false) }
		s.post(advance)
		s.postAfter(deltaTimeout, advance)
	}
}

func (f *follower) addDelta(delta receivedDelta, now time.Duration) (isAdded bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if last := len(f.deltas) - 1; last >= 0 && (delta.startIndex < f.deltas[last].endIndex || f.deltaBytes >= maxQueuedDeltaBytes) {
		return false
	}
	delta.arrivalTime = now
	f.deltas, f.deltaBytes, f.deadline = append(f.deltas, delta), f.deltaBytes+delta.getSizeBytes(), now+deltaTimeout
	return true
}

func (d *receivedDelta) getSizeBytes() int {
	const overheadBytes = 256
	return overheadBytes + len(d.data)
}

// findDelta returns the first delta that ends after appliedIndex, or the zero value, and forgets the earlier ones.
func (f *follower) findDelta(appliedIndex uint64) (delta receivedDelta, deadline time.Duration) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for len(f.deltas) > 0 {
		if f.deltas[0].endIndex > appliedIndex {
			return f.deltas[0], f.deadline
		}
		f.deltaBytes -= f.deltas[0].getSizeBytes()
		releaseDelta(f.deltas[0].data)
		f.deltas = slices.Delete(f.deltas, 0, 1)
	}
	return receivedDelta{}, f.deadline
}

// forgetEntries removes the entries up to appliedIndex.
func (f *follower) forgetEntries(appliedIndex uint64) {
	for len(f.entries) > 0 && f.entries[0].index <= appliedIndex {
		f.entryBytes -= len(f.entries[0].data)
		f.entries[0], f.entries = waitingEntry{}, f.entries[1:]
	}
}

// followEntry takes a committed entry on a replica that does not lead.
func (s *Server) followEntry(index uint64, data []byte) {
	s.follower.entries = append(s.follower.entries, waitingEntry{index, data})
	s.follower.entryBytes += len(data)
	s.applyWaitingEntries(false)
}

// applyWaitingEntries applies the deltas whose entries have arrived, and executes the entries that will have
// none. If isUrgent, it leaves no entry waiting, except after one that takes a split.
func (s *Server) applyWaitingEntries(isUrgent bool) {
	for f := &s.follower; !s.isSplitting && !s.isStopped(); f.forgetEntries(s.appliedIndex) {
		delta, deadline := f.findDelta(s.appliedIndex)
		isUsable := len(delta.data) > 0 && delta.startIndex == s.appliedIndex
		switch {
		case len(f.entries) == 0:
			return
		case isUsable && f.entries[len(f.entries)-1].index >= delta.endIndex:
			if !isUrgent && s.postponeDelta(delta) {
				return
			}
			if s.applyDelta(delta) {
				continue
			}
		case isUrgent || f.entryBytes > maxWaitingEntryBytes || s.options.Runtime.MonotonicTime() >= deadline:
		case isUsable || delta.endIndex == 0:
			return
		}
		s.executeEntry(f.entries[0].index, f.entries[0].data)
	}
}

// postponeDelta reports whether delta should leave the processors to work that callers wait for, and then schedules another attempt.
func (s *Server) postponeDelta(delta receivedDelta) bool {
	f := &s.follower
	if !f.isPostponed && s.options.IsBusy != nil && s.options.Runtime.MonotonicTime()-delta.arrivalTime < maxBusyDelay && s.options.IsBusy() {
		f.isPostponed = true
		s.postAfter(busyDelay, func() {
			f.isPostponed = false
			s.applyWaitingEntries(false)
		})
	}
	return f.isPostponed
}

// applyDelta reports false if the entries of delta must be executed instead.
func (s *Server) applyDelta(delta receivedDelta) bool {
	switch err := s.shard.ApplyDelta(delta.data); {
	case errors.Is(err, shard.ErrDeltaVersion):
		return false
	case err != nil:
		s.fail(fmt.Errorf("delta of entries %d to %d: %w", delta.startIndex+1, delta.endIndex, err))
		return true
	}
	s.appliedIndex = delta.endIndex
	waitingCount := len(s.follower.entries)
	s.follower.forgetEntries(s.appliedIndex)
	entryCount := uint64(waitingCount - len(s.follower.entries))
	s.deltaEntryCount += entryCount
	s.history.Flush()
	s.publishStats(entryCount)
	s.limitMemory()
	return true
}

// catchUp gives the shard its complete state at the last entry that the host has passed to Apply, unless
// an entry takes a split or the replica stops.
func (s *Server) catchUp() {
	s.runTask(func() {
		if s.applyWaitingEntries(true); !s.isStopped() {
			s.resumeShard()
		}
	})
}

// resumeShard reports false if the replica has failed.
func (s *Server) resumeShard() bool {
	err := s.shard.Resume()
	if err != nil {
		s.fail(err)
	}
	return err == nil
}
