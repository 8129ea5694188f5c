package acceptance

import (
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

func testDelayedCommitUnderOldEpoch(s *scenario) {
	player, other := s.createAccount(100), s.createAccount(0)
	itemID, oldSession, newSession := s.mintItem(player, 1, 0), s.openSession(), s.openSession()
	stale := s.checkOut(oldSession, player)
	current := s.checkOut(newSession, stale)
	for _, request := range []*meridianv1.Request{
		newMove(stale, itemID, getTopLevel(other)),
		client.NewLoot(stale, client.Stack{Type: s.commodity, Quantity: 1}).Request(),
		newTransaction(stale).MintMoney(other.Account, currency, 1).Request(),
		newPayment(stale, other, 10),
		s.newBid(stale, 1, 1),
		client.NewReturn(stale, itemID),
		client.NewRelease(stale),
		client.NewExtendLease(stale, itemID),
	} {
		if failure := s.expectCode(oldSession, request, meridianv1.Code_CODE_STALE_LEASE).Error; failure.CurrentEpoch != current.Epoch || failure.Account != player.Account {
			s.Errorf("error %v, expected account %d and current epoch %d", failure, player.Account, current.Epoch)
		}
	}
	// The stale lease is not the actor's, and its account is only credited.
	gift := newTransaction(s.checkOut(oldSession, other)).AddParty(stale).MintMoney(player.Account, currency, 1)
	s.expectCode(oldSession, gift.Request(), meridianv1.Code_CODE_STALE_LEASE)

	_, err := s.instance.OpenSession(s.Context(), client.SessionOptions{Location: oldSession.ID().Location})
	s.requireNoError(err)
	renewal := &meridianv1.Request{Body: &meridianv1.Request_RenewSession{RenewSession: &meridianv1.RenewSession{Session: oldSession.ID()}}}
	s.expectCode(s.instance, renewal, meridianv1.Code_CODE_SESSION_REVOKED)
	s.expectCode(oldSession, client.NewCheckout(other.Account, &meridianv1.Checkout{AllItems: true}), meridianv1.Code_CODE_SESSION_REVOKED)
	s.expectHoldings(player, 100, 1)
	s.expectHoldings(other, 0, 0)
	s.commit(newSession, newMove(current, itemID, getTopLevel(other)))
}

func testRequestFromFirstVisit(s *scenario) {
	player, corporation := s.createAccount(0), s.createAccount(0)
	home, away := s.openSession(), s.openSession()
	firstVisit := s.checkOut(home, player)
	secondVisit := s.checkOut(home, s.checkOut(away, firstVisit))
	s.expectCode(home, s.newLoot(firstVisit, corporation), meridianv1.Code_CODE_STALE_LEASE)
	delayedJump := client.NewCheckout(player.Account, &meridianv1.Checkout{AllItems: true, ReplaceEpoch: firstVisit.Epoch})
	s.expectCode(away, delayedJump, meridianv1.Code_CODE_LEASE_HELD)
	s.commit(home, s.newLoot(secondVisit, corporation))
	s.expectHoldings(player, 0, 1)
}

func testLeaseOfAnotherInstance(s *scenario) {
	victim, thief := s.createAccount(100), s.createAccount(0)
	holder, other := s.openSession(), s.openSession()
	leasedVictim, leasedThief := s.checkOut(holder, victim), s.checkOut(other, thief)
	s.expectCode(other, newPayment(leasedVictim, thief, 10), meridianv1.Code_CODE_STALE_LEASE)
	s.expectCode(other, newTransaction(leasedThief).Pay(victim.Account, thief.Account, currency, 10).Request(), meridianv1.Code_CODE_PERMISSION_DENIED)
	s.expectCode(s.instance, newPayment(victim, thief, 10), meridianv1.Code_CODE_PERMISSION_DENIED)
	s.expectHoldings(victim, 100, 0)
}

func testSupportMovesCheckedOutItem(s *scenario) {
	player, buyer, supportTarget := s.createAccount(0), s.createAccount(0), s.createAccount(0)
	session, leased := s.openSession(), player
	for range raceRoundCount {
		itemID := s.mintItem(player, 1, 0)
		leased = s.checkOut(session, leased)
		s.expectCode(s.service, newMove(player, itemID, getTopLevel(supportTarget)), meridianv1.Code_CODE_ITEM_CHECKED_OUT)
		s.expectCommittedCount(1,
			&attempt{sender: s.service, request: newMove(player, itemID, getTopLevel(supportTarget))},
			&attempt{sender: session, request: newMove(leased, itemID, getTopLevel(buyer))})
	}
	s.expectHoldings(buyer, 0, raceRoundCount)
	s.expectHoldings(supportTarget, 0, 0)
}

func testLeaseHolderDies(s *scenario) {
	player, corporation := s.createAccount(0), s.createAccount(0)
	s.mintItem(player, 1, 0)
	dying := s.dialLedger("instance", client.Options{})
	session, err := dying.OpenSession(s.Context(), client.SessionOptions{Location: corporation.Account, Timeout: 2 * time.Second})
	s.requireNoError(err)
	lost := s.checkOut(session, player)
	dying.Close()

	successor := s.openSession()
	var lease *meridianv1.Lease
	s.waitUntil(func() error {
		if lease, err = successor.Checkout(s.Context(), player.Account, &meridianv1.Checkout{AllItems: true}); client.GetCode(err) != meridianv1.Code_CODE_LEASE_HELD {
			s.requireNoError(err)
		}
		return err
	})
	s.commit(successor, s.newLoot(client.NewParty(lease), corporation))
	late := s.newLoot(lost, corporation)
	late.GetAction().Session = session.ID()
	s.expectCode(s.instance, late, meridianv1.Code_CODE_STALE_LEASE)
	s.expectHoldings(player, 0, 2)
}

func testLeaseSupersededWhileQueued(s *scenario) {
	const lootCount = 100
	player, corporation := s.createAccount(0), s.createAccount(0)
	oldSession, newSession := s.openSession(), s.openSession()
	leased := s.checkOut(oldSession, player)
	var attempts []*attempt
	for range lootCount + 1 {
		attempts = append(attempts, &attempt{sender: oldSession, request: s.newLoot(leased, corporation)})
	}
	takeover := attempts[lootCount/2]
	takeover.sender, takeover.request = newSession, client.NewCheckout(player.Account, &meridianv1.Checkout{AllItems: true, ReplaceEpoch: leased.Epoch})
	committedLootCount := int64(s.startAttempts(100*time.Microsecond, attempts...)() - 1)
	for _, loot := range attempts {
		if isCommitted := loot.getCode() == codeOK; isCommitted && loot.response.Timestamp > takeover.response.Timestamp || takeover.getCode() != codeOK {
			s.Fatalf("loot %v, expected it before the takeover %v", loot.response, takeover.response)
		} else if !isCommitted && loot.getCode() != meridianv1.Code_CODE_STALE_LEASE {
			s.Fatalf("loot %v, expected CODE_STALE_LEASE", loot.response)
		}
	}
	s.expectHoldings(player, 0, committedLootCount)
	s.expectHoldings(corporation, committedLootCount, 0)
}
