package wal

import (
	"errors"
	"io"
	"os"
	"sync"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// blockBytes is the alignment of the offsets, lengths and buffers of direct I/O.
const blockBytes = 4096

// directFile is a segment whose ReadAt, Write and WriteAt bypass the page cache. The log is seldom read, so
// caching it would only cost the allocation of gigabytes of pages, and evict rows and history.
//
// A write covers whole blocks. It repeats the bytes that precede it in its first block, as the write-back of a
// cached page does, and zeroes those that follow it in its last block, which a log never needs.
// It is not safe for concurrent use.
type directFile struct {
	vfs.File
	buffer []byte
	// endOffset is the end of the last write, and partialBlock has the bytes of its block that precede it.
	endOffset    int64
	partialBlock []byte
	// isSynced is true if the file has been synced, and all later writes were synchronous.
	isSynced bool
}

// bufferPool passes the buffer of one segment on to the next.
var bufferPool = sync.Pool{New: func() any { return new([]byte) }}

// bypassPageCache returns a directFile, or file itself if its file system has no direct I/O in blocks of blockBytes.
func bypassPageCache(file vfs.File) vfs.File {
	if file.Fd() == vfs.InvalidFd {
		return file
	}
	if _, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT); err != nil {
		return file
	}
	direct := &directFile{File: file, buffer: *bufferPool.Get().(*[]byte)}
	if _, err := unix.Preadv2(int(file.Fd()), [][]byte{direct.getBuffer(blockBytes)}, blockBytes, unix.RWF_DSYNC); err != nil {
		_, _ = unix.FcntlInt(file.Fd(), unix.F_SETFL, 0) // If this fails, so does the next operation.
		return file
	}
	return direct
}

// getBuffer returns the fewest aligned blocks that hold length bytes.
func (f *directFile) getBuffer(length int) []byte {
	length = (length + blockBytes - 1) &^ (blockBytes - 1)
	if length > len(f.buffer) {
		unaligned := make([]byte, length+length/2+blockBytes)
		f.buffer = unaligned[-uintptr(unsafe.Pointer(&unaligned[0]))%blockBytes:]
	}
	return f.buffer[:length]
}

func (f *directFile) ReadAt(data []byte, offset int64) (int, error) {
	prefixBytes := int(offset % blockBytes)
	blocks := f.getBuffer(prefixBytes + len(data))
	count, err := f.File.ReadAt(blocks, offset-int64(prefixBytes))
	if count = copy(data, blocks[prefixBytes:max(prefixBytes, count)]); count == len(data) {
		return count, nil
	}
	return count, err
}

// Write continues the last write.
func (f *directFile) Write(data []byte) (int, error) {
	f.isSynced = false
	return f.writeBlocks(data, f.endOffset, 0)
}

// WriteAt returns when data is durable. A separate sync would make the goroutine wait for a processor twice.
func (f *directFile) WriteAt(data []byte, offset int64) (int, error) {
	return f.writeBlocks(data, offset, unix.RWF_DSYNC)
}

func (f *directFile) Close() error {
	bufferPool.Put(new(f.buffer))
	f.buffer = nil
	return f.File.Close()
}

func (f *directFile) SyncData() error {
	if f.isSynced {
		return nil
	}
	err := f.File.SyncData()
	f.isSynced = err == nil
	return err
}

func (f *directFile) writeBlocks(data []byte, offset int64, flags int) (int, error) {
	prefixBytes := int(offset % blockBytes)
	blockOffset, length := offset-int64(prefixBytes), prefixBytes+len(data)
	if offset != f.endOffset {
		prefix := make([]byte, prefixBytes)
		if _, err := f.ReadAt(prefix, blockOffset); err != nil {
			return 0, err
		}
		f.endOffset, f.partialBlock = offset, prefix
	}
	blocks := f.getBuffer(length)
	copy(blocks, f.partialBlock)
	copy(blocks[prefixBytes:], data)
	clear(blocks[length:])
	for writtenBytes := 0; writtenBytes < len(blocks); {
		switch count, err := unix.Pwritev2(int(f.Fd()), [][]byte{blocks[writtenBytes:]}, blockOffset+int64(writtenBytes), flags); {
		case errors.Is(err, unix.EINTR):
		case err != nil:
			return 0, os.NewSyscallError("pwritev2", err)
		case count == 0:
			return 0, io.ErrShortWrite
		default:
			writtenBytes += count
		}
	}
	f.endOffset, f.partialBlock = offset+int64(len(data)), append(f.partialBlock[:0], blocks[length&^(blockBytes-1):length]...)
	return len(data), nil
}
