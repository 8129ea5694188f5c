package backup

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/monotonic"
)

// delayedConnection answers each call after latency, as a replica whose log has one entry.
type delayedConnection struct {
	grpc.ClientConnInterface
	latency time.Duration
}

func (c delayedConnection) Invoke(ctx context.Context, _ string, request, reply any, _ ...grpc.CallOption) error {
	if err := monotonic.Sleep(ctx, c.latency); err != nil {
		return status.FromContextError(err).Err()
	}
	switch reply := reply.(type) {
	case *meridianv1.ShardCut:
		reply.Index = 1
	case *meridianv1.ShardLog:
		log, err := fakeReplica{commitIndex: 1}.ReadLog(ctx, request.(*meridianv1.ReadLogRequest))
		proto.Merge(reply, log)
		return err
	}
	return nil
}

func newDelayedNode(t *testing.T, latency time.Duration) node {
	// The last probe ends within callTimeout.
	t.Cleanup(func() { time.Sleep(2 * callTimeout) })
	connection := delayedConnection{latency: latency}
	return node{client: meridianv1.NewBackupsClient(connection), detector: newFailureDetector(connection)}
}

func readShardLogs(ctx context.Context, leaders ...leader) ([]*meridianv1.ShardLog, []error) {
	reader, failures := logReader{view: &clusterView{leaders: leaders}}, make([]error, len(leaders))
	return reader.readLogs(ctx, chainEnd{}, reader.getPositions(ctx, failures), failures), failures
}

func TestSilentNodesDelayOnlyOneIncrement(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		healthy := newDelayedNode(t, time.Millisecond)
		unavailable := leader{shard: 1, node: newDelayedNode(t, time.Hour), followers: []node{newDelayedNode(t, time.Hour), healthy}}
		maxDelay := 3 * minSilenceTimeout
		for number := range 20 {
			startTime := time.Now()
			logs, failures := readShardLogs(t.Context(), unavailable, leader{shard: 2, node: healthy})
			if delay := time.Since(startTime); delay > maxDelay || len(logs[0].Entries) != 1 || len(logs[1].Entries) != 1 || failures[1] != nil {
				t.Fatalf("read %d returned %v and %v after %v of simulated time, expected both logs within %v", number, logs, failures, delay, maxDelay)
			}
			maxDelay = probeInterval
			time.Sleep(incrementInterval)
		}
	})
}

func TestNodeOnASlowLinkIsNotSilent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slow := leader{shard: 1, node: newDelayedNode(t, 3*minSilenceTimeout)}
		for number := range 20 {
			// The first read measures the latency.
			if _, failures := readShardLogs(t.Context(), slow); number > 0 && failures[0] != nil {
				t.Fatalf("read %d failed: %v", number, failures[0])
			}
			time.Sleep(2 * incrementInterval)
		}
	})
}
