//go:build cgo

package hugepage

// With cgo, Pebble's block cache is in the C heap, whose arenas glibc grows by an mprotect for every few blocks. Each of those
// waits for a step of Heap.Populate, which holds the lock of the address space, so a node that has just started reads its rows at a
// third of the speed. With this padding an arena is writable as a whole from its creation, and takes memory only where it is used.
// See journal/design/restart-replay.md.
//
// It is a constructor because the runtime's first threads create their arenas before any Go code runs.

/*
#include <malloc.h>
#include <stdio.h>

__attribute__((constructor)) static void pad_malloc_arenas(void) {
#ifdef M_TOP_PAD
	// In mode 2 the kernel would charge the padding, and Enable does nothing.
	FILE *overcommit = fopen("/proc/sys/vm/overcommit_memory", "re");
	if (overcommit == NULL) {
		return;
	}
	if (fgetc(overcommit) != '2') {
		mallopt(M_TOP_PAD, 64 << 20);
	}
	fclose(overcommit);
#endif
}
*/
import "C"
