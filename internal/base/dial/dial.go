// Package dial connects to any reachable IP address of a host name. A net.Dialer tries the addresses of one family in
// sequence, for at least 2 s each, so one that drops packets can use a short timeout completely.
package dial

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"os"
	"slices"
	"time"
)

// maxAttemptDelay is the Connection Attempt Delay of Happy Eyeballs: the time after which the next address is also tried.
const maxAttemptDelay = 250 * time.Millisecond

// maxTotalAttemptDelay bounds the sum of those delays. gRPC does not pass the deadline of a call to the dialer, and
// commands wait 2 s for a node.
const maxTotalAttemptDelay = time.Second

// Dialer has the options of net.Dialer with the same names.
type Dialer struct {
	Timeout, KeepAlive time.Duration
}

// DialContext returns the first connection that any IP address of the host in address accepts. The error is a timeout if
// any attempt timed out, and otherwise that of the first IP address.
func (d Dialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	if d.Timeout != 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, d.Timeout)
		defer cancel()
	}
	dialer := net.Dialer{KeepAlive: d.KeepAlive}
	host, port, err := net.SplitHostPort(address)
	if _, parseError := netip.ParseAddr(host); err != nil || host == "" || parseError == nil {
		return dialer.DialContext(ctx, network, address)
	}
	ipAddresses, err := net.DefaultResolver.LookupIPAddr(ctx, host)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: network, Err: err}
	}
	ipAddresses = interleaveFamilies(ipAddresses)
	return raceAttempts(ctx, len(ipAddresses), func(ctx context.Context, index int) (net.Conn, error) {
		return dialer.DialContext(ctx, network, net.JoinHostPort(ipAddresses[index].String(), port))
	})
}

// interleaveFamilies alternates between IPv6 and IPv4, so that an unreachable family delays the other by one attempt. It
// keeps the first address, and the order within each family.
func interleaveFamilies(addresses []net.IPAddr) []net.IPAddr {
	var ordered, fallbacks []net.IPAddr
	for _, address := range addresses {
		if (address.IP.To4() == nil) == (addresses[0].IP.To4() == nil) {
			ordered = append(ordered, address)
		} else {
			fallbacks = append(fallbacks, address)
		}
	}
	for index, address := range fallbacks {
		ordered = slices.Insert(ordered, min(2*index+1, len(ordered)), address)
	}
	return ordered
}

// raceAttempts calls connect for each index below attemptCount, after a delay or as soon as an earlier call fails. It
// returns the first connection, and closes any other.
func raceAttempts(ctx context.Context, attemptCount int, connect func(ctx context.Context, index int) (net.Conn, error)) (net.Conn, error) {
	if attemptCount == 0 {
		return nil, errors.New("the host name has no IP address")
	}
	delay := min(maxAttemptDelay, maxTotalAttemptDelay/time.Duration(attemptCount))
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		// The last attempt has at least half of the remaining time.
		delay = min(delay, time.Until(deadline)/time.Duration(2*attemptCount))
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type attemptResult struct {
		index      int
		connection net.Conn
		err        error
	}
	results, returned := make(chan attemptResult), make(chan struct{})
	defer close(returned)
	runAttempt := func(index int) {
		connection, err := connect(ctx, index)
		select {
		case results <- attemptResult{index, connection, err}:
		case <-returned:
			if err == nil {
				_ = connection.Close()
			}
		}
	}
	var err error
	for startedCount, failedCount := 0, 0; failedCount < attemptCount; {
		var nextStart <-chan time.Time
		if startedCount < attemptCount {
			go runAttempt(startedCount)
			startedCount, nextStart = startedCount+1, time.After(delay)
		}
		select {
		case <-nextStart:
		case result := <-results:
			if result.err == nil {
				return result.connection, nil
			}
			if failedCount++; !os.IsTimeout(err) && (result.index == 0 || os.IsTimeout(result.err)) {
				err = result.err
			}
		}
	}
	return nil, err
}
