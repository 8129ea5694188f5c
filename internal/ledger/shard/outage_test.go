package shard

import (
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// runWithout lets a second pass on the other shards, which exchange no packet with lost.
func (c *testCluster) runWithout(lost command.ShardID) {
	healthy := map[command.ShardID][]command.ShardID{1: {2, 3}, 2: {1, 3}, 3: {1, 2}}[lost]
	for range 20 {
		for _, id := range healthy {
			c.deliverAmong(healthy...)
			c.tick(id, 50)
		}
	}
	c.deliverAmong(healthy...)
}

func TestReadThatWasHandedToLostShardIsCancelled(t *testing.T) {
	for name, usesBook := range map[string]bool{"accounts": false, "book": true} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			player := c.newAccount(1, 10)
			request := newRead(player, c.newAccount(2, 0))
			if usesBook {
				request = newRead(player)
				request.GetRead().Book = &meridianv1.BookQuery{Commodity: c.findCommodity(2), Depth: 1}
			}
			read := c.submit(request)
			c.runWithout(2)
			c.requireCode(read, meridianv1.Code_CODE_UNAVAILABLE)
			c.requireCode(c.submit(c.newTransaction(player, mintMoney(player, 1))), meridianv1.Code_CODE_OK)
			if c.deliverAmong(); c.earlyResponses[read] != nil {
				t.Fatalf("response %v from the deciding shard, expected none: the player's view is outdated", c.earlyResponses[read])
			}
		})
	}
}

func TestParticipantGivesUpReadOfLostCoordinator(t *testing.T) {
	c := newTestCluster(t)
	player, other := c.newAccount(2, 10), c.newAccount(3, 0)
	read := c.submit(newRead(c.newAccount(1, 0), player, other))
	c.deliver(1, 2, 1, 3, 1, 2)
	c.runWithout(1)
	c.requireCode(c.submit(c.newTransaction(player, mintMoney(player, 1))), meridianv1.Code_CODE_OK)
	c.requireCode(c.submit(c.newTransaction(other, mintMoney(other, 1))), meridianv1.Code_CODE_OK)
	c.deliverAmong()
	c.requireCode(read, meridianv1.Code_CODE_UNAVAILABLE)
}

// The coordinator has every vote before it learns that shard 2 no longer holds its view.
func TestReadIsNotAnsweredWithViewThatParticipantGaveUp(t *testing.T) {
	c := newTestCluster(t)
	player, other := c.newAccount(2, 10), c.newAccount(3, 0)
	read := c.submit(newRead(c.newAccount(1, 0), player, other))
	c.deliver(1, 2, 1, 3, 1, 2, 1)
	for range 20 {
		c.tick(2, 50)
	}
	c.requireCode(c.submit(c.newTransaction(player, mintMoney(player, 1))), meridianv1.Code_CODE_OK)
	c.requireCode(c.submit(c.newTransaction(other, mintMoney(other, 1))), meridianv1.Code_CODE_OK)
	c.deliver(1, 3, 1, 3, 1)
	c.requirePending(read)
	c.deliverAmong()
	c.requireCode(read, meridianv1.Code_CODE_UNAVAILABLE)
}

func TestUndecidedActionDelaysTheRevocationOfItsOwnLeaseOnly(t *testing.T) {
	i := newTestInstance(t)
	bystanders := []uint64{i.newAccount(1, 0), i.newAccount(1, 0), i.newAccount(1, 0)}
	itemID := i.mintItem(bystanders[2], 1, 1)
	for _, bystander := range bystanders {
		i.execute(i.newCheckout(bystander, i.session, 0))
	}
	i.submit(withLease(i.newTransaction(i.player, pay(i.player, i.other, 1)), i.session, 1))
	open := i.submit(acceptPartialFence(i.newOpenSession(i.session.Location)))
	i.runWithout(2)
	replacement := i.requireCode(open, meridianv1.Code_CODE_OK).Session.Session
	i.shards[1].restart()
	i.requireCode(i.submit(i.newCheckout(bystanders[0], replacement, 0)), meridianv1.Code_CODE_OK)
	if status := i.requireCode(i.submit(newRead(bystanders[1])), meridianv1.Code_CODE_OK).Read.Accounts[0].Status; status.Session != nil {
		t.Fatalf("status %v, expected no lease", status)
	}
	i.requireCode(i.submit(i.newTransaction(bystanders[2], moveItem(bystanders[2], bystanders[1], itemID))), meridianv1.Code_CODE_OK)
	i.requireCode(i.submit(i.newCheckout(i.player, replacement, 0)), meridianv1.Code_CODE_UNAVAILABLE)
	i.deliverAmong()
	i.requireBalance(i.other, 1)
	i.execute(i.newCheckout(i.player, replacement, 0))
}

