package gateway

import (
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/peer"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/eventloop"
	"github.com/dovetailforge/meridian/internal/base/handshakes"
	"github.com/dovetailforge/meridian/internal/server/admission"
)

const (
	maxConnectionCount = 50_000
	// Half of the process's file descriptors, up to maxReservedDescriptorCount, are for storage and for other nodes.
	maxReservedDescriptorCount = 16_384
	limitWarningInterval       = time.Minute

	// These bound what connections take before their first valid token. The input has room for a handshake and maxHeaderBytes.
	maxTokenlessConnectionCount = 8192
	maxActiveTokenlessCount     = 1024
	maxTokenlessInputBytes      = 128 << 10
	maxTokenlessCallCount       = 128
	minTokenlessConnectionAge   = 2 * time.Second
	// minClientHelloWait replaces minTokenlessConnectionAge until the ClientHello has arrived, which takes no round trip.
	minClientHelloWait = 200 * time.Millisecond
	// healthTimeoutFactor times Options.TokenTimeout is the idle timeout of a connection that carries health checks. At 130 s
	// it is no usual interval between checks, with which the close would coincide.
	healthTimeoutFactor = 13
	// maxSharedPublicCallCount bounds the concurrent calls of all connections without a token, beyond one on each.
	maxSharedPublicCallCount = 1024
)

// computeConnectionLimit returns how many client connections the process has file descriptors for.
func computeConnectionLimit() int {
	descriptorCount := handshakes.GetDescriptorLimit()
	return min(descriptorCount-min(descriptorCount/2, maxReservedDescriptorCount), maxConnectionCount)
}

func computeTokenlessConnectionLimit() int {
	return min(maxTokenlessConnectionCount, (computeConnectionLimit()+1)/2)
}

// clientConnection is the net.Conn below the TLS of a client. Until it has presented a valid token, it is read only up to
// maxTokenlessInputBytes, and is closed after Options.TokenTimeout.
type clientConnection struct {
	*eventloop.Socket
	// ctx ends when the connection is closed.
	ctx context.Context

	handshake *handshakes.Handshake
	hasToken  atomic.Bool
	// credential is that of the latest valid token.
	credential atomic.Pointer[meridianv1.Credential]
	// tokenWait ends with ctx, or at the first valid token.
	tokenWait    context.Context
	endTokenWait context.CancelFunc
	// tokenTimer closes the connection unless it has a token.
	tokenTimer          *time.Timer
	tokenlessInputBytes atomic.Int64
	tokenlessCallCount  atomic.Int32
	// hasPublicCall is set during the one call that is outside maxSharedPublicCallCount.
	hasPublicCall atomic.Bool
	// unsentBytes is the size of the unread responses of calls and streams that have ended.
	unsentBytes atomic.Int64
	// progressTime is when the caller last read a part of a response that had been waiting.
	progressTime atomic.Int64
	// responseGroup has those responses, and the reservations of the unary calls in flight.
	responseGroup admission.ResponseGroup

	proxyOnce sync.Once
	proxy     http.Handler
}

// trackConnection runs serve on a new goroutine once socket has its turn, with a connection that is closed with the gateway.
// It closes socket if the gateway has too many.
func (g *Gateway) trackConnection(socket net.Conn, serve func(*clientConnection)) {
	if limit := computeConnectionLimit(); g.counters.connectionCount.Load() >= int64(limit) {
		_ = socket.Close()
		if now := g.options.Runtime.MonotonicTime(); int64(now) >= g.counters.nextLimitWarningTime.Load() {
			g.counters.nextLimitWarningTime.Store(int64(now + limitWarningInterval))
			g.options.Logger.Warn("refusing client connections: raise the limit on open files, or add nodes",
				"connection_limit", limit, "open_file_limit", handshakes.GetDescriptorLimit())
		}
		return
	}
	g.counters.connectionCount.Add(1)
	ctx, cancel := context.WithCancel(g.socketLifetime)
	c := &clientConnection{Socket: eventloop.NewSocket(socket), ctx: ctx}
	c.tokenWait, c.endTokenWait = context.WithCancel(ctx)
	c.OnClose = cancel
	context.AfterFunc(ctx, func() {
		_ = socket.Close()
		g.counters.connectionCount.Add(-1)
	})
	closeIfTokenless := func() {
		if !c.hasToken.Load() {
			_ = c.Close()
		}
	}
	g.tokenlessConnections.AddConnection(socket.RemoteAddr(), closeIfTokenless, func(handshake *handshakes.Handshake) {
		c.handshake, c.tokenTimer = handshake, time.AfterFunc(g.options.TokenTimeout, closeIfTokenless)
		context.AfterFunc(c.tokenWait, func() {
			c.tokenTimer.Stop()
			handshake.Release(c.hasToken.Load())
		})
		go serve(c)
	})
}

