package shardserver

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/dovetailforge/meridian/internal/base/clusterversion"
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/query"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/rows"
	"github.com/dovetailforge/meridian/internal/storage/diskio/pacing"
	"github.com/dovetailforge/meridian/internal/storage/store"
)

// Format versions of the row at manifestKey. clusterversion.Formats.Checkpoint has the one to write.
const (
	minManifestFormatVersion = 2
	// entryManifestVersion is the first with entryVersion and digest.
	entryManifestVersion = 4
)

var manifestKey = rows.AppendPrefix(nil, rows.ShardSlot, rows.FirstReplicaTable)

// manifest is the row that says which log index and which part of the history the other rows match.
// It is committed atomically with them, so a crash cannot separate the state from its index.
type manifest struct {
	host replica.Checkpoint
	// appliedIndex is host.Index, or higher in the checkpoint of a split, a backup or a follower's backlog, which the host did not start.
	appliedIndex uint64
	historyState []byte
	lifecycle    lifecycle
	digest       digestChain
	// entryVersion is the highest version of an entry in the state, or 0.
	entryVersion byte
	// version is the format of the manifest. One before that of clusterversion.Oldest is written as that.
	version uint64
}

func (m *manifest) encode() []byte {
	version := max(m.version, clusterversion.Oldest.Formats().Checkpoint)
	encoded := codec.AppendUint(codec.AppendUint(codec.AppendUint(nil, version), m.appliedIndex), m.host.Index)
	encoded = codec.AppendBytes(codec.AppendBytes(encoded, m.host.Metadata), m.historyState)
	return convertSyntheticManifest(m.digest.appendTo(append(m.lifecycle.appendTo(encoded), m.entryVersion)))
}

func convertSyntheticManifest(encoded []byte) []byte {
	return convertSynthetic(encoded, clusterversion.HasSynthetic && len(encoded) > 0 && uint64(encoded[0]) == clusterversion.Latest.Formats().Checkpoint)
}

// readManifest returns the stored manifest, or an empty one for a new replica.
func readManifest(stored rows.Reader) (manifest, error) {
	encoded, found := stored.Get(manifestKey, nil)
	if !found {
		return manifest{}, nil
	}
	reader := codec.NewReader(convertSyntheticManifest(encoded))
	version := reader.Uint()
	if latest := clusterversion.Latest.Formats().Checkpoint; version < minManifestFormatVersion || version > latest {
		return manifest{}, fmt.Errorf("manifest format version %d is not a supported version, %d to %d", version, minManifestFormatVersion, latest)
	}
	m := manifest{appliedIndex: reader.Uint(), host: replica.Checkpoint{Index: reader.Uint(), Metadata: reader.Bytes()}, historyState: reader.Bytes()}
	m.version, m.lifecycle = version, readLifecycle(&reader, version)
	if version >= entryManifestVersion {
		m.entryVersion, m.digest = reader.Byte(), readDigestChain(&reader)
	}
	if err := reader.Err(); err != nil {
		return manifest{}, fmt.Errorf("manifest: %w: %w", platform.ErrCorrupt, err)
	}
	return m, nil
}

// replaceHistoryState is history.Options.ReplaceState.
func (s *Server) replaceHistoryState(state []byte) error {
	s.checkpoints.durable.historyState = state
	batch := store.NewBatch()
	batch.Set(manifestKey, s.checkpoints.durable.encode())
	return s.store.Commit(batch)
}

type checkpointState struct {
	durable manifest
	active  *activeCheckpoint
	// isRequested is true from a request for memory's sake until the next checkpoint begins.
	isRequested bool
	// isUrgent is true from requestUrgentCheckpoint until the next checkpoint begins.
	isUrgent bool
	// hasForeignRows is true from a split until the next checkpoint deletes the other shard's rows.
	hasForeignRows bool
	exportCount    atomic.Int32
	// deferredCalls holds the host's calls during a checkpoint that isOwn.
	deferredCalls []func()
	// batchFraction is the size of the last checkpoint's batch relative to the memory of its rows.
	batchFraction float64
}

