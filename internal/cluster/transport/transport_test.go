package transport

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/server/auth"
)

const testTimeout = 20 * time.Second

type receivedFrame struct {
	source  platform.NodeID
	service platform.Service
	payload []byte
}

type testNetwork struct {
	t         testing.TB
	authority *auth.Authority
	addresses sync.Map
	// idleTimeout and deadTimeout apply to the nodes that are started later.
	idleTimeout, deadTimeout time.Duration
}

type testNode struct {
	*Transport
	frames       chan receivedFrame
	disconnected chan platform.NodeID
	lossCount    atomic.Int64
}

func newTestNetwork(t testing.TB) *testNetwork {
	authority, err := auth.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	return &testNetwork{t: t, authority: authority}
}

func listen(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	return listener
}

// createNode returns a node at a new address that has not been started.
func (n *testNetwork) createNode(id platform.NodeID) *testNode {
	identity, err := n.authority.IssueNodeIdentity(id)
	if err != nil {
		n.t.Fatal(err)
	}
	listener := listen(n.t)
	n.addresses.Store(id, listener.Addr().String())
	node := &testNode{frames: make(chan receivedFrame, 1<<12), disconnected: make(chan platform.NodeID, 16)}
	node.Transport = New(Options{
		NodeID: id, Listener: listener, Address: listener.Addr().String(), Logger: slog.New(slog.DiscardHandler),
		GetDialTLS: func() *tls.Config { return identity.NewPeerClientConfig(0) }, GetAcceptTLS: identity.NewPeerServerConfig, IdentifyPeer: auth.GetPeerNodeID,
		IdleTimeout: n.idleTimeout, DeadTimeout: n.deadTimeout,
		ResolveAddress: func(id platform.NodeID) string {
			stored, _ := n.addresses.Load(id)
			address, _ := stored.(string)
			return address
		},
	})
	for _, service := range servicesByPriority {
		node.Handle(service, func(source platform.NodeID, frame []byte) {
			if service == platform.ServiceReply {
				frame = bytes.Clone(frame)
			}
			node.frames <- receivedFrame{source, service, frame}
		})
	}
	node.HandleDisconnect(func(id platform.NodeID) { node.disconnected <- id })
	node.HandleConnectionLoss(func(platform.NodeID) { node.lossCount.Add(1) })
	n.t.Cleanup(node.Close)
	return node
}

func (n *testNetwork) startNode(id platform.NodeID) *testNode {
	node := n.createNode(id)
	node.Start()
	return node
}

func receive[Value any](t testing.TB, channel <-chan Value) (value Value) {
	t.Helper()
	select {
	case value = <-channel:
	case <-time.After(testTimeout):
		t.Fatalf("received no %T within %v", value, testTimeout)
	}
	return value
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("not within %v: %s", testTimeout, description)
		}
	}
}

// sendUntilReceived repeats a frame, as the users of a lossy network do.
func sendUntilReceived(t testing.TB, sender, receiver *testNode) {
	t.Helper()
	waitUntil(t, "a frame arrives", func() bool {
		sender.Send(receiver.options.NodeID, platform.ServiceRaft, []byte("repeated"))
		return len(receiver.frames) > 0
	})
}

