package placement

// MaxIncomingReplicaCount bounds the replicas that are being copied to one node.
const MaxIncomingReplicaCount = 2

// The unit of a load is one command a second on a node with the mean number of cores.
const (
	// shardLoad is what a replica or a leadership weighs without traffic, so an idle cluster has even counts.
	shardLoad = 1000
	// readLoad is what a read costs the leader. A command costs it twice what it costs a follower.
	readLoad = 0.3
	// tolerance is the part of its measured load by which a node may exceed another after a move, before that move is made.
	tolerance = 0.1
	// settledTolerance replaces it for the first move of a Cluster that IsSettled.
	settledTolerance = 0.15
)

// A node gives up load only from these fractions of its cores on. Below them an imbalance delays no call.
const (
	minLeaderMoveUtilization  = 0.6
	minReplicaMoveUtilization = 0.7
	// A move costs its target CPU, so one that only evens the counts needs a target below maxCountMoveUtilization.
	maxCountMoveUtilization = 0.5
	// minIdleFraction of a node's cores must be idle before it gets a copy, or a split for a second core, because of a load.
	minIdleFraction = 0.25
	// From minSaturatedUtilization on, a node gives a replica also to one without idle cores.
	minSaturatedUtilization = 0.9
	// maxLightUtilization is the share of the smallest node's cores below which the work of a whole cluster is a light load.
	maxLightUtilization = 0.4
	// minBusyRate is the measured load below which a node is busy with something else, such as its heartbeats or an import.
	minBusyRate = 10 * shardLoad
)

const (
	// minSplitBusyFraction is the use of its core from which a shard is split. One with a hot slot gains less, and waits longer.
	minSplitBusyFraction    = 0.75
	minHotSplitBusyFraction = 0.85
	// maxCommandSeconds bounds the time that a command counts for. A shard that takes longer waits for a CPU or a disk,
	// and so would both of its halves.
	maxCommandSeconds = 50e-6
	// minUtilizationGap is how much less busy another node must be before a shard is split in order to move half of it there.
	minUtilizationGap = 0.2
	// While there are fewer shards than nodes to lead them, one with maxLeaderShare times a node's share of the load is split.
	maxLeaderShare = 1.3
	// hotSlotShare is the part of a shard's load from which a slot gets a shard of its own.
	hotSlotShare = 0.5
	// minSplitShare is the part of the load that the smaller half of a split must have.
	minSplitShare = 0.01
	// A cold shard has at most 1/coldDivisor of the load from which one is split, so a merged one has a third.
	coldDivisor = 6
	// On a busy node it also has at most maxColdNodeShare of the node's work. Two such are too small to be split for a move.
	maxColdNodeShare = tolerance / 4
	// Every shard costs CPU, so none is split on a node with maxReplicasPerCore, and at least minReplicaLimit, replicas.
	maxReplicasPerCore = 4
	minReplicaLimit    = 16
)
