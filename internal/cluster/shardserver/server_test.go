package shardserver

import (
	"slices"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/shard"
)

func TestReadsOfContinuouslyHeldWalletSeeAcknowledgedDeposits(t *testing.T) {
	c := newTestCluster(t)
	payer, wallet := c.newAccount(c.slotMap.Ranges[0].Slots), c.newAccount(c.slotMap.Ranges[1].Slots)
	c.execute(c.newMint(payer, wallet))
	var deposits []*testCall
	minimums := map[*testCall]int64{}
	for step := range 1000 {
		deposits = append(deposits, c.start(c.newMint(payer, wallet)))
		if step < 500 {
			read := c.start(newWalletRead(wallet))
			minimums[read] = 1
			for _, deposit := range deposits {
				if deposit.isDone {
					minimums[read]++
				}
			}
		}
		c.environment.RunFor(commitDelay / 4)
	}
	for read, minimum := range minimums {
		if !read.isDone || getBalance(&read.response) < minimum {
			t.Fatalf("read %v (done: %t) while the deposits go on, expected a balance of at least %d", &read.response, read.isDone, minimum)
		}
	}
}

// One read joins an entry, which never commits, and one asks for a confirmation, which fails.
func TestDeposedLeaderServesNoRead(t *testing.T) {
	c := newTestCluster(t)
	account, server := c.newAccount(c.slotMap.Ranges[0].Slots), c.groups[1].server
	c.groups[1].hasMajority = false
	c.start(c.newMint(account, account))
	withEntry := c.start(newWalletRead(account))
	if c.environment.RunFor(time.Second); withEntry.isDone || len(server.proposer.proposedReads) != 1 {
		t.Fatalf("done: %t with status %d, expected the read to wait for its entry", withEntry.isDone, withEntry.status)
	}
	if call := c.waitForReply(c.start(newWalletRead(account)), time.Second); call.status != routing.StatusNotLeader {
		t.Fatalf("status %d of a read without an entry, expected StatusNotLeader", call.status)
	}
	if server.SetLeadership(0); !withEntry.isDone || withEntry.status != routing.StatusNotLeader {
		t.Fatalf("done: %t with status %d after the leader stepped down, expected StatusNotLeader", withEntry.isDone, withEntry.status)
	}
}

// The leader may have been deposed between the acknowledgement of that entry and the arrival of the read.
func TestEntryProposedBeforeReadDoesNotConfirmIt(t *testing.T) {
	c := newTestCluster(t)
	account, group := c.newAccount(c.slotMap.Ranges[0].Slots), c.groups[1]
	c.execute(c.newMint(account, account))
	earlier := c.start(c.newMint(account, account))
	group.server.proposer.submitBatches()
	group.hasMajority = false
	c.start(c.newMint(account, account))
	read := c.start(newWalletRead(account))
	group.server.proposer.submitBatches()
	if c.environment.RunFor(time.Second); earlier.status != routing.StatusAnswered || !earlier.isDone || read.isDone {
		t.Fatalf("earlier action done: %t, read done: %t; expected an answer only to the action", earlier.isDone, read.isDone)
	}
}

func TestLossOfLeadershipTellsLoggedCallsFromUnloggedOnes(t *testing.T) {
	c := newTestCluster(t)
	account := c.newAccount(c.slotMap.Ranges[0].Slots)
	c.execute(c.newMint(account, account))
	c.groups[1].hasMajority = false
	proposed := c.start(c.newMint(account, account))
	c.environment.RunFor(10 * commitDelay)
	queued := c.start(c.newMint(account, account))
	c.groups[1].server.SetLeadership(0)
	if proposed.status != routing.StatusUnavailable || queued.status != routing.StatusNotLeader {
		t.Fatalf("statuses %d and %d, expected StatusUnavailable and StatusNotLeader", proposed.status, queued.status)
	}
}

func TestOverloadRefusesOnlyItsOwnClassAndExpiredCallsAreNotLogged(t *testing.T) {
	c := newTestCluster(t)
	account := c.newAccount(c.slotMap.Ranges[0].Slots)
	for range classLimits[routing.ClassBulk].outstandingCount {
		c.submit(c.newMint(account, account), routing.ClassBulk, commitDelay/2)
	}
	if excess := c.submit(c.newMint(account, account), routing.ClassBulk, time.Minute); excess.status != routing.StatusOverloaded {
		t.Fatalf("status %d, expected StatusOverloaded", excess.status)
	}
	c.execute(c.newMint(account, account))
	c.environment.RunFor(time.Second)
	if balance := getBalance(c.execute(newWalletRead(account))); balance != 1 {
		t.Fatalf("balance %d, expected 1: the bulk calls had expired", balance)
	}
	if call := c.waitForReply(c.submit(c.newMint(account, account), routing.ClassBulk, time.Minute), time.Second); call.status != routing.StatusAnswered {
		t.Fatalf("status %d, expected StatusAnswered after the overload", call.status)
	}
}

