package conformance

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/google/uuid"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/api/wire"
	"github.com/dovetailforge/meridian/client"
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

func TestRetryKeepsItsContentAndWaitsForRetryAfterAndTheBackoff(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		c := startScriptedCluster(t, 1)
		call := c.connectDriver(tested, clientOptions{}).submitRequest(newGrant(player))
		received := c.receiveAttempt()
		for index, retryAfterMs := range []uint32{300, 0, 0, 0, 0, 0} {
			refusalTime := time.Now()
			received.sendResponse(&meridianv1.Response{Error: &meridianv1.Error{Code: codeOverloaded, RetryAfterMs: retryAfterMs}})
			received = c.receiveRetry(received, c.nodes[0])
			minDelay := time.Duration(max(retryAfterMs, 10<<index)) * time.Millisecond
			if delay := received.receiveTime.Sub(refusalTime); delay < minDelay || received.isDeferred {
				t.Fatalf("retry %d after %v, deferred %t, expected an ordinary one after at least %v", index+1, delay, received.isDeferred, minDelay)
			}
		}
		received.sendSuccess()
		if count := call.expectCommit().attemptCount; count != 7 {
			t.Errorf("%d attempts, expected 7", count)
		}
	})
}

func TestRetriesOfAnOverloadKeepToTheirBudgetAndDrainAfterwards(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		const callCount, initialTokenCount, tokensPerSecond = 1000, 100, 4
		c := startScriptedCluster(t, 1)
		calls, startTime := c.connectDriver(tested, clientOptions{}).submitTick(newGrants(player, callCount)...), time.Now()
		for _, received := range c.receiveAttempts(callCount) {
			received.sendError(codeOverloaded)
		}
		retries := append(c.receiveAttempts(1), c.collectAttempts(time.Second)...)
		if limit := initialTokenCount + tokensPerSecond*time.Since(startTime).Seconds(); float64(len(retries)) > limit+1 {
			t.Fatalf("%d retries without an answer, expected at most %.0f", len(retries), limit)
		}
		for _, retry := range retries {
			retry.sendSuccess()
		}
		for range callCount - len(retries) {
			c.receiveAttempt().sendSuccess()
		}
		expectCommits(calls)
	})
}

func TestBacklogOfAnOutageIsDeferredAWindowAtATime(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		const callCount, window = 320, 16 + 320/16
		c := startScriptedCluster(t, 1)
		d := c.connectDriver(tested, clientOptions{})
		calls := d.submitTick(newGrants(player, callCount)...)
		for _, received := range c.receiveAttempts(callCount) {
			received.sendError(codeNoQuorum)
		}
		retries := append(c.receiveAttempts(16), c.collectAttempts(500*time.Millisecond)...)
		if len(retries) > window {
			t.Fatalf("%d retries in flight, expected at most %d", len(retries), window)
		}
		calls = append(calls, d.submitRequest(newGrant(player)))
		ordinaryCount := 0
		for index := range calls {
			if index == len(retries) {
				retries = append(retries, c.receiveAttempt())
			}
			if retries[index].sendSuccess(); !retries[index].isDeferred {
				ordinaryCount++
			}
		}
		if expectCommits(calls); ordinaryCount != 1 {
			t.Errorf("%d attempts were not deferred, expected only the new call", ordinaryCount)
		}
	})
}

func TestBacklogOfAShardThatAnswersIsSentOldestFirst(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		const callCount, window = 200, 16 + 200/16
		c := startScriptedCluster(t, 1)
		requests := newGrants(player, callCount)
		for index, request := range requests {
			request.GetAction().GetTransaction().Reason = uint32(index)
		}
		calls := c.connectDriver(tested, clientOptions{}).submitTick(requests...)
		for _, received := range slices.Backward(c.receiveAttempts(callCount)) {
			received.sendError(codeNoQuorum)
		}
		// The first window leaves while the shard still fails.
		firstWindow := append(c.receiveAttempts(1), c.collectAttempts(500*time.Millisecond)...)
		for _, retry := range firstWindow {
			retry.sendSuccess()
		}
		var indexes []uint32
		for range callCount - len(firstWindow) {
			retry := c.receiveAttempt()
			retry.sendSuccess()
			indexes = append(indexes, retry.GetAction().GetTransaction().Reason)
		}
		if expectCommits(calls); !slices.IsSorted(indexes[window:]) {
			t.Errorf("retries in the order %v, expected that of their submission", indexes)
		}
	})
}

func TestRetriesForAnUnavailableShardDoNotStarveTheOthers(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		const stalledCount, recoveredCount = 2000, 300
		c, recovered := startScriptedCluster(t, 1), client.Party{Account: 8}
		d := c.connectDriver(tested, clientOptions{})
		// Without a preference for the shard that answers, 4 retries a second would take minutes to reach all its calls.
		calls := d.submitTick(append(newGrants(player, stalledCount), newGrants(recovered, recoveredCount)...)...)
		for _, received := range c.receiveAttempts(len(calls)) {
			received.sendError(codeNoQuorum)
		}
		// The answer to a new call shows that its shard has recovered.
		calls = append(calls, d.submitRequest(newGrant(recovered)))
		answeredCount := 0
		waitUntil(t, "the retries of the recovered shard", func() bool {
			for _, retry := range c.collectAttempts(0) {
				if retry.GetAction().Actor == player.Account {
					retry.sendError(codeNoQuorum)
				} else {
					retry.sendSuccess()
					answeredCount++
				}
			}
			return answeredCount == recoveredCount+1
		})
		expectCommits(calls[stalledCount:])
	})
}
