package economy

import (
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/command/effect"
)

func newItemRead(account, itemID uint64) *command.Command {
	return newRead(operation{Type: command.OperationReadItem, Account: account, Item: itemID})
}

func newContentsCheck(account, itemID, contentsVersion uint64) *command.Command {
	return newTransaction(operation{Type: command.OperationCheckItem, Account: account, Item: itemID, Target: contentsVersion})
}

func newSale(account, itemID uint64) *command.Command {
	sale := newActorCommand(command.TypePlaceOrder, account)
	sale.Order = command.Order{Commodity: testItemType, Side: meridianv1.Side_SIDE_SELL, Price: 1, Quantity: 1, Item: itemID}
	return sale
}

func (s *testShard) assertContentsVersion(expected, account, itemID uint64) {
	s.t.Helper()
	if item := s.mustRead(newItemRead(account, itemID)).Items[0]; item.ContentsVersion != expected {
		s.t.Fatalf("item {%v}, expected contents_version %d", item, expected)
	}
}

func TestContentsVersionCountsTransactions(t *testing.T) {
	s := newTestShard(t, allSlots)
	box := s.mint(alice, 0)
	crate := s.mint(alice, box)
	ore := s.mint(alice, crate)
	s.mustRun(newTransaction(makeBurn(alice, ore, 1), makeMint(alice, 1, crate), makeMint(alice, 1, box)))
	s.assertContentsVersion(4, alice, box)
	s.mustRun(newTransaction(makeMove(alice, crate, alice, 0)))
	s.assertContentsVersion(5, alice, box)
	s.assertContentsVersion(3, alice, crate)

	sale := newSale(alice, ore)
	for _, quantityTaken := range []int64{0, 1} {
		s.Commit(sale, s.assertVerdict(VerdictYes, sale), nil, &command.BookOutcome{QuantityTaken: quantityTaken}, new(effect.List))
		s.assertContentsVersion(3+uint64(quantityTaken), alice, crate)
	}

	s.mustRun(newTransaction(makeBurn(alice, ore, 1), makeMove(alice, crate, bob, 0)))
	s.assertContentsVersion(1, bob, crate)
	s.mustRun(newTransaction(makeMove(bob, crate, alice, 0)))
	s.assertContentsVersion(1, alice, crate)
}

func TestContentsHoldsBlockOnlyWhatConflicts(t *testing.T) {
	s := newTestShard(t, allSlots)
	box, otherBox := s.mint(alice, 0), s.mint(alice, 0)
	crate := s.mint(alice, box)
	ore, gas := s.mint(alice, crate), s.mint(alice, crate)
	check, burn, mint := newContentsCheck(alice, box, 4), newTransaction(makeBurn(alice, ore, 1)), newTransaction(makeMint(alice, 1, crate))
	for name, test := range map[string]struct {
		first, second *command.Command
		expected      Verdict
	}{
		"a check and a burn":             {check, burn, VerdictWait},
		"a check and a mint":             {check, mint, VerdictWait},
		"a check and a sale":             {check, newSale(alice, ore), VerdictWait},
		"a read and a burn":              {newItemRead(alice, box), burn, VerdictWait},
		"two checks":                     {check, check, VerdictYes},
		"two changes":                    {burn, newTransaction(makeBurn(alice, gas, 1)), VerdictYes},
		"a check and a change elsewhere": {check, newTransaction(makeMint(alice, 1, otherBox)), VerdictYes},
	} {
		for _, pair := range [][2]*command.Command{{test.first, test.second}, {test.second, test.first}} {
			// The holds must survive a checkpoint.
			voted := reservation{s, pair[0], new(Plan)}
			if err := s.RestorePlan(pair[0], s.assertVerdict(VerdictYes, pair[0]).Append(nil), voted.plan); err != nil {
				t.Fatal(err)
			}
			s.Reserve(voted.command, voted.plan)
			if verdict, err := s.Evaluate(pair[1], new(Plan)); verdict != test.expected {
				t.Errorf("%s: verdict %d (%v), expected %d", name, verdict, err, test.expected)
			}
			voted.abort()
		}
	}
}

func TestContainerWaitsForDepartureOfItemThatCameBack(t *testing.T) {
	ranges := command.NewSlotMap(2).Ranges
	bobsShard, alicesShard := newTestShard(t, ranges[0].Slots), newTestShard(t, ranges[1].Slots)
	box := alicesShard.mint(alice, 0)
	ore := alicesShard.mint(alice, box)
	gift, refund := newTransaction(makeMove(alice, ore, bob, 0)), newTransaction(makeMove(bob, ore, alice, 0))
	departure := alicesShard.reserve(gift)
	bobsShard.reserve(gift).commit(departure)
	alicesShard.reserve(refund).commit(bobsShard.reserve(refund))
	alicesShard.assertVerdict(VerdictWait, newTransaction(makeBurn(alice, box, 0)))
	departure.commit()
	alicesShard.assertContentsVersion(3, alice, box)
}

func TestContentsOfCheckedOutContainerAreCheckedOut(t *testing.T) {
	s := newTestShard(t, allSlots)
	ship, crate := s.mint(alice, 0), s.mint(alice, 0)
	ore := s.mint(alice, crate)
	s.mustRun(newCheckout(alice, firstSession, 0, ship))
	burn := newTransaction(makeBurn(alice, ore, 1))
	moveCrate := func(containerID uint64) {
		voted := s.reserve(nameLease(newTransaction(makeMove(alice, crate, alice, containerID)), firstSession, alice, 1))
		s.assertVerdict(VerdictWait, burn)
		s.assertVerdict(VerdictWait, newItemRead(alice, ore))
		voted.commit()
	}
	moveCrate(ship)
	for _, c := range []*command.Command{
		burn, newSale(alice, ore), newTransaction(makeMint(alice, 1, ore)), newTransaction(makeSplit(alice, ore, 1, bob)),
		newTransaction(makeMove(alice, crate, alice, 0)), newTransaction(makeMove(bob, s.mint(bob, 0), alice, crate)),
	} {
		s.assertCode(meridianv1.Code_CODE_ITEM_CHECKED_OUT, c)
	}
	moveCrate(0)
	s.mustRun(burn)
}

func TestVersion2EntriesKeepTheirContainerRules(t *testing.T) {
	s := newTestShard(t, allSlots)
	s.SetEntryVersion(command.EntryVersion2)
	ship, ore := s.mint(alice, 0), s.mint(alice, 0)
	s.mustRun(newCheckout(alice, firstSession, 0, ship))
	s.mustRun(nameLease(newTransaction(makeMove(alice, ore, alice, ship)), firstSession, alice, 1))
	burn, read := newTransaction(makeBurn(alice, ore, 1)), newItemRead(alice, ore)
	s.mustRun(burn)
	var result meridianv1.ReadResult
	s.CollectViews(read, s.assertVerdict(VerdictYes, read), nil, &result)
	if item := result.Accounts[0].Items[0]; item.CheckedOut || item.ContentsVersion != 0 {
		t.Fatalf("a logged read of version 2 has the item {%v}, expected neither checked_out nor contents_version", item)
	}

	// The state that they left obeys the current rules.
	s.SetEntryVersion(command.EntryVersion3)
	s.assertCode(meridianv1.Code_CODE_ITEM_CHECKED_OUT, burn)
	s.mustRun(newContentsCheck(alice, ship, 1))
	s.mustRun(nameLease(burn, firstSession, alice, 1))
	s.assertCode(meridianv1.Code_CODE_PRECONDITION_FAILED, newContentsCheck(alice, ship, 1))
}
