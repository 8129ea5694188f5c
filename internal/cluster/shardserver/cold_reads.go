package shardserver

import (
	"slices"
	"time"

	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// maxReadLoadBytes is what the unlogged reads of one task may load from storage, which takes about 10 ms.
const maxReadLoadBytes = 8 << 20

// coldReads holds the confirmed reads that wait to load their account or book. No work budget can count a load, since replicas
// differ in what is resident. So one task at a time serves these reads, and entries and other reads run between the tasks.
type coldReads struct {
	// queues has the reads of each credential, in the order of their turns. None is empty.
	queues      [][]routing.Call
	isScheduled bool
	// limitBytes is the Shard.CountLoadedBytes at which the present task stops loading.
	limitBytes int64
}

func (s *Server) resetReadLoadLimit() {
	s.reads.cold.limitBytes = s.shard.CountLoadedBytes() + maxReadLoadBytes
}

// deferColdRead queues call if c needs a load that must wait, and reports whether it did.
func (s *Server) deferColdRead(call routing.Call, c *command.Command) bool {
	cold := &s.reads.cold
	if len(cold.queues) == 0 && s.shard.CountLoadedBytes() < cold.limitBytes || c.Type != command.TypeRead || !s.shard.MayLoadForRead(c) {
		return false
	}
	index := slices.IndexFunc(cold.queues, func(calls []routing.Call) bool {
		return calls[0].Caller.GetCredentialOwner() == call.Caller.GetCredentialOwner()
	})
	if index < 0 {
		index, cold.queues = len(cold.queues), append(cold.queues, nil)
	}
	cold.queues[index] = append(cold.queues[index], call)
	s.scheduleColdReads()
	return true
}

func (s *Server) scheduleColdReads() {
	if cold := &s.reads.cold; len(cold.queues) > 0 && !cold.isScheduled {
		cold.isScheduled = true
		s.post(s.serveColdReads)
	}
}

func (s *Server) serveColdReads() {
	if s.deferDuringHandOver(s.serveColdReads) {
		return
	}
	cold := &s.reads.cold
	for s.resetReadLoadLimit(); len(cold.queues) > 0 && s.shard.CountLoadedBytes() < cold.limitBytes; {
		calls := cold.queues[0]
		if cold.queues = cold.queues[1:]; len(calls) > 1 {
			cold.queues = append(cold.queues, calls[1:])
		}
		if !s.tryRead(calls[0]) {
			s.parkRead(s.reads.command.Actor, calls[0])
		}
	}
	cold.isScheduled = false
	s.scheduleColdReads()
	s.flushOutput()
}

func (s *Server) failColdReads(now time.Duration, status routing.Status) {
	cold := &s.reads.cold
	for index, calls := range cold.queues {
		cold.queues[index] = s.failExpiredCalls(calls, now, status)
	}
	cold.queues = slices.DeleteFunc(cold.queues, func(calls []routing.Call) bool { return len(calls) == 0 })
}