func TestSplitMovesRequestIDsLeasesAndSessions(t *testing.T) {
	c := newTestCluster(t)
	moved := command.SlotRange{First: 4096, Last: 8191}
	next := &command.SlotMap{Version: 2, Ranges: []command.ShardRange{
		{Shard: 1, Slots: command.SlotRange{Last: moved.First - 1}}, {Shard: 3, Slots: moved}, c.slotMap.Ranges[1],
	}}
	player, location, other := c.newAccount(moved), c.newAccount(moved), c.newAccount(c.slotMap.Ranges[1].Slots)
	openSession := func() *meridianv1.Session {
		open := &meridianv1.OpenSession{Location: location, RequestId: c.newRequestID()}
		return c.execute(&meridianv1.Request{Body: &meridianv1.Request_OpenSession{OpenSession: open}}).Session.Session
	}
	newLoot := func(session *meridianv1.Session) *meridianv1.Request {
		loot := c.newMint(player, player)
		loot.GetAction().Session, loot.GetAction().Leases = session, []*meridianv1.Lease{{Account: player, Epoch: 1}}
		return loot
	}
	session := openSession()
	c.execute(c.newAction(player, &meridianv1.Action{Session: session, Body: &meridianv1.Action_Checkout{Checkout: &meridianv1.Checkout{}}}))
	requests := []*meridianv1.Request{newLoot(session)}
	original := c.execute(requests[0])
	for step := range 100 {
		if step == 50 {
			c.groups[1].server.ProposeSplit(shard.Split{SlotMap: next, Child: 3})
		}
		requests = append(requests, c.newMint(other, player))
		c.start(requests[len(requests)-1])
		c.environment.RunFor(commitDelay / 4)
	}
	c.environment.RunFor(time.Second)
	if slots := c.groups[3].server.Stats().Slots; slots != moved {
		t.Fatalf("the child has slots %v, expected %v", slots, moved)
	}
	if retried := c.execute(requests[0]); !retried.EqualVT(original) {
		t.Fatalf("retry %v, expected %v", retried, original)
	}
	for _, request := range append(requests, newLoot(session)) {
		c.execute(request)
	}
	if balance := getBalance(c.execute(newWalletRead(player))); balance != 102 {
		t.Fatalf("balance %d, expected 102", balance)
	}
	if reopened := openSession(); reopened.Incarnation != 2 {
		t.Fatalf("session %v, expected incarnation 2", reopened)
	}
	if stale := c.waitForReply(c.start(newLoot(session)), time.Second); stale.response.Error.GetCode() != meridianv1.Code_CODE_STALE_LEASE {
		t.Fatalf("response %v, expected CODE_STALE_LEASE", &stale.response)
	}
}

func TestBurstOfLargeReadsIsBounded(t *testing.T) {
	c := newTestCluster(t)
	account := c.newAccount(c.slotMap.Ranges[0].Slots)
	mint := &meridianv1.MintItem{Account: account, Type: 1, Quantity: 1, Attributes: make([]byte, command.MaxAttributeBytes)}
	operations := slices.Repeat([]*meridianv1.Operation{{Body: &meridianv1.Operation_MintItem{MintItem: mint}}}, command.MaxInventoryPageSize)
	c.execute(c.newAction(account, &meridianv1.Action{Body: &meridianv1.Action_Transaction{Transaction: &meridianv1.Transaction{Kind: "test", Operations: operations}}}))
	read := newWalletRead(account)
	read.GetRead().Accounts[0].ItemLimit = command.MaxInventoryPageSize
	limit := maxReplyBytes/(command.MaxInventoryPageSize*command.MaxAttributeBytes) + 1
	var calls []*testCall
	for range 3 * limit {
		calls = append(calls, c.start(read))
	}
	statusCounts := map[routing.Status]int{}
	for _, call := range calls {
		statusCounts[c.waitForReply(call, time.Second).status]++
	}
	if count := statusCounts[routing.StatusAnswered]; count == 0 || count > limit || count+statusCounts[routing.StatusOverloaded] != len(calls) {
		t.Fatalf("status counts %v, expected 1 to %d answers and StatusOverloaded for the rest", statusCounts, limit)
	}
	c.execute(read)
}
