package paged

import (
	"bytes"
	"fmt"
	"reflect"
	"testing"
	"unsafe"

	"github.com/dovetailforge/meridian/internal/ledger/rows"
)

// makeCheckedRecord returns plain records, wide ones and ones with attributes in turn. Their keys leave gaps.
func makeCheckedRecord(index int) Record {
	record := Record{Key: Key{uint64(2*index + 2), uint64(index % 5)}, Amount: int64(index + 1), Version: 1, Type: 7}
	switch index % 3 {
	case 1:
		record.Amount <<= 40
	case 2:
		record.Attributes = []byte{1, 2, byte(index)}
	}
	return record
}

func newCheckedTree(recordCount int) Tree {
	owner := openTree(rows.NewMemory())
	for index := range recordCount {
		record := makeCheckedRecord(index)
		cursor, _ := owner.seekForChange(record.Key)
		cursor.Insert(&record, index%2 == 0)
	}
	return owner.tree
}

// detectsDamage calls use, and reports whether it panics with rows.MemoryDamage.
func detectsDamage(use func()) (isDamage bool) {
	defer func() {
		value := recover()
		if _, isDamage = value.(rows.MemoryDamage); !isDamage && value != nil {
			panic(value)
		}
	}()
	use()
	return false
}

func getSlotBytes(tree Tree, index int) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(&tree.store.slots.Get(tree.tail.slots)[index])), slotBytes)
}

func TestNoFlippedBitOfASlotChangesTheResultOfASearch(t *testing.T) {
	for _, recordCount := range []int{1, 9, maxPrefetchSlotCount + 3} {
		tree := newCheckedTree(recordCount)
		// The stride includes bounds of searchLargePage, and each form of a record.
		for damagedIndex := 0; damagedIndex < recordCount; damagedIndex += max(1, recordCount/rangeCount/2) {
			memory := getSlotBytes(tree, damagedIndex)
			for bit := range 8 * len(memory) {
				memory[bit/8] ^= 1 << (bit % 8)
				name := fmt.Sprintf("bit %d of slot %d of %d", bit, damagedIndex, recordCount)
				for index := range recordCount {
					expected := makeCheckedRecord(index)
					isDetected := detectsDamage(func() {
						cursor, slot := tree.Seek(Key{High: expected.Key.High})
						if slot == nil || cursor.index != index || cursor.Key() != expected.Key || cursor.IsMarked() != (index%2 == 0) {
							t.Fatalf("%s: the search of record %d ends at %d, with the slot %+v", name, index, cursor.index, slot)
						}
					})
					if index == damagedIndex && !isDetected {
						t.Fatalf("%s: Seek has not detected it", name)
					}
				}
				for use, run := range map[string]func(){
					"Ascend":               func() { tree.Ascend(Key{}, maxKey, func(Cursor) bool { return true }) },
					"VerifyLastPageParity": tree.VerifyLastPageParity,
					"SeekNear":             func() { Cursor{tree: tree}.SeekNear(makeCheckedRecord(damagedIndex).Key) },
				} {
					if !detectsDamage(run) {
						t.Fatalf("%s: %s has not detected it", name, use)
					}
				}
				memory[bit/8] ^= 1 << (bit % 8)
			}
		}
	}
}

func TestRecordHashDetectsWhatTheParityMisses(t *testing.T) {
	tree := newCheckedTree(3)
	for index := range 3 {
		expected := makeCheckedRecord(index)
		expectDetection := func(name string, memory []byte, offsets ...int) {
			for _, isDamaged := range []bool{true, false} {
				for _, offset := range offsets {
					memory[offset] ^= 4
				}
				cursor, _ := tree.Seek(expected.Key)
				var record Record
				if isDetected := detectsDamage(func() { record = cursor.Record() }); isDetected != isDamaged {
					t.Fatalf("record %d, %s bytes %v: isDetected is %t, expected %t", index, name, offsets, isDetected, isDamaged)
				}
				if len(record.Attributes) == 0 {
					record.Attributes = nil
				}
				if !isDamaged && !reflect.DeepEqual(record, expected) {
					t.Fatalf("record %+v, expected %+v", record, expected)
				}
			}
		}
		typeOffset := int(unsafe.Offsetof(Slot{}.recordType))
		expectDetection("slot", getSlotBytes(tree, index), typeOffset, typeOffset+1)
		extension := tree.LastPage()[index].getExtension(tree.store.extensions.Get(tree.tail.extensions))
		for offset := range extension {
			expectDetection("extension", extension, offset)
		}
	}
}

func TestDamageOfASlotOutlastsChangesOfItsPage(t *testing.T) {
	tree := newCheckedTree(PageCapacity)
	damaged := makeCheckedRecord(2)
	getSlotBytes(tree, 2)[unsafe.Offsetof(Slot{}.tag)] ^= markBit
	// The insertion clears the marks and splits the page, which moves the extensions.
	tree.ClearMarks()
	added := makeCheckedRecord(PageCapacity)
	cursor, _ := tree.Seek(added.Key)
	cursor.Insert(&added, true)
	if !detectsDamage(func() { tree.Seek(damaged.Key) }) {
		t.Fatal("the changes have hidden the damage")
	}
}

func TestExtensionsStayWithinTheRangeOfTheirOffsets(t *testing.T) {
	tree := newCheckedTree(1)
	// Each merge of two pages may add to the capacity.
	tree.tail.compactExtensions(tree.store, 2*maxExtensionBytes)
	record := makeCheckedRecord(0)
	for count := range 2 * maxExtensionBytes / 1024 {
		record.Attributes = bytes.Repeat([]byte{byte(count)}, 1024)
		cursor, _ := tree.Seek(record.Key)
		if cursor.Replace(&record); !bytes.Equal(cursor.Record().Attributes, record.Attributes) {
			t.Fatalf("change %d has stored other attributes", count)
		}
	}
}
