package history

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/storage/diskio"
)

// ErrArchiveUnavailable is wrapped by the error of a read that needs the archive and cannot get a
// correct page from it. It is not the fault of the replica, so it does not stop the node.
var ErrArchiveUnavailable = errors.New("the archive is unavailable")

// ErrTruncatedObject is wrapped by the error of an ObjectStore.ReadObject whose object ends before the requested
// range does. An interrupted transfer has another error.
var ErrTruncatedObject = errors.New("the object is truncated")

// errDamagedObject is the ErrArchiveUnavailable of an object that was read, and is truncated or has a wrong page.
var errDamagedObject = fmt.Errorf("%w", ErrArchiveUnavailable)

// errMissingObject is the ErrArchiveUnavailable of an object that the store does not have.
var errMissingObject = fmt.Errorf("%w", ErrArchiveUnavailable)

// maxBatchBytes bounds the segments of one log that are archived, or dropped, concurrently.
const maxBatchBytes = DefaultSegmentBytes

// maxRequestLeadMs is how far a recent request ID may be ahead of the clock.
const maxRequestLeadMs = 100

// ObjectStore holds immutable objects. Its methods block and are safe for concurrent use.
type ObjectStore interface {
	// PutObject durably and atomically creates or replaces an object.
	PutObject(name string, content *io.SectionReader) error
	// ReadObject copies length bytes of an object, from offset on, to output.
	ReadObject(name string, offset, length int64, output io.Writer) error
}

// NewContentReader returns content as an argument of ObjectStore.PutObject.
func NewContentReader(content []byte) *io.SectionReader {
	return io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content)))
}

// ObjectSyncer is an ObjectStore in which an object can be read before its writer has made it durable.
type ObjectSyncer interface {
	// SyncObject makes an object durable that can be read.
	SyncObject(name string) error
}

// Archive copies the sealed segments of a node's logs to an object store.
//
// An object is named after its segment's number and SHA-256 digest. The replicas of a shard, and both
// halves of a split, have identical segments, so they share objects without any coordination. A receipt
// file beside the segment holds the digest once the object has been read back. If the archive is redundant, the indexes
// and those digests follow (indexArchiver), so that a replica keeps no file for old history.
type Archive struct {
	Store ObjectStore
	// ListObjectNames returns the names in Store that start with prefix. It blocks.
	ListObjectNames func(prefix string) ([]string, error)
	// VerifyStore, if it is not nil, returns an error while the objects that Store returns may not be the archive's. Advance then
	// stores and deletes no object or segment, and reports no object to a backup. It blocks.
	VerifyStore func() error
	// ProgressCount rises while Advance reads a segment or an object.
	ProgressCount atomic.Uint64
	// IsRedundant lets a log delete the segments of its ArchiveManifest, apart from its newest LocalSegmentCount sealed ones,
	// or as many as LocalBytes holds if that is more.
	IsRedundant                   bool
	LocalSegmentCount, LocalBytes uint64
	// WaitBeforeRetry blocks for a while after a duplicate check or an Open has failed with err, which wraps
	// ErrArchiveUnavailable. It returns false if the node is stopping.
	WaitBeforeRetry func(err error) bool
	// MaxConcurrentCallCount is the number of calls of Store that one query, or one step of Advance, makes at a time.
	// With 0 they run one after another on the caller's goroutine.
	MaxConcurrentCallCount int
	// RunNodeBytes and RunPartBytes, if they are not 0, replace the sizes of new archived runs' nodes and objects, for tests. The
	// only other size of a node is 1 KiB.
	RunNodeBytes, RunPartBytes int

	// logs is the set of open logs.
	logs        sync.Map
	readLimiter readLimiter
}

// archiveProgress is how far the segments of a log have been archived.
type archiveProgress struct {
	// mutex is held while the counts and the files that they describe change, or are exported.
	mutex sync.Mutex
	// archiveCounts describes these.
	archivedCount, droppedCount, firstReceipt atomic.Uint64
	// redundantPageCount and catalogedPageCount are of the last confirmed state. An Open would take any further deletion for damage.
	redundantPageCount, catalogedPageCount atomic.Uint64
	// checkedCount is the number of receipts that repairReceipts has checked.
	checkedCount atomic.Uint64
	// presentCount is the number of segments that storeMissingObject has checked.
	presentCount atomic.Uint64
	// isDiskLow is true while segments wait for the manifest, and the disk may soon accept no entry of the shard's log.
	isDiskLow atomic.Bool
	// retentionMarker is the number of the lowest retention marker, or math.MaxUint64. It belongs to Archive.Advance after Open.
	retentionMarker uint64
	index           indexArchiver
}

