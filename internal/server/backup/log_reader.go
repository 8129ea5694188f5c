package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

const (
	// positionTimeout is short, because no increment is made while a leader without a majority is waited for.
	positionTimeout = 2 * time.Second
	// topologyInterval is the time after which the list of nodes is read again although no call has failed.
	topologyInterval = 30 * time.Second
	// maxViewWait bounds the wait for that list, which takes seconds while nodes are down.
	maxViewWait = 700 * time.Millisecond
	// leaderlessReadTimeout ends the reading of a log without a known leader, which grows for ever if it has an unknown one.
	leaderlessReadTimeout = incrementInterval / 2
	// maxIncrementBytes is the size at which an increment takes only one more part of each log.
	maxIncrementBytes = 64 << 20
	// concurrentLogCount logs are read at a time.
	concurrentLogCount = 16
)

// errLogReleased reports that the cluster no longer has the entries that would continue a chain.
var errLogReleased = errors.New("no replica has the entries that follow the last increment")

// errAnswerMissing accompanies errLogReleased while a node that is temporarily silent or partitioned may have those entries.
var errAnswerMissing = errors.New("a node that may have the entries does not answer")

// chainEnd has, by shard, the log of a chain's last increment without its entries.
type chainEnd map[uint32]*meridianv1.ShardLog

func getChainEnd(increment *meridianv1.BackupIncrement) chainEnd {
	end := chainEnd{}
	for _, log := range increment.Logs {
		end[log.Shard] = startNextLog(log.Shard, log)
	}
	return end
}

// startNextLog returns an empty log that continues previous, which may be nil.
func startNextLog(shard uint32, previous *meridianv1.ShardLog) *meridianv1.ShardLog {
	return &meridianv1.ShardLog{Shard: shard, AfterIndex: previous.GetLastIndex(), LastIndex: previous.GetLastIndex(), LastEntry: previous.GetLastEntry()}
}

// logReader makes increments from the logs of a cluster.
type logReader struct {
	cluster *Cluster
	// directory is that of RetainLogsRequest.
	directory string
	// view loses the leader of a shard when a call to it fails.
	view *clusterView
	// refreshTime is when the next call of findShards is due, and viewResults is not nil during one.
	refreshTime time.Time
	viewResults chan viewResult
	// baseFormatVersion is the highest that the shards have allowed.
	baseFormatVersion uint32
	// notifications counts the calls of notify in progress.
	notifications sync.WaitGroup
}

type viewResult struct {
	view *clusterView
	err  error
}

// readIncrement returns the increment that continues after end or, if that is nil, one that starts a chain. If a shard
// or the list of credentials is unavailable, it returns the error together with an increment that has what the replicas gave, if they gave anything.
//
// It asks all leaders for their positions twice. The first answers have every action acknowledged before, but are not
// a consistent cut: one shard may have logged a message that its peer sent after its own answer. Whatever an
// entry depends on was committed before it, so the logs up to the second answers have what completes the cut.
func (r *logReader) readIncrement(ctx context.Context, end chainEnd) (_ *meridianv1.BackupIncrement, err error) {
	defer func() {
		if err != nil {
			r.refreshTime = time.Time{}
		}
	}()
	// The timeouts of several silent nodes thus run at the same time.
	for _, probed := range r.view.nodes {
		probed.detector.startProbe()
	}
	if err := r.updateView(ctx); isPermanent(err) {
		return nil, err
	}
	failures := make([]error, len(r.view.leaders))
	cuts := r.getPositions(ctx, failures)
	positions := r.getPositions(ctx, failures)
	outage := cmp.Or(failures...)
	if outage == nil {
		outage = cmp.Or(verifyNodeVersions(cuts), verifyCoverage(cuts), verifyCoverage(positions))
	}
	if outage != nil && end == nil || isPermanent(outage) {
		return nil, cmp.Or(findError(failures, isPermanent), outage)
	}
	if err := r.verifyShardsAreCurrent(end, positions); err != nil {
		return nil, err
	}
	retiredLogs, hasAllRetiredLogs, err := r.readRetiredLogs(ctx, end)
	if err != nil {
		return nil, err
	}
	logs := r.readLogs(ctx, end, positions, failures)
	if err := findError(failures, func(err error) bool { return isPermanent(err) || errors.Is(err, errLogReleased) }); err != nil {
		return nil, err
	}
	// The position of an unavailable shard is nil, and has the lowest version.
	r.baseFormatVersion = max(r.baseFormatVersion, selectFormatVersion(positions))
	increment := &meridianv1.BackupIncrement{FormatVersion: catalogFormatVersion, ClusterId: r.view.ClusterID, Logs: slices.Concat(logs, retiredLogs)}
	if outage = cmp.Or(outage, cmp.Or(failures...)); outage != nil {
		if end == nil || ctx.Err() != nil || !slices.ContainsFunc(increment.Logs, func(log *meridianv1.ShardLog) bool { return len(log.Entries) > 0 }) {
			return nil, outage
		}
		r.describeOutage(ctx, increment, end, failures)
		return increment, outage
	}
	if end == nil || !hasAllRetiredLogs || !slices.EqualFunc(logs, positions, func(log *meridianv1.ShardLog, position *meridianv1.ShardCut) bool {
		return log.LastIndex >= position.Index
	}) {
		return increment, nil
	}
	increment.Cuts = cuts
	increment.CompleteTime, _ = getTimeRange(cuts)
	_, increment.EndTime = getTimeRange(positions)
	credentials, err := r.view.collectCredentialsAtAnyLeader(ctx)
	if increment.LacksCredentials = err != nil; err != nil {
		return increment, fmt.Errorf("list the credentials: %w", err)
	}
	increment.Credentials = &meridianv1.CredentialList{Credentials: credentials}
	return increment, nil
}

