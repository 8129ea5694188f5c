package shardserver

import (
	"fmt"
	"time"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/base/digest"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
)

const (
	// digestIndexInterval divides the indexes of the entries after which a replica reports its digest without an inputDigest.
	digestIndexInterval = 16
	// protocolDigestInterval is the period of digestProtocolState, whose cost grows with the sessions and the outboxes.
	protocolDigestInterval = 10 * time.Second
	// confirmationTimeout bounds how long a snapshot or a backup waits for the digests of replicas that lag.
	confirmationTimeout = 3 * time.Second
	// initialDigest is the digest of no entry.
	initialDigest = 1
)

// digestFlags is the number of an inputDigest. The values are stored in the log.
type digestFlags uint64

const (
	// digestReport makes each replica report its digest after the entry.
	digestReport digestFlags = 1
	// digestProtocolState adds shard.Shard.AppendState to the digest.
	digestProtocolState digestFlags = 2
	// digestRestart starts the digest again at the entry.
	digestRestart digestFlags = 4
)

// digestChain is the hash of all that a replica has computed since startIndex: history records with their stored results,
// channel messages and changed rows. It is part of each checkpoint, so a replica that has diverged stays different
// after a restart, and so does a shard that is split from it.
//
// Builds may hash differently, so a replica has no digest after it has opened a checkpoint of another build or of a
// backup. The leader then logs digestRestart.
type digestChain struct {
	// value is 0 if the replica has no digest.
	value      uint64
	startIndex uint64
	buildID    uint64
}

func (c digestChain) appendTo(buffer []byte) []byte {
	return codec.AppendFixed64(codec.AppendUint(codec.AppendFixed64(buffer, c.value), c.startIndex), c.buildID)
}

func readDigestChain(reader *codec.Reader) digestChain {
	return digestChain{value: reader.Fixed64(), startIndex: reader.Uint(), buildID: reader.Fixed64()}
}

// digestState belongs to the apply queue.
type digestState struct {
	chain digestChain
	// flags is the union of the inputs of the entry that is being executed.
	flags digestFlags
	// protocolIndex is the last entry with digestProtocolState, and protocolTime when the leader last logged that with a tick.
	protocolIndex uint64
	protocolTime  time.Duration
}

// open continues the chain of the checkpoint stored.
func (d *digestState) open(stored *manifest, buildID uint64) {
	switch d.chain = stored.digest; {
	case stored.version == 0:
		d.chain = digestChain{value: initialDigest, buildID: buildID}
	case d.chain.buildID != buildID:
		d.chain.value, d.chain.buildID = 0, buildID
	}
}

// beginEntryDigest excludes the changes that precede the entry. Only a replica that opens the state of a split makes them.
func (s *Server) beginEntryDigest() {
	s.digests.flags = 0
	s.shard.TakeDigest()
}

// finishEntryDigest adds the entry at appliedIndex to the digest.
func (s *Server) finishEntryDigest() {
	d, hash := &s.digests, digest.HashPair(s.shard.TakeDigest(), s.history.TakeDigest())
	if s.digester != nil {
		s.options.OnApplied(s.id, s.appliedIndex, digest.HashPair(hash, s.digester.takeDigest(s.shard)))
	}
	if d.flags&digestRestart != 0 {
		d.chain.value, d.chain.startIndex = initialDigest, s.appliedIndex
	}
	if d.flags&digestProtocolState != 0 {
		hash, d.protocolIndex = digest.HashBytes(hash, s.lifecycle.appendTo(s.shard.AppendState(nil))), s.appliedIndex
	}
	// A frozen shard keeps the digest of its last change for its successor, unless that had to be restarted.
	if frozenIndex := s.merge.frozenIndex.Load(); d.chain.value != 0 && (frozenIndex == 0 || d.chain.startIndex > frozenIndex) {
		d.chain.value = max(1, digest.HashPair(d.chain.value, hash))
	}
	if d.flags != 0 || s.appliedIndex%digestIndexInterval == 0 {
		s.group.ReportDigest(replica.Digest{Index: s.appliedIndex, Value: d.chain.value, Build: d.chain.buildID})
	}
}

// logDigestInput accompanies each tick of the leader. A restart during a dispute would only hide it.
func (s *Server) logDigestInput(now time.Duration) {
	d, status, flags := &s.digests, s.group.GetDigestStatus(), digestReport
	if now-d.protocolTime >= protocolDigestInterval {
		flags, d.protocolTime = flags|digestProtocolState, now
	}
	if (d.chain.value == 0 || status.MissingIndex > d.chain.startIndex) && !status.IsDisputed {
		flags |= digestRestart
	}
	s.proposer.addControlInput(inputDigest, uint64(flags))
}

// confirmState calls done on the apply queue once the state up to now may be copied: no replica disputes it, and another voter
// has the same digest or none can tell. Otherwise the error wraps replica.ErrUnconfirmedState. Close waits for done.
// It is safe on the apply queue and in a background task.
func (s *Server) confirmState(done func(error)) {
	s.backgroundCount.Add(1)
	s.queue.Post(func() {
		c := &confirmation{server: s, startIndex: s.appliedIndex, deadline: s.options.Runtime.MonotonicTime() + confirmationTimeout, done: done}
		s.proposer.addControlInput(inputDigest, uint64(digestReport|digestProtocolState))
		c.poll()
	})
}

// confirmation is a call of confirmState in progress.
type confirmation struct {
	server *Server
	// protocolIndex is the first entry after startIndex with digestProtocolState, or 0.
	startIndex, protocolIndex uint64
	deadline                  time.Duration
	done                      func(error)
}

func (c *confirmation) poll() {
	s := c.server
	if c.protocolIndex == 0 && s.digests.protocolIndex > c.startIndex {
		c.protocolIndex = s.digests.protocolIndex
	}
	var err error
	switch status := s.group.GetDigestStatus(); {
	case s.isStopped():
		err = fmt.Errorf("%w: %w", replica.ErrUnconfirmedState, errReplicaStopped)
	case c.protocolIndex != 0 && status.MatchedIndex >= c.protocolIndex && !status.IsDisputed:
	case status.HasWitness && s.options.Runtime.MonotonicTime() < c.deadline:
		s.queue.PostAfter(pollInterval, c.poll)
		return
	case status.IsDisputed:
		err = fmt.Errorf("%w: they have different digests, and none has a majority", replica.ErrUnconfirmedState)
	}
	c.done(err)
	s.backgroundCount.Add(-1)
}
