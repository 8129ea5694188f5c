package localcluster

import (
	"errors"
	"maps"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

// A proxy cannot lose a packet, so it delays the stream as Linux's TCP would after the loss.
const (
	segmentBytes = 1448
	// windowBytes is what a sender delivers while its acknowledgements are lost.
	windowBytes = 64 << 10
	// The retransmission timeouts of a segment and of a connection request double with each loss.
	segmentTimeout = 200 * time.Millisecond
	connectTimeout = time.Second
)

// direction is one way of the link between two nodes, which are named by the addresses of their proxies.
type direction struct{ source, destination string }

func (d direction) reverse() direction { return direction{d.destination, d.source} }

// linkTable holds the fraction of its packets that each direction loses.
type linkTable struct {
	mutex sync.Mutex
	// lossFractions is copied on write.
	lossFractions atomic.Pointer[map[direction]float64]
}

func (t *linkTable) getLossFraction(d direction) float64 {
	if fractions := t.lossFractions.Load(); fractions != nil {
		return (*fractions)[d]
	}
	return 0
}

// SetPacketLoss makes the network lose lossFraction of the packets from each of sources to each of destinations. A
// fraction of 1 is a one-way cut, and 0 repairs it. Clients are not affected. It needs Options.EnableProxies.
//
// As on a real network, a one-way cut stalls the other direction once its window is full, admits no new connection,
// and leaves the old ones silent after the repair until their next retransmission.
func (c *Cluster) SetPacketLoss(sources, destinations []*Node, lossFraction float64) error {
	if !c.options.EnableProxies {
		return errors.New("cannot lose packets: Options.EnableProxies is false")
	}
	c.links.mutex.Lock()
	defer c.links.mutex.Unlock()
	fractions := map[direction]float64{}
	if previous := c.links.lossFractions.Load(); previous != nil {
		maps.Copy(fractions, *previous)
	}
	for _, source := range sources {
		for _, destination := range destinations {
			fractions[direction{source.proxy.getAddress(), destination.proxy.getAddress()}] = lossFraction
		}
	}
	maps.DeleteFunc(fractions, func(_ direction, fraction float64) bool { return fraction == 0 })
	c.links.lossFractions.Store(&fractions)
	return nil
}

// lossyStream is one direction of a connection.
type lossyStream struct {
	links     *linkTable
	direction direction
	closed    <-chan struct{}
	// unacknowledgedBytes is what was delivered since the reverse direction was cut.
	unacknowledgedBytes int
}

func (s *lossyStream) drawLoss(d direction) bool { return rand.Float64() < s.links.getLossFraction(d) }

// waitForHandshake returns when a connection request and its answer have both arrived.
func (s *lossyStream) waitForHandshake() {
	s.retransmit(connectTimeout, func() bool { return s.drawLoss(s.direction) || s.drawLoss(s.direction.reverse()) })
}

// waitForDelivery returns when the next byteCount bytes, or with 0 the end of the stream, have arrived.
func (s *lossyStream) waitForDelivery(byteCount int) {
	areAcknowledgementsLost := func() bool { return s.links.getLossFraction(s.direction.reverse()) == 1 }
	if s.unacknowledgedBytes += byteCount; !areAcknowledgementsLost() {
		s.unacknowledgedBytes = 0
	} else if s.unacknowledgedBytes > windowBytes {
		s.retransmit(segmentTimeout, areAcknowledgementsLost)
	}
	for offset := 0; offset <= byteCount && s.links.getLossFraction(s.direction) > 0; offset += segmentBytes {
		s.retransmit(segmentTimeout, func() bool { return s.drawLoss(s.direction) })
	}
}

func (s *lossyStream) retransmit(timeout time.Duration, isLost func() bool) {
	for ; isLost(); timeout *= 2 {
		select {
		case <-time.After(timeout):
		case <-s.closed:
			return
		}
	}
}
