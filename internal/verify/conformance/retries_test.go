package conformance

import (
	"errors"
	"slices"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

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

func TestOldCallIsDeferredAfterAnOverloadOnlyWithALongRetryAfter(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		c := startScriptedCluster(t, 1)
		c.connectDriver(tested, clientOptions{}).submitRequest(setTimeout(newGrant(player), time.Hour))
		received := c.receiveAttempt()
		time.Sleep(1500 * time.Millisecond)
		for _, retryAfterMs := range []uint32{499, 500} {
			received.sendResponse(&meridianv1.Response{Error: &meridianv1.Error{Code: codeOverloaded, RetryAfterMs: retryAfterMs}})
			if received = c.receiveRetry(received, c.nodes[0]); received.isDeferred != (retryAfterMs == 500) {
				t.Fatalf("deferred %t after a retry_after_ms of %d, expected that only from 500", received.isDeferred, retryAfterMs)
			}
		}
	})
}

// After a stall between two ticks, a retry rightly has a batch of its own.
func TestRetryJoinsTheBatchOfTheNextTick(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		// A retry waits batchDelay after the last batch for the next.
		const retryCount, tickInterval, batchDelay = 3, 10 * time.Millisecond, 75 * time.Millisecond
		runUnlessStalled(t, func(t *testing.T) (err error) {
			c, refused := startScriptedCluster(t, 1), client.Party{Account: 8}
			d, attemptCount := c.connectDriver(tested, clientOptions{}), 0
			c.answerUntilResult(d.submitRequest(newGrant(player)))
			d.submitTick(newGrant(refused), newGrant(player))
			waitUntil(t, "the retries", func() bool {
				d.submitRequest(newGrant(player))
				for _, received := range c.collectAttempts(tickInterval) {
					if received.GetAction().Actor != refused.Account {
						received.sendSuccess()
						continue
					}
					if attemptCount++; attemptCount > 1 && len(received.batch.Requests) == 1 {
						err = deviationError{errors.New("a retry was the only request of its batch"), batchDelay - 2*tickInterval}
					}
					received.sendError(codeOverloaded)
				}
				return attemptCount > retryCount
			})
			return err
		})
	})
}
