package history

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
)

// pageReader reads the pages and records of a view, with reusable scratch memory. What it returns is
// valid until its next call.
type pageReader struct {
	view *View
	// window holds the last pages that were read from a file, starting at windowPage.
	window     []byte
	windowPage uint64
	// preloaded has the result of preloadArchivedPages.
	preloaded []pageRange
	// readPageCount is the number of pages in one read of a file.
	readPageCount uint64
	// continuationPageCount is the number of pages that the record being read still needs, up to archiveScanBytes.
	continuationPageCount uint64
	body, decompressed    []byte
	decoder               Decoder
}

// MaxPooledBytes is the size of scratch memory above which a reader of records drops it instead of reusing it.
const MaxPooledBytes = 8 << 20

var pageReaderPool = sync.Pool{New: func() any { return new(pageReader) }}

// newPageReader returns a reader that reads readBytes at a time. The caller releases it.
func (v *View) newPageReader(readBytes int) *pageReader {
	reader := pageReaderPool.Get().(*pageReader)
	if cap(reader.window) < readBytes {
		reader.window = make([]byte, readBytes)
	}
	reader.view, reader.window, reader.readPageCount = v, reader.window[:0], uint64(readBytes/pageBytes)
	return reader
}

func (r *pageReader) release() {
	if r.view, r.preloaded = nil, nil; cap(r.body)+cap(r.decompressed) <= MaxPooledBytes {
		pageReaderPool.Put(r)
	}
}

func (r *pageReader) readPage(number uint64) (page, error) {
	view := r.view
	if number == view.pageCount {
		return view.openPage, nil
	}
	if number > view.pageCount {
		return page{}, fmt.Errorf("page %d is beyond the last page %d: %w", number, view.pageCount, platform.ErrCorrupt)
	}
	filePageCount := view.buffers[0].firstPage
	if number >= filePageCount {
		return decodePage(view.buffers[(number-filePageCount)/view.log.bufferPageCount].getPages(number, number+1), number)
	}
	if block := r.findPreloadedPage(number); block != nil {
		return decodePage(block, number)
	}
	if number-r.windowPage >= uint64(len(r.window)/pageBytes) {
		if view.hasPassed(view.deadline) {
			return page{}, ErrDeadlineExceeded
		}
		segments := &view.log.segments
		pageCount := min(max(r.readPageCount, r.continuationPageCount), filePageCount-number, segments.pagesPerSegment-number%segments.pagesPerSegment)
		r.window, r.windowPage = slices.Grow(r.window[:0], int(pageCount*pageBytes))[:pageCount*pageBytes], number
		if err := r.readWindow(); err != nil {
			r.window = r.window[:0]
			return page{}, err
		}
	}
	return decodePage(r.window[(number-r.windowPage)*pageBytes:][:pageBytes], number)
}

func (r *pageReader) readWindow() error {
	err := r.view.log.segments.readPages(r.window, r.windowPage)
	if errors.Is(err, errSegmentDropped) {
		return r.view.readArchivedPages(pageRange{r.windowPage, r.window})
	}
	return err
}

// preloadArchivedPages reads, in overlapping reads, the dropped pages in which the records at addresses start, and the page after
// each, in which a record may end. addresses is in descending order.
func (r *pageReader) preloadArchivedPages(addresses []recordAddress) error {
	const maxGapPageCount = 16
	var ranges []pageRange
	firstLocalPage := r.view.log.getFirstLocalPage()
	for len(addresses) > 0 {
		firstPage := addresses[0].getPageNumber()
		endPage := min(firstPage+2, firstLocalPage)
		// A range across two segments would take two reads, one after the other.
		lowestPage := firstPage - firstPage%r.view.log.segments.pagesPerSegment
		for ; len(addresses) > 0 && addresses[0].getPageNumber() >= max(lowestPage+maxGapPageCount, firstPage)-maxGapPageCount; addresses = addresses[1:] {
			firstPage = addresses[0].getPageNumber()
		}
		if segmentEnd := lowestPage + r.view.log.segments.pagesPerSegment; endPage > segmentEnd {
			ranges, endPage = append(ranges, pageRange{segmentEnd, make([]byte, pageBytes)}), segmentEnd
		}
		if firstPage < endPage {
			ranges = append(ranges, pageRange{firstPage, make([]byte, (endPage-firstPage)*pageBytes)})
		}
	}
	err := r.view.readArchivedPages(ranges...)
	if r.preloaded = nil; err == nil {
		r.preloaded = ranges
	}
	return err
}

