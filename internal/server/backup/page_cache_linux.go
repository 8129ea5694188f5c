package backup

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// dropCachedPages advises the kernel to reuse the memory of the file's written pages, so that a backup
// does not evict those of a node on the same machine.
func dropCachedPages(file vfs.File) { _ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) }
