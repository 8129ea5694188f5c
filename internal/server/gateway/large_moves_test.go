package gateway_test

import (
	"bytes"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/economy"
	"github.com/dovetailforge/meridian/internal/server/gateway"
	"github.com/dovetailforge/meridian/internal/server/gateway/gatewaytest"
)

// sendMove sends a move of actor, and returns its call.
func sendMove(t *testing.T, node *gatewaytest.Node, stream meridianv1.Ledger_ExchangeClient, actor uint64, timeoutMs uint32) *gatewaytest.Call {
	t.Helper()
	return sendMoveTo(t, node, stream, actor, 100, timeoutMs)
}

func sendMoveTo(t *testing.T, node *gatewaytest.Node, stream meridianv1.Ledger_ExchangeClient, actor, receiver uint64, timeoutMs uint32) *gatewaytest.Call {
	t.Helper()
	move := &meridianv1.Operation{Body: &meridianv1.Operation_MoveItem{MoveItem: &meridianv1.MoveItem{Account: actor, ItemId: 1, ToAccount: receiver}}}
	action := &meridianv1.Action{
		Actor: actor, RequestId: bytes.Repeat([]byte{1}, 16),
		Body: &meridianv1.Action_Transaction{Transaction: &meridianv1.Transaction{Kind: "test", Operations: []*meridianv1.Operation{move}}},
	}
	request := &meridianv1.Request{Tag: actor, TimeoutMs: timeoutMs, Body: &meridianv1.Request_Action{Action: action}}
	mustSucceed(0, stream.Send(&meridianv1.RequestBatch{Requests: []*meridianv1.Request{request}}))
	return receiveMove(t, node, actor, true)
}

func receiveMove(t *testing.T, node *gatewaytest.Node, actor uint64, hasMoveLimit bool) *gatewaytest.Call {
	t.Helper()
	call := node.ReceiveCall()
	if call.Command.Actor != actor || call.Command.HasMoveLimit != hasMoveLimit {
		t.Fatalf("the call has actor %d and HasMoveLimit %t, expected %d and %t", call.Command.Actor, call.Command.HasMoveLimit, actor, hasMoveLimit)
	}
	return call
}

// refuseLargeMoves reports a size with which each move has to run alone on its shards.
func refuseLargeMoves(calls ...*gatewaytest.Call) {
	for _, call := range calls {
		call.Answer(&meridianv1.Response{Error: economy.NewLargeMoveRefusal(3 << 20)})
	}
}

func TestLargeMovesRunOneAtATimeAndAlternateBetweenCredentials(t *testing.T) {
	cluster, node := startCluster(t, gateway.Options{})
	first, second := openExchangeWithRole(t, cluster, meridianv1.Role_ROLE_SERVICE), openExchangeWithRole(t, cluster, meridianv1.Role_ROLE_SERVICE)
	var calls []*gatewaytest.Call
	for actor := range uint64(4) {
		calls = append(calls, sendMove(t, node, first, actor+1, 60_000))
	}
	refuseLargeMoves(append(calls, sendMove(t, node, second, 5, 60_000))...)
	for _, actor := range []uint64{1, 2, 5, 3, 4} {
		call := receiveMove(t, node, actor, false)
		if time.Sleep(10 * time.Millisecond); len(node.Calls) > 0 {
			t.Fatalf("%d calls run beside the large move of actor %d, expected none", len(node.Calls), actor)
		}
		call.Answer(&meridianv1.Response{})
	}
	if okCount := countCodes(first, 4)[meridianv1.Code_CODE_OK] + countCodes(second, 1)[meridianv1.Code_CODE_OK]; okCount != 5 {
		t.Errorf("%d moves succeeded, expected 5", okCount)
	}
}

func TestLargeMovesAlternateBetweenTheStreamsOfACredential(t *testing.T) {
	cluster, node := startCluster(t, gateway.Options{})
	service := issueCredentials(cluster, meridianv1.Role_ROLE_SERVICE)
	ledger := meridianv1.NewLedgerClient(dialGRPC(t, service, service.Token, "h2"))
	flooding, other := mustSucceed(ledger.Exchange(t.Context())), mustSucceed(ledger.Exchange(t.Context()))
	var calls []*gatewaytest.Call
	for actor := range uint64(4) {
		calls = append(calls, sendMove(t, node, flooding, actor+1, 60_000))
	}
	refuseLargeMoves(append(calls, sendMove(t, node, other, 5, 60_000))...)
	for _, actor := range []uint64{1, 2, 5, 3, 4} {
		receiveMove(t, node, actor, false).Answer(&meridianv1.Response{})
	}
}