// findError returns the first of failures that isMatch accepts, or nil.
func findError(failures []error, isMatch func(error) bool) error {
	if index := slices.IndexFunc(failures, isMatch); index >= 0 {
		return failures[index]
	}
	return nil
}

// describeOutage completes an increment that has no cuts. failures has one element for each shard of the view.
func (r *logReader) describeOutage(ctx context.Context, increment *meridianv1.BackupIncrement, end chainEnd, failures []error) {
	unlisted := maps.Clone(end)
	maps.DeleteFunc(unlisted, func(shard uint32, _ *meridianv1.ShardLog) bool { return r.view.isRetired(shard) })
	for index, found := range r.view.leaders {
		if delete(unlisted, found.shard); failures[index] != nil {
			increment.UnavailableShards = append(increment.UnavailableShards, found.shard)
		}
	}
	// A stale view lacks a new shard, whose position the chain must keep.
	for _, shard := range slices.Sorted(maps.Keys(unlisted)) {
		increment.Logs, increment.UnavailableShards = append(increment.Logs, end[shard]), append(increment.UnavailableShards, shard)
	}
	if index := slices.Index(failures, nil); index >= 0 {
		if credentials, err := r.view.collectCredentials(ctx, r.view.leaders[index].node); err == nil {
			increment.Credentials = &meridianv1.CredentialList{Credentials: credentials}
		}
	}
}

// updateView replaces r.view if that is due, and if the nodes answer soon enough. Otherwise a later call does.
func (r *logReader) updateView(ctx context.Context) error {
	if r.viewResults == nil {
		if time.Now().Before(r.refreshTime) {
			return nil
		}
		results := make(chan viewResult, 1)
		r.viewResults, r.refreshTime = results, time.Now().Add(topologyInterval)
		go func() {
			view, err := r.cluster.findShards(ctx)
			results <- viewResult{view, err}
		}()
	}
	select {
	case result := <-r.viewResults:
		r.view, r.viewResults = cmp.Or(result.view, r.view), nil
		return result.err
	case <-time.After(maxViewWait):
		return nil
	}
}

// getPositions asks the leader of each shard that has no element of failures yet, and sets that if it fails.
func (r *logReader) getPositions(ctx context.Context, failures []error) []*meridianv1.ShardCut {
	cuts := make([]*meridianv1.ShardCut, len(failures))
	var calls sync.WaitGroup
	for index := range cuts {
		found := &r.view.leaders[index]
		if !found.isKnown() {
			failures[index] = cmp.Or(failures[index], fmt.Errorf("shard %d has no leader", found.shard))
			continue
		}
		calls.Go(func() {
			ctx, cancel := found.detector.newCallContext(ctx, positionTimeout, minSilenceTimeout)
			defer cancel()
			var err error
			if cuts[index], err = found.client.GetLogPosition(ctx, &meridianv1.GetLogPositionRequest{Shard: found.shard}); err != nil {
				failures[index] = fmt.Errorf("shard %d at %s: %w", found.shard, found.address, cmp.Or(context.Cause(ctx), err))
				// It may be the only remaining replica.
				found.node, found.followers = node{}, append(found.followers, found.node)
			}
		})
	}
	calls.Wait()
	return cuts
}

