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
		budget.addAnswer(true)
	}
	if tokenCount := countTokens(budget, time.Second); tokenCount != 20 {
		t.Errorf("%d tokens after 10 answered retries, expected 20", tokenCount)
	}
	if tokenCount := countTokens(budget, time.Hour); tokenCount != initialRetryTokens {
		t.Errorf("%d tokens after an idle hour, expected %d", tokenCount, initialRetryTokens)
	}
}
