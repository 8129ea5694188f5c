// Package tracing times a sample of the actions at each stage between the caller and its reply.
//
// The sample is a function of the request ID, so all processes select the same actions and no frame or log entry carries
// a flag. Each process records its own events, and a reader joins them by Key. See journal/design/stages.md.
package tracing

import (
	"encoding/binary"
	"math/bits"
)

// SamplingDivisor is the number of actions for each one that is sampled.
const SamplingDivisor = 128

// Key identifies a sampled action. It is 0 for any other.
type Key uint64

// MakeKey returns the Key of the action with requestID.
func MakeKey(requestID []byte) Key {
	if len(requestID) != 16 {
		return 0
	}
	high, low := bits.Mul64(binary.LittleEndian.Uint64(requestID)^0xA0761D6478BD642F, binary.LittleEndian.Uint64(requestID[8:])^0xE7037ED1A0B428DB)
	if hash := high ^ low; hash%SamplingDivisor == 0 {
		return Key(hash / SamplingDivisor)
	}
	return 0
}

// Stage is a part of an action's path. An event marks its end, which is the start of the next.
type Stage uint8

// The stages, in order. Those of the second shard exist only for an action that is handed off. docs/benchmarking.md defines each.
const (
	// StageStart has no duration. It ends when the call is due.
	StageStart Stage = iota
	StageCaller
	StageRequest
	// A gateway records the arrival of each attempt as the end of StageRetry. The first one also ends StageRequest.
	StageRetry
	StageAdmission
	StageGateway
	StageForwarding
	StageProposer
	StageSync
	StageReplication
	StageApplyQueue
	StageExecution
	StageChannel
	StageSecondProposer
	StageSecondSync
	StageSecondReplication
	StageSecondApplyQueue
	StageSecondExecution
	StageResult
	StageLinger
	StageResponse
	StageCount
)

// SecondShardOffset turns a stage from StageForwarding to StageExecution into that of the second shard.
const SecondShardOffset = StageChannel - StageForwarding

var stageNames = [StageCount]string{
	"start", "caller", "request", "retry", "admission", "gateway", "forwarding", "proposer", "sync", "replication", "apply_queue", "execution",
	"channel", "second_proposer", "second_sync", "second_replication", "second_apply_queue", "second_execution", "result", "linger", "response",
}

func (s Stage) String() string { return stageNames[s] }

// IsLocal reports whether the stage always starts and ends in one node.
func (s Stage) IsLocal() bool {
	return s >= StageAdmission && s <= StageLinger && s != StageForwarding && s != StageChannel && s != StageResult
}

// EventBytes is the size of an encoded Event. The encoding lasts for one binary, and has no version.
const EventBytes = 17

// Event is the end of one stage of one action.
type Event struct {
	Key Key
	// Time is in Unix nanoseconds, on the clock of the process that recorded the event.
	Time  int64
	Stage Stage
}

// Append appends the encoded event to buffer.
func (e Event) Append(buffer []byte) []byte {
	return append(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(buffer, uint64(e.Key)), uint64(e.Time)), byte(e.Stage))
}

// VisitEvents calls visit for each whole event in encoded that has a known stage.
func VisitEvents(encoded []byte, visit func(Event)) {
	for ; len(encoded) >= EventBytes; encoded = encoded[EventBytes:] {
		if stage := Stage(encoded[EventBytes-1]); stage < StageCount {
			visit(Event{Key(binary.LittleEndian.Uint64(encoded)), int64(binary.LittleEndian.Uint64(encoded[8:])), stage})
		}
	}
}