func TestUnansweredLargeMoveDelaysOthersForALimitedTime(t *testing.T) {
	t.Parallel()
	cluster, node := startCluster(t, gateway.Options{})
	stream := openExchangeWithRole(t, cluster, meridianv1.Role_ROLE_SERVICE)
	refuseLargeMoves(sendMove(t, node, stream, 1, 60_000), sendMove(t, node, stream, 2, 100), sendMove(t, node, stream, 3, 60_000))
	unanswered := receiveMove(t, node, 1, false)
	if counts := countCodes(stream, 1); counts[meridianv1.Code_CODE_OVERLOADED] != 1 {
		t.Fatalf("the move with a timeout of 100 ms got %v, expected CODE_OVERLOADED", counts)
	}
	receiveMove(t, node, 3, false).Answer(&meridianv1.Response{})
	unanswered.Answer(&meridianv1.Response{})
	if counts := countCodes(stream, 2); counts[meridianv1.Code_CODE_OK] != 2 {
		t.Errorf("the other moves got %v, expected CODE_OK twice", counts)
	}
}

func TestCredentialKeepsItsPositionAfterItsLargeMoveTimesOut(t *testing.T) {
	cluster, node := startCluster(t, gateway.Options{})
	busy, single := openExchangeWithRole(t, cluster, meridianv1.Role_ROLE_SERVICE), openExchangeWithRole(t, cluster, meridianv1.Role_ROLE_SERVICE)
	refuseLargeMoves(sendMove(t, node, busy, 1, 60_000), sendMove(t, node, single, 9, 100), sendMove(t, node, busy, 2, 60_000), sendMove(t, node, busy, 3, 60_000))
	if counts := countCodes(single, 1); counts[meridianv1.Code_CODE_OVERLOADED] != 1 {
		t.Fatalf("the move with a timeout of 100 ms got %v, expected CODE_OVERLOADED", counts)
	}
	// The credential's turn comes before its retry.
	receiveMove(t, node, 1, false).Answer(&meridianv1.Response{})
	running := receiveMove(t, node, 2, false)
	refuseLargeMoves(sendMove(t, node, single, 9, 60_000))
	running.Answer(&meridianv1.Response{})
	for _, actor := range []uint64{9, 3} {
		receiveMove(t, node, actor, false).Answer(&meridianv1.Response{})
	}
}

// openExchangeWithCredential issues credential, which sets its Id, and returns a stream of it.
func openExchangeWithCredential(t *testing.T, cluster *gatewaytest.Cluster, credential *meridianv1.Credential) meridianv1.Ledger_ExchangeClient {
	credentials := cluster.IssueCredentials(credential)
	return mustSucceed(meridianv1.NewLedgerClient(dialGRPC(t, credentials, credentials.Token, "h2")).Exchange(newTimeoutContext(t)))
}

func TestQueuedMoveOfARevokedCredentialIsNotSubmitted(t *testing.T) {
	cluster, node := startCluster(t, gateway.Options{})
	credential := &meridianv1.Credential{Role: meridianv1.Role_ROLE_SERVICE}
	revoked := openExchangeWithCredential(t, cluster, credential)
	other := openExchangeWithRole(t, cluster, meridianv1.Role_ROLE_SERVICE)
	refuseLargeMoves(sendMove(t, node, other, 1, 60_000), sendMove(t, node, revoked, 2, 60_000), sendMove(t, node, other, 3, 60_000))
	cluster.Verifier.Revoke(credential.Id)
	if _, err := revoked.Recv(); status.Code(err) != codes.Unauthenticated {
		t.Fatalf("the stream of the revoked credential returned %v, expected Unauthenticated", err)
	}
	for _, actor := range []uint64{1, 3} {
		receiveMove(t, node, actor, false).Answer(&meridianv1.Response{})
	}
}

