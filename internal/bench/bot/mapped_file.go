package bot

import (
	"errors"
	"fmt"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	// maxMappedBytes is address space only. The file grows by growthBytes at a time.
	maxMappedBytes = 1 << 38
	growthBytes    = 256 << 10
)

var zeroBytes [growthBytes]byte

// MappedFile is an append-only file whose writes are memory copies into the page cache: they need no
// system call, and they survive SIGKILL. Until Close, the data is followed by zero bytes.
// It is safe for concurrent use.
type MappedFile struct {
	mutex        sync.Mutex
	file         *os.File
	mapping      []byte
	length, size int
	err          error
}

// CreateMappedFile creates the file path, which must not exist.
func CreateMappedFile(path string) (*MappedFile, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	mapping, err := unix.Mmap(int(file.Fd()), 0, maxMappedBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("map %s: %w", path, err), file.Close())
	}
	return &MappedFile{file: file, mapping: mapping}, nil
}

// Write appends data. It stores the first byte last, so a reader that stops at an entry that begins
// with a zero byte never sees a partial entry. After an error, every later call fails.
func (f *MappedFile) Write(data []byte) (int, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	end := f.length + len(data)
	for f.err == nil && f.size < end {
		f.err = f.grow()
	}
	if f.err != nil || len(data) == 0 {
		return 0, f.err
	}
	copy(f.mapping[f.length+1:], data[1:])
	f.mapping[f.length] = data[0]
	f.length = end
	return len(data), nil
}

// Reserve allocates and maps the pages for byteCount further bytes. A first access to a page takes
// several microseconds, which Write then need not spend.
func (f *MappedFile) Reserve(byteCount int) (err error) {
	for isReserved := false; !isReserved && err == nil; {
		f.mutex.Lock()
		if isReserved = f.size >= f.length+byteCount; !isReserved && f.err == nil {
			f.err = f.grow()
		}
		err = f.err
		f.mutex.Unlock()
	}
	return err
}

// grow writes zeros instead of truncating, so that a full disk is an error and not a SIGBUS.
func (f *MappedFile) grow() error {
	if f.size == maxMappedBytes {
		return fmt.Errorf("%s has reached its limit of %d bytes", f.file.Name(), maxMappedBytes)
	}
	if _, err := f.file.WriteAt(zeroBytes[:], int64(f.size)); err != nil {
		return err
	}
	for end := f.size + growthBytes; f.size < end; f.size += os.Getpagesize() {
		f.mapping[f.size] = 0
	}
	return nil
}

// Close removes the trailing zeros and closes the file. It returns the first error of any Write.
func (f *MappedFile) Close() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	err := errors.Join(f.err, unix.Munmap(f.mapping), f.file.Truncate(int64(f.length)), f.file.Close())
	f.err = os.ErrClosed
	return err
}
