package shardserver

import (
	"time"

	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/storage/history"
)

const (
	// RecoveryTime exceeds the time that a node takes to replay its logs and to serve the backlog of an outage of all nodes.
	RecoveryTime = time.Minute
	// During that time, a call may join a queue of half of classLimit.entryCount, plus a whole one for each agePerEntry of its
	// age, up to maxCountedAge. A share is no unit for that, because it varies fivefold from one entry to the next.
	agePerEntry   = 10 * time.Second
	maxCountedAge = 30 * time.Second
)

// ComputeRecoveryQueueLength returns the number of calls up to which a recovering shard's queue of class admits a call of age.
//
// The backlog of an outage saturates the slowest shards. With one length for all calls, they would refuse old and new
// calls alike, and some of the oldest would wait until the whole backlog had drained. With a length that grows with the
// age, the queue settles where it admits only the oldest calls of all clients. Other overloads keep one length, because
// the old calls would then be those of the flood.
func ComputeRecoveryQueueLength(class routing.Class, age time.Duration) int {
	entryCount := classLimits[class].entryCount
	return entryCount/2 + int(time.Duration(entryCount)*min(max(age, 0), maxCountedAge)/agePerEntry)
}

// admitOldCall reports whether call may join a queue that entrySizer.admitCall finds too long. The caller holds the mutex.
func (p *proposer) admitOldCall(call *routing.Call, now time.Duration) bool {
	if now >= p.recoveryEndTime {
		return false
	}
	// The age of a logged read, and of a request ID that is no UUIDv7, is unknown. A low one would delay it until the backlog had drained.
	age := maxCountedAge
	if requestID, hasID := command.PeekRequestID(call.Payload); hasID {
		if milliseconds, isTimeOrdered := history.GetRequestTime(requestID[:]); isTimeOrdered {
			age = time.Unix(0, p.server.options.Runtime.WallTime()).Sub(time.UnixMilli(milliseconds))
		}
	}
	return len(p.queued[call.Class]) <= ComputeRecoveryQueueLength(call.Class, age)
}
