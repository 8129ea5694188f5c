package dial

import (
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func TestLastOfManyAddressesIsTriedWithinTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const attemptCount = 20
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		expected, _ := net.Pipe()
		late, latePeer := net.Pipe()
		actual, err := raceAttempts(ctx, attemptCount, func(ctx context.Context, index int) (net.Conn, error) {
			if index == attemptCount-1 {
				return expected, ctx.Err()
			}
			<-ctx.Done()
			return late, nil
		})
		if actual != expected || err != nil {
			t.Fatalf("raceAttempts returned %v and error %v, expected the last connection", actual, err)
		}
		if _, err := latePeer.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
			t.Errorf("the peer of an unused connection read error %v, expected EOF", err)
		}
	})
}

// The transport takes ECONNREFUSED as the end of a process, which an address that timed out leaves open.
func TestErrorIsTimeoutOrThatOfFirstAddress(t *testing.T) {
	for second, expected := range map[error]error{syscall.ENETUNREACH: syscall.ECONNREFUSED, context.DeadlineExceeded: context.DeadlineExceeded} {
		_, err := raceAttempts(t.Context(), 2, func(_ context.Context, index int) (net.Conn, error) {
			return nil, []error{syscall.ECONNREFUSED, second}[index]
		})
		if !errors.Is(err, expected) {
			t.Errorf("with second error %v, raceAttempts returned %v, expected %v", second, err, expected)
		}
	}
}

func TestAddressFamiliesAlternate(t *testing.T) {
	for input, expected := range map[string]string{
		"":                                    "",
		"::1 ::2 ::3":                         "::1 ::2 ::3",
		"::1 ::2 ::3 ::4 127.0.0.1 127.0.0.2": "::1 127.0.0.1 ::2 127.0.0.2 ::3 ::4",
		"127.0.0.1 ::1 ::2 ::3":               "127.0.0.1 ::1 ::2 ::3",
	} {
		var addresses []net.IPAddr
		for field := range strings.FieldsSeq(input) {
			addresses = append(addresses, net.IPAddr{IP: net.ParseIP(field)})
		}
		var actual []string
		for _, address := range interleaveFamilies(addresses) {
			actual = append(actual, address.String())
		}
		if strings.Join(actual, " ") != expected {
			t.Errorf("interleaveFamilies(%s) returned %v, expected %s", input, actual, expected)
		}
	}
}

// gRPC does not pass the deadline of a call to the dialer.
func TestNinthAddressIsTriedWithinCommandTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(2*time.Second-time.Millisecond, cancel)
		_, err := raceAttempts(ctx, 18, func(ctx context.Context, index int) (net.Conn, error) {
			if index < 8 {
				<-ctx.Done()
			}
			return &net.TCPConn{}, ctx.Err()
		})
		if err != nil {
			t.Errorf("raceAttempts returned %v, expected the ninth connection", err)
		}
	})
}
