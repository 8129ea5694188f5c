// Package workload defines benchmark workloads, loads them from YAML, and generates the world that
// they run on. It does no network I/O, and everything that it generates is a function of a seed.
package workload

import (
	"maps"
	"slices"
	"time"
)

// Workload is the content of a workload file. docs/workloads.md describes each field.
type Workload struct {
	Name string `yaml:"-"`
	// Extends names the built-in workload that supplies the fields that this one omits.
	Extends string `yaml:"extends"`
	// Rate is the base rate in actions per second, of which each stream can take a share.
	Rate     float64       `yaml:"rate"`
	Duration time.Duration `yaml:"duration"`
	// Arrivals is PoissonArrivals or UniformArrivals. Empty means the latter.
	Arrivals string `yaml:"arrivals"`
	// LatencyLimit applies to the p99 of each action type, and of reads, in each Window.
	Window         time.Duration `yaml:"window"`
	LatencyLimit   time.Duration `yaml:"latency_limit"`
	RejectionLimit float64       `yaml:"rejection_limit"`

	Cluster     Cluster               `yaml:"cluster"`
	World       WorldParameters       `yaml:"world"`
	HotKeys     map[string]HotKey     `yaml:"hot_keys"`
	ActorGroups map[string]ActorGroup `yaml:"actor_groups"`
	Streams     Streams               `yaml:"streams"`
	Actions     ActionParameters      `yaml:"actions"`
	Reads       ReadParameters        `yaml:"reads"`
	Retry       Retry                 `yaml:"retry"`
	Faults      []Fault               `yaml:"faults"`
}

// The values of Workload.Arrivals.
const (
	PoissonArrivals = "poisson"
	UniformArrivals = "uniform"
)

// Cluster describes the local cluster that the benchmark starts.
type Cluster struct {
	Nodes  int `yaml:"nodes"`
	Shards int `yaml:"shards"`
	// MemoryGiB is what the nodes need together for each replica, or 0 if their default is enough.
	MemoryGiB float64 `yaml:"memory_gib"`
	// Sites lead in this order. The bots are in the first.
	Sites []string `yaml:"sites"`
	// RoundTrips has keys such as "near/far", and "near/near" for the links within a site.
	RoundTrips map[string]time.Duration `yaml:"round_trips"`
}

// WorldParameters describes the stored accounts and the online population.
type WorldParameters struct {
	// Seed is separate from a run's seed, so that several runs can share one imported world.
	Seed          uint64        `yaml:"seed"`
	StoredItems   int64         `yaml:"stored_items"`
	StoredWallets int64         `yaml:"stored_wallets"`
	Instances     int           `yaml:"instances"`
	OnlinePlayers int           `yaml:"online_players"`
	Commodities   int           `yaml:"commodities"`
	Corporations  int           `yaml:"corporations"`
	Tick          time.Duration `yaml:"tick"`
	Zipf          struct {
		Locations    float64 `yaml:"locations"`
		Players      float64 `yaml:"players"`
		Commodities  float64 `yaml:"commodities"`
		Corporations float64 `yaml:"corporations"`
	} `yaml:"zipf"`
	ItemsPerPlayer    Distribution `yaml:"items_per_player"`
	StackQuantity     Distribution `yaml:"stack_quantity"`
	ContainerFraction float64      `yaml:"container_fraction"`
	ContainerDepth    int          `yaml:"container_depth"`
	AttributeFraction float64      `yaml:"attribute_fraction"`
	AttributeBytes    Distribution `yaml:"attribute_bytes"`
	Balance           Distribution `yaml:"balance"`
	Price             Distribution `yaml:"price"`
}

// HotKey names one book or one corporation's wallet. Exactly one field is set; both count from 1.
type HotKey struct {
	Commodity   uint32 `yaml:"commodity"`
	Corporation int    `yaml:"corporation"`
}

// ActorGroup is a set of accounts, apart from the players, that streams can use as actors.
type ActorGroup struct {
	Count int `yaml:"count"`
	// ServiceClients is the number of service clients that act for the group, once every Tick. If it
	// is 0, the instances check the group's accounts out.
	ServiceClients int           `yaml:"service_clients"`
	Tick           time.Duration `yaml:"tick"`
	// Stock names a hot commodity of which each account owns an inexhaustible stack.
	Stock string `yaml:"stock"`
	// InitialBid names a hot commodity for which each account places one bid before the run.
	InitialBid string `yaml:"initial_bid"`
	// ItemCount is the number of stacks of each account. They are spread over ContainerCount containers, if that is not 0.
	ItemCount      int `yaml:"item_count"`
	ContainerCount int `yaml:"container_count"`
}

