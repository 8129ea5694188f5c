package command

import (
	"fmt"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// unavailableRetryMs is the delay after which a caller should retry a CODE_UNAVAILABLE.
const unavailableRetryMs = 10

// NewUnavailableError returns the error of an attempt that ended with no result and may be retried.
func NewUnavailableError(format string, arguments ...any) *meridianv1.Error {
	return &meridianv1.Error{Code: meridianv1.Code_CODE_UNAVAILABLE, Message: fmt.Sprintf(format, arguments...), RetryAfterMs: unavailableRetryMs}
}
