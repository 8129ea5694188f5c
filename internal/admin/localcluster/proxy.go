package localcluster

import (
	"bytes"
	"io"
	"net"
	"sync"
	"time"

	"github.com/dovetailforge/meridian/internal/cluster/transport"
)

const (
	// A stream's buffer starts small, because a proxy may have thousands, and doubles whenever a read fills it.
	minProxyBufferBytes = 2 << 10
	maxProxyBufferBytes = 256 << 10
	// maxDelayedChunkCount bounds the data on its way through one direction of a connection.
	maxDelayedChunkCount = 256
)

// proxyOptions describes a proxy in front of one port of a node.
type proxyOptions struct {
	address, target string
	// getDelay, if set, returns what is added to each direction of a connection. dialer is the address in its preamble, or empty.
	getDelay func(dialer string) time.Duration
	// links is set on a peer port, where each connection starts with the preamble that names its dialer.
	links *linkTable
}

// proxy forwards the connections to one port of a node.
type proxy struct {
	proxyOptions
	listener net.Listener
	closed   chan struct{}
	close    func()
}

func startProxy(options proxyOptions) (*proxy, error) {
	listener, err := net.Listen("tcp", options.address)
	if err != nil {
		return nil, err
	}
	p := &proxy{proxyOptions: options, listener: listener, closed: make(chan struct{})}
	p.close = sync.OnceFunc(func() {
		close(p.closed)
		listener.Close()
	})
	go func() {
		for {
			inbound, err := listener.Accept()
			if err != nil {
				return
			}
			go p.forwardConnection(inbound)
		}
	}()
	return p, nil
}

func (p *proxy) getAddress() string { return p.listener.Addr().String() }

func (p *proxy) forwardConnection(inbound net.Conn) {
	defer inbound.Close()
	var consumed bytes.Buffer
	forward := lossyStream{links: &linkTable{}, closed: p.closed}
	if p.links != nil {
		preamble, err := transport.ReadPreamble(io.TeeReader(inbound, &consumed))
		if err != nil {
			return
		}
		forward.links, forward.direction = p.links, direction{preamble.Address, p.getAddress()}
	}
	forward.waitForHandshake()
	outbound, err := net.Dial("tcp", p.target)
	if err != nil {
		return
	}
	var delay time.Duration
	if p.getDelay != nil {
		delay = p.getDelay(forward.direction.source)
	}
	backward := forward
	backward.direction = forward.direction.reverse()
	go copyStream(inbound, outbound, &backward, delay)
	copyStream(outbound, io.MultiReader(&consumed, inbound), &forward, delay)
}

// copyStream copies source to destination until either fails, then closes destination.
func copyStream(destination net.Conn, source io.Reader, stream *lossyStream, delay time.Duration) {
	defer destination.Close()
	write := func(data []byte) error {
		stream.waitForDelivery(len(data))
		_, err := destination.Write(data)
		return err
	}
	if delay > 0 {
		var flush func()
		write, flush = delayWrites(write, delay)
		defer flush()
	}
	for buffer := make([]byte, minProxyBufferBytes); ; {
		length, readError := source.Read(buffer)
		if err := write(buffer[:length]); err != nil || readError != nil {
			return
		}
		if length == len(buffer) && length < maxProxyBufferBytes {
			buffer = make([]byte, 2*length)
		}
	}
}

// delayWrites returns a function that passes a copy of its data to write after delay, and one that waits for the last.
func delayWrites(write func([]byte) error, delay time.Duration) (delayedWrite func([]byte) error, flush func()) {
	type chunk struct {
		data    []byte
		dueTime time.Time
	}
	chunks, ended := make(chan *chunk, maxDelayedChunkCount), make(chan struct{})
	go func() {
		defer close(ended)
		for next := range chunks {
			if time.Sleep(time.Until(next.dueTime)); write(next.data) != nil {
				return
			}
		}
	}()
	delayedWrite = func(data []byte) error {
		select {
		case chunks <- &chunk{bytes.Clone(data), time.Now().Add(delay)}:
			return nil
		case <-ended:
			return net.ErrClosed
		}
	}
	return delayedWrite, func() { close(chunks); <-ended }
}
