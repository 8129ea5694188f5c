package shardserver

import (
	"fmt"
	"math"
	"time"

	"github.com/dovetailforge/meridian/internal/base/clusterversion"
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/base/memory/cpucache"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/channel"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/shard"
)

// A log entry is its clusterversion.Formats.Entry, the proposer's period of leadership, its wall time, and inputs.
// An input is its inputType followed by a byte string or a number.
const (
	entryHeaderBytes = 17
	// maxPrefetchEntryBytes is the start of an entry that is loaded into the CPU cache at once.
	maxPrefetchEntryBytes = 32 << 10
)

// inputType starts each input of an entry. The values are stored in the log, and each has an entry in inputPayloads.
type inputType byte

const (
	// inputCommand holds an encoded command.Command.
	inputCommand inputType = 1
	// inputPacket holds a channel packet.
	inputPacket inputType = 2
	// inputTick holds the leader's monotonic milliseconds since its previous tick.
	inputTick inputType = 3
	// inputElection starts a period of leadership. Its number is unused.
	inputElection inputType = 4
	// inputAdvanceClock holds a timestamp that a query waits for.
	inputAdvanceClock inputType = 5
	// inputSplit holds an encoded shard.Split.
	inputSplit inputType = 6
	// inputSeal seals the shard. Its number is unused.
	inputSeal inputType = 7
	// inputCheckpoint makes every replica take a checkpoint soon. Its number is unused.
	inputCheckpoint inputType = 8
	// inputGraceTick replaces inputTick while renewals of sessions are delayed.
	inputGraceTick inputType = 9
	// inputPing holds a shard that has no known leader.
	inputPing inputType = 10
	// inputRevokeCredential holds the ID of a revoked credential.
	inputRevokeCredential inputType = 15
	// inputLatestTime is the first input of an entry whose wall time is only a lower bound. It holds the upper bound.
	inputLatestTime inputType = 20
	// inputArchiveManifest holds an encoded history.ArchiveManifest that a replica proposes.
	inputArchiveManifest inputType = 21
	// inputDigest holds digestFlags.
	inputDigest inputType = 22
	// inputMerge holds an encoded shard.Merge, from command.EntryVersion7 on.
	inputMerge inputType = 25
	// inputRequestLookup holds a history.RequestLookup for the next command, from command.EntryVersion6 on.
	inputRequestLookup inputType = 30
)

// payloadEncoding is the encoding of what follows an inputType. It is 0 for an unknown type.
type payloadEncoding uint8

const (
	payloadNumber payloadEncoding = iota + 1
	payloadBytes
)

var inputPayloads = [256]payloadEncoding{
	inputCommand:          payloadBytes,
	inputPacket:           payloadBytes,
	inputTick:             payloadNumber,
	inputElection:         payloadNumber,
	inputAdvanceClock:     payloadNumber,
	inputSplit:            payloadBytes,
	inputMerge:            payloadBytes,
	inputSeal:             payloadNumber,
	inputCheckpoint:       payloadNumber,
	inputGraceTick:        payloadNumber,
	inputPing:             payloadNumber,
	inputDigest:           payloadNumber,
	inputArchiveManifest:  payloadBytes,
	inputRequestLookup:    payloadBytes,
	inputLatestTime:       payloadNumber,
	inputRevokeCredential: payloadNumber,
}

func appendEntryHeader(entry []byte, version byte, leadership replica.Leadership, wallTime int64) []byte {
	return codec.AppendFixed64(codec.AppendFixed64(append(entry, version), uint64(leadership)), uint64(wallTime))
}

func appendInput(entry []byte, kind inputType, data []byte) []byte {
	return codec.AppendBytes(append(entry, byte(kind)), data)
}

// Apply implements replica.Machine.
func (s *Server) Apply(index uint64, data []byte) {
	defer s.recoverFailedRead()
	if s.isStopped() || index <= s.appliedIndex {
		return
	}
	if s.isHandingOver {
		s.deferred = append(s.deferred, func() { s.Apply(index, data) })
		return
	}
	s.executeEntry(index, data)
}

// getCommitTimes returns when this leader's entry at index, whose execution began at startTime, was synced and was committed.
func (s *Server) getCommitTimes(index uint64, startTime time.Duration) (syncTime, commitTime time.Duration) {
	timer, isTimer := s.group.(replica.CommitTimer)
	if !isTimer {
		return startTime, startTime
	}
	syncTime, commitTime = timer.GetCommitTimes(index)
	return min(syncTime, startTime), min(commitTime, startTime)
}

