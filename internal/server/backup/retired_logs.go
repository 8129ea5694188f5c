package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// A merge retires two shards. A chain has their logs up to the entries that froze them, from which the replay derives their
// successor, and then drops them. Each new shard has the highest ID so far, so a chain's end lacks a lower ID only if it has dropped that.

// maxReleasedLogCount bounds the dropped shards that a call of RetainLogs names.
const maxReleasedLogCount = 64

func (end chainEnd) getMaxShard() (maxShard uint32) {
	for shard := range maps.Keys(end) {
		maxShard = max(maxShard, shard)
	}
	return maxShard
}

// verifyShardsAreCurrent returns an error if the view lists a shard that end has dropped.
func (r *logReader) verifyShardsAreCurrent(end chainEnd, positions []*meridianv1.ShardCut) error {
	maxShard := end.getMaxShard()
	for index, found := range r.view.leaders {
		switch {
		case end[found.shard] != nil || found.shard > maxShard:
		case positions[index] != nil:
			return fmt.Errorf("%w: shard %d serves again after its merge: the nodes were started from an earlier copy", errLogReleased, found.shard)
		default:
			return fmt.Errorf("the status lists shard %d, which was merged", found.shard)
		}
	}
	return nil
}

// readRetiredLogs returns what end lacks of the logs of retired shards, or at least the next part of each. isComplete says which.
func (r *logReader) readRetiredLogs(ctx context.Context, end chainEnd) (logs []*meridianv1.ShardLog, isComplete bool, _ error) {
	maxShard, totalBytes, isComplete := end.getMaxShard(), 0, true
	for _, retired := range r.view.retiredShards {
		if end == nil || end[retired.Id] == nil && retired.Id < maxShard || end[retired.Id].GetLastIndex() >= retired.LastIndex {
			continue
		}
		log := startNextLog(retired.Id, end[retired.Id])
		for isFirst := true; isFirst || log.LastIndex < retired.LastIndex && totalBytes < maxIncrementBytes; isFirst = false {
			part, err := r.readRetiredPart(ctx, retired, log)
			if err != nil {
				return nil, false, fmt.Errorf("read the log of the merged shard %d after index %d: %w", retired.Id, log.LastIndex, err)
			}
			appendLogPart(log, part, isFirst)
			totalBytes += part.SizeVT()
		}
		logs, isComplete = append(logs, log), isComplete && log.LastIndex >= retired.LastIndex
	}
	return logs, isComplete, nil
}

func (r *logReader) readRetiredPart(ctx context.Context, retired *meridianv1.RetiredShard, log *meridianv1.ShardLog) (*meridianv1.ShardLog, error) {
	request := &meridianv1.ReadLogRequest{Shard: retired.Id, AfterIndex: log.LastIndex, LastIndex: retired.LastIndex, ExpectedEntry: log.LastEntry}
	switch part, isAnswerMissing := readRemovedReplica(ctx, request, r.view.nodes); {
	case part != nil:
		return part, nil
	case ctx.Err() != nil:
		return nil, ctx.Err()
	case isAnswerMissing || !retired.Released:
		// A replica that still exists may be starting.
		return nil, errors.Join(errAnswerMissing, errLogReleased)
	}
	return nil, errLogReleased
}

// releaseRetiredLogs adds the latest shards that end has dropped to indexes. A node keeps the whole log of a shard that is not named.
func releaseRetiredLogs(end chainEnd, indexes map[uint32]uint64) {
	for shard := end.getMaxShard(); shard > 0 && len(indexes) < len(end)+maxReleasedLogCount; shard-- {
		if end[shard] == nil {
			indexes[shard] = math.MaxUint64
		}
	}
}

func (v *clusterView) isRetired(shard uint32) bool {
	return slices.ContainsFunc(v.retiredShards, func(retired *meridianv1.RetiredShard) bool { return retired.Id == shard })
}
