// Package store keeps the checkpointed rows of one replica in Pebble.
package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/storage/diskio/pacing"
)

// stagingFileName is the table that is being written for ingestion. A crash may leave it behind.
const stagingFileName = "staging"

// Store is a rows.Reader whose only write operation is the atomic ingestion of one sorted table.
//
// Nothing passes through Pebble's WAL or memtable. The Raft log already makes the changes since the last
// checkpoint durable, and a checkpoint is large enough to be a table of its own, so a row costs one
// sequential write instead of a log append, a skiplist insertion and a flush.
type Store struct {
	reader
	database      *pebble.DB
	files         *pacedFiles
	syncs         *deferredSyncFiles
	options       Options
	writerOptions sstable.WriterOptions
	readerOptions sstable.ReaderOptions
	// ingestMutex protects the staging file, slotCopy, and the sequence numbers of the commit marker and of the last ingestion.
	ingestMutex        sync.Mutex
	committedNumber    pebble.SeqNum
	ingestedNumber     *pebble.SeqNum
	slotCopy           *SlotCopy
	committedDiskBytes atomic.Int64
	// closeMutex protects isClosed, for the verifiers, which may outlive the store.
	closeMutex sync.Mutex
	isClosed   bool
}

// Open opens the store in options.Directory, or creates an empty one. The error wraps platform.ErrCorrupt if a
// file is missing, has a wrong size, or is a damaged manifest.
func Open(options Options) (*Store, error) {
	syncs := &deferredSyncFiles{FS: options.FS}
	if options.IsBrief {
		syncs.deferSyncs(options.Directory)
	}
	files, iterators := &pacedFiles{FS: manifestFiles{syncs}, budget: options.Maintenance}, new(iteratorPool)
	pebbleOptions := makePebbleOptions(options)
	gate := newCompactionGate()
	pebbleOptions.FS, pebbleOptions.Experimental.CompactionScheduler = files, gate
	// The event holds a mutex that closing an iterator needs. An idle iterator has no error.
	pebbleOptions.EventListener.CompactionEnd = func(pebble.CompactionInfo) {
		files.endTurn()
		go func() { _ = iterators.invalidate() }()
	}
	if options.Cache != nil && options.Maintenance != nil {
		files.compacting = &options.Cache.compacting
	}
	ingestedNumber := new(pebble.SeqNum)
	pebbleOptions.EventListener.TableIngested = func(info pebble.TableIngestInfo) { *ingestedNumber = info.GlobalSeqNum }
	committedNumber, err := prepareDirectory(options)
	if err != nil {
		return nil, wrapError("open", options.Directory, err)
	}
	database, err := pebble.Open(options.Directory, pebbleOptions)
	if err != nil {
		return nil, wrapError("open", options.Directory, classifyOpenError(err))
	}
	if err := verifySequenceNumbers(database, committedNumber); err != nil {
		return nil, wrapError("open", options.Directory, errors.Join(err, database.Close()))
	}
	if gate.open(); options.Deterministic {
		database.TestOnlyWaitForCleaning()
	}
	store := &Store{
		reader:          reader{source: database, options: options, iterators: iterators},
		files:           files,
		syncs:           syncs,
		database:        database,
		options:         options,
		committedNumber: committedNumber,
		ingestedNumber:  ingestedNumber,
		writerOptions:   pebbleOptions.MakeWriterOptions(0, database.TableFormat()),
		readerOptions:   pebbleOptions.MakeReaderOptions(),
	}
	// Rows are varints, which seldom compress. Only a compaction tries, because its output is kept for longer.
	store.writerOptions.Compression = sstable.NoCompression
	store.isRecovering.Store(true)
	if options.Cache != nil {
		options.Cache.stores.Store(store, nil)
	}
	return store, nil
}

// Commit applies batch atomically and returns when it is durable. The batch is empty afterwards.
func (s *Store) Commit(batch *Batch) error {
	defer batch.release()
	defer s.isRecovering.Store(false)
	if batch.changeCount == 0 {
		return nil
	}
	return s.ingestTable(func(writer *sstable.Writer) error {
		s.slotCopy.addChanges(batch)
		return batch.writeChanges(writer, s, nil)
	})
}

// DeleteSlots durably deletes every row of slots. It writes nothing if there is none.
func (s *Store) DeleteSlots(slots command.SlotRange) error {
	lower, upper := getSlotBounds(slots)
	iterator, err := s.database.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	hasRows := err == nil && iterator.First()
	if err == nil {
		err = iterator.Close()
	}
	if !hasRows || err != nil {
		return wrapError("read", s.options.Directory, s.options.classifyFileError(err))
	}
	return s.ingestTable(func(writer *sstable.Writer) error { return writer.DeleteRange(lower, upper) })
}

