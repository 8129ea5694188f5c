package economy

import (
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

func TestEscrowAdmitsExactlyTheCoveredDebits(t *testing.T) {
	s := newTestShard(t, allSlots)
	s.mustRun(newTransaction(makeMintMoney(alice, 50)))
	debit := newTransaction(makePayment(alice, bob, 1))
	var voted []reservation
	for range 50 {
		voted = append(voted, s.reserve(debit))
	}
	s.assertVerdict(VerdictWait, debit)
	s.assertVerdict(VerdictNo, newTransaction(makePayment(alice, bob, 51)))
	for _, decided := range voted {
		decided.commit()
	}
	s.assertCode(meridianv1.Code_CODE_INSUFFICIENT_FUNDS, debit)
	credit := s.reserve(newTransaction(makeMintMoney(alice, 1)))
	s.assertVerdict(VerdictWait, debit)
	if credit.abort(); s.HasReservations(alice) || s.HasReservations(bob) {
		t.Fatal("an account has reservations after the last release")
	}
}

// TestReservationsBlockOnlyWhatConflicts reserves one command and evaluates another.
func TestReservationsBlockOnlyWhatConflicts(t *testing.T) {
	s := newTestShard(t, allSlots)
	ship, crate := s.mint(alice, 0), s.mint(alice, 0)
	hold := s.mint(alice, ship)
	cargo, bobsItem := s.mint(alice, hold), s.mint(bob, 0)
	s.mustRun(newTransaction(makeMintMoney(alice, 100)))
	s.mustRun(newCheckout(alice, firstSession, 0, crate))
	use := func(used operation) *command.Command { return nameLease(newTransaction(used), firstSession, alice, 1) }
	deposit, gift := newTransaction(makeMintMoney(alice, 1)), newTransaction(makeMove(bob, bobsItem, alice, 0))
	readWallets := newRead(operation{Type: command.OperationReadWallets, Account: alice})
	sale := newActorCommand(command.TypePlaceOrder, alice)
	sale.Order = command.Order{Commodity: testItemType, Side: meridianv1.Side_SIDE_SELL, Price: 1, Quantity: 1, Item: cargo}
	checkCargo := use(operation{Type: command.OperationCheckItem, Account: alice, Item: cargo, Amount: 10})

	for name, test := range map[string]struct {
		reserved, evaluated *command.Command
		expected            Verdict
	}{
		"the same item":                      {use(makeMove(alice, cargo, bob, 0)), use(makeBurn(alice, cargo, 1)), VerdictWait},
		"another item":                       {use(makeMove(alice, cargo, bob, 0)), use(makeBurn(alice, crate, 0)), VerdictYes},
		"a container whose contents leave":   {use(makeBurn(alice, cargo, 0)), use(makeBurn(alice, hold, 0)), VerdictWait},
		"contents of a departing container":  {use(makeMove(alice, ship, bob, 0)), use(makeBurn(alice, cargo, 1)), VerdictWait},
		"an ancestor of a destination":       {use(makeMint(alice, 1, cargo)), use(makeMove(alice, ship, alice, crate)), VerdictWait},
		"the same destination":               {use(makeMint(alice, 1, cargo)), use(makeMint(alice, 1, cargo)), VerdictYes},
		"two containers into each other":     {use(makeMove(alice, ship, alice, crate)), use(makeMove(alice, crate, alice, ship)), VerdictWait},
		"an item under a precondition":       {checkCargo, use(makeSplit(alice, cargo, 9, alice)), VerdictWait},
		"an item that may be incoming":       {gift, use(makeBurn(alice, bobsItem, 0)), VerdictWait},
		"a debit that proceeds may cover":    {sale, use(makePayment(alice, bob, 1<<40)), VerdictWait},
		"a deposit during a read":            {readWallets, deposit, VerdictWait},
		"a read during a read":               {readWallets, readWallets, VerdictYes},
		"a wallet read during a deposit":     {deposit, readWallets, VerdictWait},
		"a wallet read during a gift":        {gift, readWallets, VerdictYes},
		"a handoff during the old epoch":     {use(makeMintMoney(alice, 1)), newCheckout(alice, firstSession, 1, crate), VerdictWait},
		"a handoff during a deposit":         {deposit, newCheckout(alice, firstSession, 1), VerdictYes},
		"a handoff of all items with a gift": {gift, newCheckout(alice, firstSession, 1), VerdictWait},
		"a handoff of one item with a gift":  {gift, newCheckout(alice, firstSession, 1, crate), VerdictYes},
	} {
		voted := s.reserve(test.reserved)
		if verdict, err := s.Evaluate(test.evaluated, new(Plan)); verdict != test.expected {
			t.Errorf("%s: verdict %d (%v), expected %d", name, verdict, err, test.expected)
		}
		voted.abort()
	}
}

func TestItemComesBackBeforeItsDepartureIsApplied(t *testing.T) {
	for name, returnsContainer := range map[string]bool{"the emptied container": true, "its contents": false} {
		t.Run(name, func(t *testing.T) {
			ranges := command.NewSlotMap(2).Ranges
			bobsShard, alicesShard := newTestShard(t, ranges[0].Slots), newTestShard(t, ranges[1].Slots)
			ship := alicesShard.mint(alice, 0)
			returnedID := alicesShard.mint(alice, ship)
			sale := newTransaction(makeMove(alice, ship, bob, 0))
			departure := alicesShard.reserve(sale)
			bobsShard.reserve(sale).commit(departure)

			refund := newTransaction(makeMove(bob, returnedID, alice, 0))
			if returnsContainer {
				refund, returnedID = newTransaction(makeMove(bob, returnedID, bob, 0), makeMove(bob, ship, alice, 0)), ship
			}
			sending := bobsShard.reserve(refund)
			alicesShard.reserve(refund).commit(sending)
			sending.commit()
			alicesShard.assertVerdict(VerdictWait, newTransaction(makeBurn(alice, returnedID, 0)))
			alicesShard.assertVerdict(VerdictWait, newInventoryRead(alice, 0, 10))
			assertStoredItemCount(t, alicesShard, 3)

			departure.commit()
			view := alicesShard.mustRead(newInventoryRead(alice, 0, 10))
			if view.ItemCount != 1 || len(view.Items) != 1 || view.Items[0].Id != returnedID || view.Items[0].Version != 3 {
				t.Fatalf("inventory %v, expected only item %d at version 3", view, returnedID)
			}
			assertStoredItemCount(t, alicesShard, 1)
			alicesShard.mustRun(newTransaction(makeBurn(alice, returnedID, 0)))
		})
	}
}

func assertStoredItemCount(t *testing.T, s *testShard, expectedCount int) {
	t.Helper()
	s.checkpoint()
	itemCount := 0
	if err := ScanRows(s.memory, s.slots, Visitor{Item: func(uint64, Item) { itemCount++ }}); err != nil || itemCount != expectedCount {
		t.Fatalf("ScanRows reported %d items (error %v), expected %d", itemCount, err, expectedCount)
	}
}
