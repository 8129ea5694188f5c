package simulator

import (
	"maps"
	"slices"

	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/cluster/shardserver"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// compareStoredState has all replicas of each shard save a checkpoint at one index, and compares their rows and
// histories. Clients and audits see only leaders, so nothing else finds a wrong row on a follower. It ends the
// run: the machines get no further entry.
func (l *ledgerSystem) compareStoredState() {
	if !l.waitUntil("the cluster is healthy at the end", l.isHealthy) || !l.waitUntil("all replicas report equal digests", l.haveEqualDigests) {
		return
	}
	leaders, shards := l.findLeaders(), l.getTopology().Shards()
	for _, shard := range shards {
		l.observer.groups[replica.GroupID(shard.Id)].endLog()
	}
	var pending []shardReplica
	for _, shard := range shards {
		for _, member := range leaders[replica.GroupID(shard.Id)].Members {
			if n := l.getNode(member.Replica.Node()); !n.hasCorruptFile {
				pending = append(pending, shardReplica{command.ShardID(shard.Id), n})
			}
		}
	}
	digests, remainingCount := map[command.ShardID]shardserver.StoredDigest{}, len(pending)
	startComparison := func(r shardReplica) (isStarted bool) {
		server := l.gateways[r.node.ID()].core.Servers()[r.shard]
		if server == nil {
			// The topology has moved the replica since.
			remainingCount--
			return true
		}
		if !l.observer.saveFinalCheckpoint(replica.GroupID(r.shard), r.node) {
			return false
		}
		server.ComputeStoredDigest(func(actual shardserver.StoredDigest, err error) {
			if expected, exists := digests[r.shard]; err != nil {
				l.fail("shard %d on node %d: %v", r.shard, r.node.ID(), err)
			} else if exists {
				l.compareDigests(r.shard, r.node, actual, expected)
			}
			digests[r.shard] = actual
			remainingCount--
		})
		return true
	}
	l.waitUntil("the stored state of all replicas is compared", func() bool {
		pending = slices.DeleteFunc(pending, startComparison)
		return remainingCount == 0
	})
}

func (l *ledgerSystem) compareDigests(shard command.ShardID, n *node, actual, expected shardserver.StoredDigest) {
	keys := slices.AppendSeq(slices.Collect(maps.Keys(actual.RowHashes)), maps.Keys(expected.RowHashes))
	keys = slices.DeleteFunc(keys, func(key string) bool { return actual.RowHashes[key] == expected.RowHashes[key] })
	if len(keys) > 0 {
		l.fail("shard %d: stored row %x on node %d differs from another replica's", shard, slices.Min(keys), n.ID())
	} else if actual.HistoryHash != expected.HistoryHash {
		l.fail("shard %d: the stored history on node %d differs from another replica's", shard, n.ID())
	}
	l.counts["compared row"] += len(actual.RowHashes)
}