// findPreloadedPage returns the page with number, or nil.
func (r *pageReader) findPreloadedPage(number uint64) []byte {
	for _, preloaded := range r.preloaded {
		if offset := (number - preloaded.firstPage) * pageBytes; number >= preloaded.firstPage && offset < uint64(len(preloaded.pages)) {
			return preloaded.pages[offset:][:pageBytes]
		}
	}
	return nil
}

// prefetchPage starts to read the page with number from the disk, if it is in a file.
func (r *pageReader) prefetchPage(number uint64) {
	if number < r.view.buffers[0].firstPage {
		r.view.log.segments.prefetchPage(number)
	}
}

// visitEntries calls visit for the records that start in current, the page with number, and that
// isSelected accepts.
func (r *pageReader) visitEntries(number uint64, current page, isSelected func(recordAddress, *frame) bool, visit func(recordAddress, Entry) error) error {
	frames := current.newFrameIterator()
	for index := range current.recordCount {
		if !frames.readNext() {
			return newMalformedPageError(number)
		}
		if address := makeAddress(number, index); isSelected(address, &frames.frame) {
			entry, err := r.completeEntry(number, &frames.frame)
			if err == nil {
				err = visit(address, entry)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// readEntry returns the record at address, which starts in the page current.
func (r *pageReader) readEntry(address recordAddress, current page) (Entry, error) {
	frames := current.newFrameIterator()
	for index := range address.getRecordIndex() + 1 {
		if index == current.recordCount || !frames.readNext() {
			return Entry{}, newMalformedPageError(address.getPageNumber())
		}
	}
	return r.completeEntry(address.getPageNumber(), &frames.frame)
}

// readEntryAt is readEntry for a page that is not read yet.
func (r *pageReader) readEntryAt(address recordAddress) (Entry, error) {
	current, err := r.readPage(address.getPageNumber())
	if err != nil {
		return Entry{}, err
	}
	return r.readEntry(address, current)
}

// completeEntry collects and decompresses the body of a frame that starts in the page with number.
func (r *pageReader) completeEntry(number uint64, stored *frame) (Entry, error) {
	if r.view.isAboveLimit(stored.bodyBytes) {
		return Entry{}, ErrLargeRecord
	}
	body := stored.start
	if len(body) < stored.bodyBytes {
		r.body = append(r.body[:0], body...)
		for next := number + 1; len(r.body) < stored.bodyBytes; next++ {
			r.continuationPageCount = uint64(min(stored.bodyBytes-len(r.body)+pagePayloadBytes-1, archiveScanBytes) / pagePayloadBytes)
			continuation, err := r.readPage(next)
			if r.continuationPageCount = 0; err != nil {
				return Entry{}, err
			}
			if continuation.continuationBytes != min(stored.bodyBytes-len(r.body), pagePayloadBytes) {
				return Entry{}, newMalformedPageError(next)
			}
			r.body = append(r.body, continuation.payload[:continuation.continuationBytes]...)
		}
		body = r.body
	}
	if stored.flags&compressedFlag == 0 {
		return Entry{stored.Position, body}, nil
	}
	length, err := s2.DecodedLen(body)
	if err == nil && length < maxBodyBytes {
		if r.view.isAboveLimit(length) {
			return Entry{}, ErrLargeRecord
		}
		if r.decompressed, err = s2.Decode(r.decompressed[:cap(r.decompressed)], body); err == nil {
			return Entry{stored.Position, r.decompressed}, nil
		}
	}
	return Entry{}, newMalformedPageError(number)
}

func (v *View) isAboveLimit(bodyBytes int) bool {
	return v.MaxRecordBytes != 0 && bodyBytes > v.MaxRecordBytes
}

func (r *pageReader) decodeEntry(entry Entry) (*meridianv1.TransactionRecord, error) {
	r.decoder.Reset()
	return r.decoder.Decode(entry)
}