// readLogs returns a log for each shard of the view, and adds to failures. A shard without a position gets
// the entries that its remaining replicas know to be committed, on which the other shards may depend.
func (r *logReader) readLogs(ctx context.Context, end chainEnd, positions []*meridianv1.ShardCut, failures []error) []*meridianv1.ShardLog {
	logs := make([]*meridianv1.ShardLog, len(positions))
	var totalBytes atomic.Int64
	_ = runOnAll(ctx, len(logs), concurrentLogCount, func(ctx context.Context, index int) error {
		found, lastIndex := r.view.leaders[index], uint64(math.MaxUint64)
		if logs[index] = startNextLog(found.shard, end[found.shard]); positions[index] != nil {
			lastIndex = positions[index].Index
		}
		if end == nil {
			// A chain starts with the last entry of each shard, for its digest.
			logs[index].LastIndex = max(lastIndex, 1) - 1
		}
		if err := found.readLog(ctx, logs[index], lastIndex, &totalBytes, r.view.nodes...); err != nil && failures[index] == nil {
			failures[index] = fmt.Errorf("read the log of shard %d after index %d: %w", found.shard, logs[index].LastIndex, err)
		}
		return nil
	})
	return logs
}

// readLog extends the empty log up to lastIndex, or less far once totalBytes, to which it adds, is too high. It makes
// at least one call, which verifies log.LastEntry. It asks allNodes for entries that precede the logs of the present replicas.
func (l leader) readLog(ctx context.Context, log *meridianv1.ShardLog, lastIndex uint64, totalBytes *atomic.Int64, allNodes ...node) error {
	startTime, needsVerification := time.Now(), false
	for isFirst := true; isFirst || needsVerification || log.LastIndex < lastIndex && totalBytes.Load() < maxIncrementBytes; isFirst = false {
		request := &meridianv1.ReadLogRequest{Shard: l.shard, AfterIndex: log.LastIndex, LastIndex: lastIndex, ExpectedEntry: log.LastEntry}
		part, err := l.readLogPart(ctx, request)
		if needsVerification = false; status.Code(err) == codes.OutOfRange || err != nil && !l.isKnown() {
			var isAnswerMissing bool
			if part, isAnswerMissing = readRemovedReplica(ctx, request, allNodes); part != nil {
				// Only a present replica shows that the cluster still has this log.
				err, needsVerification = nil, part.LastIndex >= lastIndex
			} else if ctx.Err() != nil {
				err = ctx.Err()
			} else if isAnswerMissing {
				err = fmt.Errorf("%w: %w", errAnswerMissing, err)
			}
		}
		if err != nil {
			return err
		}
		appendLogPart(log, part, isFirst)
		totalBytes.Add(int64(part.SizeVT()))
		if !l.isKnown() && time.Since(startTime) >= leaderlessReadTimeout {
			break
		}
	}
	return nil
}

func appendLogPart(log, part *meridianv1.ShardLog, isFirst bool) {
	if isFirst {
		log.AfterIndex = part.AfterIndex
	}
	if log.LastIndex, log.Entries = part.LastIndex, append(log.Entries, part.Entries...); len(part.Entries) > 0 {
		log.LastEntry = digestEntry(part.Entries[len(part.Entries)-1])
	}
}

// readLogPart asks the followers if the leader lacks the entries, as after a snapshot or a restart, or cannot read them.
// Without a leader it fails unless a follower has a further entry.
func (l leader) readLogPart(ctx context.Context, request *meridianv1.ReadLogRequest) (*meridianv1.ShardLog, error) {
	leaderError := errors.New("the shard has no leader")
	if l.isKnown() {
		var part *meridianv1.ShardLog
		if part, leaderError = l.callReadLog(ctx, request, minSilenceTimeout); leaderError == nil {
			return part, nil
		}
	}
	failure, silenceTimeout := classifyReadError(request, leaderError), minSilenceTimeout
	if errors.Is(failure, errLogReleased) {
		// A gap costs more than the wait for a slow follower.
		silenceTimeout = callTimeout
	}
	for _, other := range l.followers {
		if part, err := other.callReadLog(ctx, request, silenceTimeout); err == nil && (l.isKnown() || part.LastIndex > part.AfterIndex) {
			return part, nil
		}
	}
	if ctx.Err() != nil {
		return nil, leaderError
	}
	return nil, failure
}

