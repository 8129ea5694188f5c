package durability

import (
	"github.com/zeebo/xxh3"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/ledger/channel"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// OutputChecker checks that the replies and channel packets of shards follow from committed entries: those
// that have passed Process.CheckApply.
type OutputChecker struct {
	checker          *Checker
	loggedRequestIDs map[command.RequestID]bool
	// loggedNumbers holds the highest number of a message that each channel's destination has logged.
	loggedNumbers map[channelID]uint64
	messageHashes map[channelMessageID]uint64
}

type channelID struct{ source, destination command.ShardID }

type channelMessageID struct {
	channelID
	number uint64
}

// NewOutputChecker returns an OutputChecker that reports violations as checker does.
func NewOutputChecker(checker *Checker) *OutputChecker {
	return &OutputChecker{checker, map[command.RequestID]bool{}, map[channelID]uint64{}, map[channelMessageID]uint64{}}
}

// RecordCommand notes an encoded command of a committed entry.
func (o *OutputChecker) RecordCommand(encoded []byte) {
	if requestID, hasID := command.PeekRequestID(encoded); hasID {
		o.loggedRequestIDs[requestID] = true
	}
}

// RecordPacket notes a packet of a committed entry of destination.
func (o *OutputChecker) RecordPacket(destination command.ShardID, packet []byte) {
	source, _, number := channel.PeekPacketHeader(packet)
	id := channelID{source, destination}
	channel.VisitMessages(packet, func([]byte) {
		o.loggedNumbers[id] = max(o.loggedNumbers[id], number)
		number++
	})
}

// CheckExecution checks an entry that a shard has executed, before it sends what the entry caused.
func (o *OutputChecker) CheckExecution(shard command.ShardID, index uint64) {
	if committedIndex := o.checker.GetCommittedIndex(replica.GroupID(shard)); index > committedIndex {
		o.checker.fail("shard %d: execution of index %d, but the log is committed up to index %d", shard, index, committedIndex)
	}
}

// CheckPacket checks a packet that is sent to destination. It may acknowledge only logged messages, and every
// leader must send the same message under one number.
func (o *OutputChecker) CheckPacket(destination command.ShardID, packet []byte) {
	source, acknowledged, number := channel.PeekPacketHeader(packet)
	if logged := o.loggedNumbers[channelID{destination, source}]; acknowledged > logged {
		o.checker.fail("shard %d acknowledges message %d of shard %d, but has committed them up to %d", source, acknowledged, destination, logged)
	}
	channel.VisitMessages(packet, func(message []byte) {
		id, hash := channelMessageID{channelID{source, destination}, number}, xxh3.Hash(message)
		if first, exists := o.messageHashes[id]; exists && first != hash {
			o.checker.fail("shard %d sends two different messages with number %d to shard %d", source, number, destination)
		}
		o.messageHashes[id] = hash
		number++
	})
}

// CheckReply checks the encoded response to an encoded command. A success needs a committed entry with its request ID.
func (o *OutputChecker) CheckReply(encodedCommand, encodedResponse []byte) {
	requestID, hasID := command.PeekRequestID(encodedCommand)
	if !hasID || o.loggedRequestIDs[requestID] {
		return
	}
	var response meridianv1.Response
	if response.UnmarshalVT(encodedResponse) == nil && response.Error == nil {
		o.checker.fail("request %x succeeds, but no committed entry holds it", requestID)
	}
}
