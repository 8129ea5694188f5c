package routing

import meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"

// The least delays before a retry.
const (
	overloadedRetryMilliseconds  = 50
	noQuorumRetryMilliseconds    = 250
	unavailableRetryMilliseconds = 5
)

// GetRetryAfterMs returns the retry_after_ms of a call that failed with code, which is 0 if code is final.
func GetRetryAfterMs(code meridianv1.Code) uint32 {
	switch code {
	case meridianv1.Code_CODE_OVERLOADED:
		return overloadedRetryMilliseconds
	case meridianv1.Code_CODE_NO_QUORUM:
		return noQuorumRetryMilliseconds
	case meridianv1.Code_CODE_UNAVAILABLE, meridianv1.Code_CODE_DEADLINE_EXCEEDED:
		return unavailableRetryMilliseconds
	default:
		return 0
	}
}
