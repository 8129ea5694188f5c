package backup

import (
	"context"
	"errors"
	"math"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/monotonic"
)

// fakeReplica has committed the entries up to commitIndex, and fails every call unless code is OK.
type fakeReplica struct {
	meridianv1.BackupsClient
	commitIndex uint64
	code        codes.Code
}

func (r fakeReplica) ReadLog(_ context.Context, request *meridianv1.ReadLogRequest, _ ...grpc.CallOption) (*meridianv1.ShardLog, error) {
	log := &meridianv1.ShardLog{AfterIndex: request.AfterIndex, LastIndex: request.AfterIndex}
	for log.LastIndex < min(r.commitIndex, request.LastIndex) {
		log.LastIndex++
		log.Entries = append(log.Entries, &meridianv1.LogEntry{Index: log.LastIndex})
	}
	return log, status.Error(r.code, "injected failure")
}

func TestLogIsReadFromEveryReplica(t *testing.T) {
	const lastIndex = 5
	healthy, down := node{client: fakeReplica{commitIndex: lastIndex}}, node{client: fakeReplica{code: codes.Unavailable}}
	for code, isGap := range map[codes.Code]bool{codes.DataLoss: true, codes.OutOfRange: true, codes.FailedPrecondition: true, codes.Unavailable: false} {
		source, log := leader{node: node{client: fakeReplica{code: code}}, followers: []node{down, healthy}}, new(meridianv1.ShardLog)
		if err := source.readLog(t.Context(), log, lastIndex, new(atomic.Int64)); err != nil || len(log.Entries) != lastIndex {
			t.Errorf("with %v from the leader, the log is %v with error %v, expected %d entries", code, log, err, lastIndex)
		}
		source.followers = []node{down}
		if err := source.readLog(t.Context(), new(meridianv1.ShardLog), lastIndex, new(atomic.Int64)); err == nil || errors.Is(err, errLogReleased) != isGap {
			t.Errorf("with %v from the leader and no follower, the error is %v, expected a gap: %v", code, err, isGap)
		}
	}
}

func TestLongestCommittedLogIsReadWithoutALeader(t *testing.T) {
	source, log := leader{followers: []node{{client: fakeReplica{commitIndex: 3}}, {client: fakeReplica{commitIndex: 5}}}}, new(meridianv1.ShardLog)
	if err := source.readLog(t.Context(), log, math.MaxUint64, new(atomic.Int64)); errors.Is(err, errLogReleased) || len(log.Entries) != 5 {
		t.Fatalf("the log is %v with error %v, expected 5 entries and no gap", log, err)
	}
}

// busyReplica has one further entry at each call, which takes 10 ms.
type busyReplica struct{ meridianv1.BackupsClient }

func (busyReplica) ReadLog(ctx context.Context, request *meridianv1.ReadLogRequest, _ ...grpc.CallOption) (*meridianv1.ShardLog, error) {
	time.Sleep(10 * time.Millisecond)
	return fakeReplica{commitIndex: min(request.AfterIndex+1, 1000)}.ReadLog(ctx, request)
}

func TestGrowingLogWithoutAKnownLeaderDoesNotDelayTheIncrement(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, startTime := leader{followers: []node{{client: busyReplica{}}}}, time.Now()
		if err := source.readLog(t.Context(), new(meridianv1.ShardLog), math.MaxUint64, new(atomic.Int64)); time.Since(startTime) > incrementInterval {
			t.Fatalf("readLog returned %v after %v of simulated time, expected at most %v", err, time.Since(startTime), incrementInterval)
		}
	})
}

func TestLogOfARemovedReplicaMustJoinThatOfAPresentOne(t *testing.T) {
	const lastIndex = 5
	source, former := leader{node: node{client: fakeReplica{code: codes.OutOfRange}}}, node{client: fakeReplica{commitIndex: lastIndex}}
	if err := source.readLog(t.Context(), new(meridianv1.ShardLog), lastIndex, new(atomic.Int64), former); !errors.Is(err, errLogReleased) {
		t.Fatalf("readLog returned %v, expected errLogReleased", err)
	}
}

