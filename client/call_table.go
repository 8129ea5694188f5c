package client

import (
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/api/slots"
	"github.com/dovetailforge/meridian/internal/base/memory/cpucache"
	"github.com/dovetailforge/meridian/internal/base/retry"
)

const (
	// A tag is a call's index in the table, below a generation that changes when the index is reused.
	tagIndexBits    = 21
	maxPendingCount = 1 << (tagIndexBits - 1)
	// maxIdleRequestBytes is the largest request buffer that a free call keeps.
	maxIdleRequestBytes = 4096
	typicalRequestBytes = 64
)

type callKind uint8

const (
	kindRead callKind = iota
	kindAction
	kindResolve
	kindSession
)

func getCallKind(request *meridianv1.Request) callKind {
	switch request.Body.(type) {
	case *meridianv1.Request_Action:
		return kindAction
	case *meridianv1.Request_ResolveRequest:
		return kindResolve
	case *meridianv1.Request_OpenSession, *meridianv1.Request_RenewSession, *meridianv1.Request_CloseSession, *meridianv1.Request_Subscribe:
		return kindSession
	}
	return kindRead
}

type callState uint8

const (
	stateFree callState = iota
	stateQueued
	stateSent
	stateAwaitingRetry
)

// call is a request that has no result yet. Times are durations since the client's creation.
type call struct {
	tag       uint64
	state     callState
	kind      callKind
	isRenewal bool
	// hasCallerID is set if the request ID is from the caller, who may have sent it before.
	hasCallerID bool
	// hasSession is set for an action with a session, and for an open_session.
	hasSession bool
	// slot is that of the shard that serves the call first, or noSlot. otherSlot is that of findOtherSlot.
	slot, otherSlot slots.Slot
	isOrder         bool
	// directLink is set while the attempt that is queued or sent bypasses the home link.
	directLink   *link
	lastCode     meridianv1.Code
	attemptCount int
	// timeoutCount counts the attempts of a read that a node ended at their timeout.
	timeoutCount int
	deadline     time.Duration
	submitTime   time.Duration
	callID       uint64
	handler      Handler
	session      *Session
	request      []byte
	backlog      retry.BacklogState
	// lastResponse is the latest response with a 2xx code. It becomes the result at the deadline.
	lastResponse []byte
}

// callTable holds the pending calls and reuses their memory. Pointers into it are valid until addCall.
type callTable struct {
	calls        []call
	freeIndexes  []uint32
	pendingCount int
	pendingBytes int
}

func (t *callTable) addCall(requestBytes int) *call {
	if len(t.freeIndexes) == 0 {
		t.freeIndexes = append(t.freeIndexes, uint32(len(t.calls)))
		t.calls = append(t.calls, call{tag: uint64(len(t.calls))})
	}
	last := len(t.freeIndexes) - 1
	added := &t.calls[t.freeIndexes[last]]
	t.freeIndexes = t.freeIndexes[:last]
	if last > 1 {
		cpucache.PrefetchCapacity(t.calls[t.freeIndexes[last-1]].request, typicalRequestBytes)
		cpucache.Prefetch(&t.calls[t.freeIndexes[last-2]])
	}
	added.tag += 1 << tagIndexBits
	if cap(added.request) < requestBytes {
		added.request = make([]byte, 0, max(requestBytes, 192))
	}
	added.request = added.request[:requestBytes]
	t.pendingCount++
	t.pendingBytes += requestBytes
	return added
}

// prefetchCall starts to load the call with tag into the CPU cache.
func (t *callTable) prefetchCall(tag uint64) {
	if index := tag % (1 << tagIndexBits); index < uint64(len(t.calls)) {
		cpucache.Prefetch(&t.calls[index])
	}
}

// findCall returns the pending call with tag, or nil.
func (t *callTable) findCall(tag uint64) *call {
	index := tag % (1 << tagIndexBits)
	if index >= uint64(len(t.calls)) || t.calls[index].tag != tag || t.calls[index].state == stateFree {
		return nil
	}
	return &t.calls[index]
}

func (t *callTable) removeCall(removed *call) {
	t.pendingCount--
	t.pendingBytes -= len(removed.request)
	t.freeIndexes = append(t.freeIndexes, uint32(removed.tag%(1<<tagIndexBits)))
	*removed = call{tag: removed.tag, request: removed.request}
	if cap(removed.request) > maxIdleRequestBytes {
		removed.request = nil
	}
}

// iteratePending yields the pending calls. The loop body may remove them.
func (t *callTable) iteratePending(yield func(*call) bool) {
	for index := range t.calls {
		if t.calls[index].state != stateFree && !yield(&t.calls[index]) {
			return
		}
	}
}