// getCounts does not block. Without the mutex, a segment may be dropped meanwhile.
func (p *archiveProgress) getCounts() archiveCounts {
	firstReceipt, droppedCount := p.firstReceipt.Load(), p.droppedCount.Load()
	return archiveCounts{p.archivedCount.Load(), droppedCount, firstReceipt}
}

// getFirstLocalPage returns the first page that is not only in the archive. It is safe on any goroutine.
func (l *Log) getFirstLocalPage() uint64 {
	return l.archiveProgress.droppedCount.Load() * l.segments.pagesPerSegment
}

// HasDroppedSegments reports whether some records are only in the archive. It is safe on any goroutine.
func (l *Log) HasDroppedSegments() bool {
	return slices.ContainsFunc(l.listLogs(), func(listed *Log) bool { return listed.getFirstLocalPage() > 0 })
}

// NeedsArchive reports whether some records, or a part of their index, are only in the archive. It is safe on any goroutine.
func (l *Log) NeedsArchive() bool {
	return l.HasDroppedSegments() || slices.ContainsFunc(l.listLogs(), func(listed *Log) bool { return listed.publishedVersion.Load().firstLocalAddress > 0 })
}

// FindMissingHistory returns an error if an index has or may have a gap, or if the log needs an archive and has none. It is safe on any goroutine.
func (l *Log) FindMissingHistory() error {
	if l.archive == nil && l.NeedsArchive() {
		return errors.New("a replica lacks old history that is only in an archive; restart the node with that --archive, and keep the archive")
	}
	for _, listed := range l.listLogs() {
		if current := listed.publishedVersion.Load(); current.incompleteRun != nil {
			return current.newIncompleteRunError()
		}
	}
	return nil
}

// UsesArchive reports whether the log has an archive, or has had one. Another replica may then have dropped
// segments that are local here. It is safe on any goroutine.
func (l *Log) UsesArchive() bool {
	return l.archive != nil || l.archiveProgress.archivedCount.Load() > 0
}

// getFreezePageNumber returns the page at which the segment of firstPage may be dropped. A memtable that starts at
// firstPage is frozen there, so that an Open needs no segment that should be dropped.
func (l *Log) getFreezePageNumber(firstPage uint64) uint64 {
	if !l.isArchiveRedundant() {
		return math.MaxUint64
	}
	return (firstPage/l.segments.pagesPerSegment + l.getConfiguredSegmentCount() + 1) * l.segments.pagesPerSegment
}

// getConfiguredSegmentCount returns how many sealed segments the archive lets the log keep. A log keeps the segment size of its creation.
func (l *Log) getConfiguredSegmentCount() uint64 {
	return max(l.archive.LocalSegmentCount, l.archive.LocalBytes/pageBytes/l.segments.pagesPerSegment)
}

// waitForArchive reports whether a read that returned err should be repeated, and if so blocks for a while.
func (l *Log) waitForArchive(err error) bool {
	return errors.Is(err, ErrArchiveUnavailable) && l.archive != nil && l.archive.WaitBeforeRetry(err)
}

// IsRecentRequest reports whether requestID is a UUIDv7 from between the sealing of the last segment and
// about the wall time now, and whether no run may have it, as one that was first sent before its own time. The runs
// index every deleted segment, so the check of such an ID needs no archive. The method is safe on any goroutine.
func (l *Log) IsRecentRequest(actor uint64, requestID command.RequestID, now int64) bool {
	milliseconds, isTimeOrdered := GetRequestTime(requestID[:])
	if !isTimeOrdered || milliseconds <= l.sealedTimestamp.Load()/nanosecondsPerMillisecond || milliseconds > now/nanosecondsPerMillisecond+maxRequestLeadMs {
		return false
	}
	key := makeRequestKey(actor, requestID[:])
	current := l.publishedVersion.Load()
	mayContain := func(listed *run) bool { return listed.mayContain(indexRequest, key, key) }
	return !slices.ContainsFunc(current.runs, mayContain) && !slices.ContainsFunc(current.archived, mayContain)
}

