package history

import (
	"bytes"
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
	"github.com/dovetailforge/meridian/internal/storage/diskio/pacing"
)

// ErrArchiveUnavailable is wrapped by the error of a read that needs the archive and cannot get a
// correct page from it. It is not the fault of the replica, so it does not stop the node.
var ErrArchiveUnavailable = errors.New("the archive is unavailable")

// ErrTruncatedObject is wrapped by the error of an ObjectStore.ReadObject whose object ends before the requested
// range does. An interrupted transfer has another error.
var ErrTruncatedObject = errors.New("the object is truncated")

// errDamagedObject is the ErrArchiveUnavailable of an object that was read, and is truncated or has a wrong page.
var errDamagedObject = fmt.Errorf("%w", ErrArchiveUnavailable)

// maxRequestLeadMs is how far a recent request ID may be ahead of the clock.
const maxRequestLeadMs = 100

// ObjectStore holds immutable objects. Its methods block and are safe for concurrent use.
type ObjectStore interface {
	// PutObject durably and atomically creates or replaces an object.
	PutObject(name string, content *io.SectionReader) error
	// ReadObject copies length bytes of an object, from offset on, to output.
	ReadObject(name string, offset, length int64, output io.Writer) error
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
// file beside the segment holds the digest once the object has been read back. The indexes stay local.
type Archive struct {
	Store ObjectStore
	// ListObjectNames returns the names in Store that start with prefix. It blocks.
	ListObjectNames func(prefix string) ([]string, error)
	// ProgressCount rises while Advance reads a segment or an object.
	ProgressCount atomic.Uint64
	// IsRedundant lets a log delete the segments of its ArchiveManifest, apart from its newest LocalSegmentCount sealed ones.
	IsRedundant       bool
	LocalSegmentCount uint64
	// WaitBeforeRetry blocks for a while after a duplicate check or an Open has failed with err, which wraps
	// ErrArchiveUnavailable. It returns false if the node is stopping.
	WaitBeforeRetry func(err error) bool

	// logs is the set of open logs.
	logs        sync.Map
	readLimiter readLimiter
}

// archiveProgress is how far the segments of a log have been archived.
type archiveProgress struct {
	// mutex is held while the counts and the files that they describe change, or are exported.
	mutex sync.Mutex
	// The first archivedCount segments have a receipt, and the first droppedCount of those no local file.
	archivedCount, droppedCount atomic.Uint64
	// redundantPageCount is that of the last confirmed state. An Open would take any further deletion for damage.
	redundantPageCount atomic.Uint64
	// checkedCount is the number of receipts that repairReceipts has checked.
	checkedCount atomic.Uint64
	// presentCount, which belongs to Advance, is the number of segments that storeMissingObject has checked.
	presentCount uint64
}

// getCounts does not block. Without the mutex, a segment may be dropped meanwhile.
func (p *archiveProgress) getCounts() archiveCounts {
	droppedCount := p.droppedCount.Load()
	return archiveCounts{p.archivedCount.Load(), droppedCount}
}

// getFirstLocalPage returns the first page that is not only in the archive. It is safe on any goroutine.
func (l *Log) getFirstLocalPage() uint64 {
	return l.archiveProgress.droppedCount.Load() * l.segments.pagesPerSegment
}

// HasDroppedSegments reports whether some records are only in the archive. It is safe on any goroutine.
func (l *Log) HasDroppedSegments() bool { return l.getFirstLocalPage() > 0 }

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
	return (firstPage/l.segments.pagesPerSegment + l.archive.LocalSegmentCount + 1) * l.segments.pagesPerSegment
}

// waitForArchive reports whether a read that returned err should be repeated, and if so blocks for a while.
func (l *Log) waitForArchive(err error) bool {
	return errors.Is(err, ErrArchiveUnavailable) && l.archive != nil && l.archive.WaitBeforeRetry(err)
}

// IsRecentRequest reports whether requestID is a UUIDv7 from between the sealing of the last segment and
// about the wall time now, and whether no run may have it, as one that was first sent before its own time. The runs
// index every deleted segment, so the check of such an ID needs no archive. The method is safe on any goroutine.
func (l *Log) IsRecentRequest(actor uint64, requestID command.RequestID, now int64) bool {
	milliseconds, isTimeOrdered := getRequestTime(requestID[:])
	if !isTimeOrdered || milliseconds <= l.sealedTimestamp.Load()/nanosecondsPerMillisecond || milliseconds > now/nanosecondsPerMillisecond+maxRequestLeadMs {
		return false
	}
	key := makeRequestKey(actor, requestID[:])
	l.mutex.Lock()
	runs := l.version.runs
	l.mutex.Unlock()
	return !slices.ContainsFunc(runs, func(listed *run) bool { return listed.mayContain(indexRequest, key, key) })
}

