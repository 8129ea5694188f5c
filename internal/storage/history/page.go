package history

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/base/platform"
)

// formatVersion is stored in every page, run and receipt.
const formatVersion = 1

const (
	// pageBytes is the unit of reading and of checksums. A query reads one page for each record.
	pageBytes = 2048
	// diskBlockBytes is the unit in which a disk writes, and which a power loss may garble. It holds two pages.
	diskBlockBytes = 4096
	// Every page of a segment or a run starts with a checksum and the format version.
	sealBytes        = 5
	pageHeaderBytes  = sealBytes + 19
	pagePayloadBytes = pageBytes - pageHeaderBytes
	// maxFrameHeaderBytes bounds the four varints before a body. They never cross a page boundary.
	maxFrameHeaderBytes = 28
	// maxBodyBytes bounds the allocation that a length in a damaged page can cause.
	maxBodyBytes = 1 << 30
)

// The flags in the lowest bits of a frame's length.
const (
	compressedFlag = 1 << iota
	rejectionFlag
	frameFlagBits = iota
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// sealBlock fills the first sealBytes of block. The checksum covers seed, which identifies where the
// block belongs, so that a misplaced block is detected.
func sealBlock(block []byte, seed uint64) { sealBlockWithVersion(block, seed, formatVersion) }

func sealBlockWithVersion(block []byte, seed uint64, version byte) {
	block[4] = version
	binary.LittleEndian.PutUint32(block, crc32.Update(uint32(seed), checksumTable, block[4:]))
}

// verifyBlock checks what sealBlock wrote.
func verifyBlock(block []byte, seed uint64) error {
	return verifyBlockUpToVersion(block, seed, formatVersion)
}

func verifyBlockUpToVersion(block []byte, seed uint64, maxVersion byte) error {
	if len(block) < sealBytes || binary.LittleEndian.Uint32(block) != crc32.Update(uint32(seed), checksumTable, block[4:]) {
		return fmt.Errorf("checksum mismatch: %w", platform.ErrCorrupt)
	}
	if block[4] == 0 || block[4] > maxVersion {
		return fmt.Errorf("format version %d is not supported, expected 1 to %d", block[4], maxVersion)
	}
	return nil
}

// page is a decoded page of a segment. Its payload is the end of a record that started in an earlier
// page, followed by the frames of the records that start here. The last of them may continue in the next.
type page struct {
	recordCount       int
	continuationBytes int
	// minTimestamp is the lowest timestamp of the committed records that start in the page.
	minTimestamp int64
	// maxTimestamp is the highest timestamp of the committed records that start in the page or before
	// it. It never decreases from page to page, so a binary search finds a timestamp.
	maxTimestamp int64
	payload      []byte
}

// writeHeader completes block, whose payload is already in place, as the page with number.
func (p *page) writeHeader(block []byte, number uint64) {
	header := block[sealBytes:pageHeaderBytes]
	header[0] = byte(p.recordCount)
	binary.LittleEndian.PutUint16(header[1:], uint16(p.continuationBytes))
	binary.LittleEndian.PutUint64(header[3:], uint64(p.minTimestamp))
	binary.LittleEndian.PutUint64(header[11:], uint64(p.maxTimestamp))
	sealBlock(block, number)
}

// decodePage verifies block as the page with number. The result aliases block.
func decodePage(block []byte, number uint64) (page, error) {
	if err := verifyBlock(block, number); err != nil {
		return page{}, fmt.Errorf("page %d: %w", number, err)
	}
	if len(block) < pageHeaderBytes || len(block) > pageBytes {
		return page{}, newMalformedPageError(number)
	}
	header := block[sealBytes:pageHeaderBytes]
	decoded := page{
		recordCount:       int(header[0]),
		continuationBytes: int(binary.LittleEndian.Uint16(header[1:])),
		minTimestamp:      int64(binary.LittleEndian.Uint64(header[3:])),
		maxTimestamp:      int64(binary.LittleEndian.Uint64(header[11:])),
		payload:           block[pageHeaderBytes:],
	}
	if decoded.recordCount > maxRecordsPerPage || decoded.continuationBytes > len(decoded.payload) {
		return page{}, newMalformedPageError(number)
	}
	return decoded, nil
}

func newMalformedPageError(number uint64) error {
	return fmt.Errorf("page %d is malformed: %w", number, platform.ErrCorrupt)
}

// frame is the stored form of one record.
type frame struct {
	Position
	flags     uint64
	bodyBytes int
	// start is the part of the body that is in the frame's page.
	start []byte
}

// appendFrameHeader appends the header of a frame that follows the one at previous in its page.
func appendFrameHeader(buffer []byte, position, previous Position, flags uint64, bodyBytes int) []byte {
	buffer = codec.AppendUint(buffer, uint64(bodyBytes)<<frameFlagBits|flags)
	buffer = codec.AppendInt(buffer, position.Timestamp-previous.Timestamp)
	buffer = codec.AppendUint(buffer, position.TransactionID%(1<<originBits))
	return codec.AppendInt(buffer, int64(position.TransactionID>>originBits-previous.TransactionID>>originBits))
}

// frameIterator walks the frames of one page.
type frameIterator struct {
	frame
	reader codec.Reader
}

func (p *page) newFrameIterator() frameIterator {
	return frameIterator{reader: codec.NewReader(p.payload[p.continuationBytes:])}
}

// readNext moves to the next frame, and reports whether it is well formed.
func (i *frameIterator) readNext() bool {
	length := i.reader.Uint()
	i.flags, i.bodyBytes = length%(1<<frameFlagBits), int(min(length>>frameFlagBits, maxBodyBytes))
	i.Timestamp += i.reader.Int()
	origin := i.reader.Uint()
	i.TransactionID = (i.TransactionID>>originBits+uint64(i.reader.Int()))<<originBits | origin
	i.start = i.reader.Raw(min(i.bodyBytes, i.reader.Len()))
	return i.reader.Err() == nil && i.bodyBytes < maxBodyBytes
}
