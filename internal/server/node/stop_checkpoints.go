package node

import (
	"slices"
	"time"

	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

const (
	// minStopCheckpointEntryCount entries take a follower about half a second to replay.
	minStopCheckpointEntryCount = 1024
	stopCheckpointPollInterval  = 20 * time.Millisecond
)

// saveStopCheckpoints saves a checkpoint of each shard replica that would otherwise have a long log to replay at the next start,
// beside the load. It returns by deadline. See journal/measurements/readiness-after-a-restart.md.
func (p *process) saveStopCheckpoints(deadline time.Time) {
	startTime, servers, appliedIndexes := time.Now(), p.core.Servers(), map[replica.GroupID]uint64{}
	for _, group := range p.core.Host().Status().Groups {
		// The checkpoint of a replica that is catching up would wait for its backlog.
		hasBacklog := group.CommitIndex >= group.AppliedIndex+minStopCheckpointEntryCount
		hasLongReplay := group.AppliedIndex >= group.CheckpointIndex+minStopCheckpointEntryCount
		if server := servers[command.ShardID(group.Group)]; server != nil && hasLongReplay && !hasBacklog {
			appliedIndexes[group.Group] = group.AppliedIndex
			server.RequestUrgentCheckpoint()
		}
	}
	if len(appliedIndexes) == 0 {
		return
	}
	isUnsaved := func(group replica.GroupStatus) bool {
		return group.CheckpointIndex < appliedIndexes[group.Group] && group.State != replica.StateFailed
	}
	for status := p.core.Host().Status(); slices.ContainsFunc(status.Groups, isUnsaved); status = p.core.Host().Status() {
		// A host that is short of space may not start the checkpoints, or their writes wait for space.
		if status.DiskFull {
			p.logger.Info("the stop skips the remaining checkpoints, because the disk is full")
			return
		}
		if time.Now().After(deadline) {
			p.logger.Info("the stop does not wait for the remaining checkpoints", "duration", time.Since(startTime))
			return
		}
		time.Sleep(stopCheckpointPollInterval)
	}
	p.logger.Info("saved checkpoints for the next start", "replica_count", len(appliedIndexes), "duration", time.Since(startTime))
}
