package history

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"
)

func (f *fixture) scanHistory() error {
	view := f.log.NewView()
	defer view.Close()
	return view.Scan(0, math.MaxInt64, func(Entry) error { return nil })
}

// failFirstReads reads the first node of each archived run, as a query would.
func (f *fixture) failFirstReads() {
	for _, listed := range f.log.version.archived {
		_ = listed.readNodes(make([]byte, nodeBytes), 0)
	}
}

func TestRunsThatAreLostWithTheirCatalogsAreRebuilt(t *testing.T) {
	for _, isRedundant := range []bool{true, false} {
		for _, losesAllRuns := range []bool{false, true} {
			t.Run(fmt.Sprintf("isRedundant %t, losesAllRuns %t", isRedundant, losesAllRuns), func(t *testing.T) {
				store := newMemoryStore()
				replicas := newAgedReplicaSet(t, store)
				// The replica with larger segments writes some of the catalogs.
				replicas[0], replicas[1] = replicas[1], replicas[0]
				replicas[0].generator = replicas[1].generator
				replicas.restart(replicas[0])
				replicas.restart(replicas[1])
				replicas.grow(2, 400)
				first := replicas[0].log.version.archived[0]
				maps.DeleteFunc(store.objects, func(name string, _ []byte) bool {
					return isRunName(name) && (losesAllRuns || strings.HasPrefix(name, first.objects.namePrefix))
				})
				for _, f := range replicas {
					f.options.Archive.IsRedundant = isRedundant
					replicas.restart(f)
				}
				if err := replicas[0].scanHistory(); !errors.Is(err, errMissingObject) {
					t.Fatalf("Scan returned %v, expected errMissingObject", err)
				}
				for range 2 * len(replicas[0].log.version.archived) {
					for _, f := range replicas {
						f.failFirstReads()
						for hasAdvanced := true; hasAdvanced; {
							hasAdvanced, _ = f.options.Archive.Advance()
						}
					}
					_ = replicas.drainArchives()
				}
				if replicas[0].log.version.findArchivedRunByID(first.objects.id) != nil {
					t.Fatal("the manifest still has the lost run")
				}
				replicas.assertAllAnswersAfter(time.Minute)
			})
		}
	}
}

func TestLeaderWritesMissingAndDamagedCopiesOfCatalogs(t *testing.T) {
	store := newMemoryStore()
	replicas := newAgedReplicaSet(t, store)
	expected, archived := maps.Clone(store.objects), replicas[0].log.version.archived
	getName := func(index int) string { return archived[index].objects.getCatalogCopyName() }
	delete(store.objects, getName(0))
	store.objects[getName(1)] = expected[getName(1)][:len(expected[getName(1)])-1]
	for index, offset := range map[int]int{2: 7, 3: 30} {
		store.objects[getName(index)] = slices.Clone(expected[getName(index)])
		store.objects[getName(index)][offset] ^= 1
	}
	replicas.restart(replicas[0])
	requireNoError(t, replicas[0].advanceArchiveUntilIdle())
	for index := range archived {
		if name := getName(index); expected[name] == nil || !bytes.Equal(store.objects[name], expected[name]) {
			t.Errorf("object %s is %x, expected %x", name, store.objects[name], expected[name])
		}
	}
}

func TestRunIsNotRebuiltFromTheCopyOfAnotherCatalog(t *testing.T) {
	store := newMemoryStore()
	replicas := newAgedReplicaSet(t, store)
	f := replicas[0]
	lost, other := f.log.version.archived[0].objects, f.log.version.archived[1].objects
	maps.DeleteFunc(store.objects, func(name string, _ []byte) bool { return strings.HasPrefix(name, lost.namePrefix) })
	store.objects[lost.getCatalogCopyName()] = store.objects[other.getCatalogCopyName()]
	replicas.restart(f)
	scanError := f.scanHistory()
	if err := replicas.drainArchives(); !errors.Is(scanError, errMissingObject) || !errors.Is(err, errMissingObject) || f.log.version.findArchivedRunByID(lost.id) == nil {
		t.Fatalf("Scan returned %v and the archive %v, expected errMissingObject and no replacement", scanError, err)
	}
}
