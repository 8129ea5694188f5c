package checker

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"github.com/klauspost/compress/zstd"
)

// A compressed record is a zstd stream, so `zstd -d` restores the plain record. Each frame holds one
// block of whole events, all of which start below blockBytes, and has a checksum. Before each frame is a
// skippable frame with the format version and the frame's length. A length of 0 ends the file.
//
// The offset of an event is its block's index times blockBytes, plus its offset in the block.
const (
	blockBytes    = 1 << 16
	maxBlockBytes = 1 << 28
	// framePrefix is the skippable frame's magic number and size, and the version. No plain record starts
	// with its first two bytes.
	framePrefix      = "\x5e\x2a\x4d\x18" + "\x08\x00\x00\x00" + "\x01\x00\x00\x00"
	frameHeaderBytes = len(framePrefix) + 4
)

// The constructors fail only for invalid options.
var (
	getEncoder = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest))
		return encoder
	})
	getDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(maxBlockBytes))
		return decoder
	})
)

// CompressRecord writes the record file at path to output, in less than half of the space and in a form
// that Verify reads in place. It uses one core.
func CompressRecord(output io.Writer, path string) error {
	files, unmapFiles, err := mapFiles([]string{path})
	if err != nil {
		return err
	}
	defer unmapFiles()
	return files[0].compress(output)
}

func (f *recordFile) compress(output io.Writer) error {
	writer := blockWriter{output: output}
	if err := f.visitEvents(func(_ int, encoded []byte, _ *shallowMessage) error { return writer.writeEvent(encoded) }); err != nil {
		return err
	}
	return writer.finish()
}

// blockWriter writes a compressed record.
type blockWriter struct {
	output       io.Writer
	block, frame []byte
}

// writeEvent takes an event with its length prefix.
func (w *blockWriter) writeEvent(encoded []byte) error {
	if w.block = append(w.block, encoded...); len(w.block) >= blockBytes {
		return w.writeBlock()
	}
	return nil
}

func (w *blockWriter) writeBlock() error {
	w.frame = append(append(w.frame[:0], framePrefix...), 0, 0, 0, 0)
	if len(w.block) > 0 {
		w.frame = getEncoder().EncodeAll(w.block, w.frame)
	}
	binary.LittleEndian.PutUint32(w.frame[len(framePrefix):], uint32(len(w.frame)-frameHeaderBytes))
	w.block = w.block[:0]
	_, err := w.output.Write(w.frame)
	return err
}

// finish writes the last block and the end of the file.
func (w *blockWriter) finish() error {
	if len(w.block) > 0 {
		if err := w.writeBlock(); err != nil {
			return err
		}
	}
	return w.writeBlock()
}

func isCompressed(data []byte) bool { return bytes.HasPrefix(data, []byte(framePrefix[:2])) }

func (f *recordFile) visitCompressedEvents(visit eventVisitor) (err error) {
	var block []byte
	for rest := f.data; ; {
		if len(rest) < frameHeaderBytes || !bytes.HasPrefix(rest, []byte(framePrefix)) {
			return fmt.Errorf("no frame header of version 1 at offset %d", len(f.data)-len(rest))
		}
		end := frameHeaderBytes + int(binary.LittleEndian.Uint32(rest[len(framePrefix):]))
		if end == frameHeaderBytes && end == len(rest) {
			return nil
		}
		frame := rest[frameHeaderBytes:min(end, len(rest))]
		if block, err = getDecoder().DecodeAll(frame, block[:0]); err != nil {
			return fmt.Errorf("frame at offset %d: %w", len(f.data)-len(rest), err)
		}
		if err := visitPlainEvents(block, len(f.frames)*blockBytes, visit); err != nil {
			return err
		}
		f.frames, rest = append(f.frames, frame), rest[frameHeaderBytes+len(frame):]
	}
}

// blockCache holds decompressed blocks. Every pass reads each file roughly in order, so the oldest block
// of a set is evicted. It takes no lock: at worst, two goroutines decompress one block.
type blockCache struct {
	sets         [1024][4]atomic.Pointer[cachedBlock]
	lastSequence atomic.Uint64
}

type cachedBlock struct {
	key, sequence uint64
	data          []byte
}

func (c *blockCache) getBlock(key uint64, frame []byte) []byte {
	slots := &c.sets[mixBits(key)%uint64(len(c.sets))]
	oldestIndex, oldestSequence := 0, ^uint64(0)
	for index := range slots {
		switch cached := slots[index].Load(); {
		case cached == nil:
			oldestIndex, oldestSequence = index, 0
		case cached.key == key:
			return cached.data
		case cached.sequence < oldestSequence:
			oldestIndex, oldestSequence = index, cached.sequence
		}
	}
	data, _ := getDecoder().DecodeAll(frame, nil) // visitCompressedEvents has decoded it before.
	slots[oldestIndex].Store(&cachedBlock{key, c.lastSequence.Add(1), data})
	return data
}
