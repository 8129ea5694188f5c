package directories

import "golang.org/x/sys/unix"

// isMountRoot reports whether a file system is mounted on the directory path. Before Linux 5.8 it misses a bind mount from the same device.
func isMountRoot(path string) bool {
	var own unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, 0, &own) == nil && own.Attributes_mask&unix.STATX_ATTR_MOUNT_ROOT != 0 {
		return own.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0
	}
	var directory, parent unix.Stat_t
	return unix.Stat(path, &directory) == nil && unix.Stat(path+"/..", &parent) == nil && (directory.Dev != parent.Dev || directory.Ino == parent.Ino)
}
