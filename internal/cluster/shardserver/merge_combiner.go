package shardserver

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/dovetailforge/meridian/internal/base/digest"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/notification"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/shard"
	"github.com/dovetailforge/meridian/internal/storage/history"
	"github.com/dovetailforge/meridian/internal/storage/store"
	"github.com/dovetailforge/meridian/internal/storage/wal"
)

// Merged is the initial state of the shard that a merge creates. It is equal on all nodes that derive it.
type Merged struct {
	shard.Merge
	// Directory is the new shard's checkpoint. Index, at which its log starts, is the entry that froze the upper parent.
	Directory string
	Index     uint64
}

// MergeCombiner derives a merged shard once a node has both of its frozen parents. The node's servers share one. It is safe for concurrent use.
type MergeCombiner struct {
	// Create has the contract of Options.OnSplit.
	Create func(merged Merged, done func())
	// HasReplica, if set, reports whether the node runs a replica of the shard.
	HasReplica func(command.ShardID) bool

	mutex sync.Mutex
	// waiting holds the parents whose partner is not ready.
	waiting map[command.ShardID]*frozenParent
	// backlogs are those of the parents of the last result, backlogShard, until that is opened.
	backlogShard command.ShardID
	backlogs     [2]notification.Backlog
}

func (c *MergeCombiner) isCreated(id command.ShardID) bool {
	return c.HasReplica != nil && c.HasReplica(id)
}

// takeBacklogs and removeParent accept a nil c.
func (c *MergeCombiner) takeBacklogs(id command.ShardID) (backlogs [2]notification.Backlog, isFound bool) {
	if c == nil {
		return backlogs, false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isFound = c.backlogShard == id; isFound {
		backlogs, c.backlogShard, c.backlogs = c.backlogs, 0, backlogs
	}
	return backlogs, isFound
}

// removeParent precedes the closing of s.
func (c *MergeCombiner) removeParent(s *Server) {
	if c == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if parent := c.waiting[s.id]; parent != nil && parent.server == s {
		delete(c.waiting, s.id)
	}
}

func (c *MergeCombiner) addParent(added *frozenParent) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.waiting == nil {
		c.waiting = map[command.ShardID]*frozenParent{}
	}
	c.waiting[added.server.id] = added
	lower, upper := c.waiting[added.merge.Lower], c.waiting[added.merge.Upper]
	if lower == nil || upper == nil {
		return
	}
	delete(c.waiting, lower.server.id)
	delete(c.waiting, upper.server.id)
	c.backlogShard, c.backlogs = upper.merge.Merged, [2]notification.Backlog{lower.backlog, upper.backlog}
	// Neither replica is closed, and so deleted, while its files are in use.
	lower.server.backgroundCount.Add(1)
	upper.server.runInBackground(func() {
		defer lower.server.backgroundCount.Add(-1)
		c.createShard(lower, upper)
	})
}

func (c *MergeCombiner) createShard(lower, upper *frozenParent) {
	s := upper.server
	merged := Merged{Merge: *upper.merge, Directory: s.options.FS.PathJoin(s.directory, splitDirectoryName), Index: upper.frozenIndex}
	if err := combineFiles(lower, upper, merged.Directory); err != nil {
		err = fmt.Errorf("combine shards %d and %d: %w", merged.Lower, merged.Upper, err)
		if errors.Is(err, platform.ErrCorrupt) && !s.isReplayer() {
			// The upper parent's files were read when they were copied.
			lower.server.reportDamage(err)
			err = errors.New(err.Error())
		}
		lower.server.retryExport(err)
		s.retryExport(err)
		return
	}
	c.Create(merged, func() {
		// After a failure, the files go with the replicas.
		s.post(func() { s.runInBackground(func() { _ = s.options.FS.RemoveAll(merged.Directory) }) })
	})
}

// combineFiles fills the new outputDirectory with the merged shard's checkpoint. It consumes the files of both parents.
func combineFiles(lower, upper *frozenParent, outputDirectory string) error {
	fs := upper.server.options.FS
	if err := errors.Join(fs.RemoveAll(outputDirectory), fs.MkdirAll(outputDirectory, 0o700)); err != nil {
		return err
	}
	describeHistory := func(parent *frozenParent) history.Export {
		return history.Export{Directory: fs.PathJoin(parent.directory, historyDirectoryName), State: parent.manifest.historyState, Slots: parent.slots}
	}
	combined := combineManifests(lower, upper)
	var err error
	if combined.historyState, err = history.MergeExports(fs, fs.PathJoin(outputDirectory, historyDirectoryName), describeHistory(lower), describeHistory(upper)); err != nil {
		return err
	}
	storeDirectory := fs.PathJoin(lower.directory, storeDirectoryName)
	if err := combineRows(storeDirectory, upper, combined); err != nil {
		return err
	}
	if err := fs.Rename(storeDirectory, fs.PathJoin(outputDirectory, storeDirectoryName)); err != nil {
		return err
	}
	return errors.Join(wal.SyncDirectory(fs, lower.directory), wal.SyncDirectory(fs, outputDirectory))
}

// combineRows adds upper and combined to the copy of the lower parent's store in directory.
func combineRows(directory string, upper *frozenParent, combined manifest) (err error) {
	options := upper.server.options
	stored, err := store.Open(store.Options{FS: options.FS, Directory: directory, Deterministic: options.Deterministic, IsBrief: true, Fatal: func(error) {}})
	if err != nil {
		return err
	}
	defer func() {
		// A failed read panics with its error.
		if value := recover(); value != nil {
			var isError bool
			if err, isError = value.(error); !isError {
				panic(value)
			}
		}
		err = errors.Join(err, stored.Close())
	}()
	batch := store.NewBatch()
	if err := shard.CombineStates(upper.merge, stored, upper.shardRows, batch); err != nil {
		return err
	}
	if err := stored.IngestSlots(upper.slotCopy); err != nil {
		return err
	}
	batch.Set(manifestKey, combined.encode())
	return stored.Commit(batch)
}

// combineManifests returns the manifest of the merged shard, without its history.
func combineManifests(lowerParent, upperParent *frozenParent) manifest {
	lower, upper, index := &lowerParent.manifest, &upperParent.manifest, upperParent.frozenIndex
	combined := manifest{
		appliedIndex: index, version: max(lower.version, upper.version), entryVersion: max(lower.entryVersion, upper.entryVersion),
		digest: digestChain{startIndex: index, buildID: upper.digest.buildID},
	}
	combined.lifecycle = lifecycle{
		isSealed: lower.lifecycle.isSealed || upper.lifecycle.isSealed, identifierFloor: max(lower.lifecycle.identifierFloor, upper.lifecycle.identifierFloor),
		lineage: slices.Clone(lower.lifecycle.lineage).AddShard(upper.lifecycle.lineage),
	}
	// A replica that has diverged in either parent stays different.
	if lowerParent.hasFinalDigest() && upperParent.hasFinalDigest() && lower.digest.buildID == upper.digest.buildID {
		combined.digest.value = max(1, digest.HashPair(lower.digest.value, upper.digest.value))
	}
	return combined
}

// hasFinalDigest reports whether the parent's digest is that of the entry at frozenIndex.
func (p *frozenParent) hasFinalDigest() bool {
	return p.manifest.digest.value != 0 && p.manifest.digest.startIndex <= p.frozenIndex
}
