package checker

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func listItems(v *inventory) (items []item) {
	for held := range v.iterateAfter(0) {
		items = append(items, *held)
	}
	return items
}

func TestPackedInventoryEqualsOneThatWasNeverPacked(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawValue := func() uint64 { return random.Uint64() >> random.IntN(65) }
	var actual, expected inventory
	for range 3000 {
		id, container := max(1, drawValue()), uint64(random.IntN(4))
		added := item{
			id: id, container: container, version: drawValue(), attributes: drawValue(), quantity: int64(drawValue()), leaseEpoch: drawValue(),
			itemType: uint32(drawValue()), contentsChangeCount: uint32(drawValue()),
		}
		isPresent, shouldMove := expected.find(id) != nil, random.IntN(2) == 0
		actual.pack(nil)
		for _, v := range []*inventory{&actual, &expected} {
			switch {
			case !isPresent:
				v.insert(added)
			case shouldMove:
				v.move(v.find(id), container)
			default:
				v.remove(id)
			}
		}
		if actual.pack(nil); actual.count > 0 && (actual.pages != nil || actual.links != nil) {
			t.Fatal("a packed inventory keeps its pages or its links")
		}
		if !slices.Equal(actual.getContents(container), expected.getContents(container)) || !slices.Equal(listItems(&actual), listItems(&expected)) {
			t.Fatalf("after a change of item %d: items %v, expected %v", id, listItems(&actual), listItems(&expected))
		}
	}
}

func TestOnlyRecentlyUsedAccountsStayUnpacked(t *testing.T) {
	unpacked, accounts := unpackedAccounts{maxCount: 4}, make([]account, 100)
	for index := range accounts {
		for _, used := range []*account{&accounts[0], &accounts[index]} {
			unpacked.recordUse(used)
			used.items.insert(item{id: uint64(used.items.count + 1)})
		}
		if unpacked.packExcess(); accounts[0].items.packed != nil {
			t.Fatalf("the account of every task was packed after %d others", index)
		}
	}
	if remaining := slices.DeleteFunc(accounts, func(a account) bool { return a.items.packed != nil }); len(remaining) != unpacked.maxCount {
		t.Errorf("%d accounts are unpacked, expected %d", len(remaining), unpacked.maxCount)
	}
}

func TestRevokedSlotsEqualATableOfAllSlots(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	var actual revokedSlots
	var expected [64]uint64
	for round := range uint64(2000) {
		firstSlot := random.Uint64N(uint64(len(expected)))
		lastSlot, incarnation := min(firstSlot+random.Uint64N(12), uint64(len(expected))-1), round/20+random.Uint64N(3)
		actual.raise(firstSlot, lastSlot, incarnation)
		for slot := range uint64(len(expected)) {
			if firstSlot <= slot && slot <= lastSlot {
				expected[slot] = max(expected[slot], incarnation)
			}
			if actual.getIncarnation(slot) != expected[slot] {
				t.Fatalf("runs %v, expected the incarnations %v", actual, expected)
			}
		}
	}
	for _, slot := range random.Perm(len(expected)) {
		actual.raise(uint64(slot), uint64(slot), 1000)
	}
	if len(actual) != 2 {
		t.Errorf("runs %v after a revocation in every slot, expected 2", actual)
	}
}
