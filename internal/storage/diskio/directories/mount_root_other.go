//go:build !linux

package directories

// isMountRoot cannot tell on this system, so no directory is taken for an unmounted share.
func isMountRoot(string) bool { return true }
