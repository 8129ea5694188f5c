package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/shardserver"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/storage/archive"
	"github.com/dovetailforge/meridian/internal/storage/deferred"
	"github.com/dovetailforge/meridian/internal/storage/history"
	"github.com/dovetailforge/meridian/internal/storage/store"
)

// replayDirectoryName is the subdirectory of the output in which the shards run.
const replayDirectoryName = "replay"

// ReplayOptions configures RestorePoint.Replay.
type ReplayOptions struct {
	// Directory receives the backup. It must be empty or not exist.
	Directory string
	// ResidentBytes is the memory for the accounts and books of all shards.
	ResidentBytes int64
	DownloadOptions
	// OnProgress, if set, receives the time that the replay has reached, in Unix nanoseconds.
	OnProgress func(reachedTime int64)
	// maxPendingBytes, if not 0, replaces defaultMaxPendingBytes.
	maxPendingBytes int
}

// replay executes the logs of all shards in one process.
type replay struct {
	ctx       context.Context
	directory string
	options   shardserver.Options
	shards    map[uint32]*replayedShard
	// archiveStore is ReplayOptions.Archive.
	archiveStore archive.Store
	// pending holds each shard's entries that were read and not applied. A shard is here before its parent has split.
	pending map[uint32][]*meridianv1.ShardLog
	// end is the cuts of the last increment, or nil.
	end []*meridianv1.ShardCut
	// deferred has the logs that follow those in pending.
	deferred deferredLogs
	merges   replayedMerges

	// children holds the shards that splits have created and that are not open yet.
	mutex    sync.Mutex
	children []uint32
}

type replayedShard struct {
	*shardserver.Replayer
	state shardserver.ReplayState
	// takenIndex is the end of the last log that has left replay.pending. It may be an entry of Raft, which state does not count.
	takenIndex uint64
	// lastEntryTime is the wall time of the last entry that was applied, or 0.
	lastEntryTime int64
}

// Replay writes the backup that Cluster.BackUp would have taken at the point. After an error it leaves the directory empty.
func (p *RestorePoint) Replay(ctx context.Context, options ReplayOptions) (*Backup, error) {
	isShared, err := prepareOutputDirectory(options.Directory)
	if err != nil {
		return nil, err
	}
	replayed, err := p.runReplay(ctx, options, replayDirectoryName, isShared)
	if !errors.Is(err, errDeferredRead) {
		return replayed, err
	}
	// A download tells damage from an outage, and takes another copy or an earlier base.
	p.Warnings, options.HistoryBytes = append(p.Warnings, fmt.Errorf("%w; the restore has started again, with a download of all history", err)), 0
	// The rows of the first attempt may still be locked under their path.
	return p.runReplay(ctx, options, replayDirectoryName+"-again", isShared)
}

// runReplay runs the shards in the subdirectory workName of the output.
func (p *RestorePoint) runReplay(ctx context.Context, options ReplayOptions, workName string, isShared bool) (_ *Backup, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	system := platform.NewSystem(cancel)
	r := newReplay(ctx, system, options, int64(len(p.base.manifest.Shards)))
	r.directory, r.options.FS = filepath.Join(options.Directory, workName), p.newDeferredFS(ctx, cancel, options.DownloadOptions)
	r.deferred = deferredLogs{point: p, maxPendingBytes: cmp.Or(options.maxPendingBytes, defaultMaxPendingBytes), nextIndexes: map[uint32]int{}}
	var manifest *meridianv1.BackupManifest
	if err = p.downloadBase(ctx, r.directory, options.DownloadOptions); err == nil {
		manifest = p.base.manifest.CloneVT()
		manifest.FormatVersion, manifest.ParentBaseId, err = formatVersion, "", r.replayPoint(p, manifest, options.OnProgress)
	}
	if err == nil {
		r.applyRevocations(manifest.Credentials)
		manifest.Shards, err = r.exportShards(options.Directory)
	}
	if err == nil && len(manifest.UnavailableShards) > 0 {
		for _, cut := range listCuts(manifest) {
			cut.Time = max(manifest.CompleteTime, r.shards[cut.Shard].lastEntryTime)
		}
	}
	err = cmp.Or(err, r.closeShards())
	system.Stop()
	r.options.Cache.Close()
	if err = errors.Join(cmp.Or(context.Cause(ctx), err), os.RemoveAll(r.directory)); err != nil {
		for id := range r.shards {
			_ = os.RemoveAll(getShardDirectory(options.Directory, id))
		}
		return nil, err
	}
	if err := completeDirectory(options.Directory, manifest, isShared); err != nil {
		return nil, err
	}
	replayed, err := Open(options.Directory)
	if err == nil {
		replayed.hasUnverifiedSeal = p.IsSealed && p.base.manifest.FormatVersion == minFormatVersion
	}
	return replayed, err
}

