package shardserver

import (
	"context"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/query"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/storage/history"
)

// outcomeDelay is the time for which commitOnDecidingShard keeps the outcome from the coordinator.
const outcomeDelay = 100 * time.Millisecond

// commitOnDecidingShard returns once shard 2 has committed the handed-off request of shard 1. A return path may
// acknowledge it from then on.
func (c *testCluster) commitOnDecidingShard(request *meridianv1.Request) {
	deciding := c.groups[2]
	deciding.server.transmitter.SetPaused(true)
	deciding.queue.PostAfter(outcomeDelay, func() { deciding.server.transmitter.SetPaused(false) })
	c.start(request)
	if c.environment.RunFor(outcomeDelay / 4); c.groups[1].server.shard.PendingCount() != 1 || !deciding.server.shard.Channels().HasUnacknowledged() {
		c.t.Fatal("the request is not decided on shard 2 and pending on shard 1")
	}
}

// blockingCluster is a routing.Cluster whose Submit runs the environment for longer than outcomeDelay.
type blockingCluster struct{ *testCluster }

func (c blockingCluster) Submit(calls []routing.Call) {
	sink := &forwardingSink{Sink: calls[0].Sink}
	calls[0].Sink = sink
	c.testCluster.Submit(calls)
	c.environment.RunUntil(func() bool { return sink.isDone }, time.Minute)
}

type forwardingSink struct {
	routing.Sink
	isDone bool
}

func (s *forwardingSink) DeliverReply(token uint64, status routing.Status, payload []byte) {
	s.isDone = true
	s.Sink.DeliverReply(token, status, payload)
}

func (c *testCluster) runQuery(request *meridianv1.Request) *meridianv1.Response {
	return query.NewSequentialService(blockingCluster{c}, c.runtime, nil).Handle(context.Background(), request)
}

// newClusterWithClockAhead returns a cluster in which the wall time does not raise the clock of shard 1, and an account of each shard.
func newClusterWithClockAhead(t *testing.T) (c *testCluster, actor, payee uint64) {
	c = newTestCluster(t)
	c.groups[1].server.proposer.addControlInput(inputAdvanceClock, uint64(c.runtime.WallTime()+int64(time.Hour)))
	c.environment.RunFor(10 * commitDelay)
	return c, c.newAccount(c.slotMap.Ranges[0].Slots), c.newAccount(c.slotMap.Ranges[1].Slots)
}

func TestRelatedHistoryHasTransactionThatOnlyItsDecidingShardHasLogged(t *testing.T) {
	const related = 77
	c, actor, payee := newClusterWithClockAhead(t)
	request := c.newMint(actor, payee)
	request.GetAction().GetTransaction().RelatedAccounts = []uint64{related}
	c.commitOnDecidingShard(request)
	response := c.runQuery(&meridianv1.Request{Body: &meridianv1.Request_ListHistory{ListHistory: &meridianv1.ListHistory{RelatedAccount: related}}})
	if len(response.GetHistory().GetRecords()) != 1 {
		t.Fatalf("response %v, expected 1 record", response)
	}
}

func TestGetItemFindsItemThatOnlyItsDecidingShardHasLogged(t *testing.T) {
	c, actor, payee := newClusterWithClockAhead(t)
	newRequest := func() *meridianv1.Request {
		request, mint := c.newMint(actor, payee), &meridianv1.MintItem{Account: actor, Type: 1, Quantity: 1}
		transaction := request.GetAction().GetTransaction()
		transaction.Operations = append(transaction.Operations, &meridianv1.Operation{Body: &meridianv1.Operation_MintItem{MintItem: mint}})
		return request
	}
	previousID := c.execute(newRequest()).Action.CreatedItemIds[0]
	nextID := 2*c.execute(newRequest()).Action.CreatedItemIds[0] - previousID
	c.environment.RunFor(time.Second)
	c.commitOnDecidingShard(newRequest())
	response := c.runQuery(&meridianv1.Request{Body: &meridianv1.Request_GetItem{GetItem: &meridianv1.GetItem{ItemId: nextID}}})
	if response.GetItem().GetAccount() != actor {
		t.Fatalf("response %v, expected an item of account %d", response, actor)
	}
}

func TestLookupOfOldRequestReturnsNoClosureThatWasReplaced(t *testing.T) {
	c, actor, payee := newClusterWithClockAhead(t)
	server, request := c.groups[1].server, c.newMint(actor, payee)
	server.options.History.Archive = &history.Archive{IsRedundant: true}
	resolveAsInstance := func() *meridianv1.Response {
		resolve := command.Command{Type: command.TypeResolve, Slot: command.AccountSlot(actor), Actor: actor, RequestID: command.RequestID(request.GetAction().RequestId)}
		resolve.SetResolver(&meridianv1.Credential{Id: 1, Name: "instance", Role: meridianv1.Role_ROLE_INSTANCE})
		call := &testCall{}
		server.Submit([]routing.Call{{Slot: resolve.Slot, Deadline: c.runtime.MonotonicTime() + time.Minute, Payload: resolve.Append(nil), Sink: call}})
		return &c.waitForReply(call, time.Second).response
	}
	if response := resolveAsInstance(); response.Error.GetCode() != meridianv1.Code_CODE_REQUEST_CLOSED {
		t.Fatalf("response %v, expected CODE_REQUEST_CLOSED", response)
	}
	c.commitOnDecidingShard(request)
	if response := resolveAsInstance(); response.Action == nil {
		t.Fatalf("response %v, expected the result of the service's action", response)
	}
}
