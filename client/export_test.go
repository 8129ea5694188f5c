package client

import (
	"context"
	"net"
	"time"

	"github.com/dovetailforge/meridian/internal/base/eventloop"
)

// SetConnect makes the client open its connections with connect instead of TCP.
func (o *Options) SetConnect(connect func(ctx context.Context, address string) (net.Conn, error)) {
	o.connect = connect
}

// NewSimulatedEventLoop is NewEventLoop for a testing/synctest bubble.
func NewSimulatedEventLoop(pollInterval time.Duration) (*EventLoop, error) {
	return wrapEventLoop(eventloop.NewSimulated(pollInterval, nil))
}
