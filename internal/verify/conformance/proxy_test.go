package conformance

import (
	"cmp"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// proxy stands in front of a node's client port, and loses the bytes of either direction on demand.
type proxy struct {
	address                     string
	dropsRequests, dropsReplies atomic.Bool
	// droppedByteCount counts both directions.
	droppedByteCount atomic.Int64
	// chunkDelay is the time.Duration that the proxy waits after each write of up to maxChunkBytes, by default 32 KiB.
	chunkDelay, maxChunkBytes atomic.Int64

	mutex   sync.Mutex
	sockets []net.Conn
}

// startProxy closes each connection at once if target is empty.
func startProxy(t *testing.T, target string) *proxy {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	p := &proxy{address: listener.Addr().String()}
	t.Cleanup(func() {
		listener.Close()
		p.closeConnections()
	})
	go func() {
		for {
			inbound, err := listener.Accept()
			if err != nil {
				return
			}
			outbound, err := net.Dial("tcp", target)
			if err != nil {
				inbound.Close()
				continue
			}
			p.mutex.Lock()
			p.sockets = append(p.sockets, inbound)
			p.mutex.Unlock()
			go p.copyBytes(outbound, inbound, &p.dropsRequests)
			go p.copyBytes(inbound, outbound, &p.dropsReplies)
		}
	}()
	return p
}

func (p *proxy) copyBytes(destination, source net.Conn, isDropping *atomic.Bool) {
	defer destination.Close()
	for buffer := make([]byte, 32<<10); ; {
		length, err := source.Read(buffer)
		if err == nil && isDropping.Load() {
			p.droppedByteCount.Add(int64(length))
		} else if err == nil {
			err = p.writeChunks(destination, buffer[:length])
		}
		if err != nil {
			return
		}
	}
}

func (p *proxy) writeChunks(destination net.Conn, content []byte) error {
	for chunk := range slices.Chunk(content, cmp.Or(int(p.maxChunkBytes.Load()), 32<<10)) {
		if _, err := destination.Write(chunk); err != nil {
			return err
		}
		time.Sleep(time.Duration(p.chunkDelay.Load()))
	}
	return nil
}

// closeConnections also ends the loss of bytes, which no TLS connection survives.
func (p *proxy) closeConnections() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, socket := range p.sockets {
		socket.Close()
	}
	p.sockets = nil
	p.dropsRequests.Store(false)
	p.dropsReplies.Store(false)
}
