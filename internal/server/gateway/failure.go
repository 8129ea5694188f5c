package gateway

import (
	"fmt"
	"strings"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/shard"
)

// queueRetryMilliseconds is the least delay before the retry of a request that a queue has refused.
const queueRetryMilliseconds = 500

func newFailure(code meridianv1.Code, format string, arguments ...any) *meridianv1.Error {
	return &meridianv1.Error{Code: code, Message: strings.ToValidUTF8(fmt.Sprintf(format, arguments...), "\uFFFD"), RetryAfterMs: routing.GetRetryAfterMs(code)}
}

func encodeResponse(response *meridianv1.Response) []byte {
	encoded, _ := response.MarshalVT() // MarshalVT has no failure path for these messages.
	return encoded
}

func encodeFailure(failure *meridianv1.Error) []byte {
	return encodeResponse(&meridianv1.Response{Error: failure})
}

// encodeQueueFailure returns the refusal of a queue that holds seconds of work, which an early retry would find unchanged.
func encodeQueueFailure(message string) []byte {
	return encodeFailure(&meridianv1.Error{Code: meridianv1.Code_CODE_OVERLOADED, Message: message, RetryAfterMs: queueRetryMilliseconds})
}

// Refusals come in floods, so their responses are encoded once.
var (
	budgetResponse       = encodeFailure(newFailure(meridianv1.Code_CODE_OVERLOADED, "the connection, its credential or the node has too many requests of this class in flight"))
	fullQueueResponse    = encodeQueueFailure("the node's queue is full")
	queueDelayResponse   = encodeQueueFailure("the request waited too long in the node's queue")
	unreadOutputResponse = encodeFailure(newFailure(meridianv1.Code_CODE_OVERLOADED, "the connection, its credential or the node has too many unread responses"))
	overloadedResponse   = encodeFailure(newFailure(meridianv1.Code_CODE_OVERLOADED, "the shard's queue is full"))
	revokedResponse      = encodeFailure(shard.NewRevokedCredentialError())
	noQuorumResponse     = encodeFailure(newFailure(meridianv1.Code_CODE_NO_QUORUM, "the shard has no reachable majority"))
	deadlineResponse     = encodeFailure(newFailure(meridianv1.Code_CODE_DEADLINE_EXCEEDED, "timeout_ms passed before the shard answered"))
	unavailableResponse  = encodeFailure(newFailure(meridianv1.Code_CODE_UNAVAILABLE, "the shard's leader changed or did not answer"))
)

// getStatusResponse returns the encoded response for a reply that carries no answer.
func getStatusResponse(status routing.Status) []byte {
	switch status {
	case routing.StatusOverloaded:
		return overloadedResponse
	case routing.StatusCredentialRevoked:
		return revokedResponse
	case routing.StatusNoQuorum:
		return noQuorumResponse
	case routing.StatusDeadlineExceeded:
		return deadlineResponse
	}
	return unavailableResponse
}
