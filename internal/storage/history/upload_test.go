package history

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"slices"
	"testing"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

// interceptingStore calls beforeRead before each read, and like a real store publishes no partial object.
type interceptingStore struct {
	*memoryStore
	beforeRead func() error
}

func (s interceptingStore) ReadObject(name string, offset, length int64, output io.Writer) error {
	if err := s.beforeRead(); err != nil {
		return err
	}
	return s.memoryStore.ReadObject(name, offset, length, output)
}

func (s interceptingStore) PutObject(name string, content *io.SectionReader) error {
	data, err := io.ReadAll(content)
	if err == nil {
		s.objects[name] = data
	}
	return err
}

func TestSegmentThatIsDamagedDuringItsUploadReplacesNoObject(t *testing.T) {
	store := &memoryStore{objects: map[string][]byte{}}
	first, late := newArchivedFixture(t, store), newArchivedFixture(t, store)
	for _, f := range []*fixture{first, late} {
		f.appendRecords(1000)
		f.saveCheckpoint()
	}
	requireNoError(t, first.drainArchive())
	expected, isDamaged := maps.Clone(store.objects), false
	late.log.reportDamage = func(error) {}
	late.options.Archive.Store = interceptingStore{store, func() error {
		if !isDamaged {
			isDamaged = true
			requireNoError(t, late.node.Disk().FlipBit("history/"+makeSegmentName(0), 5000))
		}
		return errors.New("status 503")
	}}
	if err := late.drainArchive(); !errors.Is(err, platform.ErrCorrupt) || !maps.EqualFunc(store.objects, expected, bytes.Equal) {
		t.Fatalf("the archive returned %v, expected ErrCorrupt and unchanged objects", err)
	}
}

func TestLocalSegmentsAreCopiedToANewArchive(t *testing.T) {
	previous, next := &memoryStore{objects: map[string][]byte{}}, &memoryStore{objects: map[string][]byte{}}
	f := newArchivedFixture(t, previous)
	f.appendRecords(3000)
	f.saveCheckpoint()
	requireNoError(t, f.drainArchive())
	f.node.Kill()
	f.options.Archive = &Archive{Store: next}
	f.start()
	if requireNoError(t, f.drainArchive()); !maps.EqualFunc(next.objects, previous.objects, bytes.Equal) {
		t.Fatalf("the new archive has %q, expected %d objects", slices.Collect(maps.Keys(next.objects)), len(previous.objects))
	}
}
