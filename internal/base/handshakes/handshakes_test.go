package handshakes_test

import (
	"fmt"
	"net"
	"net/netip"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetailforge/meridian/internal/base/handshakes"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
)

const (
	maxCount, maxActiveCount = 512, 128
	minAge                   = 2 * time.Second
	// never is the duration of a handshake that stalls.
	never = time.Hour
)

// testPort runs a Limiter in a synctest bubble.
type testPort struct {
	limiter handshakes.Limiter
	running sync.WaitGroup

	mutex                                sync.Mutex
	openCount, activeCount, maxOpenCount int
	peakActiveCount, authenticatedCount  int
	closedCount                          int
}

func runPort(t *testing.T, run func(*testing.T, *testPort)) {
	synctest.Test(t, func(t *testing.T) {
		port := &testPort{limiter: handshakes.Limiter{GetMaxCount: func() int { return maxCount }, MaxActiveCount: maxActiveCount, MinAge: minAge}}
		run(t, port)
		port.running.Wait()
		time.Sleep(time.Second)
		synctest.Wait()
		// One more is open while the limiter's goroutine closes it.
		if port.maxOpenCount > maxCount+1 || port.peakActiveCount > maxActiveCount*5/4+1 {
			t.Errorf("up to %d connections were open and %d active, expected at most %d and %d", port.maxOpenCount, port.peakActiveCount, maxCount+1, maxActiveCount*5/4+1)
		}
	})
}

func (p *testPort) update(change func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	change()
	p.maxOpenCount, p.peakActiveCount = max(p.maxOpenCount, p.openCount), max(p.peakActiveCount, p.activeCount)
}

// accept adds a connection that authenticates duration after its start, and returns a channel that is closed at that start.
func (p *testPort) accept(ip string, duration time.Duration) <-chan struct{} {
	started, isActive, isEnded := make(chan struct{}), false, false
	end := func(count *int) {
		p.update(func() {
			if !isEnded {
				if isEnded, *count, p.openCount = true, *count+1, p.openCount-1; isActive {
					p.activeCount--
				}
				p.running.Done()
			}
		})
	}
	p.running.Add(1)
	address := net.TCPAddrFromAddrPort(netip.AddrPortFrom(netip.MustParseAddr(ip), 1))
	p.limiter.AddConnection(address, func() { end(&p.closedCount) }, func(handshake *handshakes.Handshake) {
		p.update(func() { isActive, p.activeCount = true, p.activeCount+1 })
		close(started)
		time.AfterFunc(duration, func() {
			end(&p.authenticatedCount)
			handshake.Release(true)
		})
	})
	p.update(func() { p.openCount++ })
	return started
}

func TestStalledHandshakesDelayNoOtherHost(t *testing.T) {
	for name, ips := range map[string][3]string{
		"IPv4": {"192.0.2.1", "::ffff:192.0.2.1", "192.0.2.2"},
		"IPv6": {"2001:db8::1", "2001:db8::2", "2001:db8:0:1::1"},
	} {
		t.Run(name, func(t *testing.T) {
			runPort(t, func(t *testing.T, port *testPort) {
				// The host counts as failing from its first eviction.
				for index := range maxCount + 1 {
					port.accept(ips[index%2], never)
				}
				startTime := time.Now()
				for index := range 10 * maxCount {
					port.accept(ips[index%2], never)
				}
				if <-port.accept(ips[2], time.Millisecond); time.Since(startTime) > 0 {
					t.Errorf("a connection started %v after a backlog of stalled ones, expected no delay", time.Since(startTime))
				}
				var last <-chan struct{}
				for range 100 {
					last = port.accept(ips[2], 10*time.Millisecond)
				}
				if <-last; time.Since(startTime) > 100*time.Millisecond {
					t.Errorf("a burst of 100 connections took %v, expected 16 at a time", time.Since(startTime))
				}
			})
		})
	}
}

func TestHostsThatFillTheReserveTakeTurnsWithAnother(t *testing.T) {
	runPort(t, func(t *testing.T, port *testPort) {
		for index := range maxCount - 1 {
			port.accept(netip.AddrFrom4([4]byte{192, 0, 2, byte(index % 32)}).String(), never)
		}
		startTime := time.Now()
		if <-port.accept("198.51.100.1", time.Millisecond); time.Since(startTime) > minAge+time.Millisecond {
			t.Errorf("the connection started after %v, expected the first evictions, after %v", time.Since(startTime), minAge)
		}
	})
}

func TestBurstOfOneHostLosesNoConnection(t *testing.T) {
	runPort(t, func(t *testing.T, port *testPort) {
		for range 4 * maxCount {
			port.accept("192.0.2.1", minAge/2)
		}
		port.running.Wait()
		if synctest.Wait(); port.authenticatedCount != 4*maxCount {
			t.Errorf("%d connections authenticated and %d were closed, expected %d and 0", port.authenticatedCount, port.closedCount, 4*maxCount)
		}
	})
}

func TestKnownIssueStalledHandshakesDelayAClientAtTheSameAddress(t *testing.T) {
	var violation error
	runPort(t, func(_ *testing.T, port *testPort) {
		for range maxActiveCount {
			port.accept("192.0.2.1", never)
		}
		startTime := time.Now()
		if <-port.accept("192.0.2.1", time.Millisecond); time.Since(startTime) >= minAge {
			violation = fmt.Errorf("a connection waited %v for the stalled ones of its address", time.Since(startTime))
		}
	})
	knownissue.ExpectFailure(t, violation)
}
