package retry

import "time"

const (
	initialTokens = 100
	// tokensPerSecond is small because thousands of clients each spend it on messages of their own.
	tokensPerSecond = 4
	// tokenPollInterval is how often a call that waits for a token looks for one that an answer has earned.
	tokenPollInterval = 100 * time.Millisecond
)

// budget keeps retries from multiplying an overload. A retry costs one token. Answers earn tokens,
// and an answered retry earns two, so a backlog drains at a doubling rate once the cluster recovers.
// Without a token a call waits; it does not fail.
type budget struct {
	tokens, capacity float64
	refillTime       time.Duration
}

func (b *budget) addAnswer(isRetry bool) {
	earned := 0.2
	if isRetry {
		earned = 2
	}
	b.tokens = min(b.capacity, b.tokens+earned)
}

// admitRetry implements limiter.
func (b *budget) admitRetry(now time.Duration, _ *BacklogState) bool {
	if b.tokens < initialTokens {
		b.tokens = min(initialTokens, b.tokens+(now-b.refillTime).Seconds()*tokensPerSecond)
	}
	b.refillTime = now
	if b.tokens < 1 {
		return false
	}
	b.tokens--
	return true
}
