package channel

import (
	"time"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

const (
	// maxPacketBytes is the size at which a packet takes no further message.
	maxPacketBytes = 256 << 10
	// windowBytes is the size of the sent, unacknowledged messages at which sending pauses.
	windowBytes = 4 << 20
	// retransmitTimeout is how long the oldest sent message may go unacknowledged. It exceeds two
	// intervals of Tick, because an acknowledgement with no message to travel with waits for a tick.
	retransmitTimeout = 150 * time.Millisecond
	// maxUnconditionalRetransmitBytes is the most that a timeout alone retransmits. More needs a proof of loss: see lossQuery.
	maxUnconditionalRetransmitBytes = 512
)

// Link sends packets to the leaders of other shards.
type Link interface {
	// SendPacket copies packet and may lose it.
	SendPacket(destination command.ShardID, packet []byte)
	// GetLeader returns the presumed leader of shard, or 0.
	GetLeader(shard command.ShardID) platform.NodeID
}

// transmission is the leader's own progress on one channel. It is not replicated.
type transmission struct {
	// sent is the number of the last message sent, and sentBytes the size of those still in the outbox.
	sent      uint64
	sentBytes int
	// sentStamp is the stamp of the message sent.
	sentStamp uint64
	// probing limits the window to one packet, from a retransmission until the next acknowledgement.
	probing             bool
	owesAcknowledgement bool
	// madeProgress is true if the wait for an acknowledgement restarted since the last tick.
	madeProgress bool
	waitStart    time.Duration
	leader       platform.NodeID
	query        lossQuery
}

// rewind makes the unacknowledged messages unsent.
func (p *peer) rewind(isProbing bool) {
	state := &p.transmission
	state.sent, state.sentBytes, state.probing, state.query.lastNumber = p.acknowledged, 0, isProbing, 0
	state.sentStamp = p.acknowledgedStamp
}

// recordAcknowledgement follows a rise of p.acknowledged.
func (p *peer) recordAcknowledgement(trimmedBytes int) {
	state := &p.transmission
	if p.acknowledged >= state.sent {
		state.sent, state.sentStamp = p.acknowledged, p.acknowledgedStamp
	}
	state.sentBytes, state.probing, state.madeProgress = max(0, state.sentBytes-trimmedBytes), false, true
}

// Transmitter sends a Set's messages and acknowledgements for one period of leadership.
type Transmitter struct {
	set      *Set
	link     Link
	packet   []byte
	isPaused bool
}

// NewTransmitter returns a Transmitter that assumes that no unacknowledged message was sent.
func NewTransmitter(set *Set, link Link) *Transmitter {
	for _, p := range set.active {
		p.transmission = transmission{sent: p.acknowledged, sentStamp: p.acknowledgedStamp, owesAcknowledgement: true}
	}
	return &Transmitter{set: set, link: link}
}

// SetPaused stops or resumes the sending of messages and acknowledgements.
func (t *Transmitter) SetPaused(isPaused bool) { t.isPaused = isPaused }

// Flush sends the messages that have not been sent, as far as the window allows.
func (t *Transmitter) Flush() {
	if t.isPaused {
		return
	}
	for _, p := range t.set.active {
		if p.queued > p.acknowledged {
			t.sendMessages(p)
		}
		if p.transmission.query.owedAnswerID != 0 {
			t.sendQueryPacket(p, 0)
		}
	}
}

// Tick retransmits after a timeout and sends the acknowledgements that no message has carried.
func (t *Transmitter) Tick(now time.Duration) {
	if t.isPaused {
		return
	}
	for _, p := range t.set.active {
		state := &p.transmission
		if state.madeProgress || state.sentBytes == 0 {
			state.waitStart, state.madeProgress = now, false
		} else if now-state.waitStart >= retransmitTimeout {
			if state.waitStart = now; state.sentBytes <= maxUnconditionalRetransmitBytes {
				p.rewind(true)
			} else {
				t.sendQueryPacket(p, p.startQuery())
			}
		}
		if p.queued > p.acknowledged {
			t.sendMessages(p)
		}
		if state.query.owedAnswerID != 0 {
			t.sendQueryPacket(p, 0)
		} else if state.owesAcknowledgement {
			t.sendPacket(p, state.sent+1, nil)
		}
	}
}

func (t *Transmitter) sendMessages(p *peer) {
	state := &p.transmission
	if leader := t.link.GetLeader(p.shard); leader == 0 {
		// The link drops these packets, so they are sent again even if the same node is confirmed as the leader.
		state.leader = 0
	} else if leader != state.leader {
		state.leader = leader
		p.rewind(false)
	}
	for state.sent < p.queued && state.sentBytes < windowBytes && (!state.probing || state.sentBytes == 0) {
		unsent, count := p.outbox[p.head+state.sentBytes:], p.queued-state.sent
		if len(unsent) > maxPacketBytes {
			reader := codec.NewReader(unsent)
			for count = 0; len(unsent)-reader.Len() < maxPacketBytes; count++ {
				reader.Bytes()
			}
			unsent = unsent[:len(unsent)-reader.Len()]
		}
		t.sendPacket(p, state.sent+1, unsent)
		state.madeProgress = state.madeProgress || state.sentBytes == 0
		state.sent, state.sentBytes = state.sent+count, state.sentBytes+len(unsent)
		state.sentStamp = t.set.getLastStamp(state.sentStamp, codec.NewReader(unsent), count)
	}
}

// sendPacket sends messages, which follow the last one that was sent unless firstNumber is queryPacketNumber.
func (t *Transmitter) sendPacket(p *peer, firstNumber uint64, messages []byte) {
	if p.isClosed {
		return
	}
	header := packetHeader{source: uint64(t.set.self), acknowledged: p.received, firstNumber: firstNumber, previousStamp: p.transmission.sentStamp}
	t.packet = append(header.append(t.packet[:0]), messages...)
	p.transmission.owesAcknowledgement = false
	t.link.SendPacket(p.shard, t.packet)
}
