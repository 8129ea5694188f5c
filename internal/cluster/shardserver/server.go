// Package shardserver connects a shard's state machine to its Raft group, its storage and its callers.
package shardserver

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/base/tracing"
	"github.com/dovetailforge/meridian/internal/cluster/notification"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/channel"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/rows"
	"github.com/dovetailforge/meridian/internal/ledger/shard"
	"github.com/dovetailforge/meridian/internal/storage/diskio/pacing"
	"github.com/dovetailforge/meridian/internal/storage/history"
	"github.com/dovetailforge/meridian/internal/storage/store"
)

// The subdirectories of a replica's directory.
const (
	storeDirectoryName   = "rows"
	historyDirectoryName = "history"
)

// Options holds what the servers of a node share.
type Options struct {
	Runtime platform.Runtime
	FS      vfs.FS
	Packets routing.PacketSender
	// SendReturnPaths, if set, is routing.Router.SendReturnPaths.
	SendReturnPaths func([]routing.Handoff)
	// GetTimeBounds, if set, returns an interval that contains the time, and starts at Runtime.WallTime. Until earliestTime
	// is above 0, a leader proposes no entry. Without it, Runtime.WallTime is exact.
	GetTimeBounds func() (earliestTime, latestTime int64)
	Cache         *store.Cache
	// Cluster reaches the leaders of all shards, from which a read fetches its large views.
	Cluster routing.Cluster
	// Limits is for the simulator.
	Limits shard.Limits
	// NotificationBytes replaces notification.DefaultRetentionBytes, for the simulator.
	NotificationBytes int
	// Deterministic is store.Options.Deterministic, for the simulator.
	Deterministic bool
	// MemoryLimitBytes returns one replica's share of the memory for resident accounts and books.
	MemoryLimitBytes func() int64
	// MemoryPool, if set, lets a replica exceed that share.
	MemoryPool *MemoryPool
	// LeasedReserveBytes is what the accounts of online players may take beyond MemoryPool, on all replicas together.
	LeasedReserveBytes int64
	// CheckpointBudget paces the checkpoints of a node. With nil they run at full speed.
	CheckpointBudget *pacing.Budget
	// QueryLimiter is shared by the replicas of a node. It may be nil.
	QueryLimiter *QueryLimiter
	// History holds the sizes and the cache of each history log. The server sets its other fields.
	History history.Options
	Logger  *slog.Logger
	// Tracer may be nil. Its clock is Runtime.MonotonicTime.
	Tracer *tracing.Tracer
	// OnSplit creates the local replica of a new shard, which may rename child.Directory, and calls done
	// once that is durable or is not needed. After a restart it may be called again for the same child.
	// It runs on any goroutine.
	OnSplit func(child Child, done func())
	// HasCachedFiles says that the node has just derived the replica from its parents, so that its files are in the page cache.
	HasCachedFiles bool
	// Merges is shared by the replicas of a node. It may be nil if no shard is merged.
	Merges *MergeCombiner
	// Revocations, if set, is the node's list of revoked credentials.
	Revocations RevocationList
	// BuildID is the result of digest.ComputeBuildID.
	BuildID uint64
	// OnApplied, if set, receives after each entry a hash of what it adds to the digest, of its history records and of
	// the shard's protocol state. It must be equal on all replicas. It is too slow for production.
	OnApplied func(shard command.ShardID, index, digest uint64)
}

// Stats describes a replica. The counts start when it is opened.
type Stats struct {
	shard.Counters
	LeaderStats
	Slots          command.SlotRange
	SlotMapVersion uint64
	// IsSealed is true once the shard refuses all actions and sessions.
	IsSealed bool
	// ReadCount and RefusedCount count the reads that this replica served as the leader, and the calls
	// that it refused because of overload.
	ReadCount, RefusedCount uint64
	// LeaderCommittedCount is the part of CommittedCount that the replica applied as the leader.
	LeaderCommittedCount    uint64
	EntryCount              uint64
	PendingCount, PeerCount int
	ResidentBytes           int64
	DirtyBytes              int64
	// LeasedEvictionCount counts the accounts that were evicted although they had a live lease.
	LeasedEvictionCount uint64
}

