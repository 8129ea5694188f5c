package eventloop_test

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/api/wire"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/base/eventloop"
	"github.com/dovetailforge/meridian/internal/server/auth"
	"github.com/dovetailforge/meridian/internal/server/gateway/gatewaytest"
)

// largeFrameBytes exceeds the kernel's socket buffers.
const largeFrameBytes = 48 << 20

func mustSucceed[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// echoHandler sends each frame back. After the frame "pause" it pauses reading.
type echoHandler struct {
	connection       *eventloop.Connection
	readErrors       chan error
	writable, closed chan struct{}
	// onFrame, if it is not nil, replaces the echo.
	onFrame func()
}

func (h *echoHandler) HandleFrame(frame []byte) {
	if h.onFrame != nil {
		h.onFrame()
		return
	}
	if string(frame) == "pause" {
		h.connection.PauseReading()
	}
	h.connection.Send(frame)
}

func (*echoHandler) Prefetch()                   {}
func (h *echoHandler) HandleReadError(err error) { h.readErrors <- err }
func (h *echoHandler) HandleWritable()           { h.writable <- struct{}{} }
func (h *echoHandler) HandleClose()              { close(h.closed) }

// segmentingSocket splits each write into segments of segmentBytes.
type segmentingSocket struct {
	*net.TCPConn
	segmentBytes int
}

func (s *segmentingSocket) Write(data []byte) (int, error) {
	for segment := range slices.Chunk(data, s.segmentBytes) {
		if _, err := s.TCPConn.Write(segment); err != nil {
			return 0, err
		}
		if len(segment) < len(data) {
			time.Sleep(100 * time.Microsecond)
		}
	}
	return len(data), nil
}

type echoServer struct {
	t                          *testing.T
	loop                       *eventloop.Loop
	listener                   net.Listener
	serverConfig, clientConfig *tls.Config
	// onFrame is that of each new echoHandler.
	onFrame func()
}

// peer is the blocking end of a connection whose other end has handler.
type peer struct {
	t       *testing.T
	socket  *segmentingSocket
	stream  *wire.FramedStream
	handler *echoHandler
}

func startEchoServer(t *testing.T) *echoServer {
	authority := mustSucceed(auth.NewAuthority())
	credentials := client.Credentials{ClusterID: authority.ClusterID(), CACertificate: authority.CertificatePEM()}
	server := &echoServer{
		t: t, loop: mustSucceed(eventloop.New(time.Millisecond, nil)), listener: mustSucceed(net.Listen("tcp", "127.0.0.1:0")),
		serverConfig: mustSucceed(authority.IssueNodeIdentity(1)).NewGatewayConfig(), clientConfig: mustSucceed(credentials.NewTLSConfig()),
	}
	t.Cleanup(func() {
		server.loop.Close()
		_ = server.listener.Close()
	})
	return server
}

// connectPeer sends earlyFrames before the server attaches the connection to its loop.
func (s *echoServer) connectPeer(earlyFrames ...string) *peer {
	p := &peer{t: s.t, socket: &segmentingSocket{mustSucceed(net.Dial("tcp", s.listener.Addr().String())).(*net.TCPConn), largeFrameBytes}}
	s.t.Cleanup(func() { _ = p.socket.Close() })
	_ = p.socket.SetDeadline(time.Now().Add(4 * gatewaytest.Timeout))
	p.stream = wire.NewFramedStream(tls.Client(p.socket, s.clientConfig), largeFrameBytes)
	var sender sync.WaitGroup
	sender.Go(func() { p.sendFrames(append([]string{"token"}, earlyFrames...)...) })
	socket := eventloop.NewSocket(mustSucceed(s.listener.Accept()))
	tlsConnection := tls.Server(socket, s.serverConfig)
	stream := wire.NewFramedStream(tlsConnection, largeFrameBytes)
	mustSucceed(stream.Receive())
	sender.Wait()
	p.handler = &echoHandler{
		connection: mustSucceed(s.loop.Attach(socket, tlsConnection, stream)),
		readErrors: make(chan error, 1), writable: make(chan struct{}, 1<<16), closed: make(chan struct{}), onFrame: s.onFrame,
	}
	p.handler.connection.Start(p.handler)
	gatewaytest.Receive(s.t, p.handler.writable)
	return p
}

func (p *peer) sendFrames(frames ...string) {
	for _, frame := range frames {
		if err := p.stream.Send([]byte(frame)); err != nil {
			p.t.Errorf("Send: %v", err)
		}
	}
}

func (p *peer) expectFrames(frames ...string) {
	p.t.Helper()
	for _, expected := range frames {
		if frame, err := p.stream.Receive(); err != nil || string(frame) != expected {
			p.t.Errorf("received %.20q of %d bytes, %v, expected %.20q of %d bytes", frame, len(frame), err, expected, len(expected))
		}
	}
}

func (p *peer) expectEcho(frames ...string) {
	p.t.Helper()
	p.sendFrames(frames...)
	p.expectFrames(frames...)
}

func TestFramesSurviveAttachAndPartialRecords(t *testing.T) {
	p := startEchoServer(t).connectPeer("first", "second")
	p.expectFrames("first", "second")
	p.socket.segmentBytes = 3
	p.expectEcho("split", "", "again")
}

func TestCongestedConnectionDelaysNoOtherAndKeepsItsOrder(t *testing.T) {
	server := startEchoServer(t)
	congested, other := server.connectPeer(), server.connectPeer()
	large := make([]byte, largeFrameBytes)
	_, _ = rand.Read(large)
	connection := congested.handler.connection
	connection.Send(large)
	connection.ScheduleWrite(0)
	congested.sendFrames("next")
	other.expectEcho("first")
	other.expectEcho("second")
	if !connection.IsCongested() || len(congested.handler.writable) > 0 {
		t.Errorf("IsCongested %v, %d calls of HandleWritable, expected true and 0", connection.IsCongested(), len(congested.handler.writable))
	}
	congested.expectFrames(string(large), "next")
	gatewaytest.Receive(t, congested.handler.writable)
}

func TestPausedConnectionKeepsItsInput(t *testing.T) {
	server := startEchoServer(t)
	held := string(bytes.Repeat([]byte("held"), 2000))
	paused, other := server.connectPeer("pause", held, held, held), server.connectPeer()
	paused.expectFrames("pause")
	paused.sendFrames("later")
	other.expectEcho(string(make([]byte, 256<<10))) // Overwrites the loop's read buffer.
	paused.handler.connection.Send([]byte("marker"))
	paused.handler.connection.ResumeReading()
	paused.expectFrames("marker", held, held, held, "later")
}

func TestEarliestScheduledWriteIsRun(t *testing.T) {
	handler := startEchoServer(t).connectPeer().handler
	for _, delay := range []time.Duration{0, 5 * time.Millisecond} {
		startTime := time.Now()
		for _, requested := range []time.Duration{time.Hour, delay, time.Hour} {
			handler.connection.ScheduleWrite(requested)
		}
		if gatewaytest.Receive(t, handler.writable); time.Since(startTime) < delay {
			t.Errorf("HandleWritable ran before the delay of %v", delay)
		}
	}
}

func TestHalfClosedPeerStillReceivesAndResetClosesTheConnection(t *testing.T) {
	p := startEchoServer(t).connectPeer()
	_ = p.socket.CloseWrite()
	if err := gatewaytest.Receive(t, p.handler.readErrors); !errors.Is(err, io.EOF) {
		t.Fatalf("read error %v, expected EOF", err)
	}
	p.handler.connection.Send([]byte("after EOF"))
	p.expectFrames("after EOF")
	_ = p.socket.Close()
	p.handler.connection.Send([]byte("causes a reset"))
	gatewaytest.Receive(t, p.handler.closed)
}

// With this many active connections the loop polls on its timer.
func TestManyConnectionsAreServedAndClosedWithTheLoop(t *testing.T) {
	server := startEchoServer(t)
	var peers [200]*peer
	for index := range peers {
		peers[index] = server.connectPeer()
	}
	var group sync.WaitGroup
	for index, p := range peers {
		group.Go(func() {
			for round := range 20 {
				p.expectEcho(fmt.Sprint(index, round))
			}
		})
	}
	group.Wait()
	server.loop.Close()
	for _, p := range peers {
		gatewaytest.Receive(t, p.handler.closed)
		if _, err := p.stream.Receive(); !errors.Is(err, io.EOF) {
			t.Fatalf("Receive after Close: %v, expected EOF", err)
		}
	}
}
