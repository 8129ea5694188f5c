package shardserver

import (
	"testing"

	"github.com/dovetailforge/meridian/internal/cluster/routing"
)

// After a decline, the same call is handed off again under a new transaction ID.
func TestCallThatWasHandedOffTwiceLeavesNoEntry(t *testing.T) {
	var table waiterTable
	waiter := table.addAll([]routing.Call{{Sink: &testCall{}}})[0]
	table.markHandedOff(waiter, 1)
	table.markHandedOff(waiter, 2)
	if _, found := table.remove(waiter); !found || table.handedOff.Len() != 0 {
		t.Fatalf("found: %t, with %d entries left in handedOff, expected true and 0", found, table.handedOff.Len())
	}
}