func TestSlowLargeMoveLeavesCapacityToSmallerOnes(t *testing.T) {
	const smallMoveCount = 20
	cluster, node := startCluster(t, gateway.Options{})
	slow, other := openExchangeWithRole(t, cluster, meridianv1.Role_ROLE_SERVICE), openExchangeWithRole(t, cluster, meridianv1.Role_ROLE_SERVICE)
	refuseLargeMoves(sendMove(t, node, slow, 1, 60_000))
	defer receiveMove(t, node, 1, false).Answer(&meridianv1.Response{})
	var running []*gatewaytest.Call
	for actor := range uint64(smallMoveCount) {
		sendMove(t, node, other, actor+2, 60_000).Answer(&meridianv1.Response{Error: economy.NewLargeMoveRefusal(65 << 10)})
		if len(node.Calls) == 0 {
			t.Fatalf("the small move of actor %d waits, expected it to run beside the others", actor+2)
		}
		running = append(running, receiveMove(t, node, actor+2, true))
	}
	for _, call := range running {
		call.Answer(&meridianv1.Response{})
	}
	if counts := countCodes(other, smallMoveCount); counts[meridianv1.Code_CODE_OK] != smallMoveCount {
		t.Errorf("the small moves got %v, expected CODE_OK for each", counts)
	}
}

func TestMoveThatExceedsItsReservationReservesMore(t *testing.T) {
	cluster, node := startCluster(t, gateway.Options{})
	stream := openExchangeWithRole(t, cluster, meridianv1.Role_ROLE_SERVICE)
	// The rounds together exceed the queue's capacity, unless each reservation is released.
	for range 10 {
		call, movedBytes := sendMove(t, node, stream, 1, 2000), 65<<10
		for _, expectedBytes := range []uint32{256 << 10, 2 << 20, 0} {
			call.Answer(&meridianv1.Response{Error: economy.NewLargeMoveRefusal(movedBytes)})
			if call = receiveMove(t, node, 1, expectedBytes != 0); call.Command.ReservedMoveBytes != expectedBytes {
				t.Fatalf("after a refusal at %d bytes, ReservedMoveBytes is %d, expected %d", movedBytes, call.Command.ReservedMoveBytes, expectedBytes)
			}
			movedBytes = int(expectedBytes) + 1
		}
		call.Answer(&meridianv1.Response{})
	}
}

func TestOrderAndReadThatExceedTheWorkBudgetAreSubmittedWithAReservation(t *testing.T) {
	cluster, node := startCluster(t, gateway.Options{})
	stream := openExchangeWithRole(t, cluster, meridianv1.Role_ROLE_SERVICE)
	order := &meridianv1.Action_PlaceOrder{PlaceOrder: &meridianv1.PlaceOrder{Commodity: 1, Side: meridianv1.Side_SIDE_BUY, Price: 1, Quantity: 1}}
	for _, request := range []*meridianv1.Request{
		{Body: &meridianv1.Request_Action{Action: &meridianv1.Action{Actor: 1, RequestId: bytes.Repeat([]byte{1}, 16), Body: order}}},
		{Body: &meridianv1.Request_Read{Read: &meridianv1.Read{Accounts: []*meridianv1.AccountQuery{{Account: 1, Wallets: true}}}}},
	} {
		mustSucceed(0, stream.Send(&meridianv1.RequestBatch{Requests: []*meridianv1.Request{request}}))
		receiveMove(t, node, 1, true).Answer(&meridianv1.Response{Error: economy.NewLargeMoveRefusal(9 << 10)})
		call := receiveMove(t, node, 1, true)
		if call.Command.ReservedMoveBytes != 256<<10 {
			t.Fatalf("%v was submitted again with ReservedMoveBytes %d, expected %d", request, call.Command.ReservedMoveBytes, 256<<10)
		}
		call.Answer(&meridianv1.Response{})
	}
	if counts := countCodes(stream, 2); counts[meridianv1.Code_CODE_OK] != 2 {
		t.Errorf("the requests got %v, expected CODE_OK twice", counts)
	}
}

func TestResultThatEncodesTheRefusalMessageIsNotQueued(t *testing.T) {
	cluster, node := startCluster(t, gateway.Options{})
	stream := openExchangeWithRole(t, cluster, meridianv1.Role_ROLE_SERVICE)
	// A packed amount below 128 is encoded as one byte of that value.
	result := &meridianv1.ActionResult{}
	for _, character := range economy.NewLargeMoveRefusal(3 << 20).Message {
		result.BurnedAmounts = append(result.BurnedAmounts, int64(character))
	}
	committed, refused := sendMove(t, node, stream, 1, 60_000), sendMove(t, node, stream, 2, 60_000)
	committed.Answer(&meridianv1.Response{Action: result})
	refuseLargeMoves(refused)
	receiveMove(t, node, 2, false).Answer(&meridianv1.Response{})
	if counts := countCodes(stream, 2); counts[meridianv1.Code_CODE_OK] != 2 {
		t.Errorf("the moves got %v, expected CODE_OK twice", counts)
	}
}

