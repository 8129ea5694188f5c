package paged

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/ledger/economy/writeback"
	"github.com/dovetailforge/meridian/internal/ledger/rows"
)

var maxKey = Key{^uint64(0), ^uint64(0)}

// treeOwner stores the last page of a tree, as an account does.
type treeOwner struct {
	tree    Tree
	state   writeback.State
	tracker *Tracker
	store   *Store
	memory  *rows.Memory
}

func (o *treeOwner) AppendKey(buffer []byte) []byte             { return append(buffer, "owner"...) }
func (o *treeOwner) AppendValue(buffer []byte, _ *Store) []byte { return o.tree.Append(buffer) }

func openTree(memory *rows.Memory) *treeOwner {
	store, root := NewStore(memory), MakeRoot(Prefix{1})
	owner := &treeOwner{tree: store.GetTree(&root), tracker: store.Tracker(), store: store, memory: memory}
	if value, found := memory.Get(owner.AppendKey(nil), nil); found {
		reader := codec.NewReader(value)
		owner.tree.Read(&reader)
	}
	return owner
}

func (o *treeOwner) seekForChange(key Key) (cursor Cursor, found bool) {
	o.tracker.Modify(&o.state, o, 0)
	cursor, slot := o.tree.Seek(key)
	return cursor, slot != nil && slot.Key == key
}

func (o *treeOwner) beginCheckpoint() {
	o.tracker.BeginCheckpoint(o.memory)
	o.store.BeginCheckpoint()
}

func (o *treeOwner) finishCheckpoint() {
	for complete := false; !complete; {
		complete = o.tracker.WriteCheckpoint()
	}
	o.memory.Commit()
	o.tracker.EndCheckpoint()
}

func (o *treeOwner) countStoredPages() (pageCount int) {
	o.memory.Scan([]byte{1}, []byte{2}, func(_, _ []byte) bool { pageCount++; return true })
	return pageCount
}

type expectedRecord struct {
	amount     int64
	attributes []byte
	isMarked   bool
}

func assertRecords(t *testing.T, tree *Tree, expected map[Key]expectedRecord) {
	t.Helper()
	keys := slices.SortedFunc(maps.Keys(expected), func(a, b Key) int { return cmp.Or(cmp.Compare(a.High, b.High), cmp.Compare(a.Low, b.Low)) })
	tree.Ascend(Key{}, maxKey, func(cursor Cursor) bool {
		record := cursor.Record()
		if len(keys) == 0 || record.Key != keys[0] {
			t.Fatalf("unexpected key %v, with %d expected keys left", record.Key, len(keys))
		}
		keys = keys[1:]
		if value := expected[record.Key]; record.Amount != value.amount || cursor.IsMarked() != value.isMarked ||
			!bytes.Equal(record.Attributes, value.attributes) {
			t.Fatalf("key %v: amount %d, mark %t, attributes %q, expected %+v", record.Key, record.Amount, cursor.IsMarked(), record.Attributes, value)
		}
		return true
	})
	if len(keys) > 0 {
		t.Fatalf("%d keys are missing, from %v", len(keys), keys[0])
	}
}

func changeRandomRecord(owner *treeOwner, expected map[Key]expectedRecord, random *rand.Rand, deletePercent int) {
	key := Key{random.Uint64N(100), random.Uint64N(30)}
	cursor, found := owner.seekForChange(key)
	if random.IntN(100) < deletePercent {
		if delete(expected, key); found {
			cursor.Delete()
		}
		return
	}
	if !found {
		cursor.Insert(&Record{Key: key}, random.IntN(2) == 0)
		cursor, _ = owner.seekForChange(key)
	}
	value := expectedRecord{random.Int64N(3) << (31 * random.IntN(2)), bytes.Repeat([]byte{byte(random.Int())}, max(0, random.IntN(40)-20)), random.IntN(2) == 0}
	cursor.Replace(&Record{Key: key, Amount: value.amount, Version: 1, Attributes: value.attributes})
	cursor.SetMarked(value.isMarked)
	expected[key] = value
}

func TestTreeMatchesMapThroughCheckpointsAndEviction(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			random, owner := rand.New(rand.NewPCG(seed, 0)), openTree(rows.NewMemory())
			expected := map[Key]expectedRecord{}
			for round := range 40 {
				atCheckpoint := maps.Clone(expected)
				owner.beginCheckpoint()
				for range 3000 {
					changeRandomRecord(owner, expected, random, []int{10, 99}[round/4%2])
					if random.IntN(20) == 0 {
						owner.tree.EvictPages()
					}
				}
				if round%3 == 0 {
					owner.tree.ClearMarks()
					for key, value := range expected {
						expected[key] = expectedRecord{value.amount, value.attributes, false}
					}
				}
				owner.finishCheckpoint()
				assertRecords(t, &owner.tree, expected)
				assertRecords(t, &openTree(owner.memory).tree, atCheckpoint)
			}
			if owner.tree.Evict(); owner.store.ResidentBytes() != 0 {
				t.Fatalf("%d resident bytes after Evict, expected 0", owner.store.ResidentBytes())
			}
		})
	}
}

func TestPageCountFollowsRecordCount(t *testing.T) {
	const recordCount = 20 * PageCapacity
	for name, makeKey := range map[string]func(index uint64) Key{
		"ascending":  func(index uint64) Key { return Key{High: index} },
		"descending": func(index uint64) Key { return Key{High: recordCount - index} },
	} {
		t.Run(name, func(t *testing.T) {
			owner := openTree(rows.NewMemory())
			for index := range uint64(recordCount) {
				cursor, _ := owner.seekForChange(makeKey(index))
				cursor.Insert(&Record{Key: makeKey(index)}, false)
			}
			owner.beginCheckpoint()
			owner.finishCheckpoint()
			if pageCount := owner.countStoredPages(); pageCount > 2*recordCount/PageCapacity {
				t.Fatalf("%d records take %d pages, expected pages at least half full", recordCount, pageCount)
			}
			for index := range uint64(recordCount) {
				cursor, _ := owner.seekForChange(makeKey(index))
				cursor.Delete()
			}
			owner.beginCheckpoint()
			owner.finishCheckpoint()
			if pageCount := owner.countStoredPages(); pageCount != 0 || !owner.tree.IsEmpty() {
				t.Fatalf("%d stored pages after deleting every record, expected 0", pageCount)
			}
		})
	}
}

func TestSearchesFindEveryPositionOfEveryPageLength(t *testing.T) {
	var slots []Slot
	for len(slots) <= PageCapacity {
		// The keys of the records are the odd numbers, with two values of Low for each High.
		for number := range uint64(2*len(slots) + 1) {
			key, expected := Key{number / 4, number % 4}, int(number/2)
			if index := searchSlots(slots, key); index != expected {
				t.Fatalf("searchSlots of key %v in %d slots returned %d, expected %d", key, len(slots), index, expected)
			}
			if len(slots) > maxPrefetchSlotCount && searchLargePage(slots, key) != expected {
				t.Fatalf("searchLargePage of key %v in %d slots returned %d, expected %d", key, len(slots), searchLargePage(slots, key), expected)
			}
		}
		number := uint64(2*len(slots) + 1)
		slots = append(slots, Slot{Key: Key{number / 4, number % 4}})
	}
}
