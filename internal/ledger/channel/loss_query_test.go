package channel

import (
	"encoding/binary"
	"testing"
	"time"
)

// delayedLink joins two ends with a FIFO link in each direction, which takes delayTickCount ticks.
type delayedLink struct {
	ends           [2]*testEnd
	delayTickCount int
	// packets holds, for each end, what it sent in each tick.
	packets [2][][][]byte
	// sentBytes counts the packets of ends[0].
	sentBytes int
}

func newDelayedLink(delayTickCount int) *delayedLink {
	link := &delayedLink{ends: [2]*testEnd{{set: NewSet(1)}, {set: NewSet(2)}}, delayTickCount: delayTickCount}
	link.ends[0].restart()
	link.ends[1].restart()
	return link
}

func (l *delayedLink) sendMessage(sizeBytes int) {
	sender := l.ends[0]
	sender.set.Send(2, append(binary.LittleEndian.AppendUint64(nil, sender.sentCount), make([]byte, sizeBytes)...))
	sender.sentCount++
	sender.transmitter.Flush()
}

func (l *delayedLink) runTick(t *testing.T) {
	tick := len(l.packets[0])
	for index, from := range l.ends {
		from.transmitter.Tick(time.Duration(tick) * 50 * time.Millisecond)
		l.packets[index], from.outgoing = append(l.packets[index], from.outgoing), nil
		if tick >= l.delayTickCount {
			for _, packet := range l.packets[index][tick-l.delayTickCount] {
				l.ends[1-index].receive(t, packet)
			}
		}
	}
	for _, packet := range l.packets[0][tick] {
		l.sentBytes += len(packet)
	}
}

func TestLateMessagesAreNotSentAgain(t *testing.T) {
	const messageCount, messageBytes = 100, 1000
	link := newDelayedLink(20)
	for tick := range 4 * messageCount {
		if tick < messageCount {
			link.sendMessage(messageBytes)
		}
		link.runTick(t)
	}
	if link.ends[0].set.HasUnacknowledged() || link.sentBytes > messageCount*messageBytes*11/10 {
		t.Fatalf("%d messages received and %d bytes sent, expected %d and about %d", link.ends[1].receivedCount, link.sentBytes, messageCount, messageCount*messageBytes)
	}
}

func TestLostMessagesAreSentAgainOnALinkOfAnyDelay(t *testing.T) {
	for _, delayTickCount := range []int{0, 2, 40} {
		link := newDelayedLink(delayTickCount)
		link.sendMessage(1000)
		link.ends[0].outgoing = nil
		// The timeout is 3 ticks. The query, its answer and the copy then cross the link.
		for range 5 + 3*delayTickCount {
			link.sendMessage(1000)
			link.runTick(t)
		}
		if link.ends[1].receivedCount == 0 {
			t.Errorf("with a delay of %d ticks no message has arrived", delayTickCount)
		}
	}
}