// Advance does one step of what is due in each log: it archives, deletes or fetches segments, and does the same for the
// indexes. It reports whether it did any of these. It blocks, and is not safe for concurrent use.
func (a *Archive) Advance() (hasAdvanced bool, err error) {
	if a.VerifyStore != nil {
		err = a.VerifyStore()
	}
	isStoreVerified := err == nil
	for _, log := range a.listLogs() {
		if log.isClosed.Load() {
			log.releaseIndexJobs()
			a.logs.Delete(log)
			continue
		}
		advance := log.checkIndexes
		if isStoreVerified {
			a.ProgressCount.Add(1)
			advance = log.advanceArchive
		}
		isAdvanced, logError := advance()
		if errors.Is(logError, platform.ErrCorrupt) {
			logError = log.reportReadError(logError)
		}
		if !log.isClosed.Load() {
			hasAdvanced, err = hasAdvanced || isAdvanced, errors.Join(err, logError)
		}
	}
	return hasAdvanced, err
}

// HasArchivedSegments reports whether an open log has put a segment in this or another archive. It is safe on any goroutine.
func (a *Archive) HasArchivedSegments() bool {
	return slices.ContainsFunc(a.listLogs(), func(log *Log) bool { return log.archiveProgress.archivedCount.Load() > 0 })
}

// listLogs returns the logs in the order in which they were opened.
func (a *Archive) listLogs() (logs []*Log) {
	for key := range a.logs.Range {
		logs = append(logs, key.(*Log))
	}
	slices.SortFunc(logs, func(left, right *Log) int { return cmp.Compare(left.id, right.id) })
	return logs
}

func (l *Log) advanceArchive() (hasAdvanced bool, err error) {
	if err := l.repairReceipts(); err != nil {
		return false, err
	}
	// Each step has its own preconditions, so a damaged object that fails one must not hold back the others.
	withoutVersion := func(step func() (bool, error)) func(*version) (bool, error) {
		return func(*version) (bool, error) { return step() }
	}
	for _, step := range []func(*version) (bool, error){
		withoutVersion(l.storeMissingObject), withoutVersion(l.archiveSegments), l.checkIndex, l.advanceFetchedIndexCheck, l.repairIndex, l.advanceIndex,
		l.copyCatalogs, withoutVersion(l.dropSegments), l.dropIndex, l.copyFilters, l.fetchDroppedFiles, withoutVersion(l.recordRetention),
	} {
		isAdvanced, stepError := l.runWithVersion(step)
		hasAdvanced, err = hasAdvanced || isAdvanced, errors.Join(err, stepError)
	}
	return hasAdvanced, err
}

func (l *Log) archiveSegments() (hasAdvanced bool, err error) {
	return l.advanceSegmentCount(&l.archiveProgress.archivedCount, l.confirmedSegmentCount.Load(), l.writeReceipt)
}

// dropSegments verifies each object again, because its receipt may be old, or from another archive.
func (l *Log) dropSegments() (hasAdvanced bool, err error) {
	progress := &l.archiveProgress
	isDiskLow := false
	if l.getDueSegmentCount()*l.segments.pagesPerSegment > l.getArchiveManifest().redundantPageCount {
		usage, err := l.directory.fs.GetDiskUsage(l.directory.path)
		isDiskLow = err == nil && usage.AvailBytes < minFreeBytesAfterFetch
	}
	progress.isDiskLow.Store(isDiskLow)
	return l.advanceSegmentCount(&progress.droppedCount, min(progress.archivedCount.Load(), l.getDroppableCount(progress.redundantPageCount.Load())), l.dropSegment)
}

