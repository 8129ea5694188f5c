package history

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"
)

// The catalog says which object holds an archived page, and about which page has a timestamp. It is two trees of each
// archived run, so it is merged, cached and replicated with the indexes, and a replica keeps nothing for an archived segment.
//
// indexSegment has segmentPostingCount postings for each segment that overlaps the run. Their keys are the number of its last
// page, followed by segmentFieldBits that count from 0. The first holds its number of pages in place of an address, and
// the others 4 bytes of its digest each.
//
// indexTime has a posting for each sampled page whose maxTimestamp is above that of the previous sample. Its key is that
// timestamp, and it holds the number of the page after the previous sample.
const (
	segmentFieldBits    = 4
	segmentPostingCount = 1 + sha256.Size/4
	// samplePageCount lets one read of a search by time cover the pages between two samples.
	samplePageCount = archiveProbeBytes / pageBytes
)

// archivedSegment names an object with pageCount pages from firstPage on.
type archivedSegment struct {
	firstPage, pageCount uint64
	digest               []byte
}

func (s archivedSegment) getObjectName() string {
	return makeObjectName(s.firstPage/s.pageCount, s.digest)
}

func (s archivedSegment) appendPostings(postings []posting) []posting {
	key := (s.firstPage + s.pageCount - 1) << segmentFieldBits
	postings = append(postings, posting{key, recordAddress(s.pageCount)})
	for word := range slices.Chunk(s.digest, 4) {
		key++
		postings = append(postings, posting{key, recordAddress(binary.LittleEndian.Uint32(word))})
	}
	return postings
}

// findArchivedRun returns the run that covers address, or nil.
func findArchivedRun(runs []*run, address recordAddress) *run {
	if index := sort.Search(len(runs), func(index int) bool { return runs[index].endAddress > address }); index < len(runs) {
		return runs[index]
	}
	return nil
}

// findCatalogedSegment returns the segment with the page, which the ArchiveManifest covers. Replicas may have segments of
// different sizes, so it need not be one of this log's.
func (l *Log) findCatalogedSegment(page uint64) (archivedSegment, error) {
	return findArchivedRun(l.publishedVersion.Load().archived, makeAddress(page, 0)).findSegment(page)
}

// findSegment returns the segment with the page from the catalog of an archived run.
func (r *run) findSegment(page uint64) (archivedSegment, error) {
	postings, err := r.readPostings(indexSegment, posting{page << segmentFieldBits, maxAddress}, math.MaxUint64, segmentPostingCount, readBlocking)
	if err != nil {
		return r.findSegmentInCopy(page, err)
	}
	if len(postings) < segmentPostingCount || postings[0].key>>segmentFieldBits-page >= uint64(postings[0].address) {
		return archivedSegment{}, r.describeError(fmt.Errorf("the catalog has no segment with page %d", page))
	}
	return decodeSegments(postings)[0], nil
}

// decodeSegments is the inverse of appendPostings.
func decodeSegments(postings []posting) (segments []archivedSegment) {
	for fields := range slices.Chunk(postings, segmentPostingCount) {
		decoded := archivedSegment{pageCount: uint64(fields[0].address)}
		decoded.firstPage = fields[0].key>>segmentFieldBits + 1 - decoded.pageCount
		for _, word := range fields[1:] {
			decoded.digest = binary.LittleEndian.AppendUint32(decoded.digest, uint32(word.address))
		}
		segments = append(segments, decoded)
	}
	return segments
}

// narrowByCatalog returns the part of the pages from low to high that has the first one with a committed record after timestamp.
func (v *View) narrowByCatalog(timestamp int64, low, high uint64) (newLow, newHigh uint64, err error) {
	for _, searched := range v.version.archived {
		first, endPage := posting{uint64(max(timestamp, 0)) + 1, maxAddress}, searched.endAddress.getPageNumber()
		if searched.trees[indexTime].maxKey < first.key {
			low = max(low, endPage)
			continue
		}
		if low >= high {
			break
		}
		var samples []posting
		err = v.readArchive(1, func(_ int, mode readMode) (err error) {
			samples, err = searched.readPostings(indexTime, first, math.MaxUint64, 2, mode)
			return err
		})
		// The samples only save probes, and a lost run that the local runs cover is not replaced before the next sealed segment.
		if isObjectFault(err) && v.log.hasLocalFilesFrom(v.version, searched.objects.firstAddress) {
			return min(low, high), high, nil
		}
		if len(samples) > 0 {
			low, high = max(low, uint64(samples[0].address)), min(high, endPage)
		}
		if len(samples) > 1 {
			high = min(high, uint64(samples[1].address))
		}
		break
	}
	return min(low, high), high, err
}

// catalogBuilder makes the catalog of the segments from nextSegment up to endSegment, which have receipts.
type catalogBuilder struct {
	nextSegment, endSegment uint64
	timeSampler
}

// timeSampler makes the postings of indexTime.
type timeSampler struct {
	// maxTimestamp and nextPage are of the last sample, and of the page after it.
	maxTimestamp int64
	nextPage     uint64
}

func (s *timeSampler) appendSample(postings []posting, sample pageTimestamp) []posting {
	if sample.maxTimestamp > s.maxTimestamp {
		postings = append(postings, posting{uint64(sample.maxTimestamp), recordAddress(s.nextPage)})
	}
	s.maxTimestamp, s.nextPage = max(s.maxTimestamp, sample.maxTimestamp), max(s.nextPage, sample.number+1)
	return postings
}

// addSegments appends the postings of a batch of segments to catalog. After an error it can be called again.
func (b *catalogBuilder) addSegments(l *Log, catalog *[treeCount][]posting) error {
	segments := make([]archivedSegment, l.getBatchCount(b.endSegment-b.nextSegment))
	samples := make([][]pageTimestamp, len(segments))
	err := l.archive.runConcurrently(len(segments), func(index int) (err error) {
		if segments[index], err = l.readReceiptSegment(b.nextSegment + uint64(index)); err == nil {
			samples[index], err = l.sampleSegment(segments[index])
		}
		return err
	})
	if err != nil {
		return err
	}
	for index, segment := range segments {
		catalog[indexSegment] = segment.appendPostings(catalog[indexSegment])
		for _, sample := range samples[index] {
			catalog[indexTime] = b.appendSample(catalog[indexTime], sample)
		}
	}
	b.nextSegment += uint64(len(segments))
	return nil
}

// sampleSegment reads every samplePageCount-th page of a local segment and its last one, but only the last of a dropped one.
func (l *Log) sampleSegment(segment archivedSegment) (samples []pageTimestamp, err error) {
	block, endPage := make([]byte, pageBytes), segment.firstPage+segment.pageCount
	for number := segment.firstPage; number < endPage; number++ {
		number = min(number+samplePageCount, endPage) - 1
		if err = l.segments.readPages(block, number); errors.Is(err, errSegmentDropped) {
			number = endPage - 1
			err = l.archive.readPages(segment, block, number)
		}
		if err != nil {
			return nil, err
		}
		sampled, err := decodePage(block, number)
		if err != nil {
			return nil, err
		}
		samples = append(samples, pageTimestamp{number, sampled.maxTimestamp})
	}
	return samples, nil
}
