package transport

import (
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"strings"
	"testing"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/base/protocol"
)

// logLines is an io.Writer for a log handler. It drops the lines that do not fit.
type logLines chan string

func (l logLines) Write(line []byte) (int, error) {
	select {
	case l <- string(line):
	default:
	}
	return len(line), nil
}

func TestOutdatedBinaryIsToldAndRefused(t *testing.T) {
	for _, isOutdatedDialling := range []bool{false, true} {
		network := newTestNetwork(t)
		current, outdated, requiredVersions := network.createNode(1), network.createNode(2), make(chan uint32, 1<<10)
		current.options.GetRequiredVersion = func() uint32 { return protocol.Version + 1 }
		outdated.options.OnOutdated = func(version uint32) { requiredVersions <- version }
		current.Start()
		outdated.Start()
		dialer, acceptor := current, outdated
		if isOutdatedDialling {
			dialer, acceptor = outdated, current
		}
		dialer.Send(acceptor.options.NodeID, platform.ServiceRaft, []byte("frame"))
		if version := receive(t, requiredVersions); version != protocol.Version+1 {
			t.Errorf("required version %d, expected %d", version, protocol.Version+1)
		}
		waitUntil(t, "the dial has failed", func() bool { return !dialer.Send(acceptor.options.NodeID, platform.ServiceRaft, nil) })
		if len(acceptor.frames) > 0 {
			t.Error("a frame was delivered between incompatible nodes")
		}
	}
}

func TestFirstReleaseIsDetected(t *testing.T) {
	network := newTestNetwork(t)
	prober, current, lines := network.createNode(1), network.createNode(2), make(logLines, 1)
	current.options.Logger = slog.New(slog.NewTextHandler(lines, &slog.HandlerOptions{Level: slog.LevelError}))
	current.Start()
	if IsFirstReleaseRunning(t.Context(), prober.options, current.options.Address) || len(lines) > 0 {
		t.Fatal("a node of this release, or its probe, is taken for the first release")
	}

	// The first release reads a preamble of the same layout, and then starts TLS.
	listener := listen(t)
	go func() {
		if socket, err := listener.Accept(); err == nil {
			defer socket.Close()
			preamble := make([]byte, preambleFixedBytes+len(prober.options.Address))
			if _, err := io.ReadFull(socket, preamble); err == nil && strings.HasPrefix(string(preamble), firstReleaseMagic) {
				_ = tls.Server(socket, current.options.AcceptTLS).Handshake()
			}
		}
	}()
	if !IsFirstReleaseRunning(t.Context(), prober.options, listener.Addr().String()) {
		t.Error("a node of the first release is not detected")
	}

	socket, err := net.Dial("tcp", current.options.Address)
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	if _, err := socket.Write([]byte(firstReleaseMagic + "\x00\x05old:1")); err != nil {
		t.Fatal(err)
	}
	if line := receive(t, lines); !strings.Contains(line, `\"old:1\" runs the first release`) {
		t.Errorf("log record %q, expected one that names the address and the first release", line)
	}
}