// silentReplica answers nothing before resumeTime. Until then its calls block, or fail at once if isDisconnected.
type silentReplica struct {
	fakeReplica
	grpc_health_v1.HealthClient
	resumeTime     time.Time
	isDisconnected bool
}

func (r silentReplica) waitUntilResumed(ctx context.Context) error {
	if !time.Now().Before(r.resumeTime) {
		return nil
	} else if r.isDisconnected {
		return status.Error(codes.Unavailable, "injected failure")
	}
	return status.FromContextError(monotonic.Sleep(ctx, time.Until(r.resumeTime))).Err()
}

func (r silentReplica) Check(ctx context.Context, _ *grpc_health_v1.HealthCheckRequest, _ ...grpc.CallOption) (*grpc_health_v1.HealthCheckResponse, error) {
	return nil, r.waitUntilResumed(ctx)
}

func (r silentReplica) ReadLog(ctx context.Context, request *meridianv1.ReadLogRequest, _ ...grpc.CallOption) (*meridianv1.ShardLog, error) {
	if err := r.waitUntilResumed(ctx); err != nil {
		return nil, err
	}
	return r.fakeReplica.ReadLog(ctx, request)
}

func TestGapWaitsForASilentNodeUpToATimeout(t *testing.T) {
	for _, isDisconnected := range []bool{false, true} {
		for silenceDuration, expectedEntryCount := range map[time.Duration]int{15 * time.Second: 3, time.Hour: 0} {
			synctest.Test(t, func(t *testing.T) {
				// The last health check must end within the test.
				defer time.Sleep(2 * callTimeout)
				gaps, log, startTime := new(gapDetector), new(meridianv1.ShardLog), time.Now()
				drained := silentReplica{fakeReplica: fakeReplica{commitIndex: 3}, resumeTime: startTime.Add(silenceDuration), isDisconnected: isDisconnected}
				source, former := leader{node: node{client: fakeReplica{code: codes.OutOfRange}}}, node{client: drained, detector: &failureDetector{client: drained}}
				for !gaps.confirmGap(source.readLog(t.Context(), log, 5, new(atomic.Int64), former)) {
					time.Sleep(retryInterval)
				}
				if elapsed := time.Since(startTime); len(log.Entries) != expectedEntryCount || elapsed > maxGapTimeout+time.Second {
					t.Errorf("silence of %v with isDisconnected = %t: %d entries after %v of simulated time, expected %d within %v",
						silenceDuration, isDisconnected, len(log.Entries), elapsed, expectedEntryCount, maxGapTimeout)
				}
			})
		}
	}
}

func TestRemovedReplicaIsReadWithoutALeader(t *testing.T) {
	source, log := leader{followers: []node{{client: fakeReplica{code: codes.OutOfRange}}}}, new(meridianv1.ShardLog)
	err := source.readLog(t.Context(), log, math.MaxUint64, new(atomic.Int64), node{client: fakeReplica{commitIndex: 3}})
	if errors.Is(err, errLogReleased) || len(log.Entries) != 3 {
		t.Fatalf("the log is %v with error %v, expected 3 entries and no gap", log, err)
	}
}

// partitionedReplica refuses every call before resumeTime, as a node that reaches no peer does.
type partitionedReplica struct {
	fakeReplica
	resumeTime time.Time
}

func (r partitionedReplica) ReadLog(ctx context.Context, request *meridianv1.ReadLogRequest, _ ...grpc.CallOption) (*meridianv1.ShardLog, error) {
	if time.Now().Before(r.resumeTime) {
		// The text is literal because nodes of other versions send it.
		return nil, status.Error(codes.Unavailable, "this node cannot check the credential for a revocation until it reaches another node")
	}
	return r.fakeReplica.ReadLog(ctx, request)
}

