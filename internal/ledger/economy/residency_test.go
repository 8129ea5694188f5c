package economy

import (
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/rows"
)

// countingRows counts the rows that are read and written.
type countingRows struct {
	*rows.Memory
	readCount, writeCount int
}

func (c *countingRows) Get(key, buffer []byte) ([]byte, bool) {
	c.readCount++
	return c.Memory.Get(key, buffer)
}

func (c *countingRows) Scan(lower, upper []byte, visit func(key, value []byte) bool) {
	c.Memory.Scan(lower, upper, func(key, value []byte) bool { c.readCount++; return visit(key, value) })
}

func (c *countingRows) Set(key, value []byte) {
	c.writeCount++
	c.Memory.Set(key, value)
}

func TestLargeAccountReadsAndWritesOnlyThePagesInUse(t *testing.T) {
	const itemCount, containerCount, maxRowCount = 200_000, 50_000, 24
	s := newTestShard(t, allSlots)
	firstID := s.mustRun(newImport(alice, makeColumns(itemCount, containerCount)))
	s.checkpoint()
	for name, c := range map[string]*command.Command{
		"mint":             newTransaction(makeMint(alice, 1, firstID+100)),
		"burn":             newTransaction(makeBurn(alice, firstID+itemCount/2, 0)),
		"move a container": newTransaction(makeMove(alice, firstID+1000, alice, firstID+2000)),
		"send a container": newTransaction(makeMove(alice, firstID+3000, bob, 0)),
		"check out":        newCheckout(alice, firstSession, 0, firstID+4000),
		"list a page":      newInventoryRead(alice, firstID+itemCount/3, 1000),
	} {
		counted := &countingRows{Memory: s.memory}
		s.Economy = openEconomy(t, counted, allSlots, 0)
		if c.Type == command.TypeRead {
			s.mustRead(c)
		} else {
			s.mustRun(c)
		}
		s.BeginCheckpoint(counted)
		finishCheckpoint(s.Economy, s.memory)
		if counted.readCount > maxRowCount || counted.writeCount > maxRowCount {
			t.Errorf("%s read %d rows and wrote %d, expected at most %d", name, counted.readCount, counted.writeCount, maxRowCount)
		}
	}
}

func TestImportAndListingStayNearTheMemoryLimit(t *testing.T) {
	const limitBytes = 1 << 20
	s := newTestShard(t, allSlots)
	s.SetMemoryLimit(limitBytes)
	assertWithinLimit := func() {
		t.Helper()
		if usage := s.Usage(); usage.ResidentBytes > limitBytes*5/4 {
			t.Fatalf("usage %+v, expected about %d resident bytes at most", usage, limitBytes)
		}
	}
	for index := range uint64(6000) {
		// Every other import extends one large account.
		s.mustRun(newImport(alice+index*(index%2), makeColumns(50, 5)))
		if s.Trim(); s.Usage().DirtyBytes > limitBytes/2 {
			s.checkpoint()
		}
		assertWithinLimit()
	}
	listedCount := 0
	for afterID, hasMore := uint64(0), true; hasMore; {
		view := s.mustRead(newInventoryRead(alice, afterID, 1000))
		listedCount, afterID, hasMore = listedCount+len(view.Items), view.Items[len(view.Items)-1].Id, view.HasMoreItems
		assertWithinLimit()
	}
	if listedCount != 3000*50 {
		t.Fatalf("listed %d items, expected %d", listedCount, 3000*50)
	}
}

func TestUnwrittenAccountsAreNeitherKeptNorStored(t *testing.T) {
	s := newTestShard(t, allSlots)
	s.checkpoint()
	rowCount := len(listRows(s.memory))
	for account := range uint64(5 * maxProbationCount) {
		s.mustRead(newInventoryRead(account+1, 0, 10))
	}
	s.checkpoint()
	if usage := s.Usage(); usage.AccountCount > maxProbationCount || len(listRows(s.memory)) != rowCount {
		t.Fatalf("usage %+v and %d rows, expected %d rows", usage, len(listRows(s.memory)), rowCount)
	}
}