// Advance archives one segment, and deletes or fetches one, in each log that has one that is due. It reports whether
// it did any of these. It blocks, and is not safe for concurrent use.
func (a *Archive) Advance() (hasAdvanced bool, err error) {
	for key := range a.logs.Range {
		log := key.(*Log)
		a.ProgressCount.Add(1)
		isAdvanced, logError := log.advanceArchive()
		if errors.Is(logError, platform.ErrCorrupt) {
			logError = log.reportReadError(logError)
		}
		if !log.isClosed.Load() {
			hasAdvanced, err = hasAdvanced || isAdvanced, errors.Join(err, logError)
		}
	}
	return hasAdvanced, err
}

func (l *Log) advanceArchive() (hasAdvanced bool, err error) {
	if err := l.repairReceipts(); err != nil {
		return false, err
	}
	if hasAdvanced, err = l.storeMissingObject(); err != nil {
		return false, err
	}
	progress, sealedCount := &l.archiveProgress, l.confirmedSegmentCount.Load()
	if number := progress.archivedCount.Load(); number < sealedCount {
		digest, err := l.storeSegment(number)
		if err == nil {
			err = l.changeArchiveProgress(&progress.archivedCount, func() error { return l.writeReceipt(number, digest) })
		}
		if err != nil {
			return false, err
		}
		hasAdvanced = true
	}
	droppableCount := min(progress.archivedCount.Load(), l.getDroppableCount(progress.redundantPageCount.Load()))
	if number := progress.droppedCount.Load(); number < droppableCount {
		// The receipt may be old, or from another archive, so the object is verified again.
		digest, err := l.storeSegment(number)
		if err == nil {
			err = l.changeArchiveProgress(&progress.droppedCount, func() error { return l.dropSegment(number, digest) })
		}
		return hasAdvanced || err == nil, err
	}
	if l.shouldFetchSegment() {
		err := l.fetchSegment()
		return hasAdvanced || err == nil, err
	}
	return hasAdvanced, nil
}

// changeArchiveProgress runs change and increments count, unless the log is closed. Both write to the local disk, so
// an error stops the node, unless it is transient or reports damage.
func (l *Log) changeArchiveProgress(count *atomic.Uint64, change func() error) error {
	l.archiveProgress.mutex.Lock()
	defer l.archiveProgress.mutex.Unlock()
	if l.isClosed.Load() {
		return fs.ErrClosed
	}
	err := change()
	if err == nil {
		count.Add(1)
		err = l.directory.sync()
	}
	if diskio.IsTransient(err) || errors.Is(err, platform.ErrCorrupt) {
		return err
	}
	return l.reportError(err)
}

func makeObjectName(number uint64, digest []byte) string {
	return makeFileName(number, fmt.Sprintf("-%x%s", digest, segmentSuffix))
}

// storeSegment returns the digest of a local segment, once it has read back an equal object.
func (l *Log) storeSegment(number uint64) ([]byte, error) {
	file, err := l.directory.openFile(makeSegmentName(number))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	throttle := l.maintenance.NewThrottle(l.getArchiveUrgency)
	source := throttledReader{file, throttle, &l.archive.ProgressCount}
	digest, err := l.hashSegment(source, number)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", makeSegmentName(number), err)
	}
	name, size := makeObjectName(number, digest), int64(l.segments.pagesPerSegment)*pageBytes
	if l.archive.verifyObject(name, size, digest, throttle) == nil {
		if syncer, needsSync := l.archive.Store.(ObjectSyncer); needsSync {
			err = syncer.SyncObject(name)
		}
	} else if err = l.archive.Store.PutObject(name, io.NewSectionReader(verifiedReader{source, number * l.segments.pagesPerSegment}, 0, size)); err == nil {
		err = l.archive.verifyObject(name, size, digest, throttle)
	}
	if err != nil {
		return nil, fmt.Errorf("archive object %s: %w", name, err)
	}
	return digest, nil
}

// getArchiveUrgency rises with each two segments that wait for their copy or for their deletion.
func (l *Log) getArchiveUrgency() int {
	progress, sealedCount := &l.archiveProgress, l.confirmedSegmentCount.Load()
	finishedCount := progress.archivedCount.Load()
	if l.archive.IsRedundant {
		finishedCount = min(finishedCount, progress.droppedCount.Load()+l.archive.LocalSegmentCount)
	}
	return int(sealedCount-min(finishedCount, sealedCount)) / 2
}

type throttledReader struct {
	source        io.ReaderAt
	throttle      *pacing.Throttle
	progressCount *atomic.Uint64
}

func (r throttledReader) ReadAt(buffer []byte, offset int64) (int, error) {
	r.throttle.AddBytes(len(buffer))
	r.progressCount.Add(1)
	return r.source.ReadAt(buffer, offset)
}