func TestFramesArriveIntactAndInOrder(t *testing.T) {
	network := newTestNetwork(t)
	sender, receiver := network.startNode(1), network.startNode(2)
	lengths := []int{0, 1, maxArenaFrameBytes, maxArenaFrameBytes + 1, plaintextBufferBytes, plaintextBufferBytes + 1, chunkBytes - frameHeaderBytes, chunkBytes, 3 << 20, 7}
	for _, service := range servicesByPriority {
		for index, length := range lengths {
			payload := bytes.Repeat([]byte{byte(index)}, length)
			if !sender.Send(2, service, payload[:length/2], payload[length/2:]) {
				t.Fatalf("service %d dropped a frame of %d bytes", service, length)
			}
		}
		frameCount := len(lengths)
		// A stamp starts no write, so another frame must follow it.
		if service == platform.ServiceStamp && sender.Send(2, platform.ServiceRaft) {
			frameCount++
		}
		var frames []receivedFrame
		for range frameCount {
			if frame := receive(t, receiver.frames); service != platform.ServiceStamp || frame.service != platform.ServiceRaft {
				frames = append(frames, frame)
			}
		}
		if len(frames) != len(lengths) {
			t.Fatalf("%d frames of service %d, expected %d", len(frames), service, len(lengths))
		}
		for index, frame := range frames {
			if frame.source != 1 || frame.service != service || !bytes.Equal(frame.payload, bytes.Repeat([]byte{byte(index)}, lengths[index])) {
				t.Fatalf("frame %d of service %d: source %d, service %d, %d bytes", index, service, frame.source, frame.service, len(frame.payload))
			}
		}
	}
	if count := sender.Stats().ConnectionCount; count != int(laneCount) {
		t.Fatalf("%d connections, expected one for snapshots and one for the rest", count)
	}
}

func TestRaftFramesPassQueuedCallsAndHaveTheirOwnBound(t *testing.T) {
	network := newTestNetwork(t)
	sender, receiver := network.createNode(1), network.startNode(2)
	payload, queuedBytes := make([]byte, 64<<10), 0
	for sender.Send(2, platform.ServiceCall, payload) {
		if queuedBytes += len(payload); queuedBytes > serviceLimits[platform.ServiceCall].queueBytes {
			t.Fatalf("%d bytes are queued, which is above the limit", queuedBytes)
		}
	}
	if !sender.Send(2, platform.ServiceRaft, []byte("vote")) {
		t.Fatal("a full call queue refused a Raft frame")
	}
	sender.Start()
	if first := receive(t, receiver.frames); first.service != platform.ServiceRaft {
		t.Fatalf("the first frame has service %d, expected Raft", first.service)
	}
}

func TestReplyUsesTheCallersConnection(t *testing.T) {
	network := newTestNetwork(t)
	caller, responder := network.startNode(1), network.startNode(2)
	network.addresses.Delete(platform.NodeID(1))
	caller.Send(2, platform.ServiceCall, []byte("request"))
	receive(t, responder.frames)
	responder.Send(1, platform.ServiceCall, []byte("reply"))
	if reply := receive(t, caller.frames); string(reply.payload) != "reply" || caller.Stats().ConnectionCount != 1 || !caller.IsConnected() {
		t.Fatalf("reply %q with %+v, expected one connection", reply.payload, caller.Stats())
	}
}

func TestLinkSilenceStartsAtTheLastByte(t *testing.T) {
	network := newTestNetwork(t)
	sender, receiver := network.startNode(1), network.startNode(2)
	sendUntilReceived(t, sender, receiver)
	sendTime := time.Now()
	sender.Send(2, platform.ServiceCall, []byte("call"))
	waitUntil(t, "the silence is shorter than the time since the frame was sent", func() bool { return time.Since(sendTime) >= receiver.GetLinkSilence(1) })
	if elapsed, silence := time.Since(sendTime), receiver.GetLinkSilence(3); silence < elapsed {
		t.Fatalf("silence %v of a node that sent nothing, expected at least %v", silence, elapsed)
	}
}

func TestExitGivesAHintAndRestartReconnects(t *testing.T) {
	network := newTestNetwork(t)
	survivor, exiting := network.startNode(1), network.startNode(2)
	sendUntilReceived(t, survivor, exiting)
	exiting.Close()
	if id := receive(t, survivor.disconnected); id != 2 {
		t.Fatalf("hint for node %d, expected 2", id)
	}
	if survivor.Send(2, platform.ServiceRaft, []byte("lost")) {
		t.Fatal("Send accepted a frame for an unreachable node")
	}
	sendUntilReceived(t, survivor, network.startNode(2))
}

