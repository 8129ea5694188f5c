package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

const (
	// positionTimeout is short, because no increment is made while a paused leader is waited for.
	positionTimeout = 2 * time.Second
	// topologyInterval is the time after which the list of nodes is read again although no call has failed.
	topologyInterval = 30 * time.Second
	// maxIncrementBytes is the size at which an increment takes only one more part of each log.
	maxIncrementBytes = 64 << 20
	// concurrentLogCount logs are read at a time.
	concurrentLogCount = 16
)

// errLogReleased reports that the cluster no longer has the entries that would continue a chain.
var errLogReleased = errors.New("no replica has the entries that follow the last increment")

// logReader makes increments from the logs of a cluster.
type logReader struct {
	cluster   *Cluster
	clusterID string
	// leaders is nil after a failure.
	leaders      []leader
	topologyTime time.Time
	// notifications counts the calls of notify in progress.
	notifications sync.WaitGroup
}

// readIncrement returns the increment that continues after indexes or, if that is nil, one that starts a chain.
//
// It asks all leaders for their positions twice. The first answers have every action acknowledged before, but are not
// a consistent cut: one shard may have logged a message that its peer sent after its own answer. Whatever an
// entry depends on was committed before it, so the logs up to the second answers have what completes the cut.
func (r *logReader) readIncrement(ctx context.Context, indexes map[uint32]uint64) (_ *meridianv1.BackupIncrement, err error) {
	defer func() {
		if err != nil {
			r.leaders = nil
		}
	}()
	if err := r.updateLeaders(ctx); err != nil {
		return nil, err
	}
	cuts, err := r.getPositions(ctx)
	if err != nil {
		return nil, err
	}
	ends, err := r.getPositions(ctx)
	if err != nil {
		return nil, err
	}
	increment := &meridianv1.BackupIncrement{FormatVersion: formatVersion, ClusterId: r.clusterID, Logs: make([]*meridianv1.ShardLog, len(ends))}
	var totalBytes atomic.Int64
	err = runOnAll(ctx, len(ends), concurrentLogCount, func(ctx context.Context, index int) (err error) {
		end, afterIndex := ends[index], indexes[ends[index].Shard]
		if indexes == nil {
			afterIndex = end.Index
		}
		increment.Logs[index], err = r.leaders[index].readLog(ctx, afterIndex, end.Index, &totalBytes)
		return err
	})
	if err != nil {
		return nil, err
	}
	if indexes == nil || !slices.EqualFunc(increment.Logs, ends, func(log *meridianv1.ShardLog, end *meridianv1.ShardCut) bool { return log.LastIndex >= end.Index }) {
		return increment, nil
	}
	increment.Cuts, increment.Credentials = cuts, &meridianv1.CredentialList{}
	increment.CompleteTime, _ = getTimeRange(cuts)
	_, increment.EndTime = getTimeRange(ends)
	increment.Credentials.Credentials, err = r.leaders[0].listCredentials(ctx)
	return increment, err
}

func (r *logReader) updateLeaders(ctx context.Context) error {
	if r.leaders != nil && time.Since(r.topologyTime) < topologyInterval {
		return nil
	}
	clusterID, leaders, err := r.cluster.findLeaders(ctx)
	if err == nil {
		r.clusterID, r.leaders, r.topologyTime = clusterID, leaders, time.Now()
	}
	return err
}

func (r *logReader) getPositions(ctx context.Context) ([]*meridianv1.ShardCut, error) {
	ctx, cancel := context.WithTimeout(ctx, positionTimeout)
	defer cancel()
	cuts := make([]*meridianv1.ShardCut, len(r.leaders))
	err := runOnAll(ctx, len(cuts), len(cuts), func(ctx context.Context, index int) (err error) {
		found := r.leaders[index]
		if cuts[index], err = found.client.GetLogPosition(ctx, &meridianv1.GetLogPositionRequest{Shard: found.shard}); err != nil {
			return fmt.Errorf("shard %d at %s: %w", found.shard, found.address, err)
		}
		return nil
	})
	if err == nil {
		return cuts, verifyCoverage(cuts)
	}
	for index, cut := range cuts {
		if cut == nil {
			r.cluster.demoteAddress(r.leaders[index].address)
		}
	}
	return nil, err
}

// readLog returns the entries after afterIndex up to lastIndex, or fewer once totalBytes, to which it adds, is too high.
func (l leader) readLog(ctx context.Context, afterIndex, lastIndex uint64, totalBytes *atomic.Int64) (*meridianv1.ShardLog, error) {
	log := &meridianv1.ShardLog{Shard: l.shard, AfterIndex: afterIndex, LastIndex: afterIndex}
	for isFirst := true; log.LastIndex < lastIndex && (isFirst || totalBytes.Load() < maxIncrementBytes); isFirst = false {
		part, err := l.readLogPart(ctx, &meridianv1.ReadLogRequest{Shard: l.shard, AfterIndex: log.LastIndex, LastIndex: lastIndex})
		if err != nil {
			return nil, fmt.Errorf("read the log of shard %d after index %d: %w", l.shard, log.LastIndex, err)
		}
		if isFirst {
			log.AfterIndex = part.AfterIndex
		}
		log.LastIndex, log.Entries = part.LastIndex, append(log.Entries, part.Entries...)
		totalBytes.Add(int64(part.SizeVT()))
	}
	return log, nil
}

// readLogPart asks the followers if the leader lacks the entries, as after a snapshot or a restart.
func (l leader) readLogPart(ctx context.Context, request *meridianv1.ReadLogRequest) (*meridianv1.ShardLog, error) {
	for index, node := range append([]meridianv1.BackupsClient{l.client}, l.followers...) {
		callContext, cancel := context.WithTimeout(ctx, callTimeout)
		part, err := node.ReadLog(callContext, request)
		if cancel(); err == nil || ctx.Err() != nil || index == 0 && status.Code(err) != codes.OutOfRange {
			return part, err
		}
	}
	return nil, errLogReleased
}

// notify runs call without waiting. The next one makes up for one that fails.
func (r *logReader) notify(ctx context.Context, call func(context.Context)) {
	r.notifications.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, positionTimeout)
		defer cancel()
		call(ctx)
	})
}

// retainLogs sends request to every node.
func (r *logReader) retainLogs(ctx context.Context, request *meridianv1.RetainLogsRequest) {
	for _, node := range r.cluster.nodes {
		r.notify(ctx, func(ctx context.Context) { _, _ = node.RetainLogs(ctx, request) })
	}
}

// recordBackup tells the cluster that the backup has every action up to completeTime. It follows a readIncrement that succeeded.
func (r *logReader) recordBackup(ctx context.Context, completeTime time.Time) {
	admin := meridianv1.NewAdminClient(r.leaders[0].connection)
	r.notify(ctx, func(ctx context.Context) {
		_, _ = admin.RecordBackup(ctx, &meridianv1.RecordBackupRequest{AgeMs: uint64(time.Since(completeTime).Milliseconds())})
	})
}
