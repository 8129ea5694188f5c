package client

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/dial/dialtest"
)

func init() { dialtest.InstallResolver() }

func TestHostNameWithUnreachableFirstAddressConnectsToSecond(t *testing.T) {
	t.Parallel()
	for _, protocol := range []Protocol{ProtocolFramed, ProtocolGRPC, "feed"} {
		t.Run(string(protocol), func(t *testing.T) {
			t.Parallel()
			listener, err := net.Listen("tcp", "127.0.0.3:0")
			if err != nil {
				t.Fatal(err)
			}
			defer listener.Close()
			port := listener.Addr().(*net.TCPAddr).Port
			listenWithFullBacklog(t, &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2), Port: port})
			ctx, cancel := context.WithCancel(t.Context())
			go func() {
				if socket, err := listener.Accept(); err == nil {
					cancel()
					_ = socket.Close()
				}
			}()
			address := fmt.Sprintf("ledger.test.:%d", port)
			ledger := &Client{lifetime: ctx, book: addressBook{configured: []string{address}}, tlsConfig: &tls.Config{ServerName: "ledger.test", MinVersion: tls.VersionTLS13}}
			ledger.options = Options{Credentials: &Credentials{}, Protocol: protocol}
			reader := feedReader{client: ledger, request: &meridianv1.FeedRequest{}}
			for deadline := time.Now().Add(30 * time.Second); ctx.Err() == nil && time.Now().Before(deadline); {
				if protocol == "feed" {
					err = reader.readFromNode(ctx, address)
				} else {
					_, err = ledger.dialLink(ctx, address)
				}
			}
			if ctx.Err() == nil {
				t.Errorf("no attempt reached the second IP address, and the last returned %v", err)
			}
		})
	}
}

// A node that is cut off from its peers accepts TCP connections, and refuses the client after that.
func TestHostNameWithRefusingFirstAddressConnectsToSecond(t *testing.T) {
	for _, protocol := range []Protocol{ProtocolFramed, ProtocolGRPC, "feed", "DialGRPC"} {
		t.Run(string(protocol), func(t *testing.T) { checkRefusedDialsReachBothAddresses(t, protocol) })
	}
}

func checkRefusedDialsReachBothAddresses(t *testing.T, protocol Protocol) {
	var connectionCounts [2]atomic.Int32
	port := 0
	for index := range connectionCounts {
		listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, byte(2+index)), Port: port})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = listener.Close() })
		port = listener.Addr().(*net.TCPAddr).Port
		go func() {
			for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
				connectionCounts[index].Add(1)
				_ = socket.Close()
			}
		}()
	}
	const dialCount = 40
	address := fmt.Sprintf("ledger.test.:%d", port)
	ledger := &Client{lifetime: t.Context(), book: addressBook{configured: []string{address}}, tlsConfig: &tls.Config{ServerName: "ledger.test", MinVersion: tls.VersionTLS13}}
	ledger.options = Options{Credentials: &Credentials{}, Protocol: protocol}
	reader := feedReader{client: ledger, request: &meridianv1.FeedRequest{}}
	connection, err := DialGRPC(address, ledger.tlsConfig, "")
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	for dialIndex := range int32(dialCount) {
		switch protocol {
		case "feed":
			_ = reader.readFromNode(t.Context(), address)
		case "DialGRPC":
			for ; connectionCounts[0].Load()+connectionCounts[1].Load() <= dialIndex; time.Sleep(time.Millisecond) {
				connection.ResetConnectBackoff()
				connection.Connect()
			}
		default:
			_, _ = ledger.dialLink(t.Context(), address)
		}
	}
	if connectionCounts[0].Load() == 0 {
		t.Fatal("no dial reached the first IP address")
	}
	// A dial that the scheduler delays can reach both addresses.
	if count := connectionCounts[1].Load(); count < dialCount/4 {
		t.Errorf("%d of %d refused dials reached the second IP address", count, dialCount)
	}
}
