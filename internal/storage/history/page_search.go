package history

import (
	"cmp"
	"slices"
	"sort"
	"sync"
)

const (
	// archiveProbeBytes and archiveScanBytes are the sizes of a read of the archive, whose cost is mostly its round trip.
	archiveProbeBytes = 128 << 10
	archiveScanBytes  = 1 << 20
	// maxCachedTimestampCount bounds a log's timestampCache to 64 KiB.
	maxCachedTimestampCount = 4096
)

// pageTimestamp is the maxTimestamp of the page with number.
type pageTimestamp struct {
	number       uint64
	maxTimestamp int64
}

// timestampCache remembers the archived pages that searches have read, so that a repeated search, the retry of one
// that timed out and the next one of a feed continue from there. It is safe for concurrent use.
type timestampCache struct {
	mutex sync.Mutex
	// pages is sorted.
	pages []pageTimestamp
}

func (c *timestampCache) addPage(added pageTimestamp) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.pages) == maxCachedTimestampCount {
		// Every second page still narrows a search.
		for index := range len(c.pages) / 2 {
			c.pages[index] = c.pages[2*index]
		}
		c.pages = c.pages[:len(c.pages)/2]
	}
	index, isFound := slices.BinarySearchFunc(c.pages, added.number, func(cached pageTimestamp, number uint64) int { return cmp.Compare(cached.number, number) })
	if !isFound {
		c.pages = slices.Insert(c.pages, index, added)
	}
}

// narrowRange returns the part of the pages from 0 to high that has the first one whose maxTimestamp is above
// timestamp, if high is such a page or the open one.
func (c *timestampCache) narrowRange(timestamp int64, high uint64) (newLow, newHigh uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := sort.Search(len(c.pages), func(index int) bool { return c.pages[index].maxTimestamp > timestamp })
	if index < len(c.pages) {
		high = min(high, c.pages[index].number)
	}
	if index == 0 {
		return 0, high
	}
	return min(high, c.pages[index-1].number+1), high
}

// readMaxTimestamp returns the maxTimestamp of the page with number.
func (r *pageReader) readMaxTimestamp(number uint64) (int64, error) {
	current, err := r.readPage(number)
	if log := r.view.log; err == nil && number < log.getFirstLocalPage() {
		log.archivedTimestamps.addPage(pageTimestamp{number, current.maxTimestamp})
	}
	return current.maxTimestamp, err
}

// findPageAfter returns the first page with a committed record after timestamp, or the number of the open
// page if there is none. It searches from the end, where most timestamps of interest are, and needs the archive
// only if the result is there or is the first local page.
func (v *View) findPageAfter(timestamp int64) (uint64, error) {
	return v.findPageAfterWithin(timestamp, 0)
}

// findPageAfterWithin is findPageAfter for a result that may be up to slackPageCount too high, if that saves a read of the archive.
func (v *View) findPageAfterWithin(timestamp int64, slackPageCount uint64) (uint64, error) {
	reader := v.newPageReader(pageBytes)
	defer reader.release()
	firstLocalPage := min(v.log.getFirstLocalPage(), v.pageCount)
	low, high := firstLocalPage, v.pageCount
	for step := uint64(1); low < high; step = min(step*4, v.pageCount) {
		probe := high - min(step, (high-low+1)/2)
		current, err := reader.readPage(probe)
		if err != nil {
			return 0, err
		}
		if current.maxTimestamp > timestamp {
			high = probe
		} else {
			low = probe + 1
		}
	}
	if low > firstLocalPage || low == 0 {
		return low, nil
	}
	return v.findArchivedPageAfter(timestamp, firstLocalPage, slackPageCount)
}

// findArchivedPageAfter is findPageAfterWithin for a result of at most firstLocalPage. Each of its reads covers many pages.
func (v *View) findArchivedPageAfter(timestamp int64, firstLocalPage, slackPageCount uint64) (uint64, error) {
	const probePageCount = archiveProbeBytes / pageBytes
	reader := v.newPageReader(archiveProbeBytes)
	defer reader.release()
	low, high := v.log.archivedTimestamps.narrowRange(timestamp, firstLocalPage)
	var err error
	if high-low > probePageCount {
		low, high, err = v.narrowByCatalog(timestamp, low, high)
	}
	if err != nil || high-low <= slackPageCount {
		return high, err
	}
	// The first probe is at low, where a feed starts or has stopped.
	for probe := low; low < high; probe = max(low+probePageCount/2, low+(high-low)/2) - probePageCount/2 {
		segmentEnd := (probe/v.log.segments.pagesPerSegment + 1) * v.log.segments.pagesPerSegment
		end, number := min(high, probe+probePageCount, segmentEnd), probe
		for ; number < end; number++ {
			current, err := reader.readPage(number)
			if err != nil {
				return 0, err
			}
			if current.maxTimestamp > timestamp {
				high = number
				break
			}
			low = number + 1
		}
		// The pages on both sides of the boundary are in the reader's window.
		for known := max(number, probe+1) - 1; known < min(number+1, end); known++ {
			if _, err := reader.readMaxTimestamp(known); err != nil {
				return 0, err
			}
		}
	}
	return low, nil
}
