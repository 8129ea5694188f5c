package client

import (
	"bytes"
	"errors"
	"fmt"
	"sync"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// Outcome says what is known about a call.
type Outcome uint8

// The three outcomes.
const (
	// OutcomeUnknown means that the action may have committed, or may still commit. Submit it again with
	// the same request ID, or call Resolve. Never treat it as a rejection.
	OutcomeUnknown Outcome = iota
	// OutcomeCommitted means that the action is durable, or that the read succeeded.
	OutcomeCommitted
	// OutcomeRejected means that no attempt of the call committed or ever will.
	OutcomeRejected
)

func (o Outcome) String() string { return [...]string{"unknown", "committed", "rejected"}[o] }

var (
	// ErrQueueFull means that Options.MaxPendingCount or MaxPendingBytes is reached. Nothing was sent.
	ErrQueueFull = errors.New("too many pending calls")
	// ErrClosed means that the client is closed. Nothing was sent.
	ErrClosed = errors.New("client is closed")
	// ErrRejected matches, with errors.Is, an Error whose outcome is OutcomeRejected.
	ErrRejected = errors.New("rejected")
	// ErrOutcomeUnknown matches, with errors.Is, an Error whose outcome is OutcomeUnknown.
	ErrOutcomeUnknown = errors.New("outcome unknown")
)

// Error is a call that was rejected or whose outcome is unknown.
type Error struct {
	Outcome Outcome
	Detail  *meridianv1.Error
}

func (e *Error) Error() string {
	return fmt.Sprintf("%v: %v: %s", e.Unwrap(), e.Detail.GetCode(), e.Detail.GetMessage())
}

// Unwrap returns ErrRejected or ErrOutcomeUnknown.
func (e *Error) Unwrap() error {
	if e.Outcome == OutcomeRejected {
		return ErrRejected
	}
	return ErrOutcomeUnknown
}

// GetCode returns CODE_OK for nil, the code of an Error, and CODE_UNAVAILABLE for any other error.
func GetCode(err error) meridianv1.Code {
	if err == nil {
		return meridianv1.Code_CODE_OK
	}
	if callError, isCallError := errors.AsType[*Error](err); isCallError {
		return callError.Detail.GetCode()
	}
	return meridianv1.Code_CODE_UNAVAILABLE
}

// Result is the end of a call. Its response is decoded only on demand.
type Result struct {
	Outcome Outcome
	Code    meridianv1.Code
	// AttemptCount is the number of times that the request was sent.
	AttemptCount int
	// Encoded is the encoded Response. It is valid until the handler returns, and so are Response and Err.
	Encoded []byte
}

// Response decodes the response. The caller may keep the returned message.
func (r Result) Response() *meridianv1.Response {
	response := &meridianv1.Response{}
	if err := response.UnmarshalVT(r.Encoded); err != nil {
		return &meridianv1.Response{Error: &meridianv1.Error{Code: meridianv1.Code_CODE_UNAVAILABLE, Message: "decode response: " + err.Error()}}
	}
	return response
}

// Err returns nil for OutcomeCommitted, and otherwise an *Error.
func (r Result) Err() error {
	if r.Outcome == OutcomeCommitted {
		return nil
	}
	return &Error{Outcome: r.Outcome, Detail: r.Response().Error}
}

// Clone returns a result that stays valid after the handler returns.
func (r Result) Clone() Result {
	r.Encoded = bytes.Clone(r.Encoded)
	return r
}

// Handler receives the result of a call. A client runs its handlers one at a time on its own
// goroutines. A handler may call Submit and Flush, but no blocking method and not Close.
type Handler interface {
	HandleResult(result Result)
}

// HandlerFunc adapts a function to Handler.
type HandlerFunc func(result Result)

// HandleResult implements Handler.
func (f HandlerFunc) HandleResult(result Result) { f(result) }

// CallbackQueue moves callbacks from the client's goroutines to the game's. The zero value is ready to use.
type CallbackQueue struct {
	mutex     sync.Mutex
	callbacks []func()
}

// Post queues callback for RunCallbacks.
func (q *CallbackQueue) Post(callback func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.callbacks = append(q.callbacks, callback)
}

// WrapHandler returns a Handler that queues a call of handle for RunCallbacks.
func (q *CallbackQueue) WrapHandler(handle func(result Result)) Handler {
	return HandlerFunc(func(result Result) {
		cloned := result.Clone()
		q.Post(func() { handle(cloned) })
	})
}

// RunCallbacks runs the queued callbacks on the calling goroutine. Call it once in each tick.
func (q *CallbackQueue) RunCallbacks() {
	q.mutex.Lock()
	callbacks := q.callbacks
	q.callbacks = nil
	q.mutex.Unlock()
	for _, callback := range callbacks {
		callback()
	}
}

// codeClass is the hundreds digit of a code.
type codeClass int32

const (
	classSuccess codeClass = iota
	classRefused
	classNoResult
	classFenced
	classRejected
)

func getCodeClass(code meridianv1.Code) codeClass { return codeClass(code / 100) }