// Server is one replica of a shard. It is a replica.Machine and a routing.Server.
//
// Callers on any goroutine add to the proposer, which proposes everything that has arrived as one log
// entry in each of the node's rounds. Every replica applies the entry on its apply queue,
// and the leader's outputStage then sends the packets and replies that it caused.
type Server struct {
	id               command.ShardID
	options          Options
	directory        string
	group            replica.Group
	queue            platform.Queue
	store            *store.Store
	history          *history.Log
	shard            *shard.Shard
	proposer         *proposer
	digests          digestState
	digester         *digester
	memoryLimitBytes int64
	memoryClaim      memoryClaim

	// leadership and transmitter are 0 and nil unless the replica leads.
	leadership  replica.Leadership
	transmitter *channel.Transmitter
	waiters     waiterTable
	output      *outputStage
	replies     replyBuffer
	reads       readState
	queries     queryState
	checkpoints checkpointState
	revocations revocationState
	ticks       tickState
	probeIndex  int
	load        loadMeter
	monitor     leaderMonitor
	closed      bool
	// appliedIndex is the index of the last entry in the state. After a split it may be ahead of the host's.
	appliedIndex uint64
	nextSplit    splitPreparation
	merge        mergeState
	// isHandingOver is true while the state of a split or a merge is handed over, and deferred holds the host's calls meanwhile.
	isHandingOver bool
	deferred      []func()
	lifecycle     lifecycle
	version       shardVersion
	// backup is the backup in progress, or nil.
	backup *Backup
	// runContext ends when the replica fails or is closed.
	runContext context.Context
	cancelRun  context.CancelFunc

	// failed is true once storage has reported an error, after which the replica does nothing more.
	failed          atomic.Bool
	backgroundCount atomic.Int64
	statsMutex      sync.Mutex
	stats           Stats
}

// EncodeGenesis returns the genesis of the shards of a new cluster.
func EncodeGenesis(slotMap *command.SlotMap) []byte { return slotMap.Append(nil) }

// Open opens the replica of shard id in directory. It has the contract of replica.OpenMachine.
func Open(options Options, id replica.GroupID, directory string, genesis []byte, group replica.Group) (_ *Server, _ replica.Checkpoint, err error) {
	s := &Server{
		id: command.ShardID(id), options: options, directory: directory, group: group, queue: group.ApplyQueue(),
		memoryLimitBytes: options.MemoryLimitBytes(), memoryClaim: memoryClaim{pool: options.MemoryPool, reserveBytes: options.LeasedReserveBytes},
	}
	s.runContext, s.cancelRun = context.WithCancel(context.Background())
	s.proposer, s.version.gate = newProposer(s), options.Runtime.ClusterVersion()
	s.output = newOutputStage(&s.options, s.proposer)
	s.replies.earlierBytes = &s.output.pendingReplyBytes
	s.reads.parked = map[uint64]*parkedReads{}
	failures := &openFailures{fail: s.fail}
	defer func() {
		if failure := failures.finishOpen(err == nil); failure != nil {
			_ = recover() // A failed read panics after it has reported its error.
			err = failure
		}
		if err != nil {
			s.closeStorage(func() {})
			err = fmt.Errorf("open shard %d in %s: %w", id, directory, s.classifyFailure(err))
		}
	}()
	if err := s.openStorage(genesis, failures.reportError); err != nil {
		return nil, replica.Checkpoint{}, err
	}
	if err := errors.Join(options.FS.RemoveAll(s.getBackupDirectory()), options.FS.RemoveAll(s.getSegmentCopyPath())); err != nil {
		return nil, replica.Checkpoint{}, err
	}
	s.appliedIndex, s.lifecycle = s.checkpoints.durable.appliedIndex, s.checkpoints.durable.lifecycle
	s.version.entryVersion.Store(uint32(s.checkpoints.durable.entryVersion))
	s.digests.open(&s.checkpoints.durable, options.BuildID)
	s.shard.SetIdentifierFloor(s.lifecycle.identifierFloor)
	s.queries.publisher.SetSource(s.shard)
	s.publishRevocations()
	if err := s.openMergeState(); err != nil {
		return nil, replica.Checkpoint{}, err
	}
	if s.shard.GetTakenSplit() != nil {
		s.isHandingOver = true
		s.post(s.handOverSplit)
	} else if options.HasCachedFiles {
		s.deleteForeignRowsLater()
	} else if err := s.deleteForeignRows(s.shard.Slots()); err != nil {
		return nil, replica.Checkpoint{}, err
	}
	s.publishStats(0)
	s.startManifestProposals()
	return s, s.checkpoints.durable.host, nil
}

