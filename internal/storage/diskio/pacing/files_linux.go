package pacing

import (
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

func writeRange(file vfs.File, offset, length int64) error {
	err := unix.SyncFileRange(int(file.Fd()), offset, length, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
	if errors.Is(err, errors.ErrUnsupported) || errors.Is(err, unix.EINTR) {
		return nil // The next sync writes the range.
	}
	return os.NewSyscallError("sync_file_range", err)
}

// checkExclusiveAccess returns nil if no process has file open through another descriptor, and unix.EAGAIN if one has.
// The kernel grants a write lease on exactly that condition.
func checkExclusiveAccess(file *os.File) error {
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_WRLCK)
	if err == nil {
		_, err = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK)
	}
	return err
}