// acceptToken records that c has presented a valid token of credential.
func (g *Gateway) acceptToken(c *clientConnection, credential *meridianv1.Credential) {
	c.credential.Store(credential)
	if !c.hasToken.Swap(true) {
		c.endTokenWait()
		g.options.Verifier.TrackConnection(c.ctx, &c.credential)
	}
}

// countTokenlessCall closes a connection without a token after maxTokenlessCallCount calls, each of which may hold a stream.
func (c *clientConnection) countTokenlessCall() {
	if !c.hasToken.Load() && c.tokenlessCallCount.Add(1) > maxTokenlessCallCount {
		_ = c.Close()
	}
}

// keepHealthConnection postpones the timeout of a connection without a token, which a load balancer may reuse for ever.
// It stays among the tokenless connections, so a new one can displace it.
func (g *Gateway) keepHealthConnection(c *clientConnection) {
	if !c.hasToken.Load() {
		c.tokenTimer.Reset(healthTimeoutFactor * g.options.TokenTimeout)
	}
}

// finishHealthCheck takes back the count of a call that holds no stream. Without any other, no input can be buffered.
func (g *Gateway) finishHealthCheck(c *clientConnection) {
	g.keepHealthConnection(c)
	if !c.hasToken.Load() && c.tokenlessCallCount.Add(-1) == 0 {
		c.tokenlessInputBytes.Store(0)
	}
}

// admitPublicCall counts a gRPC call or an HTTP request that needs no token. If it is admitted, the caller must call release once.
func (g *Gateway) admitPublicCall(connection *clientConnection) (release func(), isAdmitted bool) {
	if connection.hasToken.Load() {
		return func() {}, true
	}
	if !connection.hasPublicCall.Swap(true) {
		return func() { connection.hasPublicCall.Store(false) }, true
	}
	if g.sharedPublicCallCount.Add(1) > maxSharedPublicCallCount {
		g.sharedPublicCallCount.Add(-1)
		return nil, false
	}
	return func() { g.sharedPublicCallCount.Add(-1) }, true
}

// Read implements net.Conn. A caller may send a large request right behind its token, so excess input waits for the check.
func (c *clientConnection) Read(buffer []byte) (int, error) {
	if c.hasToken.Load() {
		return c.Socket.Read(buffer)
	}
	if c.tokenlessInputBytes.Load() >= maxTokenlessInputBytes {
		if <-c.tokenWait.Done(); c.ctx.Err() != nil {
			return 0, net.ErrClosed
		}
	}
	byteCount, err := c.Socket.Read(buffer)
	c.tokenlessInputBytes.Add(int64(byteCount))
	return byteCount, err
}

// connectionAddress is a local address. Both servers put that in the context of a call, which so finds its connection.
type connectionAddress struct {
	net.Addr
	connection *clientConnection
}

// LocalAddr implements net.Conn.
func (c *clientConnection) LocalAddr() net.Addr { return connectionAddress{c.Socket.LocalAddr(), c} }

// GetConnectionContext returns a context that is the same for all calls on the connection of ctx, and ends when that closes.
func GetConnectionContext(ctx context.Context) context.Context { return getConnection(ctx).ctx }

// getConnection returns the connection of a gRPC call or of an HTTP request.
func getConnection(ctx context.Context) *clientConnection {
	if caller, isGRPC := peer.FromContext(ctx); isGRPC {
		return caller.LocalAddr.(connectionAddress).connection
	}
	return ctx.Value(http.LocalAddrContextKey).(connectionAddress).connection
}
