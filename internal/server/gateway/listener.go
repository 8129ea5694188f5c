package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/api/wire"
	"github.com/dovetailforge/meridian/internal/base/eventloop"
	"github.com/dovetailforge/meridian/internal/server/auth"
)

const (
	// handshakeTimeout limits the TLS handshake and the wait for a token or for request headers.
	handshakeTimeout  = 10 * time.Second
	httpReadTimeout   = time.Minute
	httpIdleTimeout   = 2 * time.Minute
	closeWriteTimeout = time.Second
	acceptRetryDelay  = 50 * time.Millisecond
	maxHeaderBytes    = 64 << 10
	// maxKernelUnsentBytes lets the writes of an unsentMessage show the progress of a slow reader.
	maxKernelUnsentBytes = 128 << 10
)

// Serve accepts TCP connections from listener, which it closes. It returns nil after Close.
func (g *Gateway) Serve(listener net.Listener) error {
	ctx, cancel := context.WithCancel(g.lifetime)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	grpcListener, httpListener := newHandoffListener(ctx, listener.Addr()), newHandoffListener(ctx, listener.Addr())
	errorLog := slog.NewLogLogger(g.options.Logger.Handler(), slog.LevelWarn)
	httpServer := &http.Server{
		Handler: g.newHTTPHandler(grpcListener), ReadHeaderTimeout: handshakeTimeout, IdleTimeout: httpIdleTimeout, MaxHeaderBytes: maxHeaderBytes,
		BaseContext: func(net.Listener) context.Context { return ctx },
		ErrorLog:    errorLog,
	}
	// Both return only when their listener is closed.
	go func() { _ = g.grpcServer.Serve(grpcListener) }()
	go func() { _ = httpServer.Serve(httpListener) }()
	for {
		socket, err := listener.Accept()
		switch {
		case err == nil:
			g.trackConnection(socket, func(tracked *clientConnection) { g.dispatchConnection(tracked, grpcListener, httpListener) })
		case g.lifetime.Err() != nil:
			return nil
		case errors.Is(err, net.ErrClosed):
			return err
		default: // Such as the limit on open files, which passes when connections close.
			g.options.Logger.Warn("accept failed on the client port", "error", err)
			time.Sleep(acceptRetryDelay)
		}
	}
}

// dispatchConnection completes the TLS handshake and passes the connection to the protocol that it chose.
func (g *Gateway) dispatchConnection(socket *clientConnection, grpcListener, httpListener *handoffListener) {
	connection := tls.Server(socket, g.options.TLS)
	var offersHTTP1 bool
	socket.handshake.BeginSilence()
	if err := connection.HandshakeContext(context.WithValue(context.Background(), offersHTTP1Key{}, &offersHTTP1)); err != nil {
		if headerError, isHeaderError := errors.AsType[tls.RecordHeaderError](err); isHeaderError && headerError.Conn != nil {
			_, _ = io.WriteString(socket, "HTTP/1.0 400 Bad Request\r\n\r\nThis port requires TLS: use https.\n")
		}
		g.options.Logger.Debug("TLS handshake failed", "remote_address", socket.RemoteAddr(), "error", err)
		_ = socket.Close()
		return
	}
	protocol := wire.GetProtocol(connection.ConnectionState())
	isFramed := protocol == wire.FramedProtocol || protocol == wire.FramedProtocolWithUploadReports
	if !isFramed {
		socket.LimitUnsentBytes(maxKernelUnsentBytes)
	}
	switch {
	case isFramed:
		// A new goroutine does not keep the large stack that the handshake needed.
		go g.serveFramed(connection, socket)
	case protocol == protocolHTTP2 && !offersHTTP1:
		grpcListener.handOff(connection)
	default:
		httpListener.handOff(connection)
	}
}

// serveFramed runs the framed protocol, and reports why it ends in a response with tag 0.
func (g *Gateway) serveFramed(connection *tls.Conn, socket *clientConnection) {
	defer socket.Close()
	stream := wire.NewFramedStream(connection, auth.MaxTokenBytes)
	token, err := stream.Receive()
	if err != nil {
		return
	}
	g.reportingCount.Add(1)
	defer g.reportingCount.Add(-1)
	stream.MaxFrameBytes = wire.MaxRequestBatchBytes
	limitWrites := func() { _ = socket.SetWriteDeadline(time.Now().Add(closeWriteTimeout)) }
	ctx, release, failure := g.authorizeToken(g.lifetime, socket, string(token), meridianv1.Role_ROLE_READER)
	if failure == nil {
		defer release()
		defer context.AfterFunc(ctx, limitWrites)()
		failure = describeInterruption(g.serveFramedExchange(ctx, stream, connection, socket.Socket))
	}
	if failure != nil {
		limitWrites()
		_ = stream.Send(wire.AppendElement(nil, encodeFailure(failure), nil))
	}
}

// serveFramedExchange greets the caller and serves its batches, on an event loop if possible.
func (g *Gateway) serveFramedExchange(ctx context.Context, stream *wire.FramedStream, tlsConnection *tls.Conn, socket *eventloop.Socket) error {
	if err := g.verifyAdmission(); err != nil {
		return err
	}
	if err := stream.Send(nil); err != nil {
		return err
	}
	input := &inputCharge{gateway: g, ctx: ctx, acceptsReports: wire.GetProtocol(tlsConnection.ConnectionState()) == wire.FramedProtocolWithUploadReports}
	stream.ChargeInput = input.setSize
	if loop := g.selectEventLoop(); loop != nil {
		loop.connectionCount.Add(1)
		defer loop.connectionCount.Add(-1)
		if connection, err := loop.Attach(socket, tlsConnection, stream); err == nil {
			return loop.serveExchange(ctx, connection, input)
		}
	}
	return g.serveExchange(ctx, stream, input, socket.CountDrainedBytes)
}

// handoffListener passes connections whose handshake is complete to a server that expects a net.Listener.
type handoffListener struct {
	address     net.Addr
	connections chan net.Conn
	lifetime    context.Context
	cancel      context.CancelFunc
}

func newHandoffListener(ctx context.Context, address net.Addr) *handoffListener {
	listener := &handoffListener{address: address, connections: make(chan net.Conn)}
	listener.lifetime, listener.cancel = context.WithCancel(ctx)
	return listener
}

func (l *handoffListener) handOff(connection net.Conn) {
	select {
	case l.connections <- connection:
	case <-l.lifetime.Done():
		_ = connection.Close()
	}
}

func (l *handoffListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.lifetime.Done():
		return nil, net.ErrClosed
	}
}

func (l *handoffListener) Addr() net.Addr { return l.address }

func (l *handoffListener) Close() error {
	l.cancel()
	return nil
}
