package conformance

import (
	"io"
	"net"
	"sync"
	"testing"
	"time"
)

// eventTimes records when the events of one kind happen.
type eventTimes struct {
	mutex sync.Mutex
	times []time.Time
}

func (e *eventTimes) addEvent() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.times = append(e.times, time.Now())
}

func (e *eventTimes) countEvents() int {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return len(e.times)
}

// findEventAfter returns the zero time if no event has followed startTime.
func (e *eventTimes) findEventAfter(startTime time.Time) time.Time {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, eventTime := range e.times {
		if eventTime.After(startTime) {
			return eventTime
		}
	}
	return time.Time{}
}

func (e *eventTimes) waitForEventAfter(t *testing.T, startTime time.Time) (eventTime time.Time) {
	t.Helper()
	waitUntil(t, "an event on a node", func() bool {
		eventTime = e.findEventAfter(startTime)
		return !eventTime.IsZero()
	})
	return eventTime
}

// measureDelay returns the time from startTime to the next event.
func (e *eventTimes) measureDelay(t *testing.T, startTime time.Time) time.Duration {
	t.Helper()
	return e.waitForEventAfter(t, startTime).Sub(startTime)
}

// measureInterval returns the time from the event with index, which starts at 0, to the next.
func (e *eventTimes) measureInterval(t *testing.T, index int) time.Duration {
	t.Helper()
	var eventTime time.Time
	for range index + 1 {
		eventTime = e.waitForEventAfter(t, eventTime)
	}
	return e.measureDelay(t, eventTime)
}

// pausedNodes accept TCP connections, and never answer a handshake.
type pausedNodes struct {
	addresses             []string
	dialTimes, closeTimes eventTimes
}

// startPausedNodes returns nodes that each close their first refusalCount connections at once.
func startPausedNodes(t *testing.T, nodeCount, refusalCount int) *pausedNodes {
	nodes := &pausedNodes{}
	for range nodeCount {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		requireNoError(t, err)
		t.Cleanup(func() { listener.Close() })
		nodes.addresses = append(nodes.addresses, listener.Addr().String())
		go nodes.acceptConnections(listener, refusalCount)
	}
	return nodes
}

func (p *pausedNodes) acceptConnections(listener net.Listener, refusalCount int) {
	for index := 0; ; index++ {
		socket, err := listener.Accept()
		if err != nil {
			return
		}
		p.dialTimes.addEvent()
		go func() {
			defer socket.Close()
			if index >= refusalCount {
				_, _ = io.Copy(io.Discard, socket) // It ends with the client's connection.
				p.closeTimes.addEvent()
			}
		}()
	}
}

// startDialing makes a driver dial addresses, the first one first. The command times out at once, and the dials continue.
func startDialing(t *testing.T, tested sdk, addresses ...string) {
	credentials := startScriptedCluster(t, 0).credentials
	credentials.Addresses = addresses
	options := &clientOptions{CredentialsPath: saveCredentials(t, credentials), PreferredAddress: addresses[0], RequestTimeoutMs: 1}
	d := startDriver(t, tested)
	d.sendCommand(message{Name: "connect", Options: options}).expectError()
	monitorDriver(t, d)
}
