package localcluster

import (
	"bytes"
	"io"
	"net"
	"sync"

	"github.com/dovetailforge/meridian/internal/cluster/transport"
)

const proxyBufferBytes = 256 << 10

// proxy forwards the connections that other nodes open to one node. It stalls a connection, without
// closing it, while either end is blocked. An end is named by the address of its own proxy.
type proxy struct {
	listener net.Listener
	target   string

	mutex   sync.Mutex
	changed sync.Cond
	blocked map[string]bool
	closed  bool
}

func startProxy(address, target string) (*proxy, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	p := &proxy{listener: listener, target: target, blocked: map[string]bool{}}
	p.changed.L = &p.mutex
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

func (p *proxy) forwardConnection(inbound net.Conn) {
	defer inbound.Close()
	var consumed bytes.Buffer
	preamble, err := transport.ReadPreamble(io.TeeReader(inbound, &consumed))
	if err != nil {
		return
	}
	p.waitUntilUnblocked(preamble.Address)
	outbound, err := net.Dial("tcp", p.target)
	if err != nil {
		return
	}
	go p.copyStream(inbound, outbound, preamble.Address)
	p.copyStream(outbound, io.MultiReader(&consumed, inbound), preamble.Address)
}

// copyStream copies source to destination until either fails, then closes destination.
func (p *proxy) copyStream(destination net.Conn, source io.Reader, dialerAddress string) {
	defer destination.Close()
	buffer := make([]byte, proxyBufferBytes)
	for {
		length, readError := source.Read(buffer)
		p.waitUntilUnblocked(dialerAddress)
		if _, err := destination.Write(buffer[:length]); err != nil || readError != nil {
			return
		}
	}
}

func (p *proxy) waitUntilUnblocked(dialerAddress string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for !p.closed && len(p.blocked) > 0 && (p.blocked[dialerAddress] || p.blocked[p.listener.Addr().String()]) {
		p.changed.Wait()
	}
}

func (p *proxy) setBlocked(address string, blocked bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if blocked {
		p.blocked[address] = true
	} else {
		delete(p.blocked, address)
	}
	p.changed.Broadcast()
}

func (p *proxy) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.closed = true
	p.changed.Broadcast()
	p.listener.Close()
}