func newReplay(ctx context.Context, system *platform.System, options ReplayOptions, shardCount int64) *replay {
	const cacheDivisor = 16
	r := &replay{ctx: ctx, shards: map[uint32]*replayedShard{}, pending: map[uint32][]*meridianv1.ShardLog{}}
	r.archiveStore = options.Archive
	r.options = shardserver.Options{
		Runtime: system, Cache: store.NewCache(options.ResidentBytes / cacheDivisor),
		MemoryPool: shardserver.NewMemoryPool(options.ResidentBytes), MemoryLimitBytes: func() int64 { return options.ResidentBytes / shardCount },
		History: history.Options{Cache: history.NewCache(options.ResidentBytes / cacheDivisor)},
		OnSplit: func(child shardserver.Child, done func()) {
			if err := os.Rename(child.Directory, getShardDirectory(r.directory, uint32(child.Child))); err != nil {
				system.Fatal(err)
				return
			}
			r.mutex.Lock()
			r.children = append(r.children, uint32(child.Child))
			r.mutex.Unlock()
			done()
		},
	}
	r.options.Merges = r.newMergeCombiner(system.Fatal)
	return r
}

// replayPoint brings the shards to point, and updates the times and credentials of manifest, which are those of its base.
func (r *replay) replayPoint(point *RestorePoint, manifest *meridianv1.BackupManifest, onProgress func(int64)) error {
	for _, shard := range manifest.Shards {
		r.merges.baseMap.Ranges = append(r.merges.baseMap.Ranges, command.ShardRange{Shard: command.ShardID(shard.Cut.Shard)})
		if err := r.openShard(shard.Cut.Shard); err != nil {
			return err
		}
	}
	// The base's own times are of the backup machine's clock, and its credentials were listed after its cut.
	manifest.CompleteTime, manifest.EndTime = getTimeRange(listCuts(manifest))
	manifest.Credentials = point.selectCredentials(nil, &meridianv1.BackupIncrement{Credentials: &meridianv1.CredentialList{Credentials: manifest.Credentials}})
	isBeyondCuts, lacksCredentials := point.completeCount == 0, false
	err := point.readIncrements(func(increment *meridianv1.BackupIncrement, isLast bool) (bool, error) {
		r.addIncrement(increment)
		if increment.Credentials != nil {
			manifest.Credentials, lacksCredentials = point.selectCredentials(manifest.Credentials, increment), false
		} else if len(increment.Cuts) > 0 {
			lacksCredentials = increment.LacksCredentials
		}
		if isBeyondCuts {
			return false, r.applyIncompleteIncrement(increment, manifest)
		}
		if onProgress != nil && increment.CompleteTime > 0 {
			onProgress(increment.CompleteTime)
		}
		if !isLast && increment.CompleteTime < point.untilTime {
			return false, r.applyUntil(point.untilTime)
		}
		r.end, isBeyondCuts = increment.Cuts, true
		manifest.CompleteTime = max(manifest.CompleteTime, min(increment.CompleteTime, point.untilTime))
		manifest.EndTime = max(manifest.EndTime, min(increment.EndTime, point.untilTime))
		if err := r.applyUntil(point.untilTime); err != nil {
			return false, err
		}
		return point.untilTime != LatestTime, r.completeCut()
	})
	if err != nil {
		return err
	}
	if lacksCredentials {
		point.Warnings = append(point.Warnings, errors.New("the backup could not list the credentials at this time, so the restore lacks any that were created since its last listing"))
	}
	return r.completeCut()
}

