package gateway

import (
	"context"

	"github.com/dovetailforge/meridian/internal/server/steering"
)

// Adviser has the methods of steering.Adviser.
type Adviser interface {
	GetResponse(clientKey uint64) []byte
	AddFollower(ctx context.Context, stream steering.Stream, tag, clientKey uint64)
}

// followCluster answers a FollowCluster, and on a stream repeats the answer whenever it changes.
func (e *exchange) followCluster(tag, clientKey uint64) {
	if adviser := e.gateway.options.Adviser; e.cancel == nil {
		e.PushResponse(tag, adviser.GetResponse(clientKey))
	} else {
		adviser.AddFollower(e.ctx, e, tag, clientKey)
	}
}

// PushResponse implements steering.Stream.
func (e *exchange) PushResponse(tag uint64, response []byte) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.appendResponse(tag, response)
	e.requestFlush()
}
