package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"time"
)

// Protocol selects how a client carries its batches.
type Protocol string

// The protocols. Both carry the same protobuf messages on the same port.
const (
	// ProtocolFramed is length-prefixed batches over TLS, the default.
	ProtocolFramed Protocol = "framed"
	// ProtocolGRPC is the Exchange stream of the public gRPC API. It costs more CPU for each batch
	// (journal/design/client-protocol.md), so it is off by default. Use it behind a proxy that requires HTTP/2.
	ProtocolGRPC Protocol = "grpc"
)

// Options configures a Client. Only Credentials is required.
type Options struct {
	Credentials *Credentials
	// PreferredAddress is the node that the client uses while it is healthy. By default the client uses the
	// node that the cluster advises, which spreads the clients over all nodes.
	PreferredAddress string
	Protocol         Protocol
	// DisableRouting keeps the client to the configured addresses, and calls other than renewals to one connection. By default the client also uses the
	// addresses that the nodes advertise: it follows the cluster's advice, and sends calls straight to the leaders. It saves connections,
	// but adds a hop between nodes to most calls. Set it if those addresses are unreachable, as behind a load balancer (journal/design/client-steering.md).
	DisableRouting bool
	// ManualFlush makes Submit only queue requests, so that a Flush at the end of each game tick sends
	// them in one write. Blocking calls, retries and renewals still flush. It is off by default, because a program that never
	// calls Flush would leave its requests queued. Set it in a game loop (journal/design/client-protocol.md).
	ManualFlush bool
	// EventLoop, if set, serves a framed connection in place of the client's own two goroutines, and Flush then
	// writes to the socket itself, if there is no Recorder. That saves CPU (journal/design/client-protocol.md), but one slow
	// handler delays every client of the loop, so it is off by default. Use it in a process with hundreds of clients.
	EventLoop *EventLoop
	// RequestTimeout is how long a call is retried before its outcome is reported as unknown, unless the
	// request sets timeout_ms. The default is 30 s.
	RequestTimeout time.Duration
	// FailoverTimeout is how long the node may answer neither calls nor pings before the client tries
	// another. Each client adds up to a quarter of it as jitter. The default is 200 ms, so that a client has
	// left a paused node when its shards have new leaders.
	FailoverTimeout time.Duration
	// MaxPendingCount and MaxPendingBytes bound the calls that have no result yet. The defaults are
	// 8,192 calls and 64 MiB. Session calls are exempt.
	MaxPendingCount, MaxPendingBytes int
	Retry                            RetryPolicy
	// OnFeedRetry, if set, receives each error after which Feed tries again.
	OnFeedRetry func(err error)
	// Recorder, if set, receives an event for each request and each result.
	Recorder *Recorder

	// connect is that of dial.Dialer. Only tests set it.
	connect func(ctx context.Context, address string) (net.Conn, error)
}

// RetryPolicy controls the retries after a 2xx code.
type RetryPolicy struct {
	// The delay doubles from MinBackoff to MaxBackoff, with jitter, and is never below the response's
	// retry_after_ms. The defaults are 10 ms and 1 s.
	MinBackoff, MaxBackoff time.Duration
	// MaxAttemptCount ends a call at the 2xx code of that attempt. 0 means no limit.
	MaxAttemptCount int
}

// maxDuration bounds the durations of Options, so that their sums and doublings cannot overflow.
const maxDuration = 365 * 24 * time.Hour

func (o *Options) applyDefaults() error {
	o.Protocol = cmp.Or(o.Protocol, ProtocolFramed)
	o.RequestTimeout = cmp.Or(o.RequestTimeout, 30*time.Second)
	o.FailoverTimeout = cmp.Or(o.FailoverTimeout, 200*time.Millisecond)
	o.MaxPendingCount = cmp.Or(o.MaxPendingCount, 8192)
	o.MaxPendingBytes = cmp.Or(o.MaxPendingBytes, 64<<20)
	o.Retry.MinBackoff = cmp.Or(o.Retry.MinBackoff, 10*time.Millisecond)
	o.Retry.MaxBackoff = max(o.Retry.MinBackoff, cmp.Or(o.Retry.MaxBackoff, time.Second))
	for _, duration := range []*time.Duration{&o.RequestTimeout, &o.FailoverTimeout, &o.Retry.MinBackoff, &o.Retry.MaxBackoff} {
		*duration = min(*duration, maxDuration)
	}
	switch {
	case o.Credentials == nil:
		return errors.New("option Credentials is nil")
	case len(o.Credentials.Addresses) == 0 && o.PreferredAddress == "":
		return errors.New("the credentials have no addresses")
	case o.Protocol != ProtocolFramed && o.Protocol != ProtocolGRPC:
		return fmt.Errorf("protocol %q: expected %q or %q", o.Protocol, ProtocolFramed, ProtocolGRPC)
	case o.MaxPendingCount < 0 || o.MaxPendingCount > maxPendingCount:
		return fmt.Errorf("option MaxPendingCount %d: expected 1 to %d", o.MaxPendingCount, maxPendingCount)
	case min(o.RequestTimeout, o.FailoverTimeout, o.Retry.MinBackoff) < 0:
		return fmt.Errorf("options RequestTimeout %v, FailoverTimeout %v, MinBackoff %v: expected positive durations",
			o.RequestTimeout, o.FailoverTimeout, o.Retry.MinBackoff)
	}
	return nil
}