func TestGapWaitsForAPartitionedNodeUpToATimeout(t *testing.T) {
	for partitionDuration, expectedEntryCount := range map[time.Duration]int{15 * time.Second: 3, time.Hour: 0} {
		synctest.Test(t, func(t *testing.T) {
			gaps, log, startTime := new(gapDetector), new(meridianv1.ShardLog), time.Now()
			source := leader{node: node{client: fakeReplica{code: codes.OutOfRange}}}
			former := node{client: partitionedReplica{fakeReplica{commitIndex: 3}, startTime.Add(partitionDuration)}}
			for !gaps.confirmGap(source.readLog(t.Context(), log, 5, new(atomic.Int64), former)) {
				time.Sleep(retryInterval)
			}
			if elapsed := time.Since(startTime); len(log.Entries) != expectedEntryCount || elapsed > maxGapTimeout+time.Second {
				t.Errorf("partition of %v: %d entries after %v of simulated time, expected %d within %v",
					partitionDuration, len(log.Entries), elapsed, expectedEntryCount, maxGapTimeout)
			}
		})
	}
}

// fakeLeader leads the only shard.
type fakeLeader struct{ fakeReplica }

func (l fakeLeader) GetLogPosition(context.Context, *meridianv1.GetLogPositionRequest, ...grpc.CallOption) (*meridianv1.ShardCut, error) {
	cut := newTestCut(10)
	cut.Index = l.commitIndex
	return cut, nil
}

func readIncrementWithoutCredentials(t *testing.T) (*meridianv1.BackupIncrement, error) {
	view := startCredentialServers(t, new(meridianv1.CredentialList))
	view.leaders[0].client = fakeLeader{fakeReplica{commitIndex: 5}}
	if err := view.leaders[0].connection.Close(); err != nil {
		t.Fatal(err)
	}
	reader := logReader{view: view, refreshTime: time.Now().Add(time.Hour)}
	return reader.readIncrement(t.Context(), chainEnd{1: {Shard: 1}})
}

func TestIncrementKeepsItsCutsIfTheCredentialListingFails(t *testing.T) {
	increment, err := readIncrementWithoutCredentials(t)
	if err == nil || len(increment.GetLogs()) != 1 || len(increment.Logs[0].Entries) != 5 || increment.CompleteTime != 10 || !increment.LacksCredentials {
		t.Fatalf("readIncrement returned %v and %v, expected 5 entries with a cut and LacksCredentials, and an error", increment, err)
	}
}

// fakeRangeLeader leads a shard with the slots from firstSlot to lastSlot.
type fakeRangeLeader struct {
	fakeReplica
	firstSlot, lastSlot uint32
}

func (l fakeRangeLeader) GetLogPosition(_ context.Context, request *meridianv1.GetLogPositionRequest, _ ...grpc.CallOption) (*meridianv1.ShardCut, error) {
	cut := newTestCut(10)
	cut.Shard, cut.FirstSlot, cut.LastSlot, cut.Index = request.Shard, l.firstSlot, l.lastSlot, l.commitIndex
	return cut, nil
}

func TestIncrementKeepsItsCutsIfTheFirstLeaderIsLostAfterItsLogWasRead(t *testing.T) {
	stale := &meridianv1.CredentialList{Credentials: []*meridianv1.Credential{{Id: 9}}}
	current := &meridianv1.CredentialList{Credentials: []*meridianv1.Credential{{Id: 9, Revoked: true}}}
	view := startCredentialServers(t, stale, stale, current)
	view.leaders = append(view.leaders, leader{shard: 2, node: view.topologyHosts[0]})
	view.leaders[0].client = fakeRangeLeader{fakeReplica{commitIndex: 5}, 0, 0}
	view.leaders[1].client = fakeRangeLeader{fakeReplica{commitIndex: 5}, 1, newTestCut(0).LastSlot}
	if err := view.leaders[0].connection.Close(); err != nil {
		t.Fatal(err)
	}
	reader := logReader{view: view, refreshTime: time.Now().Add(time.Hour)}
	increment, err := reader.readIncrement(t.Context(), chainEnd{1: {Shard: 1}, 2: {Shard: 2}})
	listed := increment.GetCredentials().GetCredentials()
	if err != nil || len(increment.Cuts) != 2 || increment.CompleteTime != 10 || len(listed) != 1 || !listed[0].Revoked {
		t.Fatalf("readIncrement returned %v and %v, expected 2 cuts at time 10 and a revoked credential", increment, err)
	}
}