// The second incarnation keeps the slot of its payer, in which the first one has been revoked before.
func TestLaterPartialRevocationRestoresNoLease(t *testing.T) {
	i := newTestInstance(t)
	first := i.session
	i.submit(withLease(i.newTransaction(i.player, pay(i.player, i.other, 1)), first, 1))
	open := i.submit(acceptPartialFence(i.newOpenSession(first.Location)))
	i.runWithout(2)
	second, payer := i.requireCode(open, meridianv1.Code_CODE_OK).Session.Session, i.newAccount(1, 0)
	i.requireCode(i.submit(i.newCheckout(payer, second, 0)), meridianv1.Code_CODE_OK)
	order := &meridianv1.CancelOrders{Commodity: i.findCommodity(3), All: true}
	i.submit(withLease(i.newAction(payer, &meridianv1.Action{Body: &meridianv1.Action_CancelOrders{CancelOrders: order}}), second, 1))
	i.submit(i.newOpenSession(first.Location))
	i.deliver(3, 1)
	i.tick(1, 50)
	neighbor := findAccountInSlotOf(payer)
	isRevoked := func(session *meridianv1.Session) bool {
		return !i.shards[1].economy.DecidesCheckout(command.Session{Location: session.Location, Incarnation: session.Incarnation}, neighbor)
	}
	if !isRevoked(first) || isRevoked(second) {
		t.Fatalf("revocations %t and %t in the payer's slot, expected only that of the first incarnation", isRevoked(first), isRevoked(second))
	}
	i.requireCode(i.submit(i.newCheckout(neighbor, second, 0)), meridianv1.Code_CODE_UNAVAILABLE)
	if i.runWithout(2); !isRevoked(second) {
		t.Fatal("the second incarnation is not revoked in the payer's slot after its transaction was decided")
	}
}

func findAccountInSlotOf(account uint64) uint64 {
	neighbor := account + 1
	for command.AccountSlot(neighbor) != command.AccountSlot(account) {
		neighbor++
	}
	return neighbor
}

func TestBlockedAccountDelaysOnlyItsOwnPayable(t *testing.T) {
	for name, bookShard := range map[string]command.ShardID{"local book": 1, "remote book": 3} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			buyer, commodity, payee := c.newAccount(bookShard, 1_000_000), c.findCommodity(bookShard), c.newAccount(2, 0)
			var blocked []uint64
			for range command.MaxAccountCount + 1 {
				blocked = append(blocked, c.newMaker(1, commodity, 1000, 1))
			}
			// The second has a reservation too, but one that lets a deposit pass.
			makers := []uint64{c.newMaker(1, commodity, 1000, 1), c.newMaker(1, commodity, 1000, 1)}
			c.submit(c.newTransaction(makers[1], mintMoney(payee, 1)))
			for _, account := range blocked {
				chargeback := burnMoney(account, 5)
				chargeback.GetBurnMoney().UpTo = true
				c.submit(c.newTransaction(account, chargeback, mintMoney(payee, 5)))
			}
			c.runWithout(2)
			c.requireCode(c.submit(c.newBuy(buyer, commodity, 1000, int64(len(blocked)+len(makers)))), meridianv1.Code_CODE_OK)
			c.runWithout(2)
			for _, maker := range makers {
				c.requireBalance(maker, 990)
			}
			c.shards[bookShard].restart()
			c.deliverAmong()
			for range 2 {
				c.tick(bookShard, payableRetryIntervalMs)
				c.deliverAmong()
			}
			for _, account := range blocked {
				c.requireBalance(account, 990)
			}
		})
	}
}

func TestParticipantRefusesWaitersOfReservationThatNeedsLostThirdShard(t *testing.T) {
	i := newTestInstance(t)
	i.execute(i.newCheckout(i.other, i.session, 0))
	order := withLease(i.newBuy(i.player, i.findCommodity(3), 1, 1), i.session, 1)
	order.GetAction().Leases = append(order.GetAction().Leases, &meridianv1.Lease{Account: i.other, Epoch: 1})
	placement := i.submit(order)
	i.runWithout(3)
	release := withLease(i.newAction(i.other, &meridianv1.Action{Body: &meridianv1.Action_Return{Return: &meridianv1.Return{Release: true}}}), i.session, 1)
	i.requireCode(i.submit(release), meridianv1.Code_CODE_UNAVAILABLE)
	i.deliverAmong()
	i.requireCode(placement, meridianv1.Code_CODE_OK)
	i.execute(release)
}
