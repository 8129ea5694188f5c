package wal

import (
	"errors"
	"os"
	"slices"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// systemDevice is the BlockDevice of a file with O_DIRECT.
type systemDevice struct{ file vfs.File }

// enableDirectIO sets O_DIRECT on file, if its file system supports that in blocks of BlockBytes.
func enableDirectIO(file vfs.File) (device BlockDevice, isEnabled bool) {
	if file.Fd() == vfs.InvalidFd {
		return nil, false
	}
	if _, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT); err != nil {
		return nil, false
	}
	if _, err := unix.Preadv2(int(file.Fd()), [][]byte{resizeBlocks(nil, BlockBytes)}, BlockBytes, unix.RWF_DSYNC); err != nil {
		_, _ = unix.FcntlInt(file.Fd(), unix.F_SETFL, 0) // If this fails, so does the next operation.
		return nil, false
	}
	return systemDevice{file}, true
}

// allocateFile extends the empty file to sizeBytes of allocated blocks that read as zeros, without writing them. The error is
// errors.ErrUnsupported if its file system cannot.
func allocateFile(file vfs.File, sizeBytes int64) error {
	if file.Fd() == vfs.InvalidFd {
		return errors.ErrUnsupported
	}
	for {
		if err := unix.Fallocate(int(file.Fd()), 0, 0, sizeBytes); !errors.Is(err, unix.EINTR) {
			return os.NewSyscallError("fallocate", err)
		}
	}
}

func evictSystemPages(file vfs.File) error {
	if file.Fd() == vfs.InvalidFd {
		return nil
	}
	if err := unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED); err != nil {
		return os.NewSyscallError("fadvise", err)
	}
	if hasCachedPages(file) {
		return ErrPagesInUse
	}
	return nil
}

// hasCachedPages reports whether the page cache has a page of file, unless that is the file's only storage. A file that cannot be
// mapped here cannot be by another process either.
func hasCachedPages(file vfs.File) bool {
	var system unix.Statfs_t
	if unix.Fstatfs(int(file.Fd()), &system) == nil && (uint32(system.Type) == unix.TMPFS_MAGIC || uint32(system.Type) == unix.RAMFS_MAGIC) {
		return false
	}
	info, err := file.Stat()
	if err != nil {
		return true
	}
	mapping, err := unix.Mmap(int(file.Fd()), 0, int(info.Size()), unix.PROT_NONE, unix.MAP_PRIVATE)
	if err != nil {
		return false
	}
	defer unix.Munmap(mapping) //nolint:errcheck // It fails only for another argument than a mapping.
	pages := make([]byte, (len(mapping)+os.Getpagesize()-1)/os.Getpagesize())
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapping[0])), uintptr(len(mapping)), uintptr(unsafe.Pointer(&pages[0])))
	return errno == 0 && slices.ContainsFunc(pages, func(page byte) bool { return page&1 != 0 })
}

func (d systemDevice) ReadBlocks(blocks []byte, offset int64) (int, error) {
	return d.file.ReadAt(blocks, offset)
}

func (d systemDevice) WriteBlocks(blocks []byte, offset int64, isSynchronous bool) (int, error) {
	flags := 0
	if isSynchronous {
		flags = unix.RWF_DSYNC
	}
	for {
		count, err := unix.Pwritev2(int(d.file.Fd()), [][]byte{blocks}, offset, flags)
		if !errors.Is(err, unix.EINTR) {
			return max(count, 0), os.NewSyscallError("pwritev2", err)
		}
	}
}