func TestImportedAccountsAreEvictedOnceStored(t *testing.T) {
	s := newTestShard(t, allSlots)
	s.mustRun(newCheckout(alice, firstSession, 0))
	for index := range uint64(3 * maxProbationCount) {
		s.mustRun(newImport(bob+index, makeColumns(1, 0)))
		s.Trim()
	}
	s.checkpoint()
	for range 2 * maxProbationCount / baseTrimCount {
		s.Trim()
	}
	if usage := s.Usage(); usage.AccountCount != maxProbationCount+1 || s.MayNeedLoad(alice) {
		t.Fatalf("usage %+v, expected the player and the last %d imports", usage, maxProbationCount)
	}
}

func TestAccountsWithALeaseAreEvictedLast(t *testing.T) {
	const pairCount = 100
	s := newTestShard(t, allSlots)
	for index := range uint64(pairCount) {
		s.mustRun(newCheckout(bob+2*index, firstSession, 0))
		s.mint(bob+2*index+1, 0)
		s.mustRead(newInventoryRead(bob+2*index+1, 0, 10))
	}
	s.checkpoint()
	trimTo := func(limitBytes int64) (leasedCount int) {
		t.Helper()
		s.SetMemoryLimit(limitBytes)
		for range 4 * pairCount {
			s.Trim()
		}
		if usage := s.Usage(); usage.AccountCount >= 2*pairCount || usage.ResidentBytes > limitBytes+limitBytes/leasedExcessDivisor {
			t.Fatalf("usage %+v, expected evictions down to about %d resident bytes", usage, limitBytes)
		}
		for index := range uint64(pairCount) {
			if s.accounts.get(bob+2*index) != nil {
				leasedCount++
			}
		}
		if count := s.CountLeasedEvictions(); count != uint64(pairCount-leasedCount) {
			t.Errorf("%d evictions of accounts with a lease were counted, expected %d", count, pairCount-leasedCount)
		}
		return leasedCount
	}
	if leasedCount := trimTo(s.Usage().ResidentBytes * 95 / 100); leasedCount != pairCount {
		t.Errorf("%d accounts with a lease are resident, expected all %d", leasedCount, pairCount)
	}
	if leasedCount := trimTo(s.Usage().ResidentBytes / 4); leasedCount == pairCount {
		t.Error("no account with a lease was evicted at a quarter of the memory")
	}
}

func TestOnlyLiveLeasesUseTheLeasedMemoryLimit(t *testing.T) {
	const accountCount = 100
	s := newTestShard(t, allSlots)
	for index := range uint64(accountCount) {
		s.mustRun(newCheckout(bob+2*index, firstSession, 0))
		s.mint(bob+2*index+1, 0)
	}
	s.checkpoint()
	s.SetLeasedMemoryLimit(s.Usage().ResidentBytes)
	s.SetMemoryLimit(1)
	for _, expectedCount := range []int{accountCount, 0} {
		for range accountCount {
			s.Trim()
		}
		if usage := s.Usage(); usage.AccountCount != expectedCount || s.CountLeasedEvictions() != 0 {
			t.Fatalf("usage %+v after %d evictions of live leases, expected %d accounts and no such eviction", usage, s.CountLeasedEvictions(), expectedCount)
		}
		s.FenceSessions(testLocation, 1, 1)
		s.CompleteRevocation(testLocation)
	}
	s.checkpoint()
	if s.mustRun(newTransaction(makeMintMoney(bob, 1))); s.Usage().ColdDirtyBytes == 0 {
		t.Error("a deposit to an account with a revoked lease is not cold")
	}
}

func TestPreloadAvoidsTheReadOfAnAccount(t *testing.T) {
	s := newTestShard(t, allSlots)
	s.mint(alice, 0)
	s.checkpoint()
	counted := &countingRows{Memory: s.memory}
	s.Economy = openEconomy(t, counted, allSlots, 0)
	neededLoad := s.MayNeedLoad(alice)
	s.PreloadAccount(alice)
	counted.readCount = 0
	if view := s.mustRead(newInventoryRead(alice, 0, 10)); len(view.Items) != 1 || counted.readCount != 0 || !neededLoad || s.MayNeedLoad(alice) {
		t.Fatalf("%d items after %d reads, cold before: %t, expected 1 item from the preload", len(view.Items), counted.readCount, neededLoad)
	}
}