func (s *Server) executeEntry(index uint64, data []byte) {
	s.appliedIndex = index
	s.recordEntry(data)
	cpucache.PrefetchSlice(data[:min(len(data), maxPrefetchEntryBytes)])
	startTime := s.options.Runtime.MonotonicTime()
	reader := codec.NewReader(convertSyntheticEntry(data))
	version := reader.Byte()
	if err := s.version.observeEntry(version); err != nil {
		s.fail(fmt.Errorf("entry %d %w", index, err))
		return
	}
	var calls, reads []routing.Call
	if leadership := replica.Leadership(reader.Fixed64()); leadership == s.leadership {
		// The next entry replicates while this one executes.
		_, commitTime := s.getCommitTimes(index, startTime)
		calls, reads = s.proposer.takeCommittedCalls(data, commitTime)
	}
	// Before the entry, the reads do not have to wait for the transactions that it starts.
	s.serveConfirmedReads(reads)
	if hasBulkCall(calls) {
		defer s.scheduleBulkWork(s.options.Runtime.MonotonicTime())
	}
	waiters := s.waiters.addAll(calls)
	s.beginEntryDigest()
	if wallTime := int64(reader.Fixed64()); s.lifecycle.isRestored {
		s.beginRestoredEntry(version, wallTime)
	} else {
		s.shard.BeginEntry(version, wallTime)
	}
	for s.announceInputs(reader); reader.Len() > 0; {
		kind := inputType(reader.Byte())
		var waiter shard.Waiter
		if kind == inputCommand && len(waiters) > 0 {
			waiter, waiters = waiters[0], waiters[1:]
		}
		if err := s.applyInput(kind, &reader, waiter); err != nil {
			s.fail(fmt.Errorf("entry %d: %w", index, err))
			return
		}
	}
	if err := reader.Err(); err != nil {
		s.fail(fmt.Errorf("entry %d: %w", index, err))
		return
	}
	s.shard.EndEntry()
	s.collectNotifications()
	s.finishEntryDigest()
	if s.leadership != 0 {
		s.proposer.sampleAccountLoads(s.shard.CountAccountLoads())
		s.traceExecution(index, data, startTime)
		s.transmitter.Flush()
		s.runReadyQueries()
		s.flushOutput()
	}
	s.history.Flush()
	s.proposer.sizer.observeEntry(len(data), s.options.Runtime.MonotonicTime()-startTime)
	if s.leadership != 0 {
		s.measureEntry(data, calls, startTime)
	}
	s.advanceSplit(startTime)
	s.publishStats(1)
	s.limitMemory(len(data))
	if s.shard.GetTakenSplit() != nil {
		s.handOverSplit()
	} else if s.shard.IsFrozen() && s.merge.frozenIndex.Load() == 0 {
		s.freeze()
	}
}

// announceInputs passes the inputs of reader to the shard's lookahead.
func (s *Server) announceInputs(reader codec.Reader) {
	lookahead := s.shard.Lookahead()
	visitInputs(reader, lookahead.AddCommand, lookahead.AddPacket)
}

// InspectEntry passes the commands and the channel packets of a shard's log entry to the simulator.
func InspectEntry(entry []byte, visitCommand, visitPacket func([]byte)) {
	visitInputs(codec.NewReader(convertSyntheticEntry(entry)[entryHeaderBytes:]), visitCommand, visitPacket)
}

// PeekWallTime returns the wall time of a shard's log entry. For one of a later release it returns the earliest time, so that
// a replay fails on that entry instead of ending before it.
func PeekWallTime(entry []byte) int64 {
	if entry[0] > clusterversion.Latest.Formats().Entry {
		return math.MinInt64
	}
	reader := codec.NewReader(convertSyntheticEntry(entry)[1:])
	reader.Fixed64()
	return int64(reader.Fixed64())
}

func visitInputs(reader codec.Reader, visitCommand, visitPacket func([]byte)) {
	for reader.Len() > 0 {
		switch kind := inputType(reader.Byte()); {
		case kind == inputCommand:
			visitCommand(reader.Bytes())
		case kind == inputPacket:
			visitPacket(reader.Bytes())
		case inputPayloads[kind] == payloadBytes:
			reader.Bytes()
		default:
			reader.Uint()
		}
	}
}

func (s *Server) applyInput(kind inputType, reader *codec.Reader, waiter shard.Waiter) error {
	if s.shard.IsFrozen() && s.skipFrozenInput(kind, reader) {
		return nil
	}
	switch kind {
	case inputCommand:
		if s.lifecycle.isSealed {
			s.applySealedCommand(reader.Bytes(), waiter)
		} else {
			s.shard.ApplyCommand(reader.Bytes(), waiter)
		}
	case inputPacket:
		if err := s.shard.ApplyPacket(reader.Bytes()); channel.IsLostEntry(err) && s.options.Logger != nil {
			s.options.Logger.Error("ignoring a channel packet; the two shards share no transaction until the cluster is restored from a backup", "shard", s.id, "error", err)
		}
	case inputTick:
		s.ticks.inFlight = false
		s.shard.ApplyTick(reader.Uint())
	case inputGraceTick:
		s.ticks.inFlight = false
		s.shard.ApplyGraceTick(reader.Uint())
	case inputLatestTime:
		s.shard.SetLatestTime(int64(reader.Uint()))
	case inputArchiveManifest:
		return s.applyManifestProposal(reader.Bytes())
	case inputRequestLookup:
		return s.history.SetRequestLookup(reader.Bytes())
	case inputPing:
		s.shard.PingShard(command.ShardID(reader.Uint()))
	case inputRevokeCredential:
		s.shard.RevokeCredential(reader.Uint())
		s.publishRevocations()
	case inputDigest:
		s.digests.flags |= digestFlags(reader.Uint())
	case inputElection:
		reader.Uint()
		s.shard.ApplyElection()
	case inputAdvanceClock:
		s.shard.AdvanceClock(int64(reader.Uint()))
	case inputCheckpoint:
		reader.Uint()
		s.requestUrgentCheckpoint()
	case inputSeal:
		reader.Uint()
		s.lifecycle.isSealed = true
	case inputSplit:
		s.shard.ApplySplit(reader.Bytes())
	case inputMerge:
		s.shard.ApplyMerge(reader.Bytes())
	default:
		return fmt.Errorf("unknown input type %d", kind)
	}
	return s.shard.Failure()
}

// preloadActor starts to load the actor of a command that is likely to be its first in a while, so
// that the leader reads it while the entry replicates.
func (s *Server) preloadActor(header command.Header) {
	if header.Type == command.TypeCheckout && s.shard.MayNeedLoad(header.Actor) {
		s.runInBackground(func() { s.shard.PreloadAccount(header.Actor) })
	}
}