func TestIdleConnectionClosesWithoutLossOrHint(t *testing.T) {
	network := newTestNetwork(t)
	network.deadTimeout, network.idleTimeout = 1200*time.Millisecond, 100*time.Millisecond
	sender, receiver := network.startNode(1), network.startNode(2)
	for round := range byte(3) {
		sender.Send(2, platform.ServiceCall, []byte{round})
		if frame := receive(t, receiver.frames); frame.payload[0] != round {
			t.Fatalf("frame %d, expected %d", frame.payload[0], round)
		}
		waitUntil(t, "both sides close the connection", func() bool { return sender.Stats().ConnectionCount+receiver.Stats().ConnectionCount == 0 })
	}
	if count := len(sender.disconnected) + len(receiver.disconnected) + int(sender.lossCount.Load()+receiver.lossCount.Load()); count != 0 {
		t.Fatalf("%d hints, expected none", count)
	}
}

// startRelay forwards connections to target. After two sends on silence, the first connection forwards nothing.
func startRelay(t *testing.T, target string) (address string, silence chan<- struct{}) {
	listener, silenced := listen(t), make(chan struct{})
	go func() {
		for isFirst := true; ; isFirst = false {
			inbound, err := listener.Accept()
			if err != nil {
				return
			}
			outbound, err := net.Dial("tcp", target)
			if err != nil {
				return
			}
			t.Cleanup(func() { _ = errors.Join(inbound.Close(), outbound.Close()) })
			go func() { _, _ = io.Copy(inbound, outbound) }()
			go func() { _, _ = io.Copy(outbound, inbound) }()
			if isFirst {
				<-silenced
				_ = errors.Join(inbound.SetDeadline(time.Now()), outbound.SetDeadline(time.Now()))
				<-silenced
			}
		}
	}()
	return listener.Addr().String(), silenced
}

func TestSilentConnectionIsReplaced(t *testing.T) {
	network := newTestNetwork(t)
	network.deadTimeout = 600 * time.Millisecond
	sender, receiver := network.startNode(1), network.startNode(2)
	address, silence := startRelay(t, receiver.options.Address)
	network.addresses.Store(platform.NodeID(2), address)
	sender.Send(2, platform.ServiceRaft, []byte("before"))
	receive(t, receiver.frames)
	silence <- struct{}{}
	silence <- struct{}{}
	sendUntilReceived(t, sender, receiver)
	waitUntil(t, "the sender reports the lost connection", func() bool { return sender.lossCount.Load() > 0 })
}

func TestFramesThatWaitForAFailedDialAreReportedLost(t *testing.T) {
	network := newTestNetwork(t)
	sender := network.startNode(1)
	network.startNode(2).Close()
	if !sender.Send(2, platform.ServiceCall, []byte("call")) {
		t.Fatal("Send returned false before the first dial")
	}
	waitUntil(t, "the sender reports the lost frame", func() bool { return sender.lossCount.Load() > 0 })
}

func TestOnlyTheNamedNodeOfTheSameClusterGetsFrames(t *testing.T) {
	network := newTestNetwork(t)
	sender := network.startNode(1)
	for id, receiver := range map[platform.NodeID]*testNode{2: newTestNetwork(t).startNode(2), 3: network.startNode(4)} {
		network.addresses.Store(id, receiver.options.Address)
		waitUntil(t, "the node is unreachable", func() bool { return !sender.Send(id, platform.ServiceRaft, []byte("secret")) })
		if len(receiver.frames) != 0 {
			t.Fatalf("a frame for node %d reached another node", id)
		}
	}
}

func TestQueueYieldsOnlyWholeFrames(t *testing.T) {
	var queue frameQueue
	lengths := []int{5, 3 * chunkBytes, 2*chunkBytes - frameHeaderBytes, chunkBytes}
	for _, length := range lengths {
		queue.push(platform.ServiceCall, [][]byte{make([]byte, length)})
	}
	for _, length := range lengths {
		byteCount := 0
		for _, chunk := range queue.take(nil, 1) {
			byteCount += len(chunk.data)
		}
		if byteCount != frameHeaderBytes+length {
			t.Fatalf("took %d bytes, expected one frame with a payload of %d", byteCount, length)
		}
	}
}

