// Package placement decides where a cluster's replicas and leaders should be, and which shards to split or merge.
//
// Plan is a pure function of a Cluster. In order, it repairs what failures, drains and the operator's policy require,
// splits the shards that need more cores, balances the leaders, balances the replicas, and makes any other split or a merge. From the
// balance on, a later step is more expensive than an earlier one, and reacts to load only if the earlier ones have nothing to do.
//
// Every move that balances lowers the higher of two nodes' loads, so a steady load ends in a placement that does not change.
// A shard's load is a rate of commands, which does not depend on the node that measures it. CPU use only decides whether
// an imbalance is worth a move.
package placement

// Cluster is the input of Plan.
type Cluster struct {
	// Nodes is sorted by ID, and has every node that a Group names.
	Nodes  []Node
	Groups []Group
	// ReplicaCount is the number of replicas that each group should have.
	ReplicaCount int
	// LeaderSites lists the sites that should lead, the best first.
	LeaderSites []string
	// IsPaused leaves only the changes that failures, drains and ReplicaCount require.
	IsPaused bool
	// IsSettled says that no placement has changed for several times as long as the loads are averaged.
	IsSettled bool
	// MaySplit is false while no further split can start, and when automatic splits are off. ExtraSplitCount more can start with it.
	MaySplit        bool
	ExtraSplitCount int
	// MaySplitAhead allows the splits that give a cluster the shards for its cores.
	MaySplitAhead bool
	// MayMerge is like MaySplit. Merge is the one in progress, or the zero value.
	MayMerge bool
	Merge    PlannedMerge
	// SplitRate, if not 0, is the Load.SustainedRate from which a shard is split even if it is not busy.
	SplitRate float64
}

// PlannedMerge is two neighbouring shards that must get the same nodes.
type PlannedMerge struct {
	Lower, Upper uint32
	// HasStarted says that they are like a shard that IsSplitting.
	HasStarted bool
}

// Node is a member of the cluster.
type Node struct {
	ID uint32
	// Two replicas of a group never share a Rack. A Site, which may be empty, holds only a minority of them if it can.
	Rack, Site string
	// IsActive is false for a node that is drained or removed.
	IsActive bool
	// IsDead says that the node has been silent for so long that its replicas are rebuilt.
	IsDead bool
	// IsHealthy says that the node is up, and has not recently been down or slow.
	IsHealthy bool
	// IsSlow says that the node is slow now.
	IsSlow bool
	// CanTakeReplicas says that the node is up, and has space on a disk that works.
	CanTakeReplicas   bool
	HasUnwritableDisk bool
	// CoreCount is 0 if it is unknown. BusyCores is the node's sustained use of them, and UnavailableCores that of other processes.
	CoreCount                   int
	BusyCores, UnavailableCores float64
	// RecentUsedCores is the sum of the two over less than a second.
	RecentUsedCores float64
}

// Group is a shard or the topology group.
type Group struct {
	ID uint32
	// IsTopology marks the topology group, which is repaired but has no load and no preferred leader.
	IsTopology          bool
	FirstSlot, LastSlot uint32
	// HasAutomaticBoundary says that a Split made the boundary at FirstSlot. Only such a one is merged away.
	HasAutomaticBoundary bool
	// IsMergedByOperator says that the shard is as wide as an operator has chosen.
	IsMergedByOperator bool
	// IsCold says that Load.IsCold has been true for long.
	IsCold bool
	// Replicas is the placement, the preferred leader first.
	Replicas []Replica
	// Leader is the node that leads, or 0.
	Leader uint32
	// FormerVoters holds the nodes outside the placement that still vote.
	FormerVoters []uint32
	// IsMovable says that the group has a leader, and has finished its creation.
	IsMovable bool
	// IsInPlace says that its voters are exactly Replicas, and that all have caught up.
	IsInPlace   bool
	IsSplitting bool
	// LacksSplitSpace says that the node of a replica has too little free space for a split.
	LacksSplitSpace bool
	// AwaitsStalledSplit says that its split follows one that has no leader or is overdue, and so may wait for long.
	AwaitsStalledSplit bool
	// IsDamaged says that its leader can send no snapshot.
	IsDamaged bool
	// IsCoolingDown says that it has changed, or has been measured, too recently to be moved or split for its load.
	IsCoolingDown bool
	Load          Load
}