func TestMintOfAQueuedMoveCountsFromItsSubmission(t *testing.T) {
	const quota = 1000
	clock := &manualClock{Runtime: platform.NewSystem(nil)}
	cluster, node := startCluster(t, gateway.Options{Runtime: clock})
	stream := openExchangeWithCredential(t, cluster, &meridianv1.Credential{Role: meridianv1.Role_ROLE_SERVICE, MoneyQuota: quota})
	sendMint := func(amount int64, operations ...*meridianv1.Operation) *gatewaytest.Call {
		request := gatewaytest.NewMint(2, amount)
		request.Tag, request.TimeoutMs, request.GetAction().RequestId = 2, 60_000, bytes.Repeat([]byte{1}, 16)
		transaction := request.GetAction().GetTransaction()
		transaction.Operations = append(transaction.Operations, operations...)
		mustSucceed(0, stream.Send(&meridianv1.RequestBatch{Requests: []*meridianv1.Request{request}}))
		return node.ReceiveCall()
	}
	move := &meridianv1.Operation{Body: &meridianv1.Operation_MoveItem{MoveItem: &meridianv1.MoveItem{Account: 2, ItemId: 1, ToAccount: 100}}}
	refuseLargeMoves(sendMove(t, node, stream, 1, 60_000), sendMint(quota-1, move))
	clock.time.Store(int64(20 * time.Second))
	for _, actor := range []uint64{1, 2} {
		receiveMove(t, node, actor, false).Answer(&meridianv1.Response{})
	}
	for _, step := range []struct {
		now         time.Duration
		amount      int64
		isSubmitted bool
	}{{20 * time.Second, 1, true}, {79 * time.Second, 1, false}, {81 * time.Second, quota, true}} {
		clock.time.Store(int64(step.now))
		// A lookup of the request ID, which has no operations, replaces a mint beyond the quota.
		call := sendMint(step.amount)
		call.Answer(&meridianv1.Response{})
		if isSubmitted := len(call.Command.Operations) > 0; isSubmitted != step.isSubmitted {
			t.Errorf("mint of %d at %v: submitted %t, expected %t", step.amount, step.now, isSubmitted, step.isSubmitted)
		}
	}
}

// findAccounts returns an account of each shard, by shard ID.
func findAccounts(slotMap *command.SlotMap) map[command.ShardID]uint64 {
	accounts := map[command.ShardID]uint64{}
	for account := uint64(1); len(accounts) < len(slotMap.Ranges); account++ {
		accounts[slotMap.FindShard(command.AccountSlot(account))] = account
	}
	return accounts
}

func TestShardRunsOneLargeMoveOfAllNodes(t *testing.T) {
	cluster := gatewaytest.NewCluster(t)
	cluster.SlotMap = command.NewSlotMap(4)
	accounts := findAccounts(cluster.SlotMap)
	// The first three moves form a cycle, and the last shares no shard with them.
	for _, shards := range [][2]command.ShardID{{2, 3}, {1, 2}, {3, 1}, {4, 4}} {
		node := cluster.StartNode(gateway.Options{})
		credentials := issueCredentials(cluster, meridianv1.Role_ROLE_SERVICE)
		credentials.Addresses = []string{node.Address}
		stream := mustSucceed(meridianv1.NewLedgerClient(dialGRPC(t, credentials, credentials.Token, "h2")).Exchange(newTimeoutContext(t)))
		refuseLargeMoves(sendMoveTo(t, node, stream, accounts[shards[0]], accounts[shards[1]], 60_000))
	}
	receiveMove(t, cluster.Nodes[3], accounts[4], false).Answer(&meridianv1.Response{})
	for index, actorShard := range []command.ShardID{2, 1, 3} {
		running := receiveMove(t, cluster.Nodes[index], accounts[actorShard], false)
		for _, node := range cluster.Nodes {
			if len(node.Calls) > 0 {
				t.Fatalf("another large move runs beside that of node %d, expected none", index)
			}
		}
		running.Answer(&meridianv1.Response{})
	}
}