// advanceSegmentCount stores a batch of the segments from count up to endNumber. For each it then calls change, and increments count.
func (l *Log) advanceSegmentCount(count *atomic.Uint64, endNumber uint64, change func(number uint64, digest []byte) error) (hasAdvanced bool, err error) {
	first := count.Load()
	digests := make([][]byte, l.getBatchCount(endNumber-min(endNumber, first)))
	err = l.archive.runConcurrently(len(digests), func(index int) (err error) {
		digests[index], err = l.storeSegment(first + uint64(index))
		return err
	})
	for index := 0; err == nil && index < len(digests); index++ {
		err = l.changeArchiveProgress(count, func() error { return change(first+uint64(index), digests[index]) })
	}
	return count.Load() != first, err
}

// getBatchCount returns how many of dueCount segments one step takes.
func (l *Log) getBatchCount(dueCount uint64) uint64 {
	return min(dueCount, max(1, min(uint64(l.archive.MaxConcurrentCallCount), maxBatchBytes/pageBytes/l.segments.pagesPerSegment)))
}

// changeArchiveProgress runs change, increments count and syncs the directory, as changeArchiveFiles.
func (l *Log) changeArchiveProgress(count *atomic.Uint64, change func() error) error {
	return l.changeArchiveFiles(func() error {
		if err := change(); err != nil {
			return err
		}
		count.Add(1)
		return l.directory.sync()
	})
}

// changeArchiveFiles runs change, unless the log is closed. It writes to the local disk, so an error stops the node, unless
// it is transient or reports damage.
func (l *Log) changeArchiveFiles(change func() error) error {
	l.archiveProgress.mutex.Lock()
	defer l.archiveProgress.mutex.Unlock()
	if l.isClosed.Load() {
		return fs.ErrClosed
	}
	err := change()
	if diskio.IsTransient(err) || errors.Is(err, platform.ErrCorrupt) {
		return err
	}
	return l.reportError(err)
}

func (l *Log) writeReceipt(number uint64, digest []byte) error {
	receipt := append(make([]byte, sealBytes), digest...)
	sealBlock(receipt, number)
	partialName := makeFileName(number, partialSuffix)
	if err := l.directory.writeFile(partialName, bytes.NewReader(receipt)); err != nil {
		return err
	}
	return l.directory.fs.Rename(l.directory.getPath(partialName), l.directory.getPath(makeReceiptName(number)))
}

func (d directory) readReceipt(number uint64) (digest []byte, err error) {
	file, err := d.openFile(makeReceiptName(number))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	receipt := make([]byte, sealBytes+sha256.Size)
	if err = readExactly(file, receipt, 0); err == nil {
		err = verifyBlock(receipt, number)
	}
	return receipt[sealBytes:], err
}

// readReceiptSegment returns the object that the receipt with number names.
func (l *Log) readReceiptSegment(number uint64) (archivedSegment, error) {
	digest, err := l.directory.readReceipt(number)
	if err != nil {
		return archivedSegment{}, fmt.Errorf("%s: %w", makeReceiptName(number), err)
	}
	return archivedSegment{number * l.segments.pagesPerSegment, l.segments.pagesPerSegment, digest}, nil
}

// dropSegment deletes the local file of a segment, if its receipt leads to the object with digest.
func (l *Log) dropSegment(number uint64, digest []byte) error {
	if recorded, err := l.readReceiptSegment(number); err != nil {
		return err
	} else if !bytes.Equal(recorded.digest, digest) {
		return fmt.Errorf("%s does not match its segment: %w", makeReceiptName(number), platform.ErrCorrupt)
	}
	// The receipt's own sync may have failed for a transient cause, or not have run.
	if err := l.directory.sync(); err != nil {
		return err
	}
	defer l.segments.closeFiles(false)
	return l.directory.fs.Remove(l.directory.getPath(makeSegmentName(number)))
}

// openSegmentFile opens the local file of a segment, or returns errSegmentDropped.
func (l *Log) openSegmentFile(number uint64) (vfs.File, error) {
	if number < l.archiveProgress.droppedCount.Load() {
		return nil, errSegmentDropped
	}
	file, err := l.directory.openSegment(number, l.segments.pagesPerSegment, vfs.RandomReadsOption)
	// usesFile waits for a deletion that is in progress.
	if errors.Is(err, fs.ErrNotExist) && !l.usesFile(storedFile{number: number, suffix: segmentSuffix}) {
		return nil, errSegmentDropped
	}
	return file, err
}
