//go:build cgo

package hugepage

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"
)

// Each thread of the runtime has made glibc create an arena by now. One that must grow starts with a writable part of 132 KiB.
func TestNoMallocArenaNeedsToGrow(t *testing.T) {
	const arenaBytes, maxInitialBytes = 64 << 20, 1 << 20
	if overcommit, _ := os.ReadFile("/proc/sys/vm/overcommit_memory"); bytes.HasPrefix(overcommit, []byte("2")) {
		t.Skip("the kernel charges unused writable memory")
	}
	mappings, err := os.ReadFile("/proc/self/maps")
	if err != nil {
		t.Fatal(err)
	}
	var previousStart uint64
	for line := range strings.Lines(string(mappings)) {
		var start, end uint64
		var permissions string
		if _, err := fmt.Sscanf(line, "%x-%x %s", &start, &end, &permissions); err != nil {
			t.Fatal(err)
		}
		if permissions == "---p" && previousStart%arenaBytes == 0 && start-previousStart < maxInitialBytes && end == previousStart+arenaBytes {
			t.Errorf("the arena at %#x has %d writable bytes, expected %d", previousStart, start-previousStart, arenaBytes)
		}
		previousStart = start
	}
}
