package gateway

import (
	"sync"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// maxSessionCallCount bounds the calls in flight of one sessionCallKey. The router and a shard's leader have fewer slots for
// session calls than the session budget admits, so one instance could otherwise queue thousands ahead of the others' renewals.
const maxSessionCallCount = 32

var tooManySessionCalls = newFailure(meridianv1.Code_CODE_OVERLOADED, "the location has %d such session calls in flight", maxSessionCallCount)

// sessionCallKey includes the type, so that the renewals of an instance do not keep out its replacement.
type sessionCallKey struct {
	credentialID, location uint64
	commandType            command.Type
}

// sessionCallTable counts the session calls in flight. It is safe for concurrent use.
type sessionCallTable struct {
	mutex  sync.Mutex
	counts map[sessionCallKey]int
}

// admitCall returns a sink that counts a call until it passes the reply to sink, or nil if key has too many.
func (t *sessionCallTable) admitCall(key sessionCallKey, sink routing.Sink) routing.Sink {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.counts[key] >= maxSessionCallCount {
		return nil
	}
	if t.counts == nil {
		t.counts = map[sessionCallKey]int{}
	}
	t.counts[key]++
	return &sessionCall{t, key, sink}
}

func (t *sessionCallTable) releaseCall(key sessionCallKey) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.counts[key]--; t.counts[key] == 0 {
		delete(t.counts, key)
	}
}

type sessionCall struct {
	table *sessionCallTable
	key   sessionCallKey
	sink  routing.Sink
}

// DeliverReply implements routing.Sink.
func (c *sessionCall) DeliverReply(token uint64, status routing.Status, payload []byte) {
	c.table.releaseCall(c.key)
	c.sink.DeliverReply(token, status, payload)
}
