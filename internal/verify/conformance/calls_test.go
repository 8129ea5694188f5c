package conformance

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/uuid"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/api/wire"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/server/auth"
)

func TestTickIsOneBatchOfNewIDsWhoseResponsesMatchInAnyOrder(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		const callCount = 500
		c := startScriptedCluster(t, 1)
		d, startTime := c.connectDriver(tested, clientOptions{}), time.Now().Truncate(time.Millisecond)
		calls, requestIDs := d.submitTick(newGrants(player, callCount)...), map[uuid.UUID]bool{}
		attempts := c.receiveAttempts(callCount)
		for index, received := range slices.Backward(attempts) {
			id := uuid.UUID(received.GetAction().RequestId)
			idTime := time.Unix(id.Time().UnixTime())
			if id.Version() != 7 || id.Variant() != uuid.RFC4122 || requestIDs[id] || idTime.Before(startTime) || idTime.After(time.Now()) {
				t.Fatalf("request ID %v, expected a new UUIDv7 of the present", id)
			}
			if requestIDs[id] = true; received.batch != attempts[0].batch {
				t.Fatalf("call %d is not in the batch of the first", index)
			}
			received.sendResponse(&meridianv1.Response{Timestamp: 1<<62 + int64(index)})
		}
		for index, call := range calls {
			if timestamp := call.expectCommit().Timestamp; timestamp != 1<<62+int64(index) {
				t.Fatalf("call %d got the timestamp 2^62 + %d", index, timestamp-1<<62)
			}
		}
	})
}

func TestLargeMessagesArriveWholeInBatchesThatANodeAccepts(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		c := startScriptedCluster(t, 1)
		d, content := c.connectDriver(tested, clientOptions{}), makeMetadata(1_500_000)
		calls := []pendingReply{d.queueLargeRequest(len(content)), d.queueLargeRequest(len(content)), d.queueLargeRequest(len(content))}
		d.runCommand(message{Name: "flush"})
		for _, call := range calls {
			received := c.receiveAttempt()
			received.sendResponse(&meridianv1.Response{History: &meridianv1.HistoryPage{Cursor: received.GetAction().GetTransaction().Metadata}})
			if !bytes.Equal(call.expectCommit().History.Cursor, content) {
				t.Fatal("the response differs from the content of the request")
			}
		}
		d.queueLargeRequest(wire.MaxRequestBytes).expectError()
	})
}

func TestFullQueueRefusesActionsButNotSessionCalls(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		c := startScriptedCluster(t, 1)
		d := c.connectDriver(tested, clientOptions{MaxPendingCount: 1})
		calls, first := d.submitTick(newGrants(player, 2)...), c.receiveAttempt()
		calls[1].expectError()
		c.beginSession(d, message{TimeoutMs: longTimeoutMs}).expectSuccess()
		first.sendSuccess()
		calls[0].expectCommit()
		next := d.submitRequest(newGrant(player))
		c.receiveAttempt().sendSuccess()
		next.expectCommit()
	})
}

func TestOutcomeIsRejectedOnlyIfNoCopyCanCommit(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		c := startScriptedCluster(t, 1)
		d := c.connectDriver(tested, clientOptions{MaxAttemptCount: 2})
		repeated := newGrant(player)
		repeated.GetAction().RequestId = client.NewRequestID()
		cases := []struct {
			request   *meridianv1.Request
			isRetried bool
		}{
			{newGrant(player), false}, {newGrant(player), true}, {repeated, false}, {repeated, true},
			{client.NewResolve(player.Account, client.NewRequestID()), false}, {client.NewRead(&meridianv1.BookQuery{Commodity: 1}), true},
		}
		// For each of cases, R is rejected and U is unknown. A 2xx code would not end a first attempt.
		for code, outcomes := range map[meridianv1.Code]string{
			100: "RUUUUR", 101: "RUUUUR", 103: "RUUUUR", 104: "RUUUUR", 105: "RUUUUR", 200: "-U-U-U", 203: "-U-U-U",
			300: "RRUUUR", 301: "RRUUUR", 400: "RRRRRR", 499: "RRRRRR", 500: "UUUUUU",
		} {
			for index, test := range cases {
				if outcomes[index] == '-' {
					continue
				}
				call := d.submitRequest(test.request)
				if test.isRetried {
					c.receiveAttempt().sendError(codeUnavailable)
				}
				c.receiveAttempt().sendError(code)
				call.expectResult(map[byte]string{'R': rejected, 'U': unknown}[outcomes[index]], code)
			}
		}
	})
}