func FuzzReadFrames(f *testing.F) {
	f.Add(append(appendFrameHeader(Preamble{Address: "a:1"}.append(nil), platform.ServiceCall, 3), "abc"...))
	f.Add(appendFrameHeader(Preamble{lane: laneSnapshot}.append(nil), serviceControl, 0))
	f.Add(binary.LittleEndian.AppendUint32(Preamble{}.append(nil), 1<<32-1))
	f.Fuzz(func(t *testing.T, input []byte) {
		reader := frameReader{source: bufio.NewReader(bytes.NewReader(input))}
		preamble, err := ReadPreamble(reader.source)
		if err != nil {
			return
		}
		encoded := preamble.append(nil)
		for {
			service, frame, err := reader.readFrame()
			if err != nil {
				break
			}
			encoded = append(appendFrameHeader(encoded, service, len(frame)), frame...)
		}
		if !bytes.HasPrefix(input, encoded) {
			t.Fatalf("decoded frames encode as %x, expected a prefix of %x", encoded, input)
		}
	})
}

func BenchmarkSendSmallFrames(b *testing.B) {
	network := newTestNetwork(b)
	sender, receiver := network.startNode(1), network.createNode(2)
	receivedCount, finished := 0, make(chan struct{})
	receiver.Handle(platform.ServiceCall, func(platform.NodeID, []byte) {
		if receivedCount++; receivedCount == b.N {
			close(finished)
		}
	})
	receiver.Start()
	parts := [][]byte{make([]byte, 100)}
	b.ReportAllocs()
	b.ResetTimer()
	for range b.N {
		for !sender.Send(2, platform.ServiceCall, parts...) {
			time.Sleep(time.Millisecond)
		}
	}
	receive(b, finished)
}

// BenchmarkOpenConnections reports the memory, at both ends together, of a quiet connection.
func BenchmarkOpenConnections(b *testing.B) {
	const peerCount = 200
	network := newTestNetwork(b)
	var peers []*testNode
	for id := range platform.NodeID(peerCount) {
		peers = append(peers, network.startNode(id+2))
	}
	for b.Loop() {
		caller, usedBefore := network.startNode(1), measureMemory()
		for _, peer := range peers {
			caller.Send(peer.options.NodeID, platform.ServiceCall, []byte("call"))
		}
		for _, peer := range peers {
			receive(b, peer.frames)
		}
		b.ReportMetric(float64(measureMemory()-usedBefore)/peerCount, "B/connection")
		caller.Close()
		for _, peer := range peers {
			waitUntil(b, "the connection closes", func() bool { return peer.Stats().ConnectionCount == 0 })
			receive(b, peer.disconnected)
		}
	}
}

func measureMemory() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc + stats.StackInuse)
}

func TestStampsShareTheWriteOfTheNextFrame(t *testing.T) {
	network := newTestNetwork(t)
	sender, receiver := network.startNode(1), network.startNode(2)
	sender.Send(2, platform.ServiceRaft, nil)
	receive(t, receiver.frames)
	link := &sender.getPeer(2).links[laneMain]
	isWriterIdle := func() bool {
		link.mutex.Lock()
		defer link.mutex.Unlock()
		return link.connection.writerIdle
	}
	waitUntil(t, "the writer is idle", isWriterIdle)
	if sender.Send(2, platform.ServiceStamp, nil); !isWriterIdle() {
		t.Fatal("a stamp has woken the writer")
	}
	sender.Send(2, platform.ServiceCall, nil)
	if first, second := receive(t, receiver.frames), receive(t, receiver.frames); first.service != platform.ServiceStamp || second.service != platform.ServiceCall {
		t.Fatalf("services %d and %d, expected the stamp and the call", first.service, second.service)
	}
}
