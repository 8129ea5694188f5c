//go:build !linux

package hugepage

// Enable does nothing: only Linux takes advice on transparent huge pages.
func Enable(int64) {}
