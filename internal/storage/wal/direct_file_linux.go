package wal

import (
	"errors"
	"os"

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
	return os.NewSyscallError("fadvise", unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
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
