package replica

import (
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/verify/simulator/environment"
)

func TestSyncLatencyOfAnIdleNodeExpires(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	follower := c.nodes[2]
	follower.Disk().SyncLatency = time.Minute
	c.writeValues(1)
	c.RunFor(20 * time.Second)
	if latency := follower.host.Status().SyncLatency; latency < 15*time.Second {
		t.Fatalf("SyncLatency is %v while a write hangs, expected its age", latency)
	}
	follower.Disk().SyncLatency = environment.DefaultSyncLatency
	c.RunFor(3 * time.Minute)
	if latency := follower.host.Status().SyncLatency; latency > 10*time.Millisecond {
		t.Fatalf("SyncLatency is %v after the recovery, expected at most 10ms", latency)
	}
}