func (s *Server) openStorage(genesis []byte, fail func(error)) (err error) {
	fs := s.options.FS
	s.store, err = store.Open(store.Options{
		FS: fs, Directory: fs.PathJoin(s.directory, storeDirectoryName), Cache: s.options.Cache,
		Maintenance: s.options.History.Maintenance, Deterministic: s.options.Deterministic, Fatal: fail,
		ReportDamage: s.reportDamage,
	})
	if err != nil {
		return err
	}
	if s.checkpoints.durable, err = readManifest(s.store); err != nil {
		return err
	}
	// A checkpoint of all resident rows has about a quarter of their size in memory.
	if !s.options.HasCachedFiles {
		s.store.PreloadNewestTables(s.memoryLimitBytes / 3)
	}
	historyOptions := s.options.History
	historyOptions.FS, historyOptions.Directory = fs, fs.PathJoin(s.directory, historyDirectoryName)
	historyOptions.Runtime = failureRuntime{s.options.Runtime, fail}
	historyOptions.ReportDamage, historyOptions.ReplaceState = s.reportDamage, s.replaceHistoryState
	historyOptions.RequestCheckpoint = func() { s.post(func() { s.group.RequestCheckpoint() }) }
	if s.history, err = history.Open(historyOptions, s.checkpoints.durable.historyState); err != nil {
		return err
	}
	if historyOptions.Archive == nil && s.history.NeedsArchive() && s.options.Logger != nil {
		s.options.Logger.Error("part of the history is only in an archive, and this node has no --archive; queries and repeated requests that need it fail", "shard", s.id)
	}
	config := shard.Config{ID: s.id, Rows: s.store, History: s.history, Observer: (*observer)(s), MemoryLimitBytes: s.memoryLimitBytes}
	s.queries.publisher = notification.NewPublisher(s.options.Runtime, s.options.NotificationBytes)
	config.Limits, config.Notify = s.options.Limits, s.queries.publisher.AddNotification
	if s.options.OnApplied != nil {
		s.digester = &digester{History: s.history}
		config.History = s.digester
	}
	if len(genesis) > 0 {
		reader := codec.NewReader(genesis)
		if config.SlotMap = command.ReadSlotMap(&reader); reader.Err() != nil {
			return fmt.Errorf("genesis: %w", reader.Err())
		}
	}
	s.shard, err = shard.Open(config)
	return err
}

// failureRuntime is a Runtime whose Fatal goes to the server, which can survive corruption.
type failureRuntime struct {
	platform.Runtime
	fail func(error)
}

func (r failureRuntime) Fatal(err error) { r.fail(err) }

// classifyFailure adds platform.ErrCorrupt to err if the replica needs a deleted segment and has no archive. A
// snapshot then replaces the files that it cannot open, or the entry that it cannot execute.
func (s *Server) classifyFailure(err error) error {
	if errors.Is(err, history.ErrArchiveUnavailable) && s.options.History.Archive == nil {
		return fmt.Errorf("%w: %w", err, platform.ErrCorrupt)
	}
	return err
}

// fail has a corrupt replica rebuilt from its peers, and stops the node for any other error.
func (s *Server) fail(err error) {
	if s.failed.Swap(true) {
		return
	}
	s.cancelRun()
	if err = fmt.Errorf("shard %d: %w", s.id, s.classifyFailure(err)); errors.Is(err, platform.ErrCorrupt) {
		s.group.ReportCorruption(err)
	} else {
		s.options.Runtime.Fatal(err)
	}
}

// recoverFailedRead is deferred by each task that reads storage. A failed read calls fail and then
// panics, to unwind a state machine that has no error paths. So does one that finds rows.MemoryDamage, without
// the call. Any other panic goes on.
func (s *Server) recoverFailedRead() {
	value := recover()
	if damage, isDamage := value.(rows.MemoryDamage); isDamage {
		s.fail(fmt.Errorf("%w: %w: %w", platform.ErrCorrupt, replica.ErrDamagedState, damage))
	} else if value != nil && !s.failed.Load() {
		panic(value)
	}
}

func (s *Server) isStopped() bool { return s.closed || s.failed.Load() }

// post runs task on the apply queue, unless the replica has stopped by then.
func (s *Server) post(task func()) { s.queue.Post(func() { s.runTask(task) }) }

func (s *Server) runTask(task func()) {
	defer s.recoverFailedRead()
	if !s.isStopped() {
		task()
	}
}

// runInBackground runs task off the apply queue. Close waits for it.
func (s *Server) runInBackground(task func()) {
	s.backgroundCount.Add(1)
	s.options.Runtime.RunInBackground(func() {
		defer s.backgroundCount.Add(-1)
		defer s.recoverFailedRead()
		task()
	})
}

