package wal

import (
	"fmt"
	"io"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// BlockBytes is the unit of all writes to a segment, and the alignment of the offsets, lengths and buffers of direct I/O.
const BlockBytes = 4096

// BlockDevice is direct I/O on one open file. Offsets and lengths are multiples of BlockBytes. If a file of
// Options.FS implements it, the log uses that in place of the operating system's direct I/O.
type BlockDevice interface {
	// ReadBlocks has the contract of io.ReaderAt.
	ReadBlocks(blocks []byte, offset int64) (int, error)
	// WriteBlocks returns the number of bytes written, which may be less than len(blocks) without an error. If
	// isSynchronous is true, those bytes are durable when it returns. Other writes need the file's SyncData.
	WriteBlocks(blocks []byte, offset int64, isSynchronous bool) (int, error)
}

// directFile is a segment whose ReadAt, Write and WriteAt bypass the page cache. The log is seldom read, so
// caching it would only cost the allocation of gigabytes of pages, and evict rows and history.
// The data of a write must come from resizeBlocks. It is not safe for concurrent use.
type directFile struct {
	vfs.File
	device     BlockDevice
	readBuffer []byte
	// endOffset is the end of the last write.
	endOffset int64
	// isSynced is true if the file has been synced, and all later writes were synchronous.
	isSynced bool
}

// bypassPageCache returns a directFile, or file itself if it has no direct I/O in blocks of BlockBytes.
func bypassPageCache(file vfs.File) vfs.File {
	device, isDirect := file.(BlockDevice)
	if !isDirect {
		device, isDirect = enableDirectIO(file)
	}
	if !isDirect {
		return file
	}
	return &directFile{File: file, device: device}
}

func alignUp(length, alignment int) int { return (length + alignment - 1) &^ (alignment - 1) }

// resizeBlocks returns the fewest blocks that hold length bytes, at an aligned address and with undefined content.
// It reuses buffer, which is nil or an earlier result.
func resizeBlocks(buffer []byte, length int) []byte {
	if length = alignUp(length, BlockBytes); length > cap(buffer) {
		unaligned := make([]byte, length+length/2+BlockBytes)
		buffer = unaligned[-uintptr(unsafe.Pointer(&unaligned[0]))%BlockBytes:]
	}
	return buffer[:length]
}

func (f *directFile) ReadAt(data []byte, offset int64) (int, error) {
	prefixBytes := int(offset % BlockBytes)
	f.readBuffer = resizeBlocks(f.readBuffer, prefixBytes+len(data))
	count, err := f.device.ReadBlocks(f.readBuffer, offset-int64(prefixBytes))
	if count = copy(data, f.readBuffer[prefixBytes:max(prefixBytes, count)]); count == len(data) {
		return count, nil
	}
	return count, err
}

// Write continues the last write.
func (f *directFile) Write(blocks []byte) (int, error) {
	f.isSynced = false
	return f.writeBlocks(blocks, f.endOffset, false)
}

// WriteAt returns when blocks is durable. A separate sync would make the goroutine wait for a processor twice.
func (f *directFile) WriteAt(blocks []byte, offset int64) (int, error) {
	return f.writeBlocks(blocks, offset, true)
}

func (f *directFile) SyncData() error {
	if f.isSynced {
		return nil
	}
	err := f.File.SyncData()
	f.isSynced = err == nil
	return err
}

func (f *directFile) writeBlocks(blocks []byte, offset int64, isSynchronous bool) (writtenBytes int, err error) {
	if offset%BlockBytes != 0 || len(blocks)%BlockBytes != 0 {
		return 0, fmt.Errorf("direct write of %d bytes at offset %d, expected multiples of %d", len(blocks), offset, BlockBytes)
	}
	for writtenBytes < len(blocks) {
		count, err := f.device.WriteBlocks(blocks[writtenBytes:], offset+int64(writtenBytes), isSynchronous)
		if err != nil {
			return writtenBytes, err
		} else if count == 0 {
			return writtenBytes, io.ErrShortWrite
		}
		writtenBytes += count
	}
	f.endOffset = offset + int64(writtenBytes)
	return writtenBytes, nil
}