// activeCheckpoint is a checkpoint in progress. The rows are written in short steps between log
// entries while the history syncs in the background; then one commit makes both the durable state.
type activeCheckpoint struct {
	manifest                 manifest
	batch                    *store.Batch
	hasRows, hasHistoryState bool
	// batchBytes is the size of batch after the last step. The commit releases batch on another goroutine.
	batchBytes int64
	// queries run on the checkpoint's rows, and on source, which was captured when it began.
	queries []routing.Call
	source  query.Source
	done    func(error)
	// isOwn is true if PauseAfterEntry began the checkpoint. resume is set if that has paused the entries until its end.
	isOwn  bool
	resume func()

	startTime time.Duration
	isUrgent  atomic.Bool
}

// speedDoublingTime bounds the duration of a checkpoint that is too large for its budget.
const speedDoublingTime = time.Second

// endPacing lets the checkpoint, which may be nil, continue at full speed.
func (c *activeCheckpoint) endPacing() {
	if c != nil {
		c.isUrgent.Store(true)
	}
}

// getCheckpointUrgency is safe on any goroutine.
func (s *Server) getCheckpointUrgency(active *activeCheckpoint) int {
	if active.isUrgent.Load() {
		return pacing.MaxUrgency
	}
	return int((s.options.Runtime.MonotonicTime() - active.startTime) / speedDoublingTime)
}

// RequestUrgentCheckpoint requests a checkpoint at full speed. It is safe on any goroutine.
func (s *Server) RequestUrgentCheckpoint() { s.post(s.requestUrgentCheckpoint) }

// requestUrgentCheckpoint requests a checkpoint for which a split or a query waits.
func (s *Server) requestUrgentCheckpoint() {
	s.checkpoints.isUrgent = true
	s.checkpoints.active.endPacing()
	s.group.RequestCheckpoint()
}

func (c *activeCheckpoint) closeView() {
	if c != nil && c.source.History != nil {
		c.source.History.Close()
		c.source.History = nil
	}
}

// deferHostCall reports whether the server is saving or exporting a checkpoint that the host did not start, and then runs retry later.
func (s *Server) deferHostCall(retry func()) bool {
	return s.deferDuringHandOver(retry) || s.deferDuringBackup(retry) || s.deferDuringOwnCheckpoint(retry)
}

// SaveCheckpoint implements replica.Machine.
func (s *Server) SaveCheckpoint(checkpoint replica.Checkpoint, done func(error)) {
	if retry := func() { s.SaveCheckpoint(checkpoint, done) }; !s.deferHostCall(retry) {
		s.runTask(func() { s.beginCheckpoint(checkpoint, done) })
	}
}

func (s *Server) beginCheckpoint(checkpoint replica.Checkpoint, done func(error)) {
	s.writeCheckpointRows(s.cutCheckpoint(checkpoint, done))
}

// cutCheckpoint fixes the content of a checkpoint, which the caller passes to writeCheckpointRows.
func (s *Server) cutCheckpoint(checkpoint replica.Checkpoint, done func(error)) *activeCheckpoint {
	active := &activeCheckpoint{manifest: manifest{host: checkpoint, appliedIndex: s.appliedIndex, lifecycle: s.lifecycle, digest: s.digests.chain}, batch: store.NewBatch(), done: done}
	active.manifest.version, active.manifest.entryVersion = s.version.getWritten().Formats().Checkpoint, byte(s.version.entryVersion.Load())
	if active.queries, s.queries.awaitingCheckpoint = s.queries.awaitingCheckpoint, nil; len(active.queries) > 0 {
		active.source = s.captureSource()
	}
	active.isUrgent.Store(s.checkpoints.isUrgent || s.isHandingOver)
	s.checkpoints.active, s.checkpoints.isRequested, s.checkpoints.isUrgent = active, false, false
	s.shard.BeginCheckpoint(active.batch)
	if s.nextSplit.isPreparing && !s.isHandingOver || s.merge.id != 0 {
		s.history.IndexAtNextSync()
	}
	s.history.Sync(func(state []byte, err error) {
		if err != nil {
			s.fail(fmt.Errorf("sync the history: %w", err))
			return
		}
		s.post(func() {
			active.manifest.historyState, active.hasHistoryState = state, true
			s.commitCheckpoint(active)
		})
	})
	return active
}

func (s *Server) writeCheckpointRows(active *activeCheckpoint) {
	active.startTime = s.options.Runtime.MonotonicTime()
	s.continueCheckpoint(active)
}

