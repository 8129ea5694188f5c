package shard

import "github.com/dovetailforge/meridian/internal/ledger/channel"

// This file has the timeouts and limits of the protocol between shards. All are in logged time, and most decide
// results, so a changed value needs a new entry version.

// The base values.
const (
	// silenceThresholdMs is how long a peer may leave messages unacknowledged. It covers an election.
	silenceThresholdMs = channel.SilenceThresholdMs
	// pingAgeMs is the age at which a fragment checks that the shards it waits for are alive. It covers a few consensus rounds.
	pingAgeMs = 100
)

// The timeouts.
const (
	// MaxTickMs is the most time that the leader counts in one tick.
	MaxTickMs = silenceThresholdMs / 2
	// confirmationTimeoutMs is how long a call waits for the shards' confirmations.
	confirmationTimeoutMs = 2 * silenceThresholdMs
	// noQuorumSilenceMs is the silence that no ordinary election explains.
	noQuorumSilenceMs = 3 * silenceThresholdMs
	// attemptTimeoutMs is the age at which an attempt that can still be cancelled is, unless its peers are slow.
	attemptTimeoutMs = 4 * silenceThresholdMs
	// payableRetryIntervalMs is the time between attempts to settle into a full wallet or a blocked account.
	payableRetryIntervalMs = 2 * silenceThresholdMs
	// openRetryWindowMs is added to the first timeout of a session whose open was refused for its fence, since its caller may be backing off.
	openRetryWindowMs = 5 * confirmationTimeoutMs
	// defaultMaxHandoffWaitMs is the wait for an acknowledgement from which a shard gets no transaction to decide. It
	// may have failed, and only an ordered attempt could then be cancelled.
	defaultMaxHandoffWaitMs = pingAgeMs * 3 / 2
	// splitTimeoutMs is how long a shard that waits for a silent one refuses cross-shard transactions in order to split.
	splitTimeoutMs = 3 * pingAgeMs
)

// With fixed timeouts, every attempt that needs a distant or slow shard would fail in the same way. So the timeouts of an
// attempt in progress are at least a multiple of the round trip of its channels. The admission of new ones does not depend on it.
const (
	// replyRoundTripCount round trips are allowed for one exchange, and attemptRoundTripCount for a whole attempt, which has two.
	replyRoundTripCount   = 2
	attemptRoundTripCount = 2 * replyRoundTripCount
	// maxRoundTripMs is the most that a round trip counts for.
	maxRoundTripMs = noQuorumSilenceMs
	// maxToleratedSilenceMs lets a lost shard end an attempt within noQuorumSilenceMs.
	maxToleratedSilenceMs = noQuorumSilenceMs - pingAgeMs
	// MaxReadTimeMs is the longest logged time from the start of a read to its last confirmation.
	MaxReadTimeMs = (attemptRoundTripCount + replyRoundTripCount) * maxRoundTripMs
)

// The limits of a peer's backlog.
const (
	// maxOutboxBytes is the size of an outbox at which no new transaction may add to it.
	maxOutboxBytes = 16 << 20
	// A peer is overloaded if it has left more than maxBacklogCount messages unacknowledged, the
	// oldest for maxBacklogAgeMs. New transactions that need it would only lengthen its queue.
	maxBacklogCount = 128
	maxBacklogAgeMs = 2 * pingAgeMs
)

// The limits of an account's queue. Once it is minBoundedQueueAgeMs behind, a credential may have maxQueuedUseCount fragments in
// it, and fewer in proportion as it falls further behind.
const (
	minBoundedQueueAgeMs = 2 * pingAgeMs
	maxQueuedUseCount    = 64
)

// The limits of fenceBatcher.
const (
	// defaultMaxFenceMessagesPerTick is the number of messages from which a shard sends no further batch before its next tick.
	defaultMaxFenceMessagesPerTick = maxBacklogCount / 2
	// maxFenceBatchLength bounds the fences of one message, and so the effects of one history record.
	maxFenceBatchLength = 512
)

// The delays after which a caller should retry.
const (
	unavailableRetryMs = pingAgeMs / 10
	overloadedRetryMs  = pingAgeMs / 2
	silentRetryMs      = pingAgeMs
	// uncertainTimeRetryMs is about the interval at which a node's bounds of the time can change.
	uncertainTimeRetryMs = 500
)