// readRemovedReplica returns the next entries from any of nodes that has kept them after a move, or nil.
// isAnswerMissing reports that a node did not answer, and has been silent for less than maxGapTimeout, or that it refuses until it reaches a peer.
func readRemovedReplica(ctx context.Context, request *meridianv1.ReadLogRequest, nodes []node) (_ *meridianv1.ShardLog, isAnswerMissing bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var found atomic.Pointer[meridianv1.ShardLog]
	var hasSilentNode atomic.Bool
	var calls sync.WaitGroup
	for _, asked := range nodes {
		calls.Go(func() {
			part, err := asked.callReadLog(ctx, request, minSilenceTimeout)
			// A broken connection and a node without a replica both give codes.Unavailable, so the detector decides.
			isSilent := status.Code(err) == codes.Canceled || status.Code(err) == codes.DeadlineExceeded || asked.detector.isSilent(minSilenceTimeout)
			if err == nil && part.LastIndex > part.AfterIndex {
				found.Store(part)
				cancel()
			} else if isSilent && !asked.detector.isSilent(maxGapTimeout) || errors.Is(err, ErrRevocationCheckUnavailable) {
				hasSilentNode.Store(true)
			}
		})
	}
	calls.Wait()
	return found.Load(), found.Load() == nil && hasSilentNode.Load()
}

// classifyReadError returns errLogReleased if leaderError means that the leader cannot continue the chain, or else leaderError.
func classifyReadError(request *meridianv1.ReadLogRequest, leaderError error) error {
	switch code := status.Code(leaderError); {
	case request.LastIndex < request.ExpectedEntry.GetIndex():
		return fmt.Errorf("%w: the leader's log ends at index %d: the nodes were started from an earlier copy", errLogReleased, request.LastIndex)
	case code == codes.OutOfRange || code == codes.DataLoss || code == codes.FailedPrecondition:
		return fmt.Errorf("%w: %w", errLogReleased, leaderError)
	}
	return leaderError
}

func (n node) callReadLog(ctx context.Context, request *meridianv1.ReadLogRequest, silenceTimeout time.Duration) (*meridianv1.ShardLog, error) {
	ctx, cancel := n.detector.newCallContext(ctx, callTimeout, silenceTimeout)
	defer cancel()
	return n.client.ReadLog(ctx, request)
}

// notify runs call without waiting. The next one makes up for one that fails.
func (r *logReader) notify(ctx context.Context, call func(context.Context)) {
	r.notifications.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, positionTimeout)
		defer cancel()
		call(ctx)
	})
}

// retainLogs asks every node to keep the entries after end, and the last one before it, whose digest the next call names.
func (r *logReader) retainLogs(ctx context.Context, readerID uint64, end chainEnd) {
	request := &meridianv1.RetainLogsRequest{ReaderId: readerID, Directory: r.directory, Indexes: map[uint32]uint64{}}
	for shard, log := range end {
		if request.Indexes[shard] = log.LastIndex; log.LastEntry != nil {
			request.Indexes[shard] = log.LastEntry.Index - 1
		}
	}
	releaseRetiredLogs(end, request.Indexes)
	for _, asked := range r.view.nodes {
		r.notify(ctx, func(ctx context.Context) {
			// gRPC's backoff grows to 120 s. Until this call reaches a restarted node, that would refuse its log as the last node.
			if _, err := asked.client.RetainLogs(ctx, request); status.Code(err) == codes.Unavailable {
				asked.connection.ResetConnectBackoff()
			}
		})
	}
}

// recordBackup tells the cluster that the backup has every action up to completeTime. The next call makes up for one that fails.
func (r *logReader) recordBackup(ctx context.Context, completeTime time.Time) {
	if index := slices.IndexFunc(r.view.leaders, leader.isKnown); index >= 0 {
		admin := meridianv1.NewAdminClient(r.view.leaders[index].connection)
		r.notify(ctx, func(ctx context.Context) {
			_, _ = admin.RecordBackup(ctx, &meridianv1.RecordBackupRequest{AgeMs: uint64(time.Since(completeTime).Milliseconds())})
		})
	}
}

// copyBase has connections of its own, so that its transfer does not delay the increments.
func (r *logReader) copyBase(ctx context.Context, output transfer) (*meridianv1.BackupManifest, error) {
	cluster := r.cluster.cloneCluster()
	defer cluster.Close()
	return cluster.copyShards(ctx, output)
}

func (r *logReader) getBaseFormatVersion() uint32 { return r.baseFormatVersion }

// readTime returns the cluster's time, or 0 if no leader gives it.
func (r *logReader) readTime(ctx context.Context) int64 {
	ctx, cancel := context.WithTimeout(ctx, 2*callTimeout)
	defer cancel()
	view, err := r.cluster.findShards(ctx)
	if err != nil {
		return 0
	}
	for _, found := range view.leaders {
		if !found.isKnown() {
			continue
		}
		if cut, err := found.client.GetLogPosition(ctx, &meridianv1.GetLogPositionRequest{Shard: found.shard}); err == nil {
			return cut.Time
		}
	}
	return 0
}
