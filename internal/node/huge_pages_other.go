//go:build !linux

package node

// enableHugePages does nothing: only Linux takes advice on transparent huge pages.
func enableHugePages(int64) {}
