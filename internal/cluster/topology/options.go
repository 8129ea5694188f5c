package topology

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// DefaultDeadNodeTimeout is the default of Tuning.DeadNodeTimeout. It lets a machine reboot.
const DefaultDeadNodeTimeout = 2 * time.Minute

// Host is what an Agent uses of a replica.Host.
type Host interface {
	Bootstrap(options replica.BootstrapOptions, done func(error))
	SetPlacement(group replica.GroupID, nodes []platform.NodeID)
	TransferLeadership(group replica.GroupID, node platform.NodeID)
	RemoveReplica(group replica.GroupID, configurationIndex uint64)
	ConfirmDisk()
	StopShardsForConflict()
	Status() replica.Status
}

// Options configures an Agent.
type Options struct {
	NodeID platform.NodeID
	// Location is this node's present location. Its addresses may differ from the topology's.
	Location *meridianv1.NodeLocation
	// Release is the version of the build, for the status.
	Release string
	Runtime platform.Runtime
	// Network must not have started: NewAgent sets the handler of ServiceTopology.
	Network platform.Network
	FS      vfs.FS
	// CachePath is the file in which the Agent keeps the latest State.
	CachePath string
	// Initial is the State with which the node was created. It is used if there is no later one.
	Initial State
	// Incarnation is the random, nonzero number of this process that it has stated in its join. If it is 0, the Agent draws one.
	Incarnation uint64
	// EncodeGenesis returns the genesis of each of a cluster's initial shards.
	EncodeGenesis func(settings *meridianv1.ClusterSettings) []byte
	// PrepareSplit tells the local replica of the parent of split that it is about to split. It then saves a checkpoint.
	PrepareSplit func(split Split)
	// ProposeSplit logs split, with metadata for Agent.BootstrapChild, in the local replica of its parent. The Agent repeats it until it takes effect.
	// With nil metadata, it withdraws a proposal that is not logged yet.
	ProposeSplit func(split Split, metadata []byte)
	// PrepareMerge tells the local replica of shard, in each tick, that it is a parent of the merge mergeID, and with 0 that it no longer is.
	PrepareMerge func(shard command.ShardID, mergeID uint64, isUpper bool)
	// ProposeMerge is ProposeSplit for the parent shard of merge.
	ProposeMerge func(shard command.ShardID, merge Merge, metadata []byte)
	// OnChange is called with each State after the one that NewAgent reads, and the records that
	// changed. It runs on the Agent's queue and must not block.
	OnChange func(state State, changes *meridianv1.Topology)
	// AreShardsTicking says that the leader of an idle shard logs several entries a second, so one that applies none has stalled.
	AreShardsTicking bool
	// MeasureUsage, if set, adds the figures of the process and the network to usage.
	MeasureUsage func(usage *meridianv1.NodeUsage)
	// MeasureLoad, if set, adds the use of the cores and the loads of the led shards to each report.
	MeasureLoad func(report *meridianv1.NodeReport)
	// HasLossyLinks, if set, is called for each report.
	HasLossyLinks func() bool
	Logger        *slog.Logger
	Tuning        Tuning
}

// Tuning holds the timeouts of the Agent and the controller. A zero field takes its default.
type Tuning struct {
	// TickInterval is the period of the Agent's timer, and the unit of the timeouts that are not listed
	// here. The default is 100 ms.
	TickInterval time.Duration
	// DeadNodeTimeout is how long a node may be silent before its replicas are rebuilt on other nodes.
	DeadNodeTimeout time.Duration
	// SettleTime is how long a node must have been back, or free of a fault, before it is given leaders or replicas, unless
	// it matches its peers sooner. The times over which loads are averaged derive from it. The default is 10 s.
	SettleTime time.Duration
}

func (t *Tuning) applyDefaults() {
	t.TickInterval = cmp.Or(t.TickInterval, 100*time.Millisecond)
	t.DeadNodeTimeout = cmp.Or(t.DeadNodeTimeout, DefaultDeadNodeTimeout)
	t.SettleTime = cmp.Or(t.SettleTime, 10*time.Second)
}

func (t *Tuning) convertTicks(tickCount int) time.Duration {
	return time.Duration(tickCount) * t.TickInterval
}

func (t *Tuning) countTicks(duration time.Duration) int64 { return int64(duration / t.TickInterval) }

// getReportTickCount returns the ticks between a node's reports, which is also how long it waits for an
// answer. It grows with the cluster, so that the controller receives at most about 100 reports in a tick.
func getReportTickCount(state State) int64 { return max(3, int64(len(state.Nodes))/100) }