// Nodes can differ in their release, and in the cluster version that they know.
func TestRefusalByAnotherNodeLeavesTheOutcomeUnknown(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		for _, code := range []meridianv1.Code{meridianv1.Code_CODE_INVALID_ARGUMENT, meridianv1.Code_CODE_LIMIT_EXCEEDED} {
			c := startScriptedCluster(t, 2)
			call, first := c.connectDriver(tested, clientOptions{}).submitRequest(newGrant(player)), c.receiveAttempt()
			c.nodes[0].stopServing()
			c.receiveRetry(first, c.nodes[1]).sendError(code)
			call.expectResult(unknown, code)
		}
	})
}

func TestPagesOfAListingHaveTheLeaseVersion(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		c := startScriptedCluster(t, 1)
		listing := c.connectDriver(tested, clientOptions{}).sendCommand(message{Name: "list_items", Account: player.Account})
		for _, hasMoreItems := range []bool{true, false} {
			received := c.receiveAttempt()
			if queries := received.GetRead().GetAccounts(); len(queries) != 1 || !queries[0].LeaseVersion {
				t.Errorf("request {%v}, expected a read with lease_version", received.Request)
			}
			page := &meridianv1.AccountView{HasMoreItems: hasMoreItems, NextAfterItemId: 1}
			received.sendResponse(&meridianv1.Response{Read: &meridianv1.ReadResult{Accounts: []*meridianv1.AccountView{page}}})
		}
		listing.expectSuccess()
	})
}

// A node of a release without that filter drops it from the request.
func TestHistoryPageThatIgnoresTheCredentialFilterIsRejected(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		c := startScriptedCluster(t, 1)
		d := c.connectDriver(tested, clientOptions{})
		listPage := func(filterID, recordID uint64) pendingReply {
			call := d.submitRequest(&meridianv1.Request{Body: &meridianv1.Request_ListHistory{ListHistory: &meridianv1.ListHistory{Account: 7, CredentialId: filterID}}})
			c.receiveAttempt().sendResponse(&meridianv1.Response{History: &meridianv1.HistoryPage{Records: []*meridianv1.TransactionRecord{{CredentialId: recordID}}}})
			return call
		}
		listPage(0, 5).expectCommit()
		listPage(5, 5).expectCommit()
		if page := listPage(5, 0).expectResult(rejected, meridianv1.Code_CODE_INVALID_ARGUMENT).History; page != nil {
			t.Errorf("the rejection has the page {%v}, expected none", page)
		}
	})
}

func TestTimeoutAndCloseLeaveTheOutcomeUnknown(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		c := startScriptedCluster(t, 1)
		d := c.connectDriver(tested, clientOptions{})
		call, late := d.submitRequest(setTimeout(newGrant(player), 2*time.Second)), c.receiveAttempt()
		if expired := call.expectResult(unknown, codeTimeout); late.TimeoutMs > 2001 || !expired.retry.GetAction().EqualVT(late.GetAction()) {
			t.Fatalf("sent {%v} and reported {%v}, expected one action with the remaining timeout", late.Request, expired.retry)
		}
		call = d.submitRequest(setTimeout(newGrant(player), 2*time.Second))
		refused := c.receiveAttempt()
		late.sendSuccess()
		refused.sendResponse(&meridianv1.Response{Error: &meridianv1.Error{Code: codeOverloaded, RetryAfterMs: longTimeoutMs}})
		call.expectResult(unknown, codeOverloaded)

		call = d.submitRequest(newGrant(player))
		d.runCommand(message{Name: "close"})
		call.expectResult(unknown, codeUnavailable)
		d.submitRequest(newGrant(player)).expectError()
	})
}

func TestRequestIDOfTheCallerIsKeptWithAnotherBody(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		c := startScriptedCluster(t, 1)
		d := c.connectDriver(tested, clientOptions{})
		d.submitRequest(newGrant(player))
		rebuilt := newGrant(client.Party{Account: 8})
		rebuilt.GetAction().RequestId = c.receiveAttempt().GetAction().RequestId
		d.submitRequest(rebuilt)
		if received := c.receiveAttempt(); !received.GetAction().EqualVT(rebuilt.GetAction()) {
			t.Errorf("request {%v}, expected the action {%v}", received.Request, rebuilt.GetAction())
		}
	})
}

func TestLargestTimeoutsAndTokenAreUsable(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		c := startScriptedCluster(t, 1)
		c.credentials.Token = strings.Repeat("t", auth.MaxTokenBytes)
		c.token.Store(c.credentials.Token)
		call := c.connectDriver(tested, clientOptions{RequestTimeoutMs: tested.maxDurationMs, FailoverTimeoutMs: tested.maxDurationMs}).submitRequest(newGrant(player))
		first := c.receiveAttempt()
		first.sendError(codeNoQuorum)
		c.receiveRetry(first, c.nodes[0]).sendSuccess()
		if call.expectCommit(); c.nodes[0].pingCount.Load() > 0 {
			t.Error("the client pinged its node, expected that it waits for a third of the timeout")
		}
	})
}
