package history

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"sort"
	"strings"
	"sync"

	"github.com/dovetailforge/meridian/internal/base/codec"
)

// Everything in an archived run can be computed from the segments, apart from the names of their objects: other shards have
// objects with the same numbers, and a page does not name its shard. So a job stores the run's indexSegment a second time, in
// an object of its own, before it proposes the run. See journal/bugs/run-without-its-catalog.md.
//
// The object is the length of the rest (8 bytes), a seal, and the first page, the page count and the digest of each segment.
const (
	catalogCopySuffix      = ".catalog"
	catalogCopyHeaderBytes = 8
	// maxCatalogCopyBytes bounds the allocation that a damaged length can cause. It holds 6 million segments.
	maxCatalogCopyBytes = 256 << 20
)

// catalogCopies is what a log knows of the copies of its archived runs' catalogs.
type catalogCopies struct {
	// verified has the runs whose copy this Log has read. It belongs to Archive.Advance.
	verified []archivedRunID
	// loaded has the []archivedSegment for the archivedRunID of each run whose own catalog has failed a read.
	loaded sync.Map
}

func (o *runObjects) getCatalogCopyName() string {
	return strings.TrimSuffix(o.namePrefix, "-") + catalogCopySuffix
}

// readCatalogCopy returns the segments of the run in the order of their last pages.
func (o *runObjects) readCatalogCopy() (segments []archivedSegment, _ error) {
	name, header := o.getCatalogCopyName(), make([]byte, catalogCopyHeaderBytes)
	if err := o.archive.readObject(name, header, 0); err != nil {
		return nil, err
	}
	reader := codec.NewReader(header)
	length := reader.Fixed64()
	if length < sealBytes || length > maxCatalogCopyBytes {
		return nil, fmt.Errorf("%w: object %s: length %d is impossible", errDamagedObject, name, length)
	}
	block := make([]byte, length)
	if err := o.archive.readObject(name, block, catalogCopyHeaderBytes); err != nil {
		return nil, err
	}
	err := verifyBlock(block, o.id[0])
	for reader = codec.NewReader(block[sealBytes:]); err == nil && reader.Len() > 0; err = reader.Err() {
		segments = append(segments, archivedSegment{reader.Uint(), reader.Uint(), reader.Raw(sha256.Size)})
	}
	if err != nil {
		return nil, fmt.Errorf("%w: object %s: %s", errDamagedObject, name, err.Error())
	}
	return segments, nil
}

func (o *runObjects) storeCatalogCopy(segments []archivedSegment) error {
	block := make([]byte, sealBytes)
	for _, segment := range segments {
		block = append(codec.AppendUint(codec.AppendUint(block, segment.firstPage), segment.pageCount), segment.digest...)
	}
	sealBlock(block, o.id[0])
	return o.storeObject(o.getCatalogCopyName(), append(codec.AppendFixed64(nil, uint64(len(block))), block...))
}

// loadCatalogCopy returns the segments of the run after a read of its own catalog has failed with cause.
func (o *runObjects) loadCatalogCopy(cause error) ([]archivedSegment, error) {
	if !isObjectFault(cause) {
		return nil, cause
	}
	if segments, isLoaded := o.loadedCatalogs.Load(o.id); isLoaded {
		return segments.([]archivedSegment), nil
	}
	segments, err := o.readCatalogCopy()
	if err != nil {
		return nil, fmt.Errorf("%w; the copy of its catalog: %s", cause, err.Error())
	}
	o.loadedCatalogs.Store(o.id, segments)
	return segments, nil
}

// findSegmentInCopy is findSegment after a read of the run's own catalog has failed with cause.
func (r *run) findSegmentInCopy(page uint64, cause error) (archivedSegment, error) {
	segments, err := r.objects.loadCatalogCopy(cause)
	if err != nil {
		return archivedSegment{}, err
	}
	index := sort.Search(len(segments), func(index int) bool { return segments[index].firstPage+segments[index].pageCount > page })
	if index == len(segments) || segments[index].firstPage > page {
		return archivedSegment{}, fmt.Errorf("%w; the copy of its catalog has no segment with page %d", cause, page)
	}
	return segments[index], nil
}

// readSegments returns all segments of the run's own catalog. It uses buffer, and not the cache.
func (r *run) readSegments(buffer []byte) ([]archivedSegment, error) {
	var postings []posting
	iterator := runIterator{run: r, nextNode: r.trees[indexSegment].firstNode, endNode: r.trees[indexSegment].endNode, buffer: buffer}
	for iterator.readNext() {
		postings = append(postings, iterator.current)
	}
	if iterator.err != nil {
		return nil, iterator.err
	}
	return decodeSegments(postings), nil
}

// copyCatalogs makes sure that one more run of the manifest has an intact copy of its catalog, and reports whether it has. So a
// leader reads each copy once after an Open, and writes those of earlier releases' runs and those that are lost.
func (l *Log) copyCatalogs(current *version) (hasAdvanced bool, _ error) {
	archiver := &l.archiveProgress.index
	copies := &archiver.catalogCopies
	for id := range copies.loaded.Range {
		if current.findArchivedRunByID(id.(archivedRunID)) == nil {
			copies.loaded.Delete(id)
		}
	}
	if !l.isArchiveRedundant() || !archiver.isLeader.Load() {
		return false, nil
	}
	copies.verified = slices.DeleteFunc(copies.verified, func(id archivedRunID) bool { return current.findArchivedRunByID(id) == nil })
	for _, listed := range current.archived {
		// A run with a failed read is about to be repaired, or that read is about to succeed.
		if _, hasFailed := archiver.failedReads.Load(listed.objects.id); hasFailed || slices.Contains(copies.verified, listed.objects.id) {
			continue
		}
		_, err := listed.objects.readCatalogCopy()
		if isObjectFault(err) {
			var segments []archivedSegment
			if segments, err = listed.readSegments(l.makeArchivedBuffers(1)); isObjectFault(err) {
				// repairIndex reports it. It holds back no other run.
				continue
			} else if err == nil {
				err = listed.objects.storeCatalogCopy(segments)
			}
		}
		if err != nil {
			return false, fmt.Errorf("copy the catalog of an archived run: %w", err)
		}
		copies.verified = append(copies.verified, listed.objects.id)
		return true, nil
	}
	return false, nil
}