// Stream is one source of actions and reads.
type Stream struct {
	// Actors names an actor group. If it is empty, the online players act.
	Actors string `yaml:"actors"`
	// HotKey names the book of the stream's sells and buys, or the wallet of its transfers,
	// withdrawals and wallet reads.
	HotKey string `yaml:"hot_key"`
	// The stream's rate is Rate + Share * Workload.Rate, multiplied by the current phase's factor.
	Rate           float64            `yaml:"rate"`
	Share          float64            `yaml:"share"`
	Phases         []Phase            `yaml:"phases"`
	Mix            map[string]float64 `yaml:"mix"`
	ReadsPerAction float64            `yaml:"reads_per_action"`
	ReadMix        map[string]float64 `yaml:"read_mix"`
}

// Phase multiplies a stream's rate by Factor from At until the next phase.
type Phase struct {
	At     time.Duration `yaml:"at"`
	Factor float64       `yaml:"factor"`
}

// ActionParameters holds the sizes of each action type.
type ActionParameters struct {
	// Preconditions makes trades and claims carry the preconditions of client.NewTrade and client.NewClaim.
	Preconditions bool `yaml:"preconditions"`
	// RandomIDFraction of the actions have a UUIDv4 as their request ID, and the others a UUIDv7.
	RandomIDFraction float64 `yaml:"random_id_fraction"`

	Amount Distribution `yaml:"amount"`
	Loot   struct {
		ItemCount      Distribution `yaml:"item_count"`
		BountyFraction float64      `yaml:"bounty_fraction"`
		TaxFraction    float64      `yaml:"tax_fraction"`
	} `yaml:"loot"`
	Trade struct {
		ItemCount Distribution `yaml:"item_count"`
	} `yaml:"trade"`
	Craft struct {
		InputCount  Distribution `yaml:"input_count"`
		OutputCount Distribution `yaml:"output_count"`
	} `yaml:"craft"`
	Consume struct {
		MaxItemCount int `yaml:"max_item_count"`
	} `yaml:"consume"`
	Kill struct {
		ItemCount     Distribution `yaml:"item_count"`
		DropFraction  float64      `yaml:"drop_fraction"`
		AttackerCount Distribution `yaml:"attacker_count"`
	} `yaml:"kill"`
	TakeFromWreck struct {
		MaxItemCount int     `yaml:"max_item_count"`
		RaceFraction float64 `yaml:"race_fraction"`
	} `yaml:"take_from_wreck"`
	Jump struct {
		RaceFraction float64 `yaml:"race_fraction"`
	} `yaml:"jump"`
	Drain struct {
		BalanceFraction float64 `yaml:"balance_fraction"`
	} `yaml:"drain"`
	Claim struct {
		KeysPerLocation int `yaml:"keys_per_location"`
	} `yaml:"claim"`
	PlaceOrder struct {
		CrossingFraction float64      `yaml:"crossing_fraction"`
		Quantity         Distribution `yaml:"quantity"`
		PriceLevels      int          `yaml:"price_levels"`
		InitialCount     int          `yaml:"initial_count"`
	} `yaml:"place_order"`
	Sell struct {
		CrossingFraction float64      `yaml:"crossing_fraction"`
		Quantity         Distribution `yaml:"quantity"`
	} `yaml:"sell"`
	Buy struct {
		Quantity Distribution `yaml:"quantity"`
	} `yaml:"buy"`
}

// ReadParameters holds the sizes of reads.
type ReadParameters struct {
	BookDepth         uint32 `yaml:"book_depth"`
	InventoryPageSize uint32 `yaml:"inventory_page_size"`
	HistoryPageSize   uint32 `yaml:"history_page_size"`
	NextPageSize      uint32 `yaml:"next_page_size"`
}

// Retry is the bots' retry behavior. A call that has no final reply within Timeout is unanswered.
type Retry struct {
	Timeout    time.Duration `yaml:"timeout"`
	MinBackoff time.Duration `yaml:"min_backoff"`
	MaxBackoff time.Duration `yaml:"max_backoff"`
}

