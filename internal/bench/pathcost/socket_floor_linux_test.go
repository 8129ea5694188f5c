package pathcost

import (
	"math/rand/v2"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/dovetailforge/meridian/api/wire"
)

// socketPair has the descriptors of both ends of a loopback TCP connection.
type socketPair struct{ client, server int }

func requireNoSocketError(b *testing.B, err error) {
	if err != nil {
		b.Fatal(err)
	}
}

// connectSocketPairs returns pairCount connections, whose server ends are in the epoll set poller.
func connectSocketPairs(b *testing.B, poller, pairCount int) []socketPair {
	keepDescriptor := func(descriptor int, err error) int {
		requireNoSocketError(b, err)
		b.Cleanup(func() { _ = unix.Close(descriptor) })
		requireNoSocketError(b, unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1))
		return descriptor
	}
	listener := keepDescriptor(unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0))
	requireNoSocketError(b, unix.Bind(listener, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}))
	requireNoSocketError(b, unix.Listen(listener, 1))
	address, err := unix.Getsockname(listener)
	requireNoSocketError(b, err)
	pairs := make([]socketPair, pairCount)
	for index := range pairs {
		client := keepDescriptor(unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0))
		requireNoSocketError(b, unix.Connect(client, address))
		server, _, err := unix.Accept(listener)
		pairs[index] = socketPair{client, keepDescriptor(server, err)}
		requireNoSocketError(b, unix.EpollCtl(poller, unix.EPOLL_CTL_ADD, server, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(server)}))
	}
	return pairs
}

// BenchmarkSocketFloor measures the system calls that one batch needs at least on each side: a read, a write and a share of
// a poll, on one of many connections. It uses no TLS, and one thread runs both sides, so no cache line moves between cores.
func BenchmarkSocketFloor(b *testing.B) {
	const pairCount, cycleBatchCount, batchBytes = 8000, 16, 300
	poller, err := unix.EpollCreate1(0)
	requireNoSocketError(b, err)
	defer unix.Close(poller)
	pairs, buffer, events := connectSocketPairs(b, poller, pairCount), make([]byte, batchBytes), make([]unix.EpollEvent, cycleBatchCount)
	rand.Shuffle(pairCount, func(first, second int) { pairs[first], pairs[second] = pairs[second], pairs[first] })
	transfer := func(systemCall func(int, []byte) (int, error), descriptor int) {
		if byteCount, err := systemCall(descriptor, buffer); byteCount != batchBytes {
			b.Fatalf("transferred %d bytes with error %v, expected %d", byteCount, err, batchBytes)
		}
	}
	var serverTime time.Duration
	cycleCount := 0
	for ; b.Loop(); cycleCount++ {
		active := pairs[cycleCount*cycleBatchCount%pairCount:][:cycleBatchCount]
		for _, pair := range active {
			transfer(wire.SendToSocket, pair.client)
		}
		startTime := time.Now()
		_, _ = unix.EpollWait(poller, events, 0) // Only its cost matters.
		for _, pair := range active {
			transfer(wire.ReceiveFromSocket, pair.server)
			transfer(wire.SendToSocket, pair.server)
		}
		serverTime += time.Since(startTime)
		for _, pair := range active {
			transfer(wire.ReceiveFromSocket, pair.client)
		}
	}
	batchCount := float64(cycleCount * cycleBatchCount)
	b.ReportMetric(serverTime.Seconds()*1e6/batchCount, "server-µs/batch")
	b.ReportMetric((b.Elapsed()-serverTime).Seconds()*1e6/batchCount, "client-µs/batch")
}