func TestConcurrentPreloadNeverRestoresAnOldBalance(t *testing.T) {
	const accountCount, roundCount = 8, 2000
	s := newTestShard(t, allSlots)
	s.SetMemoryLimit(1)
	var isStopped atomic.Bool
	var group sync.WaitGroup
	defer group.Wait()
	defer isStopped.Store(true)
	group.Go(func() {
		for index := uint64(0); !isStopped.Load(); index++ {
			s.PreloadAccount(1 + index%accountCount)
		}
	})
	for round := range uint64(roundCount * accountCount) {
		s.mustRun(newTransaction(makeMintMoney(1+round%accountCount, 1)))
		if s.Trim(); round%3 == 0 {
			s.checkpoint()
		}
	}
	for account := range uint64(accountCount) {
		if balance := s.getAccount(account + 1).getBalance(command.MarketCurrency); balance != roundCount {
			t.Errorf("account %d has balance %d, expected %d", account+1, balance, roundCount)
		}
	}
}

func TestSplitKeepsFencesAndCountsSupplyOnce(t *testing.T) {
	parent, ranges := newTestShard(t, allSlots), command.NewSlotMap(2).Ranges
	lastID := parent.mint(alice, 0)
	parent.mint(bob, 0)
	parent.mustRun(newCheckout(alice, firstSession, 0))
	parent.checkpoint()
	child := &testShard{t: t, memory: rows.NewMemory()}
	parent.memory.Scan(nil, nil, func(key, value []byte) bool { child.memory.Set(key, value); return true })
	child.memory.Commit()
	child.Economy = openEconomy(t, child.memory, ranges[1].Slots, 0)
	child.ResetTotals()
	parent.SetSlots(ranges[0].Slots)

	parent.mint(bob, 0)
	if id := child.mustRun(nameLease(newTransaction(makeMint(alice, 1, 0)), firstSession, alice, 1)); id != lastID+1 {
		t.Fatalf("the new shard assigned item ID %d, expected %d", id, lastID+1)
	}
	audited := newTotals()
	for _, s := range []*testShard{parent, child} {
		s.checkpoint()
		audited.addRows(t, s.memory, s.slots, func(uint64, Item) {})
	}
	if audited.assertBalanced(t); parent.Usage().AccountCount != 1 {
		t.Fatalf("the original shard has usage %+v, expected 1 account", parent.Usage())
	}
}

func TestUnknownFormatVersionIsReported(t *testing.T) {
	memory := rows.NewMemory()
	memory.Set(new(digestRow).AppendKey(nil), []byte{formatVersion + 1})
	memory.Commit()
	if _, err := Open(Config{Rows: memory, Slots: allSlots}); err == nil || !strings.Contains(err.Error(), "format version 2") {
		t.Fatalf("Open returned %v, expected an error that names format version 2", err)
	}
}

func TestTruncatedPlanIsRejected(t *testing.T) {
	s := newTestShard(t, allSlots)
	trade := newTransaction(makeMove(alice, s.mint(alice, 0), bob, 0), makeMintMoney(bob, 1))
	encoded := s.reserve(trade).plan.Append(nil)
	for length := range encoded {
		if err := s.RestorePlan(trade, encoded[:length], new(Plan)); err == nil {
			t.Fatalf("RestorePlan accepted the first %d of %d bytes", length, len(encoded))
		}
	}
}

func hasPointer(examined reflect.Type) bool {
	switch examined.Kind() {
	case reflect.Struct:
		return slices.ContainsFunc(reflect.VisibleFields(examined), func(field reflect.StructField) bool { return hasPointer(field.Type) })
	case reflect.Array:
		return hasPointer(examined.Elem())
	default:
		return examined.Kind() > reflect.Complex128
	}
}

func TestResidentAccountHasNoPointer(t *testing.T) {
	if hasPointer(reflect.TypeFor[accountState]()) {
		t.Fatal("accountState has a pointer, so the garbage collector would scan every resident account")
	}
}
