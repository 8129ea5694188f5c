// Package hostproxy is a router for the instances of one game host. It takes their calls over loopback, and sends one
// batch to each leader in every flush interval. It keeps no state and holds no key of the cluster: each token has its own
// connections to the nodes, which check its rights.
package hostproxy

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/api/wire"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/server/auth"
)

const tagField = 1

// Proxy serves the framed protocol on a loopback port.
type Proxy struct {
	// LocalCredentials has the address and the certificate of the proxy, and no token.
	LocalCredentials client.Credentials
	cluster          client.Credentials
	flushInterval    time.Duration
	listener         net.Listener
	eventLoop        *client.EventLoop

	mutex     sync.Mutex
	upstreams map[string]*client.Client
	// unflushed lists the instances that have output.
	unflushed []*instance
}

type instance struct {
	stream *wire.FramedStream
	// output is under the proxy's mutex.
	output []byte
}

// Listen returns a proxy for the cluster that credentials describes. It does not use their token.
func Listen(credentials client.Credentials, flushInterval time.Duration) (*Proxy, error) {
	authority, err := auth.NewAuthority()
	if err != nil {
		return nil, err
	}
	identity, err := authority.IssueNodeIdentity(1)
	if err != nil {
		return nil, err
	}
	config := identity.NewGatewayConfig()
	config.NextProtos = []string{wire.FramedProtocol}
	p := &Proxy{cluster: credentials, flushInterval: flushInterval, upstreams: map[string]*client.Client{}}
	if p.eventLoop, err = client.NewEventLoop(); err != nil {
		return nil, err
	}
	if p.listener, err = tls.Listen("tcp", "127.0.0.1:0", config); err != nil {
		return nil, err
	}
	p.LocalCredentials = client.Credentials{
		Addresses: []string{p.listener.Addr().String()}, ClusterID: authority.ClusterID(), CACertificate: authority.CertificatePEM(),
	}
	return p, nil
}

// Serve runs until ctx ends.
func (p *Proxy) Serve(ctx context.Context) error {
	context.AfterFunc(ctx, func() { _ = p.listener.Close() })
	go p.flushPeriodically(ctx)
	for {
		connection, err := p.listener.Accept()
		if err != nil {
			return context.Cause(ctx)
		}
		go p.serveInstance(ctx, connection)
	}
}

func (p *Proxy) getUpstream(token string) (upstream *client.Client, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if upstream = p.upstreams[token]; upstream == nil {
		credentials := p.cluster
		credentials.Token = token
		// The instance's own SDK retries, because only it can tell the outcome.
		upstream, err = client.New(client.Options{
			Credentials: &credentials, ManualFlush: true, EventLoop: p.eventLoop, MaxPendingCount: 1 << 18, Retry: client.RetryPolicy{MaxAttemptCount: 1},
		})
		if err == nil {
			p.upstreams[token] = upstream
		}
	}
	return upstream, err
}

func (p *Proxy) serveInstance(ctx context.Context, connection net.Conn) {
	defer connection.Close()
	source := &instance{stream: wire.NewFramedStream(connection, wire.MaxRequestBatchBytes)}
	token, err := source.stream.Receive()
	if err != nil {
		return
	}
	upstream, err := p.getUpstream(string(token))
	if err != nil || upstream.WaitUntilConnected(ctx) != nil {
		return
	}
	for err = source.stream.Send(nil); err == nil; {
		var batch []byte
		if batch, err = source.stream.Receive(); err == nil && len(batch) == 0 {
			err = source.stream.Send(nil)
		}
		for requests := (wire.Scanner{Remaining: batch}); err == nil && requests.Scan(); {
			err = p.submitRequest(source, upstream, requests.Bytes)
		}
	}
}

func (p *Proxy) submitRequest(source *instance, upstream *client.Client, encoded []byte) error {
	var request meridianv1.Request
	if err := request.UnmarshalVT(encoded); err != nil {
		return err
	}
	tag := request.Tag
	return upstream.Submit(&request, client.HandlerFunc(func(result client.Result) {
		var storage [11]byte
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if len(source.output) == 0 {
			p.unflushed = append(p.unflushed, source)
		}
		source.output = wire.AppendElement(source.output, result.Encoded, wire.AppendVarintField(storage[:0], tagField, tag))
	}))
}

func (p *Proxy) flushPeriodically(ctx context.Context) {
	const responseInterval = time.Millisecond
	for flushTime := time.Now(); ctx.Err() == nil; time.Sleep(responseInterval) {
		p.mutex.Lock()
		for _, target := range p.unflushed {
			_ = target.stream.Send(target.output) // The instance's reader sees the failure too.
			target.output = target.output[:0]
		}
		p.unflushed = p.unflushed[:0]
		var upstreams []*client.Client
		if time.Since(flushTime) >= p.flushInterval {
			flushTime = time.Now()
			for _, upstream := range p.upstreams {
				upstreams = append(upstreams, upstream)
			}
		}
		p.mutex.Unlock()
		for _, upstream := range upstreams {
			upstream.Flush()
		}
	}
}