func (r *replay) openShard(id uint32) error {
	options := r.options
	if r.archiveStore != nil {
		// A shared Archive would fail a shard's read while those of other shards are slow or being repeated.
		options.History.Archive = &history.Archive{Store: r.archiveStore, WaitBeforeRetry: func(err error) bool {
			r.options.Runtime.Fatal(err)
			return false
		}}
	}
	replayer, err := shardserver.OpenReplayer(options, command.ShardID(id), getShardDirectory(r.directory, id))
	if err != nil {
		return err
	}
	r.shards[id] = &replayedShard{Replayer: replayer}
	return r.shards[id].applyEntries(r.ctx, nil)
}

func (s *replayedShard) applyEntries(ctx context.Context, entries []*meridianv1.LogEntry) error {
	state, err := awaitCallback(ctx, func(done func(shardserver.ReplayState, error)) { s.Apply(entries, done) })
	if err == nil {
		s.state = state
	}
	if len(entries) > 0 {
		s.lastEntryTime = shardserver.PeekWallTime(entries[len(entries)-1].Data)
	}
	return err
}

// takeEntries removes the pending entries of shard id that its state has, and those after them that isIncluded accepts, which it returns.
func (r *replay) takeEntries(id uint32, isIncluded func(*meridianv1.LogEntry) bool) (entries []*meridianv1.LogEntry, _ error) {
	shard := r.shards[id]
	for ; len(r.pending[id]) > 0; r.pending[id] = slices.Delete(r.pending[id], 0, 1) {
		log, lastIndex := r.pending[id][0], max(shard.state.Cut.Index, shard.takenIndex)
		if log.AfterIndex > lastIndex {
			return nil, fmt.Errorf("the increments lack the entries %d to %d of shard %d", lastIndex+1, log.AfterIndex, id)
		}
		for ; len(log.Entries) > 0; log.Entries = log.Entries[1:] {
			if entry := log.Entries[0]; entry.Index > lastIndex {
				if !isIncluded(entry) {
					return entries, nil
				}
				entries = append(entries, entry)
			}
		}
		shard.takenIndex = max(lastIndex, log.LastIndex)
	}
	return entries, nil
}

// advanceShards has each of ids apply the entries that its filter accepts, all at once, and opens the shards that they create.
// It returns those, and the shards that have got a deferred log.
func (r *replay) advanceShards(ids []uint32, newFilter func(id uint32) func(*meridianv1.LogEntry) bool) (_ []uint32, err error) {
	batches := make([][]*meridianv1.LogEntry, len(ids))
	for index, id := range ids {
		if batches[index], err = r.takeEntries(id, newFilter(id)); err != nil {
			return nil, err
		}
	}
	err = runOnAll(r.ctx, len(ids), runtime.GOMAXPROCS(0), func(ctx context.Context, index int) error {
		return r.shards[ids[index]].applyEntries(ctx, batches[index])
	})
	r.mutex.Lock()
	children := r.children
	r.children = nil
	r.mutex.Unlock()
	if err == nil {
		var mergedIDs []uint32
		mergedIDs, err = r.finishMerges()
		children = append(children, mergedIDs...)
	}
	for _, id := range children {
		if err == nil {
			err = r.openShard(id)
		}
	}
	if err != nil {
		return nil, err
	}
	loadedIDs, err := r.loadDeferredLogs()
	return append(children, loadedIDs...), err
}

// applyUntil applies each shard's pending entries up to the first that was proposed after untilTime, or that is beyond r.end.
func (r *replay) applyUntil(untilTime int64) (err error) {
	newFilter := func(id uint32) func(*meridianv1.LogEntry) bool {
		lastIndex := uint64(math.MaxUint64)
		if cut := r.findEndCut(id); cut != nil {
			lastIndex = cut.Index
		}
		return func(entry *meridianv1.LogEntry) bool {
			return entry.Index <= lastIndex && shardserver.PeekWallTime(entry.Data) <= untilTime
		}
	}
	for ids := slices.Collect(maps.Keys(r.shards)); len(ids) > 0 && err == nil; {
		ids, err = r.advanceShards(ids, newFilter)
	}
	return err
}