// The values of Fault.Type.
const (
	KillNodes       = "kill_nodes"
	RestartNodes    = "restart_nodes"
	PauseNodes      = "pause_nodes"
	IsolateNodes    = "isolate_nodes"
	CutOutbound     = "cut_outbound"
	CutInbound      = "cut_inbound"
	LosePackets     = "lose_packets"
	SlowDisk        = "slow_disk"
	ThrottleNodes   = "throttle_nodes"
	LimitCPU        = "limit_cpu"
	SplitShard      = "split_shard"
	MergeShards     = "merge_shards"
	AddNodes        = "add_nodes"
	DrainNodes      = "drain_nodes"
	KillInstances   = "kill_instances"
	FreezeInstance  = "freeze_instance"
	TakeOverPlayers = "take_over_players"
)

// The types of the faults that act on ledger nodes and on bot processes.
var (
	nodeFaultTypes = []string{
		KillNodes, RestartNodes, PauseNodes, IsolateNodes, CutOutbound, CutInbound, LosePackets, SlowDisk, ThrottleNodes, LimitCPU,
		SplitShard, MergeShards, AddNodes, DrainNodes,
	}
	instanceFaultTypes = []string{KillInstances, FreezeInstance, TakeOverPlayers}
)

// The values of Fault.Target.
const (
	TargetMostLeaders   = "most_leaders"
	TargetLeaderPair    = "leader_pair"
	TargetRack          = "rack"
	TargetSite          = "site"
	TargetShardMajority = "shard_majority"
	TargetAll           = "all"
)

// Fault is one entry of the fault schedule. It begins At after the start and lasts for Duration.
type Fault struct {
	At       time.Duration `yaml:"at"`
	Type     string        `yaml:"type"`
	Duration time.Duration `yaml:"duration"`
	// Target selects the nodes of a node fault.
	Target string `yaml:"target"`
	// Site is that of TargetSite.
	Site string `yaml:"site"`
	// Binary, if set, is the executable with which a RestartNodes fault starts the nodes.
	Binary string `yaml:"binary"`
	// LossFraction is the share of its packets that a LosePackets fault loses, or a cut, where 0 means all.
	LossFraction float64 `yaml:"loss_fraction"`
	// SyncDelay is what a SlowDisk fault adds to each sync.
	SyncDelay time.Duration `yaml:"sync_delay"`
	// In each Period, a ThrottleNodes fault stops the nodes for PauseTime. A LimitCPU fault stops them once they have used
	// CPUFraction of the CPU time that they used in a Period before the fault.
	Period      time.Duration `yaml:"period"`
	PauseTime   time.Duration `yaml:"pause_time"`
	CPUFraction float64       `yaml:"cpu_fraction"`
	// InstanceCount and ElsewhereFraction apply to KillInstances.
	InstanceCount     int     `yaml:"instance_count"`
	ElsewhereFraction float64 `yaml:"elsewhere_fraction"`
	// ItemCount is the least number of items that the instance of a FreezeInstance or
	// TakeOverPlayers fault has checked out.
	ItemCount int `yaml:"item_count"`
}

// IsNodeFault reports whether the fault acts on ledger nodes rather than on bot processes.
func (f Fault) IsNodeFault() bool { return slices.Contains(nodeFaultTypes, f.Type) }

// ComputeRate returns the stream's actions per second at elapsed after the start.
func (s *Stream) ComputeRate(baseRate float64, elapsed time.Duration) float64 {
	factor := 1.0
	for _, phase := range s.Phases {
		if phase.At <= elapsed {
			factor = phase.Factor
		}
	}
	return (s.Rate + s.Share*baseRate) * factor
}

// CountActions returns the number of actions that the stream offers in a run, and the time for which
// its rate is not 0.
func (w *Workload) CountActions(stream *Stream) (actionCount float64, activeTime time.Duration) {
	start := time.Duration(0)
	for _, phase := range append(slices.Clone(stream.Phases), Phase{At: w.Duration}) {
		end := min(phase.At, w.Duration)
		if rate := stream.ComputeRate(w.Rate, start); rate > 0 {
			actionCount += rate * (end - start).Seconds()
			activeTime += end - start
		}
		start = end
	}
	return actionCount, activeTime
}

// CountCalls returns the number of actions and of reads that all streams offer in a run.
func (w *Workload) CountCalls() (actionCount, readCount float64) {
	for _, stream := range w.Streams {
		count, _ := w.CountActions(stream)
		actionCount, readCount = actionCount+count, readCount+count*stream.ReadsPerAction
	}
	return actionCount, readCount
}

// SortKeys returns the keys of values in ascending order.
func SortKeys[Value any](values map[string]Value) []string { return slices.Sorted(maps.Keys(values)) }
