package replica

import (
	"cmp"
	"fmt"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/round"
)

// ID identifies a replica within its group. The high 32 bits are its node. The low 32 bits are 1 for an
// initial voter and otherwise random, drawn when the replica's state is created, so a node that has lost
// that state cannot use the ID again.
type ID uint64

// InitialID returns the ID of the initial voter on node.
func InitialID(node platform.NodeID) ID { return ID(node)<<32 | 1 }

// Node returns the node that hosts the replica.
func (id ID) Node() platform.NodeID { return platform.NodeID(id >> 32) }

// String formats the ID as node.suffix.
func (id ID) String() string { return fmt.Sprintf("%d.%x", id.Node(), uint32(id)) }

// HostOptions configures a Host.
type HostOptions struct {
	NodeID  platform.NodeID
	Runtime platform.Runtime
	// Network must not have started: OpenHost sets the handlers of ServiceRaft, ServiceCatchUp and ServiceSnapshot.
	Network platform.Network
	FS      vfs.FS
	// Directory holds the write-ahead log and the replicas' directories. The host owns all of it.
	Directory   string
	OpenMachine OpenMachine
	// Positions keeps the log's last synced position outside Directory. If it is nil, or has no record,
	// the replicas found on disk start as suspect.
	Positions PositionStore
	// Topology may be nil. A suspect replica then asks only its voters: see witnesses.go.
	Topology Topology
	// OnLeaderChange, if set, reports the leader that a local replica knows, or 0 for none. It runs on
	// the host's queue and must not block.
	OnLeaderChange func(group GroupID, leader platform.NodeID, term uint64)
	// IsWaitingForSpace, if set, reports whether a machine's write waits for disk space. The disk then counts as
	// full whatever free space it reports, as under a quota. It must not block.
	IsWaitingForSpace func() bool
	// Rounds may be nil. The machines then propose at once.
	Rounds *round.Scheduler
	// LogMirror is nil outside a simulation.
	LogMirror *LogMirror
	// Logger may be nil.
	Logger *slog.Logger
	Tuning Tuning
}

// Tuning holds a host's timeouts and sizes. A zero field takes its default.
type Tuning struct {
	// HeartbeatInterval is the period of the host's ticks. The default is 25 ms.
	HeartbeatInterval time.Duration
	// MinElectionTimeout and MaxElectionTimeout bound the election timeout, which follows the longest
	// recent gap between the leader's messages. The defaults are 275 ms and 750 ms.
	MinElectionTimeout, MaxElectionTimeout time.Duration
	// CheckpointInterval is the time between the checkpoints of a replica that applies entries. The
	// default is 30 s.
	CheckpointInterval time.Duration
	// CheckpointLogBytes is the typical size of the entries after which a replica saves a checkpoint sooner: see getCheckpointPeriod.
	// The default is 128 MiB.
	CheckpointLogBytes int64
	// SegmentBytes is the size of a write-ahead log file. The default is 16 MiB.
	SegmentBytes int64
	// ReadsLogAhead is wal.Options.ReadsAhead.
	ReadsLogAhead bool
	// MaxLogBytes is the size of the write-ahead log above which entries are no longer kept for a
	// follower that lags, so that it needs a snapshot. The default is 4 GiB.
	MaxLogBytes int64
	// EntryCacheBytes bounds the durable entries that each group keeps in memory. The default is 16 MiB.
	EntryCacheBytes int64
	// CatchUpCount is the number of followers that work off a backlog at a time, on a node that leads no
	// shard. It should be half the cores. Half as many replay their logs beside a leader. The default is 2.
	CatchUpCount int
	// MaxApplyingCount is the number of followers that apply entries at a time, and none starts while IsCollecting reports a
	// garbage collection. Both hold back an entry for at most 250 ms. By default neither applies.
	MaxApplyingCount int
	IsCollecting     func() bool
	// SnapshotChunkBytes is the size of a snapshot frame. The default is 512 KiB.
	SnapshotChunkBytes int64
	// SnapshotBytesPerSecond limits the snapshot data that the node sends. The default is 200 MiB.
	SnapshotBytesPerSecond int64
	// MinFreeDiskBytes is the free space, reserved for checkpoints, below which the node accepts no
	// entries. The default is 128 MiB.
	MinFreeDiskBytes int64
}

func (t Tuning) withDefaults() Tuning {
	t.HeartbeatInterval = cmp.Or(t.HeartbeatInterval, 25*time.Millisecond)
	t.MinElectionTimeout = cmp.Or(t.MinElectionTimeout, 275*time.Millisecond)
	t.MaxElectionTimeout = max(cmp.Or(t.MaxElectionTimeout, 750*time.Millisecond), t.MinElectionTimeout)
	t.CheckpointInterval = cmp.Or(t.CheckpointInterval, 30*time.Second)
	t.CheckpointLogBytes = cmp.Or(t.CheckpointLogBytes, 128<<20)
	t.SegmentBytes = cmp.Or(t.SegmentBytes, 16<<20)
	t.MaxLogBytes = cmp.Or(t.MaxLogBytes, 4<<30)
	t.EntryCacheBytes = cmp.Or(t.EntryCacheBytes, 16<<20)
	t.CatchUpCount = cmp.Or(t.CatchUpCount, 2)
	t.SnapshotChunkBytes = cmp.Or(t.SnapshotChunkBytes, 512<<10)
	t.SnapshotBytesPerSecond = cmp.Or(t.SnapshotBytesPerSecond, 200<<20)
	t.MinFreeDiskBytes = cmp.Or(t.MinFreeDiskBytes, 128<<20)
	return t
}

// BootstrapOptions describes the initial state of a group. Every initial voter passes the same Group,
// Voters, Genesis and Index.
type BootstrapOptions struct {
	Group GroupID
	// Voters has one replica on this node. The first voter campaigns first.
	Voters []ID
	// Genesis is passed to OpenMachine until the replica has a checkpoint.
	Genesis []byte
	// Index is 0 for a group that starts from Genesis. Otherwise the group starts from an exported
	// checkpoint whose index is at most Index, and its first entry has a greater index.
	Index uint64
	// Directory is that checkpoint, on the host's file system. The host renames it. If Index is not 0
	// and Directory is empty, the replica gets a snapshot from the first leader.
	Directory string
	// Suspect makes the replica wait until every voter has answered a recovery probe. Set it unless this
	// replica certainly never ran before, on this disk or on one that was lost.
	Suspect bool
	// Parent is set, instead of Suspect, if the entry at Index of that group creates this one. Voters are
	// then IDs of the parent's replicas. Only a node that has that replica, or remembers it, can create the voter, and
	// it creates a suspect one if it may have done so before on a disk that was lost.
	Parent *GroupID
}
