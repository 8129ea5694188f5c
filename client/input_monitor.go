package client

import (
	"context"
	"net"
	"sync/atomic"

	"google.golang.org/grpc/credentials"
)

// minFrameProgressBytes is more than the control frames that HTTP/2 and TLS send between two checks of a link.
const minFrameProgressBytes = 512

// minLargeTransferBytes is the size of a request, or of the received part of a frame, from which it counts as a large transfer.
const minLargeTransferBytes = 64 << 10

// inputMonitor notices that a link is receiving a frame that takes long to arrive.
type inputMonitor struct {
	// unreportedBytes counts the bytes since the last whole frame or the last call of hasAdvancedInFrame.
	unreportedBytes atomic.Int64
	// frameBytes counts the bytes since the last whole frame.
	frameBytes atomic.Int64
}

func (m *inputMonitor) endFrame() {
	m.unreportedBytes.Store(0)
	m.frameBytes.Store(0)
}

func (m *inputMonitor) hasLargePartialFrame() bool {
	return m.frameBytes.Load() >= minLargeTransferBytes
}

func (m *inputMonitor) hasAdvancedInFrame() bool {
	return m.unreportedBytes.Swap(0) >= minFrameProgressBytes
}

// monitoredConnection reports its input to monitor.
type monitoredConnection struct {
	net.Conn
	monitor *inputMonitor
}

func (c monitoredConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	c.monitor.unreportedBytes.Add(int64(byteCount))
	c.monitor.frameBytes.Add(int64(byteCount))
	return byteCount, err
}

// monitoredCredentials reports the input of a gRPC connection to monitor, and keeps the error of its TLS handshake,
// of which gRPC passes on only the text.
type monitoredCredentials struct {
	credentials.TransportCredentials
	monitor        *inputMonitor
	handshakeError atomic.Pointer[error]
}

// ClientHandshake implements credentials.TransportCredentials.
func (c *monitoredCredentials) ClientHandshake(ctx context.Context, authority string, socket net.Conn) (net.Conn, credentials.AuthInfo, error) {
	connection, info, err := c.TransportCredentials.ClientHandshake(ctx, authority, monitoredConnection{socket, c.monitor})
	if err != nil {
		c.handshakeError.Store(&err)
	}
	return connection, info, err
}
