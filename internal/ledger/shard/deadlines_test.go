package shard

import (
	"fmt"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

const (
	testUncertainty = int64(time.Hour)
	codeOK          = meridianv1.Code_CODE_OK
	codeUnavailable = meridianv1.Code_CODE_UNAVAILABLE
)

func (c *testCluster) executeWithCode(request *meridianv1.Request, expected meridianv1.Code) *meridianv1.Response {
	c.t.Helper()
	waiter := c.submit(request)
	c.deliverAmong()
	return c.requireCode(waiter, expected)
}

func TestTimePreconditionWithABoundInsideTheIntervalIsRefusedRetryably(t *testing.T) {
	const before, inside, after, rejected = -testUncertainty, testUncertainty / 2, 2 * testUncertainty, meridianv1.Code_CODE_PRECONDITION_FAILED
	runOnBothProtocols(t, func(t *testing.T, newCluster func(*testing.T) *testCluster) {
		for _, testCase := range []struct {
			start, end int64
			// finalCode is that of a retry at the upper bound of the interval.
			code, finalCode meridianv1.Code
		}{
			{start: before, end: after, code: codeOK, finalCode: codeOK},
			{start: 2 * before, end: before, code: rejected, finalCode: rejected},
			{start: after, end: 2 * after, code: rejected, finalCode: rejected},
			{start: before, end: inside, code: codeUnavailable, finalCode: rejected},
			{start: inside, end: after, code: codeUnavailable, finalCode: codeOK},
		} {
			for shardCount := range command.ShardID(3) {
				t.Run(fmt.Sprint(testCase, shardCount+1), func(t *testing.T) {
					c := newCluster(t)
					actor := c.newAccount(1, 10)
					operations := []*meridianv1.Operation{burnMoney(actor, 1)}
					for shard := range shardCount {
						operations = append(operations, burnMoney(c.newAccount(shard+2, 10), 1))
					}
					request := c.newTransaction(actor, operations...)
					transaction, window := request.GetAction().GetTransaction(), &meridianv1.TimePrecondition{StartTime: c.wallTime + testCase.start, EndTime: c.wallTime + testCase.end}
					transaction.Preconditions = []*meridianv1.Precondition{{Body: &meridianv1.Precondition_Time{Time: window}}}
					c.timeUncertainty = testUncertainty
					c.executeWithCode(request, testCase.code)
					c.wallTime, c.timeUncertainty = c.wallTime+testUncertainty, 0
					c.executeWithCode(request, testCase.finalCode)
				})
			}
		}
	})
}

func TestCoordinatorWithAnUncertainTimeAppliesTheCommitOfAnotherShard(t *testing.T) {
	c := newTestCluster(t)
	actor, other := c.newAccount(1, 10), c.newAccount(2, 10)
	request := c.newTransaction(actor, burnMoney(actor, 1), burnMoney(other, 1))
	window := &meridianv1.TimePrecondition{EndTime: c.wallTime + testUncertainty/2}
	request.GetAction().GetTransaction().Preconditions = []*meridianv1.Precondition{{Body: &meridianv1.Precondition_Time{Time: window}}}
	waiter := c.submit(request)
	c.deliver(1, 2)
	c.timeUncertainty = testUncertainty
	c.deliverAmong()
	c.requireCode(waiter, codeOK)
}

func TestOnlyCommandsThatDependOnAnUncertainExpiryAreRefused(t *testing.T) {
	m := newTestMarket(t)
	// Above the bid at 100 that never expires, there is one at 200 that may have expired, and one at 300 that has not.
	bidder, expireTime := m.newAccount(2, 1000), m.wallTime+testUncertainty/2
	uncertainID := m.placeBids(bidder, m.commodity, 200, 1, expireTime)
	certainID := m.placeBids(bidder, m.commodity, 50, 1, m.wallTime+2*testUncertainty)
	m.placeBids(bidder, m.commodity, 300, 1, m.wallTime+2*testUncertainty)
	askID := m.execute(m.newOrder(m.seller, &meridianv1.PlaceOrder{Commodity: m.commodity, Side: meridianv1.Side_SIDE_SELL, Price: 900, Quantity: 2, ItemId: m.stack})).Action.Order.OrderId
	newAmendment := func(actor, orderID uint64, price int64) *meridianv1.Request {
		amendment := &meridianv1.AmendOrder{Commodity: m.commodity, OrderId: orderID, Price: price, Quantity: 2}
		return m.newAction(actor, &meridianv1.Action{Body: &meridianv1.Action_AmendOrder{AmendOrder: amendment}})
	}
	newCancellation := func(actor uint64, orderIDs ...uint64) *meridianv1.Request {
		cancellation := &meridianv1.CancelOrders{Commodity: m.commodity, OrderIds: orderIDs, All: len(orderIDs) == 0}
		return m.newAction(actor, &meridianv1.Action{Body: &meridianv1.Action_CancelOrders{CancelOrders: cancellation}})
	}
	m.timeUncertainty = testUncertainty
	refusedSell := m.newSell(2)
	for _, request := range []*meridianv1.Request{
		refusedSell, newBookRead(m.commodity, 0), newAmendment(bidder, uncertainID, 150), newAmendment(m.seller, askID, 1),
		newCancellation(bidder, certainID, uncertainID), newCancellation(bidder),
		m.newOrder(bidder, &meridianv1.PlaceOrder{Commodity: m.commodity + 1, Side: meridianv1.Side_SIDE_BUY, Price: 1, Quantity: 1, ExpireTime: expireTime}),
	} {
		m.executeWithCode(request, codeUnavailable)
	}
	for _, request := range []*meridianv1.Request{
		m.newSell(1), newBookRead(m.commodity+1, 0), newAmendment(bidder, certainID, 40), newAmendment(m.seller, askID, 201),
		newCancellation(bidder, certainID), newCancellation(m.seller),
		m.newOrder(bidder, &meridianv1.PlaceOrder{Commodity: m.commodity, Side: meridianv1.Side_SIDE_BUY, Price: 1, Quantity: 1}),
	} {
		m.execute(request)
	}
	if expiredCount := m.countEffects(".expiry", meridianv1.EffectType_EFFECT_TYPE_ORDER_EXPIRED); expiredCount != 0 {
		t.Fatalf("%d orders expired while the time was uncertain, expected none", expiredCount)
	}
	m.wallTime, m.timeUncertainty = m.wallTime+testUncertainty, 0
	if order := m.execute(refusedSell).Action.Order; order.FilledValue != 200 {
		t.Fatalf("the retry has order %v, expected 2 units at 100", order)
	}
}

func TestMintIsRefusedRetryablyFromItsCommitDeadline(t *testing.T) {
	runOnBothProtocols(t, func(t *testing.T, newCluster func(*testing.T) *testCluster) {
		for shardCount := range command.ShardID(3) {
			c := newCluster(t)
			actor := c.newAccount(1, 0)
			operations := []*meridianv1.Operation{mintMoney(actor, 1)}
			for shard := range shardCount {
				operations = append(operations, mintMoney(c.newAccount(shard+2, 0), 1))
			}
			request := c.newTransaction(actor, operations...)
			attempt := func(delay time.Duration, expected meridianv1.Code) {
				t.Helper()
				compiled := c.compile(request)
				compiled.CommitDeadline = c.wallTime + int64(5*time.Second)
				if shardCount == 0 {
					c.wallTime += int64(delay)
				}
				waiter := c.submitCommand(compiled)
				if shardCount > 0 {
					c.wallTime += int64(delay) // The other shards get the mint late.
				}
				c.deliverAmong()
				c.requireCode(waiter, expected)
			}
			attempt(5*time.Second, codeUnavailable)
			c.requireBalance(actor, 0)
			c.timeUncertainty = testUncertainty
			attempt(4*time.Second, codeOK)
			// A late retry gets the stored result.
			attempt(time.Minute, codeOK)
			c.requireBalance(actor, 1)
		}
	})
}
