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

// Dialer holds the options of a dial.
type Dialer struct {
	// Timeout and KeepAlive are those of net.Dialer.
	Timeout, KeepAlive time.Duration
	// Rotation, if set, selects the IP address that is tried first.
	Rotation *Rotation
	// Connect, if set, replaces the resolver and TCP. Only tests set it.
	Connect func(ctx context.Context, address string) (net.Conn, error)
}

// DialContext returns the first connection that any IP address of the host in address accepts. The error is a timeout if
// any attempt timed out, and otherwise that of the first IP address.
func (d Dialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	if d.Connect != nil {
		return d.Connect(ctx, address)
	}
	if d.Timeout != 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, d.Timeout)
		defer cancel()
	}
	targets, err := ResolveAddress(ctx, address)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: network, Err: err}
	}
	dialer := net.Dialer{KeepAlive: d.KeepAlive}
	if len(targets) == 1 {
		return dialer.DialContext(ctx, network, targets[0])
	}
	if d.Rotation != nil {
		targets = d.Rotation.orderTargets(address, targets)
	}
	connection, err := raceAttempts(ctx, len(targets), func(ctx context.Context, index int) (net.Conn, error) {
		return dialer.DialContext(ctx, network, targets[index])
	})
	if err == nil && d.Rotation != nil {
		d.Rotation.recordConnection(address, connection.RemoteAddr().String())
	}
	return connection, err
}

// ResolveAddress returns an IP:port for each IP address of the host name in address, in the order in which to try them.
// If address has no host name, it returns only address.
func ResolveAddress(ctx context.Context, address string) ([]string, error) {
	host, port, err := net.SplitHostPort(address)
	if _, parseError := netip.ParseAddr(host); err != nil || host == "" || parseError == nil {
		return []string{address}, nil
	}
	ipAddresses, err := net.DefaultResolver.LookupIPAddr(ctx, host)
	if err != nil {
		return nil, err
	}
	targets := make([]string, len(ipAddresses))
	for index, ipAddress := range interleaveFamilies(ipAddresses) {
		targets[index] = net.JoinHostPort(ipAddress.String(), port)
	}
	return targets, nil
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
