package history

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/storage/diskio/pacing"
)

// verifiedReader reads a sealed segment, and fails instead of returning a byte of a damaged page. An upload reads the
// file again after its digest was computed, and may replace the only other copy.
type verifiedReader struct {
	source    io.ReaderAt
	firstPage uint64
}

func (r verifiedReader) ReadAt(buffer []byte, offset int64) (int, error) {
	skippedBytes := int(offset % pageBytes)
	pages := make([]byte, (skippedBytes+len(buffer)+pageBytes-1)/pageBytes*pageBytes)
	if err := readExactly(r.source, pages, offset-int64(skippedBytes)); err != nil {
		return 0, err
	}
	if err := verifyPages(pages, r.firstPage+uint64(offset/pageBytes)); err != nil {
		return 0, err
	}
	return copy(buffer, pages[skippedBytes:]), nil
}

// storeMissingObject checks that the archive has the object of the next local segment with a receipt, and otherwise
// stores it. A receipt may be from another archive. It reports whether there was such a segment.
func (l *Log) storeMissingObject() (hasAdvanced bool, err error) {
	progress := &l.archiveProgress
	counts := progress.getCounts()
	number := max(progress.presentCount.Load(), counts.droppedCount)
	if number >= counts.archivedCount {
		return false, nil
	}
	digest, err := l.directory.readReceipt(number)
	if err == nil && l.archive.Store.ReadObject(makeObjectName(number, digest), 0, pageBytes, io.Discard) != nil {
		_, err = l.storeSegment(number)
	}
	// Damage is reported once, and does not hold back the later segments.
	if err == nil || errors.Is(err, platform.ErrCorrupt) {
		progress.presentCount.Store(number + 1)
	}
	if err != nil {
		return false, fmt.Errorf("check the object of %s: %w", makeSegmentName(number), err)
	}
	return true, nil
}

func makeObjectName(number uint64, digest []byte) string {
	return makeFileName(number, fmt.Sprintf("-%x%s", digest, segmentSuffix))
}

// storeSegment returns the digest of a local segment, once it has read back an equal object.
func (l *Log) storeSegment(number uint64) ([]byte, error) {
	file, err := l.directory.openSegment(number, l.segments.pagesPerSegment)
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
		finishedCount = min(finishedCount, progress.droppedCount.Load()+l.getConfiguredSegmentCount())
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
