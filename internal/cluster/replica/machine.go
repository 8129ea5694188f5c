// Package replica runs a node's Raft groups over one write-ahead log.
package replica

import (
	"errors"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

// GroupID identifies a Raft group: a shard's ID, or TopologyGroupID.
type GroupID uint32

// TopologyGroupID is the group that holds the cluster's membership and placement.
const TopologyGroupID GroupID = 1 << 16

// Leadership identifies one uninterrupted period in which this replica accepts proposals. It is unique
// in the group across nodes and restarts. 0 means that the replica does not lead.
type Leadership uint64

// Checkpoint describes the durable state of a Machine.
type Checkpoint struct {
	// Index is the last log index that the state includes, or 0 for a new machine.
	Index uint64
	// Metadata is the host's own: the term and the configuration at Index.
	Metadata []byte
}

// Machine is a replicated state machine with its files in one directory. The host calls every method
// on the group's apply queue. A done callback may be called on any goroutine.
type Machine interface {
	// Apply executes the committed entry at index, and may keep data. Indexes increase but have gaps.
	Apply(index uint64, data []byte)
	// SetLeadership starts or, with 0, ends a period of leadership. A period starts only after every
	// entry of earlier periods that will ever commit has been applied.
	SetLeadership(leadership Leadership)
	// SaveCheckpoint makes the present state durable, atomically with checkpoint, without delaying later
	// entries. Only one is in progress at a time. After an error the node stops.
	SaveCheckpoint(checkpoint Checkpoint, done func(error))
	// ExportCheckpoint fills the new directory with immutable, synced files from which an OpenMachine
	// function opens the latest durable checkpoint. It uses hard links where it can. It is never
	// concurrent with SaveCheckpoint. An error that wraps platform.ErrCorrupt counts as latent damage,
	// and ErrUnconfirmedState, which implies intact files, only cancels the snapshot.
	ExportCheckpoint(directory string, done func(Checkpoint, error))
	// Close fails the waiting calls, waits for background work and releases the files.
	Close(done func())
}

// Group is what a Machine uses of its Raft group. Its methods never block and are safe for concurrent use.
type Group interface {
	// ApplyQueue returns the queue on which the host calls the Machine.
	ApplyQueue() platform.Queue
	// ScheduleRound calls submit in the node's next round, on the host's queue, never inside this call.
	// submit must not block. The Propose and ConfirmLeadership calls that all groups make in one round
	// share one sync and one frame for each peer. A round starts at once unless the last was very recent.
	ScheduleRound(submit func())
	// Propose appends data, which must not be empty and is not modified afterwards, to the log. The
	// proposals of one period are applied in the order of the calls and none is skipped, until
	// SetLeadership ends the period; then any remaining prefix may still commit.
	Propose(leadership Leadership, data []byte)
	// ConfirmLeadership calls done on the apply queue. With true, a majority has confirmed the period
	// since this call, and every entry that was committed before this call has been applied.
	ConfirmLeadership(leadership Leadership, done func(confirmed bool))
	// HasEntriesAfter reports whether a committed entry with a higher index is on its way to the machine.
	HasEntriesAfter(index uint64) bool
	// RequestCheckpoint asks for a SaveCheckpoint call soon, after the one in progress if there is one.
	RequestCheckpoint()
	// SetUrgent starts or ends a time in which calls wait for this replica even if it follows. The host then applies each
	// entry at once, instead of in batches that yield to the leaders.
	SetUrgent(isUrgent bool)
	// ReportCorruption tells the host that the machine's files are corrupt. From then on the host starts
	// no Machine method but Close, and the replica goes on without a machine until it has installed a snapshot.
	ReportCorruption(err error)
	// ReportLatentDamage tells the host of damage in a file that the machine has not needed yet. The replica
	// goes on working, until it installs a snapshot from an undamaged leader.
	ReportLatentDamage(err error)
	// ReportDigest has the host compare digest with those of the other replicas at its index, and close the machine if it is outvoted.
	ReportDigest(digest Digest)
	// GetDigestStatus returns the result of those comparisons, as of the host's last tick.
	GetDigestStatus() DigestStatus
}

// OpenMachine opens the machine of group id in directory, and returns its durable checkpoint. It runs
// on the apply queue. If directory is empty, it creates the initial state from genesis, the bytes that
// the group was bootstrapped with. An error that wraps platform.ErrCorrupt has the effect of ReportCorruption.
type OpenMachine func(id GroupID, directory string, genesis []byte, group Group) (Machine, Checkpoint, error)

// ErrInitialStateUnavailable is an error of an OpenMachine function whose initial state depends on more than genesis.
// The host rebuilds the replica if its group has had that state. Otherwise the node stops.
var ErrInitialStateUnavailable = errors.New("the initial state cannot be read")
