package client

import (
	"testing"
	"time"
)

func countTokens(budget *retryBudget, now time.Duration) (tokenCount int) {
	for budget.takeToken(now) {
		tokenCount++
	}
	return tokenCount
}

func TestRetryBudgetRefillsWithTimeAndAnswers(t *testing.T) {
	budget := &retryBudget{tokens: initialRetryTokens, capacity: 1000}
	if tokenCount := countTokens(budget, 0); tokenCount != initialRetryTokens {
		t.Errorf("%d initial tokens, expected %d", tokenCount, initialRetryTokens)
	}
	if tokenCount := countTokens(budget, time.Second); tokenCount != retryTokensPerSecond {
		t.Errorf("%d tokens after 1 s, expected %d", tokenCount, retryTokensPerSecond)
	}
	for range 10 {
		budget.addAnswer(2, time.Millisecond)
		budget.addAnswer(1, fastAnswerLatency)
	}
	if tokenCount := countTokens(budget, time.Second); tokenCount != 20 {
		t.Errorf("%d tokens after 10 fast retries and 10 slow answers, expected 20", tokenCount)
	}
	if tokenCount := countTokens(budget, time.Hour); tokenCount != initialRetryTokens {
		t.Errorf("%d tokens after an idle hour, expected %d", tokenCount, initialRetryTokens)
	}
}

func TestScarceTokensGoToTheNewestCall(t *testing.T) {
	c := &Client{budget: retryBudget{tokens: 1}}
	for index := range 3 {
		waiting := c.table.addCall(0)
		waiting.state, waiting.attemptCount, waiting.deadline = stateAwaitingRetry, 1, time.Duration(index+1)*time.Second
		c.delayedRetries = append(c.delayedRetries, retryEntry{tag: waiting.tag, attemptCount: 1})
	}
	c.endBackoffs(0)
	c.spendBudget(0)
	if expected := c.table.calls[2].tag; len(c.sendQueue) != 1 || c.sendQueue[0] != expected {
		t.Errorf("queued tags %v, expected only %d", c.sendQueue, expected)
	}
}
