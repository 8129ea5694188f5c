package wal

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"github.com/dovetailforge/meridian/internal/base/codec"
)

// A frame is one group commit. It shares no block with another frame, so no acknowledged byte is written again, and
// a torn write that garbles whole blocks damages only its own frame. Format version 1 aligned frames to sectors,
// and a log may still hold such frames. All integers are little-endian.
//
//	offset  size  field
//	0       4     frameMagic
//	4       4     payload length
//	8       8     sequence number, one more than the previous frame's
//	16      8     first segment that the log needs once this frame is durable
//	24      8     checksum of the payload
//	32      8     checksum of bytes 0 to 31, seeded with the log's salt plus the segment number
//	40            payload: records, each with a 4-byte length; then zeros up to a block boundary
//
// The seed invalidates the old frames of a recycled segment, and keeps record data from passing as a frame.
const (
	frameMagic        = 0x4c41574d // "MWAL"
	frameHeaderBytes  = 40
	recordHeaderBytes = 4
	sectorBytes       = 512
)

type frameHeader struct {
	payloadBytes    int
	sequence        uint64
	firstSegment    uint64
	payloadChecksum uint64
}

// encodeFrame returns the frame of records. It reuses buffer as resizeBlocks does.
func encodeFrame(buffer []byte, records []Record, sequence, firstSegment, seed uint64) []byte {
	length := frameHeaderBytes
	for _, record := range records {
		length += recordHeaderBytes + record.length()
	}
	blocks := resizeBlocks(buffer, length)
	clear(blocks[length:])
	buffer = blocks[:frameHeaderBytes]
	for _, record := range records {
		buffer = binary.LittleEndian.AppendUint32(buffer, uint32(record.length()))
		buffer = append(append(buffer, record.Header...), record.Payload...)
	}
	payload := buffer[frameHeaderBytes:]
	binary.LittleEndian.PutUint32(buffer, frameMagic)
	binary.LittleEndian.PutUint32(buffer[4:], uint32(len(payload)))
	binary.LittleEndian.PutUint64(buffer[8:], sequence)
	binary.LittleEndian.PutUint64(buffer[16:], firstSegment)
	binary.LittleEndian.PutUint64(buffer[24:], xxh3.Hash(payload))
	binary.LittleEndian.PutUint64(buffer[32:], xxh3.HashSeed(buffer[:32], seed))
	return blocks
}

// decodeFrameHeader returns the header at the start of data, or false if there is no valid one.
func decodeFrameHeader(data []byte, seed uint64) (frameHeader, bool) {
	if len(data) < frameHeaderBytes || binary.LittleEndian.Uint32(data) != frameMagic ||
		binary.LittleEndian.Uint64(data[32:]) != xxh3.HashSeed(data[:32], seed) {
		return frameHeader{}, false
	}
	return frameHeader{
		payloadBytes:    int(binary.LittleEndian.Uint32(data[4:])),
		sequence:        binary.LittleEndian.Uint64(data[8:]),
		firstSegment:    binary.LittleEndian.Uint64(data[16:]),
		payloadChecksum: binary.LittleEndian.Uint64(data[24:]),
	}, true
}

// decodeFrame returns the frame at the start of data, or false if it is incomplete or fails a checksum.
func decodeFrame(data []byte, seed uint64) (header frameHeader, payload []byte, isValid bool) {
	header, isValid = decodeFrameHeader(data, seed)
	if !isValid || header.payloadBytes > len(data)-frameHeaderBytes {
		return header, nil, false
	}
	payload = data[frameHeaderBytes : frameHeaderBytes+header.payloadBytes]
	return header, payload, xxh3.Hash(payload) == header.payloadChecksum
}

// visitRecords calls visit for each record in the payload of the frame at frameOffset in segment.
func visitRecords(payload []byte, segment uint64, frameOffset int, visit func([]byte, Location) error) error {
	for offset := 0; offset < len(payload); {
		if len(payload)-offset < recordHeaderBytes {
			return codec.ErrMalformed
		}
		length := int(binary.LittleEndian.Uint32(payload[offset:]))
		offset += recordHeaderBytes
		if length > len(payload)-offset {
			return codec.ErrMalformed
		}
		record := payload[offset : offset+length]
		location := Location{
			Segment:  segment,
			offset:   uint32(frameOffset + frameHeaderBytes + offset),
			length:   uint32(length),
			checksum: xxh3.Hash(record),
		}
		if err := visit(record, location); err != nil {
			return err
		}
		offset += length
	}
	return nil
}