func (s *Server) continueCheckpoint(active *activeCheckpoint) {
	if startTime := s.options.Runtime.MonotonicTime(); !s.writeCheckpointStep(active) {
		s.options.CheckpointBudget.ScheduleStep(startTime, s.getCheckpointUrgency(active), func() {
			s.post(func() { s.continueCheckpoint(active) })
		})
	}
}

// writeCheckpointStep reports whether active has all its rows.
func (s *Server) writeCheckpointStep(active *activeCheckpoint) bool {
	if !active.hasRows {
		active.hasRows = s.shard.WriteCheckpoint()
		active.batchBytes = active.batch.SizeBytes()
		s.commitCheckpoint(active)
	}
	return active.hasRows
}

// commitCheckpoint makes active durable once both its rows and its history are ready.
func (s *Server) commitCheckpoint(active *activeCheckpoint) {
	if !active.hasRows || !active.hasHistoryState {
		return
	}
	active.batch.Set(manifestKey, active.manifest.encode())
	slots, hasForeignRows := s.shard.Slots(), s.checkpoints.hasForeignRows && s.shard.GetTakenSplit() == nil
	s.checkpoints.hasForeignRows = s.checkpoints.hasForeignRows && !hasForeignRows
	s.runInBackground(func() {
		active.batch.Throttle = s.options.CheckpointBudget.NewThrottle(func() int { return s.getCheckpointUrgency(active) })
		err := s.store.Commit(active.batch)
		if err == nil && hasForeignRows {
			err = s.deleteForeignRows(slots)
		}
		if err != nil {
			s.fail(fmt.Errorf("commit the checkpoint at index %d: %w", active.manifest.host.Index, err))
			return
		}
		s.history.Confirm(active.manifest.historyState)
		s.post(func() { s.finishCheckpoint(active) })
	})
}

func (s *Server) finishCheckpoint(active *activeCheckpoint) {
	_, _, checkpointBytes := s.shard.GetMemoryUsage()
	s.checkpoints.batchFraction = min(1, float64(active.batchBytes)/float64(checkpointBytes+minColdLimitBytes))
	s.shard.EndCheckpoint()
	s.memoryLimitBytes = s.options.MemoryLimitBytes()
	s.checkpoints.durable, s.checkpoints.active = active.manifest, nil
	if len(active.queries) > 0 {
		snapshot := &sharedSnapshot{Snapshot: s.store.NewSnapshot()}
		active.source.Rows, active.source.RetainRows = snapshot, snapshot.retain
		s.runQueries(active.source, active.queries...)
	} else {
		active.closeView()
	}
	s.publishStats(0)
	s.limitMemory(0)
	s.proposer.scheduleRound()
	s.continueSplitPreparation()
	s.continueMerge()
	if active.done(nil); active.resume != nil {
		s.queue.Post(active.resume)
	}
}

// ExportCheckpoint implements replica.Machine. It verifies the files and confirms the state, because another replica will copy them.
func (s *Server) ExportCheckpoint(directory string, done func(replica.Checkpoint, error)) {
	if retry := func() { s.ExportCheckpoint(directory, done) }; !s.deferHostCall(retry) {
		historyState := s.checkpoints.durable.historyState
		s.exportCheckpoint(directory, s.history.ExportForSnapshot, func(checkpoint replica.Checkpoint, err error) {
			if err == nil {
				err = s.verifyExport(directory, historyState)
			}
			if err != nil {
				done(checkpoint, err)
				return
			}
			s.confirmState(func(err error) { done(checkpoint, err) })
		})
	}
}

func (s *Server) exportCheckpoint(directory string, exportHistory func(state []byte, directory string) error, done func(replica.Checkpoint, error)) {
	durable, fs := s.checkpoints.durable, s.options.FS
	s.checkpoints.exportCount.Add(1)
	s.runInBackground(func() {
		defer s.checkpoints.exportCount.Add(-1)
		err := fs.RemoveAll(directory)
		if err == nil {
			err = fs.MkdirAll(directory, 0o700)
		}
		if err == nil {
			err = s.store.Export(fs.PathJoin(directory, storeDirectoryName))
		}
		if err == nil {
			err = exportHistory(durable.historyState, fs.PathJoin(directory, historyDirectoryName))
		}
		done(durable.host, err)
	})
}