// Replica is one node of a group's placement.
type Replica struct {
	Node uint32
	// IsIncoming says that the group's leader has not made it a voter yet.
	IsIncoming bool
	// IsCurrent says that it is a voter that could lead without first replaying its log.
	IsCurrent bool
	// LacksSpace says that its node cannot complete it.
	LacksSpace bool
	// HasSlowerDisk says that it would pass the leadership back to the present leader.
	HasSlowerDisk bool
}

// Load is a shard's measured work. The rates are for one second.
type Load struct {
	// CommandRate and ReadRate follow a change within a few seconds, and place the leaders.
	CommandRate, ReadRate float64
	// SustainedRate is CommandRate over a longer time, and places the replicas.
	SustainedRate float64
	// BusyFraction is the sustained use of the shard's one core, and RecentBusyFraction that over less than a second.
	BusyFraction, RecentBusyFraction float64
	// RowBytes is the size of the shard's rows on disk.
	RowBytes float64
	// Slots covers the shard's slots in ascending order, or is empty.
	Slots []SlotLoad
}

// SlotLoad is a range of slots and its part of a shard's load.
type SlotLoad struct {
	First, Last uint32
	Share       float64
}

// Action is the type of a Decision.
type Action int

// The actions.
const (
	// SetPlacement replaces the group's placement with Nodes.
	SetPlacement Action = iota + 1
	// Split moves the slots from FirstSlot on to a new shard.
	Split
	// Merge plans the merge of the group with its neighbour Lower.
	Merge
)

// Decision is one change of a group. Those of one group apply in order.
type Decision struct {
	Action Action
	Group  uint32
	// Nodes has the preferred leader first.
	Nodes            []uint32
	FirstSlot, Lower uint32
	// Description tells an operator what changes, and why.
	Description string
}

// Plan returns the next changes of cluster, which it does not modify.
func Plan(cluster Cluster) []Decision {
	p := newPlanner(cluster)
	p.repairReplicas()
	p.repairLeaders()
	p.colocateMerge()
	if p.IsPaused {
		return p.decisions
	}
	p.spreadOverSites()
	leaders, replicas := leaderRole{p}, replicaRole{p}
	p.planBurstSplits()
	p.planCoreSplits()
	// Both halves of a split have all the history so far, so new nodes get their first replicas before the splits ahead. Otherwise
	// those come first, and even the counts by themselves.
	awaitsSplits := p.areSlotsSpread() && p.planSizeSplits() && !p.IsSettled
	p.balance(leaders, true)
	if !awaitsSplits {
		p.balance(replicas, len(p.decisions) == 0)
	}
	if len(p.decisions) == 0 {
		p.planSingleSplit()
	}
	if len(p.decisions) == 0 {
		p.planSizeSplits()
	}
	if len(p.decisions) == 0 && p.MayMerge {
		p.planMerge()
	}
	return p.decisions
}

// PlaceNewGroups returns a placement for each group with fewer than cluster.ReplicaCount replicas, or nothing if there
// are too few racks. The shards of cluster must have no replica yet.
func PlaceNewGroups(cluster Cluster) (decisions []Decision) {
	p := newPlanner(cluster)
	var placed []*group
	for _, g := range p.groups {
		if len(g.replicas) >= p.ReplicaCount {
			continue
		}
		if !p.addReplicas(g, false) {
			return nil
		}
		if placed = append(placed, g); !g.IsTopology {
			p.chooseFirstLeader(g)
		}
	}
	for p.balance(leaderRole{p}, false) {
		for _, g := range placed {
			g.hasNewLeader = false
		}
	}
	p.spreadLeadersOverRacks()
	for _, g := range placed {
		decisions = append(decisions, Decision{Action: SetPlacement, Group: g.ID, Nodes: g.listNodeIDs()})
	}
	return decisions
}