// Stats returns the replica's state as of its last entry. It is safe on any goroutine.
func (s *Server) Stats() Stats {
	s.statsMutex.Lock()
	stats := s.stats
	s.statsMutex.Unlock()
	stats.RefusedCount = s.proposer.refusedCount.Load()
	return stats
}

func (s *Server) publishStats(entryCount uint64) {
	residentBytes, dirtyBytes, _ := s.shard.GetMemoryUsage()
	s.statsMutex.Lock()
	defer s.statsMutex.Unlock()
	leaderCommittedCount := s.stats.LeaderCommittedCount
	if s.leadership != 0 {
		leaderCommittedCount += s.shard.Counters().CommittedCount - s.stats.CommittedCount
	}
	s.stats = Stats{
		LeaderCommittedCount: leaderCommittedCount, IsSealed: s.lifecycle.isSealed, LeaderStats: s.monitor.getStats(s.leadership != 0),
		Counters: s.shard.Counters(), Slots: s.shard.Slots(), SlotMapVersion: s.shard.SlotMap().Version,
		ReadCount: s.reads.servedCount, EntryCount: s.stats.EntryCount + entryCount,
		PendingCount: s.shard.PendingCount(), PeerCount: s.shard.Channels().PeerCount(), ResidentBytes: residentBytes, DirtyBytes: dirtyBytes,
		LeasedEvictionCount: s.shard.CountLeasedEvictions(),
	}
}

// SetLeadership implements replica.Machine.
func (s *Server) SetLeadership(leadership replica.Leadership) {
	if s.isStopped() {
		leadership = 0
	} else if s.deferDuringHandOver(func() { s.SetLeadership(leadership) }) {
		return
	}
	s.leadership, s.transmitter, s.nextSplit.input, s.merge.input = leadership, nil, nil, nil
	s.proposer.isRestored.Store(s.lifecycle.isRestored)
	quotaReleases := s.listRestoredQuotaReleases(leadership != 0)
	unlogged, proposed := s.proposer.setLeadership(leadership)
	if len(quotaReleases) > 0 {
		// They are queued at once, ahead of the new nodes' requests for shares.
		s.submitCalls(quotaReleases)
	}
	s.replies.addAll(unlogged, routing.StatusNotLeader)
	s.replies.addAll(proposed, routing.StatusUnavailable)
	s.failWaitingCalls(maxDeadline, routing.StatusUnavailable)
	s.flushOutput()
	if leadership != 0 {
		s.transmitter = channel.NewTransmitter(s.shard.Channels(), s.output)
		s.proposer.addControlInput(inputElection, 0)
		s.revocations.checkedCount = 0
		s.logKnownRevocations()
		s.startTicks()
		s.transmitter.Flush()
		s.flushOutput()
	} else if !s.isStopped() {
		s.publishStats(0)
	}
}

const (
	maxDeadline = time.Duration(1<<63 - 1)
	// pollInterval is the period at which a rare operation checks whether background work has ended.
	pollInterval = 5 * time.Millisecond
)

// failWaitingCalls answers the calls that have left the proposer and whose deadline is before now.
func (s *Server) failWaitingCalls(now time.Duration, status routing.Status) {
	s.waiters.removeExpired(now, func(call routing.Call) { s.replies.add(call, status) })
	s.failParkedReads(now, status)
	s.failQueries(now, status)
	s.reads.kept.dropExpired(now)
}

// Close implements replica.Machine.
func (s *Server) Close(done func()) {
	if !s.closed {
		s.closed = true
		s.options.Merges.removeParent(s)
		s.cancelRun()
		s.SetLeadership(0)
	}
	if !s.output.finishSending() || s.backgroundCount.Load() > 0 {
		s.queue.PostAfter(pollInterval, func() { s.Close(done) })
		return
	}
	s.queries.scans.RemoveIdleScans(math.MaxInt64)
	s.checkpoints.active.closeView()
	s.closeStorage(done)
}

func (s *Server) closeStorage(done func()) {
	s.output.close()
	s.memoryClaim.release()
	if s.store != nil {
		if err := s.store.Close(); err != nil && s.options.Logger != nil {
			s.options.Logger.Warn("closing the row store failed", "shard", s.id, "error", err)
		}
	}
	if s.history == nil {
		done()
		return
	}
	s.history.Close(done)
}
