package scrub

import (
	"io"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	chunkBytes = 256 << 10
	// alignmentBytes is what direct I/O requires of a buffer's address.
	alignmentBytes = 4 << 10
)

// directFS reads files in aligned chunks and, where it can, without the page cache. The cache would hide
// damage on the disk, and the scrub would evict what the node uses.
type directFS struct {
	vfs.FS
	// afterRead paces the reads. Its error ends them.
	afterRead func(readBytes int) error
}

func (d directFS) Open(path string, _ ...vfs.OpenOption) (vfs.File, error) {
	info, err := d.Stat(path)
	if err != nil {
		return nil, err
	}
	file, err := d.FS.Open(path)
	if err != nil {
		return nil, err
	}
	bypassPageCache(file)
	buffer := make([]byte, chunkBytes+alignmentBytes)
	padding := -uintptr(unsafe.Pointer(&buffer[0])) % alignmentBytes
	return &directFile{File: file, afterRead: d.afterRead, sizeBytes: info.Size(), buffer: buffer[padding:][:chunkBytes], chunkOffset: -1}, nil
}

// directFile supports only ReadAt, on one goroutine.
type directFile struct {
	vfs.File
	afterRead func(readBytes int) error
	sizeBytes int64
	// buffer holds the chunk at chunkOffset, which is -1 if there is none.
	buffer      []byte
	chunkOffset int64
}

func (f *directFile) ReadAt(output []byte, offset int64) (count int, err error) {
	for count < len(output) {
		if offset >= f.sizeBytes {
			return count, io.EOF
		}
		chunk, err := f.readChunk(offset - offset%chunkBytes)
		if err != nil {
			return count, err
		}
		copiedBytes := copy(output[count:], chunk[offset%chunkBytes:])
		count, offset = count+copiedBytes, offset+int64(copiedBytes)
	}
	return count, nil
}

func (f *directFile) readChunk(offset int64) ([]byte, error) {
	chunk := f.buffer[:min(chunkBytes, f.sizeBytes-offset)]
	if offset == f.chunkOffset {
		return chunk, nil
	}
	f.chunkOffset = -1
	// The length must be aligned too, so the read of the last chunk always ends with an error.
	if count, err := f.File.ReadAt(f.buffer, offset); count < len(chunk) {
		return nil, err
	}
	f.chunkOffset = offset
	return chunk, f.afterRead(len(chunk))
}
