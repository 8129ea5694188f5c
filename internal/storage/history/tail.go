package history

import (
	"math"
	"slices"
)

// pageBuffer holds consecutive pages until they are in their segment's file. Bytes are only ever added
// to it, so views read what it held at their creation without a lock.
type pageBuffer struct {
	firstPage uint64
	data      []byte
}

func (b *pageBuffer) getEndPage() uint64 { return b.firstPage + uint64(len(b.data)/pageBytes) }

// getPages returns the pages from first up to but excluding end.
func (b *pageBuffer) getPages(first, end uint64) []byte {
	return b.data[(first-b.firstPage)*pageBytes : (end-b.firstPage)*pageBytes : (end-b.firstPage)*pageBytes]
}

// lateWindowPages defines a late record: one whose timestamp is not above those of all the pages that
// are at least this far back. Late records have an index, so a scan by timestamp reads only this many
// pages beyond its range. The value is part of the stored format.
const lateWindowPages = 256

// tail packs frames into pages. It belongs to the apply queue.
type tail struct {
	buffer *pageBuffer
	// pageNumber is that of openPage, and the number of complete pages.
	pageNumber uint64
	openPage   page
	// previous is the position of the last frame in openPage.
	previous Position
	// recentMaxTimestamps holds the maxTimestamp of the last complete pages, by page number.
	recentMaxTimestamps [lateWindowPages]int64
	// pageBeforeBuffer is a copy of the last page of the previous buffer.
	pageBeforeBuffer [pageBytes]byte
	// replaceBuffer receives the full buffer and returns the next one.
	replaceBuffer func() *pageBuffer
}

// appendFrame adds a record. It returns the record's address, and whether the record is late.
func (t *tail) appendFrame(position Position, flags uint64, body []byte) (address recordAddress, isLate bool) {
	open := &t.openPage
	if open.recordCount == maxRecordsPerPage || len(open.payload) > pagePayloadBytes-maxFrameHeaderBytes {
		t.completePage()
	}
	address, isLate = t.getEndAddress(), t.isLate(position.Timestamp, t.pageNumber)
	open.recordCount++
	if flags&rejectionFlag == 0 {
		open.minTimestamp = min(open.minTimestamp, position.Timestamp)
		open.maxTimestamp = max(open.maxTimestamp, position.Timestamp)
	}
	open.payload = appendFrameHeader(open.payload, position, t.previous, flags, len(body))
	t.previous = position
	for body = t.copyToPage(body); len(body) > 0; body = t.copyToPage(body) {
		t.completePage()
		open.continuationBytes = min(len(body), pagePayloadBytes)
	}
	return address, isLate
}

// copyToPage copies as much of data as fits the open page, and returns the rest.
func (t *tail) copyToPage(data []byte) []byte {
	length := min(len(data), pagePayloadBytes-len(t.openPage.payload))
	t.openPage.payload = append(t.openPage.payload, data[:length]...)
	return data[length:]
}

func (t *tail) completePage() {
	t.openPage.writeHeader(t.getOpenBlock(), t.pageNumber)
	t.recentMaxTimestamps[t.pageNumber%lateWindowPages] = t.openPage.maxTimestamp
	if t.pageNumber++; t.pageNumber == t.buffer.getEndPage() {
		copy(t.pageBeforeBuffer[:], t.buffer.getPages(t.pageNumber-1, t.pageNumber))
		t.buffer = t.replaceBuffer()
	}
	t.openPage = page{minTimestamp: math.MaxInt64, maxTimestamp: t.openPage.maxTimestamp, payload: t.getEmptyPayload()}
	t.previous = Position{}
}

// copyLastCompletePage returns a copy of the page before the open one.
func (t *tail) copyLastCompletePage() []byte {
	if t.pageNumber == t.buffer.firstPage {
		return slices.Clone(t.pageBeforeBuffer[:])
	}
	return slices.Clone(t.buffer.getPages(t.pageNumber-1, t.pageNumber))
}

func (t *tail) getOpenBlock() []byte { return t.buffer.getPages(t.pageNumber, t.pageNumber+1) }

func (t *tail) getEmptyPayload() []byte { return t.getOpenBlock()[pageHeaderBytes:pageHeaderBytes] }

// getEndAddress returns an address above those of all records and not above that of the next.
func (t *tail) getEndAddress() recordAddress {
	return makeAddress(t.pageNumber, t.openPage.recordCount)
}

// isLate reports whether a record with timestamp is late in the page that follows the last one in
// recentMaxTimestamps, whose number is pageNumber.
func (t *tail) isLate(timestamp int64, pageNumber uint64) bool {
	return timestamp <= t.recentMaxTimestamps[pageNumber%lateWindowPages]
}

// encodeOpenPage returns a copy of the open page without its unused bytes.
func (t *tail) encodeOpenPage() []byte {
	block := append(make([]byte, pageHeaderBytes, pageBytes), t.openPage.payload...)
	t.openPage.writeHeader(block, t.pageNumber)
	return block
}

// restoreOpenPage continues the page that encodeOpenPage returned.
func (t *tail) restoreOpenPage(block []byte) error {
	restored, err := decodePage(block, t.pageNumber)
	if err != nil {
		return err
	}
	restored.payload = append(t.getEmptyPayload(), restored.payload...)
	frames := restored.newFrameIterator()
	for range restored.recordCount {
		if !frames.readNext() {
			return newMalformedPageError(t.pageNumber)
		}
	}
	t.openPage, t.previous = restored, frames.Position
	return nil
}
