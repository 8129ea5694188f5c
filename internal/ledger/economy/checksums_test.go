package economy

import (
	"math"
	"testing"
	"unsafe"

	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/economy/paged"
	"github.com/dovetailforge/meridian/internal/ledger/rows"
)

func TestAccountFillsFiveCacheLines(t *testing.T) {
	if sizeBytes := unsafe.Sizeof(accountState{}); sizeBytes != 5*64 {
		t.Fatalf("an account has %d bytes, expected %d", sizeBytes, 5*64)
	}
}

func expectMemoryDamage(t *testing.T, use func()) {
	t.Helper()
	defer func() {
		t.Helper()
		if _, isDamage := recover().(rows.MemoryDamage); !isDamage {
			t.Error("no panic with rows.MemoryDamage")
		}
	}()
	use()
}

// newShardWithPages returns a shard in which alice has money, and items on several pages, of which none is stored yet.
func newShardWithPages(t *testing.T) (s *testShard, firstItemID uint64) {
	s = newTestShard(t, allSlots)
	columns := makeColumns(2*paged.PageCapacity, 0)
	firstItemID = s.mustRun(newImport(alice, columns))
	s.mustRun(newTransaction(makeMintMoney(alice, 5)))
	s.TakeDigest()
	return s, firstItemID
}

func TestCheckpointWritesNoDamagedRow(t *testing.T) {
	for name, damage := range map[string]func(s *testShard){
		"balance":      func(s *testShard) { s.FlipBits(DamagedBalance) },
		"item":         func(s *testShard) { s.FlipBits(DamagedItemVersion) },
		"lease":        func(s *testShard) { s.getAccount(alice).epoch++ },
		"item counter": func(s *testShard) { s.getItemCounter(command.AccountSlot(alice)).assignedCount++ },
		"item digest":  func(s *testShard) { s.supply.digest.Count++ },
		"supply": func(s *testShard) {
			for _, block := range s.supply.blocks.All() {
				block.counters[3].burned.Low++
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			s, _ := newShardWithPages(t)
			damage(s)
			expectMemoryDamage(t, s.checkpoint)
		})
	}
}

func TestLaterChangeOfItsRowHidesNoDamagedItem(t *testing.T) {
	s, _ := newShardWithPages(t)
	s.checkpoint()
	s.FlipBits(DamagedItemVersion)
	// The damaged record moves to a new page.
	for range paged.PageCapacity {
		s.mint(alice, 0)
	}
	expectMemoryDamage(t, s.checkpoint)
}

func TestNoActionOrReadUsesADamagedBalance(t *testing.T) {
	s, _ := newShardWithPages(t)
	reserved := s.reserve(newTransaction(makeMintMoney(alice, 1)))
	s.FlipBits(DamagedBalance)
	expectMemoryDamage(t, func() { s.run(newTransaction(makePayment(alice, bob, 1000))) })
	expectMemoryDamage(t, func() { s.mustRead(newInventoryRead(alice, 0, 1)) })
	expectMemoryDamage(t, func() { reserved.commit() })
}

func TestNoReadReturnsADamagedItem(t *testing.T) {
	s, firstItemID := newShardWithPages(t)
	s.FlipBits(DamagedItemVersion)
	s.mustRead(newInventoryRead(alice, 0, 1))
	expectMemoryDamage(t, func() { s.mustRead(newInventoryRead(alice, firstItemID, 2*paged.PageCapacity)) })
}

func TestDamagedBalanceThatOverflowsIsReportedAsDamage(t *testing.T) {
	s, _ := newShardWithPages(t)
	// The balance is 5, so the credit fits unless a higher bit is set.
	reserved := s.reserve(newTransaction(makeMintMoney(alice, math.MaxInt64-5)))
	s.FlipBits(DamagedBalance)
	expectMemoryDamage(t, func() { reserved.commit() })
}
