package client

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
)

// The resolver is replaced before any test starts, since their dials read it.
func init() {
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		connection, peer := net.Pipe()
		go answerDNSQuery(peer)
		return connection, nil
	}}
}

// answerDNSQuery resolves ledger.test to 127.0.0.2 and 127.0.0.3, and any other name to no address.
func answerDNSQuery(connection net.Conn) {
	const question = "\x06ledger\x04test\x00\x00\x01\x00\x01"
	// answerPrefix is an A record for the name in question, without the last byte of its address.
	const answerPrefix = "\xc0\x0c\x00\x01\x00\x01\x00\x00\x00\x00\x00\x04\x7f\x00\x00"
	defer connection.Close()
	var length uint16
	if binary.Read(connection, binary.BigEndian, &length) != nil {
		return
	}
	message := make([]byte, length)
	if _, err := io.ReadFull(connection, message); err != nil {
		return
	}
	message[2], message[3] = 0x81, 0x80 // The flags of a response without an error.
	if strings.HasPrefix(string(message[12:]), question) {
		message = append(message[:4], "\x00\x01\x00\x02\x00\x00\x00\x00"+question+answerPrefix+"\x02"+answerPrefix+"\x03"...)
	}
	_, _ = connection.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(message))), message...))
}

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
			ledger := &Client{lifetime: ctx, addresses: []string{address}, tlsConfig: &tls.Config{ServerName: "ledger.test", MinVersion: tls.VersionTLS13}}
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
func TestKnownIssueHostNameWithRefusingFirstAddressConnectsToSecond(t *testing.T) {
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
	ledger := &Client{lifetime: t.Context(), addresses: []string{address}, tlsConfig: &tls.Config{ServerName: "ledger.test", MinVersion: tls.VersionTLS13}}
	ledger.options = Options{Credentials: &Credentials{}, Protocol: ProtocolFramed}
	for range dialCount {
		_, _ = ledger.dialLink(t.Context(), address)
	}
	if connectionCounts[0].Load() == 0 {
		t.Fatal("no dial reached the first IP address")
	}
	var violation error
	// A dial that the scheduler delays can reach both addresses.
	if count := connectionCounts[1].Load(); count < dialCount/4 {
		violation = fmt.Errorf("%d of %d refused dials reached the second IP address", count, dialCount)
	}
	knownissue.ExpectFailure(t, violation)
}
