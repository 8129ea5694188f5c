//go:build linux

package replica

import (
	"os"
	"testing"
)

func TestSharedPositionSurvivesAnInterruptedStore(t *testing.T) {
	directory := t.TempDir()
	path, err := SharedPositionPath(directory)
	if err != nil {
		t.Fatal(err)
	}
	defer os.Remove(path)
	reopen := func(expected Position) *SharedPositionStore {
		t.Helper()
		store, err := OpenSharedPositionStore(directory)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = store.Close() })
		if position := store.Load(); position != expected {
			t.Fatalf("loaded %+v, expected %+v", position, expected)
		}
		return store
	}
	store := reopen(Position{})
	store.Store(Position{Incarnation: 7, Sequence: 100})
	store.Store(Position{Incarnation: 7, Sequence: 101})
	store = reopen(Position{Incarnation: 7, Sequence: 101})
	store.Store(Position{Incarnation: 9, Sequence: 1})
	reopen(Position{Incarnation: 9, Sequence: 1})
	store.memory[store.storeCount%2*positionSlotBytes+24]++
	reopen(Position{Incarnation: 7, Sequence: 101})
}
