//go:build linux

package replica

import (
	"errors"
	"io/fs"
	"os"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

func createPositionDirectory(t *testing.T) string {
	directory := t.TempDir()
	t.Cleanup(func() { _ = DeleteSharedPositions(directory) })
	return directory
}

func openPositions(t *testing.T, directory, clusterID string, node platform.NodeID) *SharedPositionStore {
	t.Helper()
	store, err := OpenSharedPositionStore(directory, clusterID, node)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = store.Close() })
	return store
}

func TestPositionFileBelongsToOneProcessOfOneNodeOfOneCluster(t *testing.T) {
	directory := createPositionDirectory(t)
	openPositions(t, directory, "a", 1).Store(Position{Incarnation: 7, Sequence: 100})
	for _, other := range []*SharedPositionStore{openPositions(t, directory, "a", 2), openPositions(t, directory, "b", 1)} {
		if position := other.Load(); position != (Position{}) {
			t.Errorf("%s has position %+v, expected none", other.Path, position)
		}
	}
	if _, err := OpenSharedPositionStore(directory, "a", 1); !errors.Is(err, ErrPositionInUse) {
		t.Fatalf("the second open returned %v, expected ErrPositionInUse", err)
	}
}

// The nodes shared one file in the first release, in which node 1 stored its position last.
func TestUnnamedPositionVouchesOnlyForItsOwnLogAndSetsNoneAside(t *testing.T) {
	c, directory := newTestCluster(t, 1, 3, 3), createPositionDirectory(t)
	prefix, err := getPositionPathPrefix(directory)
	if err != nil {
		t.Fatal(err)
	}
	// Node 1 gets the highest start count, so its position is beyond the others' logs.
	c.nodes[0].Kill()
	c.startNodes(c.nodes[0])
	c.writeValues(1)
	unnamed := &SharedPositionStore{memory: make([]byte, 2*positionSlotBytes)}
	unnamed.Store(c.nodes[0].positions.Load())
	for _, n := range c.nodes {
		n.Kill()
	}
	for index, n := range c.nodes {
		if err := os.WriteFile(prefix+positionFileSuffix, unnamed.memory, 0o600); err != nil {
			t.Fatal(err)
		}
		n.positions = openPositions(t, directory, "a", n.ID())
		c.startNodes(n)
		if groups := n.host.groups; len(groups) != 1 || groups[0].isSuspect != (index > 0) {
			t.Fatalf("node %d has %d replicas, expected one that is suspect unless the node is 1", n.ID(), len(groups))
		}
		c.RunFor(time.Second)
		if _, err := os.Stat(prefix + positionFileSuffix); !errors.Is(err, fs.ErrNotExist) {
			t.Fatalf("Stat of the unnamed file returned %v, expected it to be deleted", err)
		}
	}
	c.writeValues(1)
	c.waitUntilReplicated(c.nodes...)
}

func TestInheritedPositionSurvivesAFailedStart(t *testing.T) {
	directory, expected := createPositionDirectory(t), Position{Incarnation: 7, Sequence: 100}
	prefix, err := getPositionPathPrefix(directory)
	if err != nil {
		t.Fatal(err)
	}
	unnamed := &SharedPositionStore{memory: make([]byte, 2*positionSlotBytes)}
	unnamed.Store(expected)
	if err := os.WriteFile(prefix+positionFileSuffix, unnamed.memory, 0o600); err != nil {
		t.Fatal(err)
	}
	for start := range uint64(3) {
		store := openPositions(t, directory, "a", 1)
		store.StartLineage(1 + start)
		if position := store.Load(); position != expected || !store.isInherited() {
			t.Fatalf("start %d loaded %+v, expected the inherited %+v", start, position, expected)
		}
		_ = store.Close()
	}
}

func TestSharedPositionSurvivesAnInterruptedStore(t *testing.T) {
	directory := createPositionDirectory(t)
	var store *SharedPositionStore
	reopen := func(expected Position) *SharedPositionStore {
		t.Helper()
		if store != nil {
			_ = store.Close()
		}
		store = openPositions(t, directory, "a", 1)
		if position := store.Load(); position != expected {
			t.Fatalf("loaded %+v, expected %+v", position, expected)
		}
		return store
	}
	reopen(Position{})
	store.Store(Position{Incarnation: 7, Sequence: 100})
	store.Store(Position{Incarnation: 7, Sequence: 101})
	reopen(Position{Incarnation: 7, Sequence: 101})
	store.Store(Position{Incarnation: 9, Sequence: 1})
	reopen(Position{Incarnation: 9, Sequence: 1})
	store.memory[store.storeCount%2*positionSlotBytes+24]++
	reopen(Position{Incarnation: 7, Sequence: 101})
}

// The kernel closes the descriptors of a killed process, but its mappings remain while another process reads its /proc files.
func TestMappingOfAnExitedProcessDoesNotHoldTheLock(t *testing.T) {
	directory := createPositionDirectory(t)
	exited, expected := openPositions(t, directory, "a", 1), Position{Incarnation: 7, Sequence: 100}
	exited.Store(expected)
	if err := exited.lockedFile.Close(); err != nil {
		t.Fatal(err)
	}
	if position := openPositions(t, directory, "a", 1).Load(); position != expected {
		t.Fatalf("loaded %+v, expected %+v", position, expected)
	}
}

func TestPositionFileMustBeInMemory(t *testing.T) {
	for directory, isExpected := range map[string]bool{sharedMemoryDirectory: true, "/proc": false} {
		file, err := os.Open(directory)
		if err != nil {
			t.Skip(err)
		}
		defer file.Close()
		if err := verifyInMemory(file); (err == nil) != isExpected {
			t.Errorf("%s: error %v, expected acceptance %v", directory, err, isExpected)
		}
	}
}