func (s *Store) ingestTable(writeRows func(*sstable.Writer) error) error {
	s.ingestMutex.Lock()
	defer s.ingestMutex.Unlock()
	path := s.options.FS.PathJoin(s.options.Directory, stagingFileName)
	if err := s.writeTable(path, writeRows); err != nil {
		return err
	}
	return s.ingestFiles(path)
}

func (s *Store) writeTable(path string, writeRows func(*sstable.Writer) error) error {
	// Create unlinks an existing file, so a leftover that is still linked to a live table is not overwritten.
	file, err := s.options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return wrapError("create table", s.options.Directory, s.options.classifyFileError(err))
	}
	file = vfs.NewSyncingFile(newBufferedFile(file), vfs.SyncingFileOptions{BytesPerSync: bytesPerSync})
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), s.writerOptions)
	return wrapError("write table", s.options.Directory, errors.Join(writeRows(writer), writer.Close()))
}

// ingestFiles moves disjoint tables into the store. The caller holds ingestMutex.
func (s *Store) ingestFiles(paths ...string) error {
	err := s.database.Ingest(context.Background(), paths)
	// Tables without rows get no sequence number.
	if err == nil && *s.ingestedNumber > s.committedNumber {
		err = s.moveCommitMarker(*s.ingestedNumber)
	}
	metrics := s.database.Metrics()
	s.files.setBacklog(metrics.Levels[0].Sublevels)
	s.committedDiskBytes.Store(int64(metrics.DiskSpaceUsage()))
	return wrapError("ingest table", s.options.Directory, errors.Join(s.options.classifyFileError(err), s.iterators.invalidate()))
}

// Export creates directory, which must not exist, and fills it with a synced copy of the store that
// Open accepts. The tables are hard links.
func (s *Store) Export(directory string) error {
	s.ingestMutex.Lock()
	committedNumber := s.committedNumber
	s.ingestMutex.Unlock()
	s.syncs.deferSyncs(directory)
	err := s.database.Checkpoint(directory)
	if err == nil && committedNumber != 0 {
		err = createCommitMarker(s.options.FS, directory, committedNumber)
	}
	err = cmp.Or(err, s.syncs.syncDirectory(directory))
	return wrapError("export to", directory, s.options.classifyFileError(err))
}

// DiskBytes returns the size of the store's files.
func (s *Store) DiskBytes() int64 { return int64(s.database.Metrics().DiskSpaceUsage()) }

// GetCommittedDiskBytes returns DiskBytes as of the last commit since Open, or 0. Unlike DiskBytes, it never waits for a write.
func (s *Store) GetCommittedDiskBytes() int64 { return s.committedDiskBytes.Load() }

// Close releases the files. All snapshots must be closed, and no call may be in progress.
func (s *Store) Close() error {
	if s.options.Cache != nil {
		if _, isOpen := s.options.Cache.stores.LoadAndDelete(s); !isOpen {
			return nil
		}
	}
	s.closeMutex.Lock()
	s.isClosed = true
	s.closeMutex.Unlock()
	s.files.urgency.Store(pacing.MaxUrgency)
	err := errors.Join(s.iterators.invalidate(), s.database.Close())
	if err == nil && s.options.IsBrief {
		err = s.syncs.syncDirectory(s.options.Directory)
	}
	return wrapError("close", s.options.Directory, err)
}

// Snapshot is a rows.Reader of the store's content at one instant. No state depends on its reads, so one that meets
// damage or a lack of resources panics with a ReadFailure, and leaves the store usable.
type Snapshot struct {
	reader
	snapshot *pebble.Snapshot
}

// NewSnapshot returns a snapshot that later commits do not change. The caller closes it.
func (s *Store) NewSnapshot() *Snapshot {
	snapshot := s.database.NewSnapshot()
	return &Snapshot{reader: reader{source: snapshot, options: s.options, iterators: new(iteratorPool), isSnapshot: true}, snapshot: snapshot}
}

// Close releases the snapshot.
func (s *Snapshot) Close() error { return errors.Join(s.iterators.invalidate(), s.snapshot.Close()) }

// wrapError returns nil if err is nil. It translates Pebble's corruption errors to platform.ErrCorrupt.
func wrapError(operation, directory string, err error) error {
	switch {
	case err == nil:
		return nil
	case pebble.IsCorruptionError(err) && !errors.Is(err, platform.ErrCorrupt):
		return fmt.Errorf("store: %s %s: %w: %w", operation, directory, platform.ErrCorrupt, err)
	default:
		return fmt.Errorf("store: %s %s: %w", operation, directory, err)
	}
}