func (r *replay) findEndCut(id uint32) *meridianv1.ShardCut {
	if index := slices.IndexFunc(r.end, func(cut *meridianv1.ShardCut) bool { return cut.Shard == id }); index >= 0 {
		return r.end[index]
	}
	return nil
}

// completeCut applies the entries on which those of other shards depend, one at a time, so that the result is the
// earliest consistent cut that has all that was applied. No clock decides it.
func (r *replay) completeCut() error {
	for {
		lagging := r.findLaggingShards()
		if len(lagging) == 0 {
			return nil
		}
		for _, id := range lagging {
			if r.shards[id] == nil || len(r.pending[id]) == 0 {
				return fmt.Errorf("the increments lack entries of shard %d on which other shards depend", id)
			}
		}
		_, err := r.advanceShards(lagging, func(uint32) func(*meridianv1.LogEntry) bool {
			entryCount := 0
			return func(*meridianv1.LogEntry) bool {
				entryCount++
				return entryCount == 1
			}
		})
		if err != nil {
			return err
		}
	}
}

// findLaggingShards returns the shards that must apply another entry. Its ancestors stand for a shard that another knows of and
// that does not exist yet.
func (r *replay) findLaggingShards() (lagging []uint32) {
	newest := slices.MaxFunc(r.listCuts(), func(left, right *meridianv1.ShardCut) int {
		return cmp.Compare(left.SlotMapVersion, right.SlotMapVersion)
	})
	needed, newestMap := findLaggingShards(r.listChannelCuts()), r.shards[newest.Shard].state.SlotMap
	for _, shardRange := range newestMap.Ranges {
		if r.shards[uint32(shardRange.Shard)] == nil {
			needed = append(needed, uint32(shardRange.Shard))
		}
	}
	for _, id := range needed {
		if r.shards[id] != nil {
			lagging = append(lagging, id)
		} else if !r.isRetired(id) {
			lagging = append(lagging, r.findAncestors(id, newestMap)...)
		}
	}
	slices.Sort(lagging)
	return slices.Compact(lagging)
}

// listCuts returns the shards' cuts in slot order.
func (r *replay) listCuts() (cuts []*meridianv1.ShardCut) {
	for _, shard := range r.shards {
		cuts = append(cuts, shard.state.Cut)
	}
	slices.SortFunc(cuts, func(left, right *meridianv1.ShardCut) int { return cmp.Compare(left.FirstSlot, right.FirstSlot) })
	return cuts
}

func (r *replay) exportShards(directory string) ([]*meridianv1.ShardBackup, error) {
	cuts := r.listCuts()
	shards := make([]*meridianv1.ShardBackup, len(cuts))
	return shards, runOnAll(r.ctx, len(cuts), runtime.GOMAXPROCS(0), func(ctx context.Context, index int) error {
		id := cuts[index].Shard
		shardDirectory := getShardDirectory(directory, id)
		isDeferred := func(name string) bool { return deferred.IsPlaceholder(filepath.Join(shardDirectory, name)) }
		cut, err := awaitCallback(ctx, func(done func(*meridianv1.ShardCut, error)) { r.shards[id].Export(shardDirectory, isDeferred, done) })
		if err != nil {
			return err
		}
		files, err := describeExportedFiles(ctx, shardDirectory)
		// The replayer's clock is not that of the cluster.
		cut.Channels, cut.Time = nil, 0
		shards[index] = &meridianv1.ShardBackup{Cut: cut, Files: files}
		return err
	})
}

func (r *replay) closeShards() (err error) {
	for _, shard := range r.shards {
		err = cmp.Or(err, shard.close(r.ctx))
	}
	return err
}

func (s *replayedShard) close(ctx context.Context) error {
	return awaitError(ctx, func(done func(error)) { s.Close(func() { done(nil) }) })
}
