package economy

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/rows"
)

const largeItemCount, largeAttributeBytes = 200, 500

// newShardWithLargeAccounts has the stored accounts 1 to accountCount, none of which is resident.
func newShardWithLargeAccounts(t *testing.T, accountCount uint64, limitBytes int64) *testShard {
	s := newTestShard(t, allSlots)
	for account := range accountCount {
		s.mustRun(newImport(account+1, &meridianv1.ItemColumns{
			Types: slices.Repeat([]uint32{1}, largeItemCount), Quantities: slices.Repeat([]int64{1}, largeItemCount),
			AttributeLengths: slices.Repeat([]uint32{largeAttributeBytes}, largeItemCount),
			Attributes:       bytes.Repeat([]byte{byte(account)}, largeItemCount*largeAttributeBytes),
		}))
	}
	s.checkpoint()
	s.Economy = openEconomy(t, s.memory, allSlots, limitBytes)
	return s
}

// sizingRows sums the sizes of the values and patches that a checkpoint passes to its writer.
type sizingRows struct {
	*rows.Memory
	sizeBytes int
}

func (w *sizingRows) Set(key, value []byte) {
	w.sizeBytes += len(value)
	w.Memory.Set(key, value)
}

func (w *sizingRows) Patch(key, patch []byte, merge rows.Merge) {
	w.sizeBytes += len(patch)
	w.Memory.Patch(key, patch, merge)
}

func TestDepositsAndReadsPinNoLargePage(t *testing.T) {
	const accountCount, limitBytes = 32, 1 << 20
	limited, unlimited := newShardWithLargeAccounts(t, accountCount, limitBytes), newShardWithLargeAccounts(t, accountCount, 0)
	unlimited.residency.largePageBytes = 1 << 30
	for account := uint64(1); account <= accountCount; account++ {
		var views []*meridianv1.AccountView
		for _, s := range []*testShard{limited, unlimited} {
			s.mustRun(newTransaction(makeMintMoney(account, 10)))
			views = append(views, s.mustRead(newInventoryRead(account, 0, 1)).CloneVT())
			s.reserve(newInventoryRead(account, 0, 1))
		}
		if !views[0].EqualVT(views[1]) || limited.TakeDigest() != unlimited.TakeDigest() {
			t.Fatalf("account %d: the views %v or the digests depend on the memory limit", account, views)
		}
		if usage := limited.Usage(); usage.ResidentBytes > limitBytes/2 {
			t.Fatalf("usage %+v after account %d, expected at most %d resident bytes", usage, account, limitBytes/2)
		}
	}
	writer := &sizingRows{Memory: limited.memory}
	limited.BeginCheckpoint(writer)
	if finishCheckpoint(limited.Economy, limited.memory); writer.sizeBytes > largeItemCount*largeAttributeBytes {
		t.Errorf("the checkpoint holds %d bytes, expected less than the items of one account", writer.sizeBytes)
	}
	if unlimited.checkpoint(); !reflect.DeepEqual(listRows(limited.memory), listRows(unlimited.memory)) {
		t.Error("the stored rows depend on the memory limit")
	}
}

func TestChangedLargePageStaysResidentUntilItIsStored(t *testing.T) {
	s := newShardWithLargeAccounts(t, 1, 1)
	requireItemCount := func(expected int) {
		t.Helper()
		if s.Trim(); len(s.mustRead(newInventoryRead(1, 0, 1000)).Items) != expected {
			t.Fatalf("expected %d items", expected)
		}
	}
	// The first checkpoint has a patch, and the second the new item, although a deposit follows it in a later generation.
	s.mustRun(newTransaction(makeMintMoney(1, 10)))
	s.BeginCheckpoint(s.memory)
	s.mint(1, 0)
	requireItemCount(largeItemCount + 1)
	finishCheckpoint(s.Economy, s.memory)
	s.BeginCheckpoint(s.memory)
	s.mustRun(newTransaction(makeMintMoney(1, 10)))
	requireItemCount(largeItemCount + 1)
	finishCheckpoint(s.Economy, s.memory)
	s.checkpoint()
	s.Economy = openEconomy(t, s.memory, allSlots, 1)
	if requireItemCount(largeItemCount + 1); s.getAccount(1).getBalance(command.MarketCurrency) != 20 {
		t.Fatalf("balance %d, expected 20", s.getAccount(1).getBalance(command.MarketCurrency))
	}
}

func TestPatchOfOtherItemsIsRejected(t *testing.T) {
	s := newShardWithLargeAccounts(t, 2, 0)
	patch, merge := s.getAccount(1).AppendPatch(nil, s.pages)
	stored, _ := s.memory.Get(appendAccountKey(nil, 1), nil)
	if merged, err := merge(nil, stored, patch); err != nil || !bytes.Equal(merged, stored) {
		t.Errorf("the patch of an unchanged account gave error %v or another row", err)
	}
	other, _ := s.memory.Get(appendAccountKey(nil, 2), nil)
	for name, value := range map[string][]byte{"another account": other, "a truncated row": stored[:len(stored)/2]} {
		if _, err := merge(nil, value, patch); err == nil {
			t.Errorf("the patch was merged with %s, expected an error", name)
		}
	}
}

func TestOnlyNewChangesWithoutALeaseAreCold(t *testing.T) {
	s := newTestShard(t, allSlots)
	s.mustRun(newCheckout(alice, firstSession, 0))
	for _, step := range []struct {
		account uint64
		isCold  bool
	}{{bob, true}, {bob, false}, {alice, false}, {bob, true}} {
		s.checkpoint()
		if s.mustRun(newTransaction(makeMintMoney(step.account, 1))); s.Usage().ColdDirtyBytes > 0 != step.isCold {
			t.Fatalf("usage %+v at step %+v", s.Usage(), step)
		}
	}
}
