package shard

import (
	"bytes"
	"maps"
	"slices"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// defaultMaxMessageBytes is the size above which a message is sent in parts. The move of a container can have over 20 MB. As one log
// entry it would hold up the log file and the connections that all shards of a node share, and be retransmitted and logged again meanwhile.
const defaultMaxMessageBytes = 256 << 10

// maxPartHeaderBytes bounds what a part adds to an outbox beyond its content.
const maxPartHeaderBytes = 24

// partialMessages holds, by their source, the received parts of the messages that are incomplete.
type partialMessages map[command.ShardID][]byte

// sendParts sends message as consecutive messages of the type messagePart.
func (s *sharedState) sendParts(destination command.ShardID, message []byte) {
	// The next message gets a new buffer, so that the shard does not keep a large one.
	s.scratch.message = nil
	s.channels.GrowOutbox(destination, len(message)+(len(message)/s.limits.MaxMessageBytes+1)*maxPartHeaderBytes)
	for part := range slices.Chunk(message, s.limits.MaxMessageBytes) {
		s.scratch.message = append(s.beginMessage(messagePart, uint64(len(message)), 0), part...)
		s.channels.Send(destination, s.scratch.message)
	}
}

// handlePart executes the message of messageBytes from source if part is its last.
func (s *Shard) handlePart(source command.ShardID, messageBytes int, part []byte) {
	received := s.partialMessages[source]
	if received = append(slices.Grow(received, max(0, messageBytes-len(received))), part...); len(received) < messageBytes {
		s.partialMessages[source] = received
		return
	}
	delete(s.partialMessages, source)
	s.executeMessage(source, received)
}

func (p partialMessages) append(buffer []byte) []byte {
	buffer = codec.AppendUint(buffer, uint64(len(p)))
	for _, source := range slices.Sorted(maps.Keys(p)) {
		buffer = codec.AppendBytes(codec.AppendUint(buffer, uint64(source)), p[source])
	}
	return buffer
}

func (p partialMessages) read(reader *codec.Reader) {
	for range reader.Count() {
		source := command.ShardID(reader.Uint())
		p[source] = bytes.Clone(reader.Bytes())
	}
}
