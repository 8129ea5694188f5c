package shardserver

import (
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// maxPassedCallCount bounds the search of findQueueIndex.
const maxPassedCallCount = 16

// findQueueIndex returns where the command payload joins queued. A read of two accounts goes before its actor's last
// transactions on the same two: it would wait for them, whereas they do not wait for it (shard/passed_reads.go).
func findQueueIndex(queued []routing.Call, payload []byte) (queueIndex int) {
	queueIndex = len(queued)
	read := command.PeekHeader(payload)
	if read.Type != command.TypeRead {
		return queueIndex
	}
	otherAccount := command.PeekOtherAccount(payload)
	for index := len(queued) - 1; otherAccount != 0 && index >= max(0, len(queued)-maxPassedCallCount); index-- {
		earlier := command.PeekHeader(queued[index].Payload)
		if earlier.Actor != read.Actor {
			continue
		}
		if earlier.Type != command.TypeTransaction || command.PeekOtherAccount(queued[index].Payload) != otherAccount {
			break
		}
		queueIndex = index
	}
	return queueIndex
}
