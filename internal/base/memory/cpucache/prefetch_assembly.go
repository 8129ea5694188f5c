//go:build amd64 || arm64

package cpucache

import "unsafe"

// prefetchRange prefetches each 64-byte line that overlaps the sizeBytes at start.
//
//go:noescape
func prefetchRange(start unsafe.Pointer, sizeBytes uintptr)

//go:noescape
func prefetchLine(address unsafe.Pointer)
