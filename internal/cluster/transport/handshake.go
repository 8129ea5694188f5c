package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/dovetailforge/meridian/internal/base/dial"
	"github.com/dovetailforge/meridian/internal/base/handshakes"
	"github.com/dovetailforge/meridian/internal/base/platform"
)

const (
	// Beyond maxHandshakeCount, a new connection replaces the oldest handshake once that has taken minHandshakeAge.
	maxHandshakeCount = 2048
	minHandshakeAge   = 500 * time.Millisecond
	// maxUnauthenticatedCount includes the connections that wait for that.
	maxUnauthenticatedCount = 8192
	// When load reaches a large cluster, each node dials hundreds of others. Done all at once, the
	// handshakes would compete for the CPU until they all time out. A dial to a silent node gives up its
	// slot after maxDialSlotTime.
	dialSlotCount       = 16
	maxDialSlotTime     = 250 * time.Millisecond
	acceptRetryDelay    = 50 * time.Millisecond
	frameTimeResolution = 10 * time.Millisecond
)

func (t *Transport) acceptConnections() {
	limiter := handshakes.Limiter{
		MinAge: minHandshakeAge, MaxActiveCount: maxHandshakeCount,
		GetMaxCount: func() int { return min(maxUnauthenticatedCount, handshakes.GetDescriptorLimit()/16+1) },
	}
	for t.ctx.Err() == nil {
		socket, err := t.options.Listener.Accept()
		if err != nil {
			if !errors.Is(err, net.ErrClosed) {
				t.options.Logger.Warn("cannot accept a peer connection", "error", err)
				t.sleep(acceptRetryDelay)
			}
			continue
		}
		limiter.AddConnection(socket.RemoteAddr(), func() { socket.Close() }, func(handshake *handshakes.Handshake) {
			if !t.startGoroutine(func() { t.serveAcceptedSocket(socket, handshake) }) {
				handshake.Release(false)
				socket.Close()
			}
		})
	}
}

func (t *Transport) serveAcceptedSocket(socket net.Conn, handshake *handshakes.Handshake) {
	connection, err := t.acceptConnection(socket)
	if handshake.Release(err == nil); err != nil {
		socket.Close()
		t.options.Logger.Debug("refused a peer connection", "remote_address", socket.RemoteAddr(), "error", err)
		return
	}
	connection.run()
}

func (t *Transport) acceptConnection(socket net.Conn) (*connection, error) {
	defer t.limitHandshake(socket)()
	connection := newConnection(socket)
	preamble, err := ReadPreamble(connection.buffered)
	if err != nil {
		t.logVersionError(fmt.Errorf("connection from %s: %w", socket.RemoteAddr(), err))
		return nil, err
	}
	id, err := t.authenticatePeer(connection, tls.Server(connection.buffered, t.options.GetAcceptTLS()))
	if err != nil {
		return nil, err
	}
	if err := t.exchangeAsAcceptor(connection, id, preamble.Address); err != nil {
		return nil, err
	}
	peer := t.getPeer(id)
	peer.declaredAddress.Store(&preamble.Address)
	connection.link = &peer.links[preamble.lane]
	return connection, nil
}

// acquireDialSlot waits until fewer than dialSlotCount dials hold a slot.
func (t *Transport) acquireDialSlot() (release func()) {
	t.dialSlots <- struct{}{}
	release = sync.OnceFunc(func() { <-t.dialSlots })
	time.AfterFunc(maxDialSlotTime, release)
	return release
}

func (t *Transport) dialConnection(link *link, address string) (_ *connection, err error) {
	socket, err := dial.Dialer{Timeout: t.options.DeadTimeout, KeepAlive: -1}.DialContext(t.ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	defer t.limitHandshake(socket)()
	defer func() {
		if err != nil {
			socket.Close()
		}
	}()
	connection := newConnection(socket)
	connection.link = link
	if _, err := socket.Write(Preamble{Address: t.options.Address, lane: link.lane}.append(nil)); err != nil {
		return nil, err
	}
	id, err := t.authenticatePeer(connection, tls.Client(connection.buffered, t.options.GetDialTLS()))
	if err != nil {
		return nil, err
	}
	if id != link.peer.id {
		return nil, fmt.Errorf("address %s belongs to node %d: %w", address, id, errOtherNode)
	}
	return connection, t.exchangeAsDialer(connection, id, address)
}

// isCertificateError reports whether err is a failed verification of the peer's certificate, or an alert of the peer. Package tls has no
// type for an alert on a TCP connection.
func isCertificateError(err error) bool {
	var operation *net.OpError
	return errors.As(err, new(*tls.CertificateVerificationError)) || errors.As(err, &operation) && operation.Op == "remote error"
}

// limitHandshake closes socket after DeadTimeout or Close, unless the returned function is called first.
func (t *Transport) limitHandshake(socket net.Conn) (finish func()) {
	ctx, cancel := context.WithTimeout(t.ctx, t.options.DeadTimeout)
	stop := context.AfterFunc(ctx, func() { socket.Close() })
	return func() {
		stop()
		cancel()
	}
}

func (t *Transport) authenticatePeer(connection *connection, secured *tls.Conn) (platform.NodeID, error) {
	connection.secured, connection.reader.source = secured, bufio.NewReaderSize(secured, plaintextBufferBytes)
	if err := secured.Handshake(); err != nil {
		return 0, err
	}
	state := secured.ConnectionState()
	if len(state.VerifiedChains) > 0 {
		connection.root = state.VerifiedChains[0][len(state.VerifiedChains[0])-1]
	}
	return t.options.IdentifyPeer(state)
}

var errUntrustedRoot = errors.New("the peer's certificate authority is no longer trusted")

func (c *connection) checkRoot() (isTrusted, isCurrent bool) {
	if check := c.link.transport.options.CheckRoot; check != nil {
		return check(c.root)
	}
	return true, true
}