type throttledWriter struct {
	output        io.Writer
	throttle      *pacing.Throttle
	progressCount *atomic.Uint64
}

func (w throttledWriter) Write(data []byte) (int, error) {
	w.throttle.AddBytes(len(data))
	w.progressCount.Add(1)
	return w.output.Write(data)
}

// hashSegment returns the digest of a segment whose pages all have the right checksum.
func (l *Log) hashSegment(file io.ReaderAt, number uint64) ([]byte, error) {
	hash, buffer, pageCount := sha256.New(), make([]byte, ioChunkBytes), l.segments.pagesPerSegment
	for first := uint64(0); first < pageCount; first += ioChunkBytes / pageBytes {
		chunk := buffer[:min(ioChunkBytes, (pageCount-first)*pageBytes)]
		if err := readExactly(file, chunk, int64(first)*pageBytes); err != nil {
			return nil, err
		}
		if err := verifyPages(chunk, number*pageCount+first); err != nil {
			return nil, err
		}
		hash.Write(chunk)
	}
	return hash.Sum(nil), nil
}

func verifyPages(pages []byte, firstPage uint64) error {
	for index := range len(pages) / pageBytes {
		if _, err := decodePage(pages[index*pageBytes:][:pageBytes], firstPage+uint64(index)); err != nil {
			return err
		}
	}
	return nil
}

func (a *Archive) verifyObject(name string, size int64, digest []byte, throttle *pacing.Throttle) error {
	hash := sha256.New()
	if err := a.Store.ReadObject(name, 0, size, throttledWriter{hash, throttle, &a.ProgressCount}); err != nil {
		return err
	}
	if actual := hash.Sum(nil); !bytes.Equal(actual, digest) {
		return fmt.Errorf("the stored content has digest %x", actual)
	}
	return nil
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

// dropSegment deletes the local file of a segment, if its receipt leads to the object with digest.
func (l *Log) dropSegment(number uint64, digest []byte) error {
	if recorded, err := l.directory.readReceipt(number); err != nil {
		return fmt.Errorf("%s: %w", makeReceiptName(number), err)
	} else if !bytes.Equal(recorded, digest) {
		return fmt.Errorf("%s does not match its segment: %w", makeReceiptName(number), platform.ErrCorrupt)
	}
	// The receipt's own sync may have failed for a transient cause, or not have run.
	if err := l.directory.sync(); err != nil {
		return err
	}
	defer l.segments.closeFiles(false)
	return l.directory.fs.Remove(l.directory.getPath(makeSegmentName(number)))
}

// openSegmentFile opens the local file of a segment, or the object of a dropped one.
func (l *Log) openSegmentFile(number uint64) (segmentFile, error) {
	file, err := l.directory.openFile(makeSegmentName(number), vfs.RandomReadsOption)
	if !errors.Is(err, fs.ErrNotExist) {
		return file, err
	}
	// usesFile waits for a deletion that is in progress.
	if number >= l.archiveProgress.droppedCount.Load() && l.usesFile(storedFile{number: number, suffix: segmentSuffix}) {
		return nil, err
	}
	digest, err := l.directory.readReceipt(number)
	switch {
	case err != nil:
		return nil, fmt.Errorf("the file is missing, and %s: %w", makeReceiptName(number), err)
	case l.archive == nil:
		return nil, fmt.Errorf("%w: the segment is only in the archive, and this node has no --archive", ErrArchiveUnavailable)
	}
	return archivedSegment{l.archive, makeObjectName(number, digest), number * l.segments.pagesPerSegment}, nil
}

// archivedSegment is a segmentFile in an object store.
type archivedSegment struct {
	archive   *Archive
	name      string
	firstPage uint64
}

// ReadAt reads whole pages. It verifies them, so that a damaged object is not taken for a corrupt
// replica: all replicas share the object, and rebuilding one would not help.
func (s archivedSegment) ReadAt(buffer []byte, offset int64) (int, error) {
	if err := s.archive.readLimiter.beginRead(); err != nil {
		return 0, err
	}
	defer s.archive.readLimiter.endRead()
	output := bytes.NewBuffer(make([]byte, 0, len(buffer)+bytes.MinRead))
	err := s.archive.Store.ReadObject(s.name, offset, int64(len(buffer)), output)
	cause := ErrArchiveUnavailable
	if clear(buffer[copy(buffer, output.Bytes()):]); err == nil {
		cause, err = errDamagedObject, verifyPages(buffer, s.firstPage+uint64(offset/pageBytes))
	} else if errors.Is(err, ErrTruncatedObject) {
		cause = errDamagedObject
	}
	if err != nil {
		return 0, fmt.Errorf("%w: object %s: %s", cause, s.name, err.Error())
	}
	return len(buffer), nil
}

func (archivedSegment) Close() error { return nil }

func (archivedSegment) Prefetch(_, _ int64) error { return nil }
