package store

import (
	"bufio"
	"errors"
	"os"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const writeBufferBytes = 256 << 10

// bufferedFile collects the writes of a table, for which Pebble makes a system call every 4 KiB.
type bufferedFile struct {
	vfs.File
	buffer *bufio.Writer
}

var writeBufferPool = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, writeBufferBytes) }}

func newBufferedFile(file vfs.File) vfs.File {
	buffer := writeBufferPool.Get().(*bufio.Writer)
	buffer.Reset(file)
	return &bufferedFile{file, buffer}
}

func (f *bufferedFile) Write(data []byte) (int, error) { return f.buffer.Write(data) }

func (f *bufferedFile) Sync() error { return errors.Join(f.buffer.Flush(), f.File.Sync()) }

func (f *bufferedFile) SyncData() error { return errors.Join(f.buffer.Flush(), f.File.SyncData()) }

func (f *bufferedFile) SyncTo(length int64) (isFullSync bool, err error) {
	if err := f.buffer.Flush(); err != nil {
		return false, err
	}
	return f.File.SyncTo(length)
}

func (f *bufferedFile) Close() error {
	if f.buffer == nil {
		return os.ErrClosed
	}
	err := errors.Join(f.buffer.Flush(), f.File.Close())
	f.buffer.Reset(nil)
	writeBufferPool.Put(f.buffer)
	f.buffer = nil
	return err
}
