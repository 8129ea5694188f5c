// Package channel turns an unreliable packet link between shards into exactly-once FIFO delivery.
package channel

import (
	"errors"
	"fmt"
	"slices"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/base/digest"
	"github.com/dovetailforge/meridian/internal/base/memory/cpucache"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// SilenceThresholdMs is how long a peer may leave messages unacknowledged before it counts as silent.
const SilenceThresholdMs = 500

// ErrUnsentMessage reports a well-formed packet from a peer that has received more than this shard has sent, or once had.
var ErrUnsentMessage = errors.New("the peer has acknowledged a message that was not sent, so this shard has lost committed entries")

// ErrReplacedMessage reports a well-formed packet from a peer that has used the number of an accepted message for another.
var ErrReplacedMessage = errors.New("the peer has sent two different messages with one number, so it has lost committed entries")

// IsLostEntry reports whether err is ErrUnsentMessage or ErrReplacedMessage.
func IsLostEntry(err error) bool {
	return errors.Is(err, ErrUnsentMessage) || errors.Is(err, ErrReplacedMessage)
}

// Set holds one shard's ends of its channels. It is replicated state: every replica queues the same
// messages, and changes it only while applying the log.
//
// Messages to a peer are numbered from 1 and stay in the outbox until the peer acknowledges them. The
// leader's Transmitter sends them in packets. The receiver logs a packet, accepts only the next
// number, and acknowledges cumulatively in its own packets. Neither a lost packet nor a change of
// leader on either side can therefore lose, repeat or reorder a message.
type Set struct {
	self command.ShardID
	// peers is indexed by shard ID; an element is nil until the two shards exchange a message.
	peers []*peer
	// active lists the non-nil peers in ID order.
	active      []*peer
	silentCount int
	// sentHash is the result of TakeDigest.
	sentHash uint64
	// readTimestamp is the argument of SetTimestampReader.
	readTimestamp func(message []byte) uint64
}

type peer struct {
	shard command.ShardID
	// received is the number of the last message accepted from the peer.
	received uint64
	// acknowledged is the number of the last message that the peer accepted.
	acknowledged uint64
	// outbox[head:] holds the messages acknowledged+1 to queued, each preceded by its length.
	outbox []byte
	head   int
	queued uint64
	// waitedMs is the logged time for which the outbox has been non-empty with no acknowledgement.
	waitedMs uint64
	// probeNumber is a message whose acknowledgement is being timed, and probeAgeMs its logged age.
	probeNumber, probeAgeMs uint64
	// roundTripMs is the estimate of RecordRoundTrip.
	roundTripMs uint64
	// receivedStamp and acknowledgedStamp are the stamps of the messages received and acknowledged: see stamps.go.
	receivedStamp, acknowledgedStamp uint64
	// isClosed stops all packets to and from the peer: see Close.
	isClosed bool

	transmission transmission
}

// NewSet returns the channels of the shard self, with nothing sent or received.
func NewSet(self command.ShardID) *Set { return &Set{self: self} }

// Reset forgets every channel, for a new shard that starts from a copy of another's state.
func (s *Set) Reset() { *s = Set{self: s.self} }

func (s *Set) findPeer(shard command.ShardID) *peer {
	if int(shard) < len(s.peers) {
		return s.peers[shard]
	}
	return nil
}

func (s *Set) ensurePeer(shard command.ShardID) *peer {
	if existing := s.findPeer(shard); existing != nil {
		return existing
	}
	if missing := int(shard) + 1 - len(s.peers); missing > 0 {
		s.peers = append(s.peers, make([]*peer, missing)...)
	}
	s.peers[shard] = &peer{shard: shard}
	s.active = append(s.active, s.peers[shard])
	slices.SortFunc(s.active, func(a, b *peer) int { return int(a.shard) - int(b.shard) })
	return s.peers[shard]
}

// Send copies message to the outbox for destination.
func (s *Set) Send(destination command.ShardID, message []byte) {
	p := s.ensurePeer(destination)
	if p.head > len(p.outbox)/2 && len(p.outbox)+len(message) >= cap(p.outbox) {
		p.outbox, p.head = p.outbox[:copy(p.outbox, p.outbox[p.head:])], 0
	}
	p.outbox = codec.AppendBytes(p.outbox, message)
	p.queued++
	s.sentHash += digest.HashBytes(p.queued<<16|uint64(destination), message)
}

// TakeDigest returns a hash of the messages that were sent since its last call, with their destinations and numbers.
func (s *Set) TakeDigest() uint64 {
	hash := s.sentHash
	s.sentHash = 0
	return hash
}

// GrowOutbox makes room for sizeBytes of further messages for destination, so that they cause no repeated copies.
func (s *Set) GrowOutbox(destination command.ShardID, sizeBytes int) {
	p := s.ensurePeer(destination)
	p.outbox = slices.Grow(p.outbox, sizeBytes)
}

// packetHeader precedes the messages of a packet. previousStamp is the stamp of the message before firstNumber.
type packetHeader struct{ source, acknowledged, firstNumber, previousStamp uint64 }

func readPacketHeader(reader *codec.Reader) packetHeader {
	header := packetHeader{source: reader.Uint(), acknowledged: reader.Uint(), firstNumber: reader.Uint()}
	if header.source&stampFlag != 0 {
		header.source, header.previousStamp = header.source&^stampFlag, reader.Fixed64()
	}
	return header
}

func (h packetHeader) append(buffer []byte) []byte {
	if h.previousStamp != 0 {
		h.source |= stampFlag
	}
	buffer = codec.AppendUint(codec.AppendUint(codec.AppendUint(buffer, h.source), h.acknowledged), h.firstNumber)
	if h.previousStamp != 0 {
		buffer = codec.AppendFixed64(buffer, h.previousStamp)
	}
	return buffer
}

// PeekPacketHeader returns the sender of packet, the last message that it acknowledges, and the number of its first message.
func PeekPacketHeader(packet []byte) (source command.ShardID, acknowledged, firstNumber uint64) {
	reader := codec.NewReader(packet)
	header := readPacketHeader(&reader)
	return command.ShardID(header.source), header.acknowledged, header.firstNumber
}

// VisitMessages calls visit for each message of packet, duplicates included.
func VisitMessages(packet []byte, visit func(message []byte)) {
	reader := codec.NewReader(packet)
	for header := readPacketHeader(&reader); header.firstNumber != queryPacketNumber && reader.Len() > 0; {
		visit(reader.Bytes())
	}
}

// Prefetch starts to load both ends of the outbox for the source of packet into the CPU cache. Receive
// reads the acknowledged messages, and most new ones cause a reply.
func (s *Set) Prefetch(packet []byte) {
	source, acknowledged, _ := PeekPacketHeader(packet)
	if p := s.findPeer(source); p != nil {
		cpucache.PrefetchCapacity(p.outbox[p.head:], int(min(acknowledged-p.acknowledged, maxPrefetchMessageCount))*typicalMessageBytes)
		cpucache.PrefetchCapacity(p.outbox[len(p.outbox):], 2*typicalMessageBytes)
	}
}

// Receive applies a logged packet, and calls deliver for each message that is next in order. The
// messages alias packet.
func (s *Set) Receive(packet []byte, deliver func(source command.ShardID, message []byte)) error {
	reader := codec.NewReader(packet)
	header := readPacketHeader(&reader)
	source, acknowledged, number := header.source, header.acknowledged, header.firstNumber
	if reader.Err() != nil || source == 0 || source > maxShardID {
		return codec.ErrMalformed
	}
	p := s.ensurePeer(command.ShardID(source))
	if s.replacesReceivedMessage(p, header, reader) {
		return fmt.Errorf("shard %d, at or before message %d: %w", source, p.received, ErrReplacedMessage)
	}
	if acknowledged > p.queued || p.isClosed {
		return fmt.Errorf("shard %d: %w", source, ErrUnsentMessage)
	}
	s.trimOutbox(p, acknowledged)
	if number == queryPacketNumber {
		return p.receiveQueryPacket(&reader)
	}
	for ; reader.Len() > 0; number++ {
		message := reader.Bytes()
		if reader.Err() != nil {
			return reader.Err()
		}
		p.transmission.owesAcknowledgement = true
		if number == p.received+1 {
			p.received, p.receivedStamp = p.received+1, s.getNextStamp(p.receivedStamp, message)
			deliver(p.shard, message)
		}
	}
	return nil
}

// Close ends the exchange with shard for good, after an error that IsLostEntry accepts. One of the two would acknowledge further messages as
// duplicates of the lost ones, without executing them. They now stay in the outbox, and each shard finds the other silent.
func (s *Set) Close(shard command.ShardID) { s.ensurePeer(shard).isClosed = true }

const (
	maxShardID = 1<<16 - 1
	// closedFlag is added to the stored shard ID of a closed channel.
	closedFlag = maxShardID + 1
	// roundTripFlag is added to it if roundTripMs follows the outbox.
	roundTripFlag = closedFlag << 1
	// stampFlag is added to it if the two stamps follow that, and to the source of a packet that has a stamp.
	stampFlag = roundTripFlag << 1
	// maxIdleOutboxBytes is the most capacity that an empty outbox keeps.
	maxIdleOutboxBytes      = 1 << 20
	maxPrefetchMessageCount = 32
	typicalMessageBytes     = 96
)

func (s *Set) trimOutbox(p *peer, acknowledged uint64) {
	if acknowledged <= p.acknowledged {
		return
	}
	reader := codec.NewReader(p.outbox[p.head:])
	for ; p.acknowledged < acknowledged; p.acknowledged++ {
		p.acknowledgedStamp = s.getNextStamp(p.acknowledgedStamp, reader.Bytes())
	}
	trimmedBytes := len(p.outbox) - p.head - reader.Len()
	p.head += trimmedBytes
	if p.head == len(p.outbox) {
		p.outbox, p.head = p.outbox[:0], 0
		if cap(p.outbox) > maxIdleOutboxBytes {
			p.outbox = nil
		}
	}
	p.recordAcknowledgement(trimmedBytes)
	if p.waitedMs >= SilenceThresholdMs {
		s.silentCount--
	}
	p.waitedMs = 0
}

// AdvanceTime adds logged time to the wait of every peer that has unacknowledged messages.
func (s *Set) AdvanceTime(elapsedMs uint64) {
	s.silentCount = 0
	for _, p := range s.active {
		if p.queued > p.acknowledged {
			p.waitedMs += elapsedMs
		}
		if p.waitedMs >= SilenceThresholdMs {
			s.silentCount++
		}
		if p.acknowledged < p.probeNumber {
			p.probeAgeMs += elapsedMs
		} else if elapsedMs > 0 {
			p.probeNumber, p.probeAgeMs = p.queued, 0
		}
	}
}

// HasSilentPeer reports whether any peer is silent.
func (s *Set) HasSilentPeer() bool { return s.silentCount > 0 }

// GetWaitedMs returns how long shard has had messages to acknowledge and has acknowledged none.
func (s *Set) GetWaitedMs(shard command.ShardID) uint64 {
	if p := s.findPeer(shard); p != nil {
		return p.waitedMs
	}
	return 0
}

// GetSilenceMs returns how long shard has been waited for if it is silent, and otherwise 0.
func (s *Set) GetSilenceMs(shard command.ShardID) uint64 {
	if waitedMs := s.GetWaitedMs(shard); waitedMs >= SilenceThresholdMs {
		return waitedMs
	}
	return 0
}

// GetBacklog returns how many messages shard has not acknowledged, and a lower bound of the age of the
// oldest. Unlike silence, that age also grows while a slow peer acknowledges earlier messages.
func (s *Set) GetBacklog(shard command.ShardID) (messageCount, ageMs uint64) {
	if p := s.findPeer(shard); p != nil && p.acknowledged < p.probeNumber {
		return p.queued - p.acknowledged, p.probeAgeMs
	}
	return 0, 0
}

// GetOutboxBytes returns the size of the messages that shard has not acknowledged.
func (s *Set) GetOutboxBytes(shard command.ShardID) int {
	if p := s.findPeer(shard); p != nil {
		return len(p.outbox) - p.head
	}
	return 0
}

// HasUnacknowledged reports whether any outbox holds a message.
func (s *Set) HasUnacknowledged() bool {
	return slices.ContainsFunc(s.active, func(p *peer) bool { return p.queued > p.acknowledged })
}

// PeerCount returns the number of shards with which this one has exchanged a message.
func (s *Set) PeerCount() int { return len(s.active) }

// Counts holds the numbers of the last messages that were queued for Peer, acknowledged by it, and
// received from it.
type Counts struct {
	Peer                           command.ShardID
	Queued, Acknowledged, Received uint64
}

// ListCounts returns the counts of each channel.
func (s *Set) ListCounts() (counts []Counts) {
	for _, p := range s.active {
		counts = append(counts, Counts{p.shard, p.queued, p.acknowledged, p.received})
	}
	return counts
}

// Append appends the replicated state of the channels to buffer.
func (s *Set) Append(buffer []byte) []byte {
	buffer = codec.AppendUint(buffer, uint64(len(s.active)))
	for _, p := range s.active {
		flaggedID := uint64(p.shard)
		if p.isClosed {
			flaggedID |= closedFlag
		}
		if p.roundTripMs != 0 {
			flaggedID |= roundTripFlag
		}
		if p.receivedStamp|p.acknowledgedStamp != 0 {
			flaggedID |= stampFlag
		}
		for _, value := range [...]uint64{flaggedID, p.received, p.acknowledged, p.queued, p.waitedMs, p.probeNumber, p.probeAgeMs} {
			buffer = codec.AppendUint(buffer, value)
		}
		buffer = codec.AppendBytes(buffer, p.outbox[p.head:])
		if flaggedID&roundTripFlag != 0 {
			buffer = codec.AppendUint(buffer, p.roundTripMs)
		}
		if flaggedID&stampFlag != 0 {
			buffer = codec.AppendFixed64(codec.AppendFixed64(buffer, p.receivedStamp), p.acknowledgedStamp)
		}
	}
	return buffer
}

// ReadSet decodes what Append wrote for the shard self.
func ReadSet(self command.ShardID, reader *codec.Reader) *Set {
	s := NewSet(self)
	for range reader.Count() {
		flaggedID := reader.Uint()
		p := s.ensurePeer(command.ShardID(flaggedID & maxShardID))
		p.isClosed = flaggedID&closedFlag != 0
		p.received, p.acknowledged, p.queued, p.waitedMs = reader.Uint(), reader.Uint(), reader.Uint(), reader.Uint()
		p.probeNumber, p.probeAgeMs = reader.Uint(), reader.Uint()
		p.outbox = slices.Clone(reader.Bytes())
		if flaggedID&roundTripFlag != 0 {
			p.roundTripMs = reader.Uint()
		}
		if flaggedID&stampFlag != 0 {
			p.receivedStamp, p.acknowledgedStamp = reader.Fixed64(), reader.Fixed64()
		}
	}
	s.AdvanceTime(0)
	return s
}
