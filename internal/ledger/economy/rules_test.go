package economy

import (
	"math"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

func TestContainerRules(t *testing.T) {
	s := newTestShard(t, allSlots)
	chain := []uint64{s.mint(alice, 0)}
	for len(chain) < command.MaxContainerDepth {
		chain = append(chain, s.mint(alice, chain[len(chain)-1]))
	}
	root, leaf, bobsContainer := chain[0], chain[len(chain)-1], s.mint(bob, 0)
	merge := operation{Type: command.OperationMergeItems, Account: alice, Item: leaf, Key: root}
	for name, test := range map[string]struct {
		operations []operation
		expected   meridianv1.Code
	}{
		"move into a descendant":         {[]operation{makeMove(alice, root, alice, leaf)}, meridianv1.Code_CODE_CONTAINER_CYCLE},
		"mint below the last level":      {[]operation{makeMint(alice, 1, leaf)}, meridianv1.Code_CODE_DEPTH_EXCEEDED},
		"send below the last level":      {[]operation{makeMove(alice, root, bob, bobsContainer)}, meridianv1.Code_CODE_DEPTH_EXCEEDED},
		"burn a container":               {[]operation{makeBurn(alice, root, 0)}, meridianv1.Code_CODE_CONTAINER_NOT_EMPTY},
		"merge a container":              {[]operation{merge}, meridianv1.Code_CODE_CONTAINER_NOT_EMPTY},
		"burn what was sent":             {[]operation{makeMove(alice, root, bob, 0), makeBurn(alice, leaf, 1)}, meridianv1.Code_CODE_ITEM_NOT_OWNED},
		"burn what was received":         {[]operation{makeMove(alice, root, bob, 0), makeBurn(bob, leaf, 1)}, meridianv1.Code_CODE_ITEM_NOT_OWNED},
		"mint into a burned item":        {[]operation{makeBurn(alice, leaf, 0), makeMint(alice, 1, leaf)}, meridianv1.Code_CODE_ITEM_NOT_OWNED},
		"burn 6 and 6 of 10":             {[]operation{makeBurn(alice, leaf, 6), makeBurn(alice, leaf, 6)}, meridianv1.Code_CODE_INSUFFICIENT_QUANTITY},
		"split off the whole stack":      {[]operation{makeSplit(alice, leaf, 10, bob)}, meridianv1.Code_CODE_INSUFFICIENT_QUANTITY},
		"name an ID that has bit 63 set": {[]operation{makeMove(alice, leaf, bob, 0), makeBurn(bob, placeholderBit, 0)}, meridianv1.Code_CODE_ITEM_NOT_OWNED},
	} {
		if code := s.run(newTransaction(test.operations...)); code != test.expected {
			t.Errorf("%s: %v, expected %v", name, code, test.expected)
		}
	}
	if view := s.mustRead(newInventoryRead(alice, 0, 100)); view.ItemCount != command.MaxContainerDepth || view.Version != command.MaxContainerDepth {
		t.Fatalf("the rejections changed the account: %v", view)
	}
	if nextID := s.mint(alice, 0); nextID != leaf+1 {
		t.Fatalf("the next item ID is %d, expected %d: a rejection assigned one", nextID, leaf+1)
	}
}

func TestWalletIsCheckedOnItsNetChange(t *testing.T) {
	s := newTestShard(t, allSlots)
	mint, payment := makeMintMoney(alice, math.MaxInt64), makePayment(alice, bob, math.MaxInt64)
	s.assertCode(meridianv1.Code_CODE_OVERFLOW, newTransaction(mint, mint, makeMintMoney(alice, 3)))
	s.assertCode(meridianv1.Code_CODE_INSUFFICIENT_FUNDS, newTransaction(payment, payment, makePayment(alice, bob, 2)))
	s.mustRun(newTransaction(payment, mint, mint))
	s.assertCode(meridianv1.Code_CODE_OVERFLOW, newTransaction(makePayment(alice, bob, 1)))
}

func TestItemCountLimits(t *testing.T) {
	s := newTestShard(t, allSlots)
	container := s.mustRun(newImport(alice, makeColumns(command.MaxTransactionItemCount, 1)))
	single := s.mint(bob, 0)
	s.assertCode(meridianv1.Code_CODE_CAPACITY_EXCEEDED, newTransaction(makeMove(alice, container, bob, 0), makeSplit(bob, single, 1, alice)))
	s.mustRun(newTransaction(makeMove(alice, container, bob, 0)))
	s.mint(bob, container)
	s.assertCode(meridianv1.Code_CODE_CAPACITY_EXCEEDED, newTransaction(makeMove(bob, container, bob, single)))

	container = s.mustRun(newImport(alice, makeColumns(command.MaxLeaseItemCount, 1)))
	single = s.mint(alice, 0)
	s.assertCode(meridianv1.Code_CODE_CAPACITY_EXCEEDED, newCheckout(alice, firstSession, 0))
	s.mustRun(newCheckout(alice, firstSession, 0, container, container+1))
	extension := nameLease(newActorCommand(command.TypeExtendLease, alice), firstSession, alice, 1)
	extension.IDs = []uint64{container + 2}
	s.mustRun(extension)
	extension.IDs = []uint64{single}
	s.assertCode(meridianv1.Code_CODE_CAPACITY_EXCEEDED, extension)
}

func TestSettlementDeliversWhatFitsAndKeepsTheRestVisible(t *testing.T) {
	s := newTestShard(t, allSlots)
	s.mustRun(newTransaction(makeMintMoney(alice, math.MaxInt64-15)))
	payable := operation{Type: command.OperationSettle, Account: alice, Asset: testItemType, Amount: 10}
	settlement := newSettlement(payable, payable)
	debit := s.reserve(newTransaction(makePayment(alice, bob, 1)))
	s.assertVerdict(VerdictWait, settlement)
	debit.abort()

	voted := s.reserve(settlement)
	if accepted := AcceptedMoney(settlement, new(Plan), [][]byte{voted.plan.AppendVote(nil)}, nil); accepted[0] != 10 || accepted[1] != 5 {
		t.Fatalf("accepted %v, expected 10 and 5", accepted)
	}
	s.assertVerdict(VerdictWait, debit.command)
	voted.commit()
	readOrders := newRead(operation{Type: command.OperationReadOrders, Account: alice})
	if orders := s.mustRead(readOrders).Orders; len(orders) != 1 || orders[0].OrderId != 0 {
		t.Fatalf("orders %v, expected the marker of the remaining payable", orders)
	}
	s.mustRun(newSettlement(operation{Type: command.OperationCloseOrder, Account: alice, Asset: testItemType, Amount: 1}))
	if orders := s.mustRead(readOrders).Orders; len(orders) != 0 {
		t.Fatalf("orders %v, expected none", orders)
	}
}

func TestReadWaitsForWalletChangesThatCancelOut(t *testing.T) {
	s := newTestShard(t, allSlots)
	readWallets := newRead(operation{Type: command.OperationReadWallets, Account: alice})
	voted := s.reserve(newTransaction(makeMintMoney(alice, 33), makePayment(alice, bob, 33)))
	if s.TryRead(readWallets, new(meridianv1.ReadResult)) {
		t.Fatal("the read overtook a transaction that another shard may have committed")
	}
	voted.commit()
	s.mustRead(readWallets)
}

func TestSupersededLeaseIsFenced(t *testing.T) {
	s := newTestShard(t, allSlots)
	otherSession := command.Session{Location: testLocation + 1, Incarnation: 1}
	s.FenceSessions(otherSession.Location, 1, 0)
	item := s.mint(alice, 0)
	s.mustRun(newCheckout(alice, firstSession, 0, item))
	s.assertCode(meridianv1.Code_CODE_ITEM_CHECKED_OUT, newTransaction(makeMove(alice, item, bob, 0)))
	s.assertCode(meridianv1.Code_CODE_ITEM_CHECKED_OUT, newTransaction(makeMint(alice, 1, item)))
	s.assertCode(meridianv1.Code_CODE_LEASE_HELD, newCheckout(alice, otherSession, 0))
	s.mustRun(newCheckout(alice, otherSession, 1))
	s.mustRun(newCheckout(alice, firstSession, 2, s.mint(alice, 0)))

	for _, delayed := range []*command.Command{
		newTransaction(makeMint(alice, 1, 0)), newTransaction(makePayment(alice, bob, 1)), newActorCommand(command.TypeReturn, alice),
	} {
		s.assertCode(meridianv1.Code_CODE_STALE_LEASE, nameLease(delayed, firstSession, alice, 1))
		s.assertCode(meridianv1.Code_CODE_STALE_LEASE, nameLease(delayed, otherSession, alice, 3))
	}
	s.assertCode(meridianv1.Code_CODE_LEASE_HELD, newCheckout(alice, otherSession, 1))
	s.mustRun(newTransaction(makeMove(alice, item, bob, 0)))
}

func TestRevocationDrainsVotedPlans(t *testing.T) {
	readStatus := newRead(operation{Type: command.OperationReadStatus, Account: alice})
	loot := nameLease(newTransaction(makeMint(alice, 1, 0)), firstSession, alice, 1)
	nextSession := command.Session{Location: testLocation, Incarnation: 2}
	for name, dependent := range map[string]*command.Command{"write": loot, "read": readStatus} {
		t.Run(name, func(t *testing.T) {
			s := newTestShard(t, allSlots)
			s.mustRun(newCheckout(alice, firstSession, 0))
			s.assertCode(meridianv1.Code_CODE_UNAVAILABLE, newCheckout(bob, nextSession, 0))
			voted := s.reserve(dependent)
			s.FenceSessions(testLocation, 2, 1)
			if revoked := s.CompleteRevocation(testLocation); revoked != 0 || s.TryRead(readStatus, new(meridianv1.ReadResult)) {
				t.Fatalf("revoked %d or read the lease while a plan depends on it", revoked)
			}
			for _, c := range []*command.Command{loot, readStatus, newCheckout(bob, firstSession, 0)} {
				s.assertCode(meridianv1.Code_CODE_UNAVAILABLE, c)
			}
			voted.abort()
			if revoked := s.CompleteRevocation(testLocation); revoked != 1 || s.IsDraining(testLocation) {
				t.Fatalf("revoked %d, expected 1", revoked)
			}
			s.assertCode(meridianv1.Code_CODE_STALE_LEASE, loot)
			s.assertCode(meridianv1.Code_CODE_UNAVAILABLE, newCheckout(bob, firstSession, 0))
			if s.DecidesCheckout(firstSession, bob) {
				t.Fatal("the shard decides a checkout under a revoked session, expected the location's shard to refuse it")
			}
			s.mustRun(newCheckout(alice, nextSession, 0))
		})
	}
}
