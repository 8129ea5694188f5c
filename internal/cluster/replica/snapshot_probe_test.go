package replica

import (
	"cmp"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dovetailforge/meridian/internal/verify/simulator/environment"
)

// countSnapshotChunks repairs a follower, and returns the number of chunks that the leader sent.
func countSnapshotChunks(t *testing.T, bytesPerSecond int64, conditions environment.Conditions) int {
	t.Helper()
	c := newTestCluster(t, 1, 3, 3)
	c.writeValues(100)
	leader, damaged := c.nodes[0], c.nodes[1]
	leader.host.tuning.SnapshotBytesPerSecond = bytesPerSecond
	c.SetConditions(conditions)
	damaged.reportLatentDamage()
	c.waitUntil("a snapshot is installed", func() bool { return damaged.host.Status().SnapshotsInstalled > 0 })
	return leader.sentChunkCount
}

func TestOnlyLostChunksAreRequestedAgain(t *testing.T) {
	const fastRate, slowRate = 200 << 20, 8 << 10
	conditions := environment.Conditions{MinDelay: time.Millisecond, MaxDelay: time.Millisecond}
	expected := countSnapshotChunks(t, fastRate, conditions)
	if expected <= downloadWindow {
		t.Fatalf("the snapshot has %d chunks, expected more than downloadWindow", expected)
	}
	if actual := countSnapshotChunks(t, slowRate, conditions); actual != expected {
		t.Errorf("the leader sent %d chunks at %d bytes/s, expected %d", actual, slowRate, expected)
	}
	conditions.LossProbability = 0.2
	if actual := countSnapshotChunks(t, slowRate, conditions); actual <= expected || actual > 2*expected {
		t.Errorf("the leader sent %d chunks on a lossy link, expected %d to %d", actual, expected+1, 2*expected)
	}
}

func TestExportWithAnUnreadableChunkIsReplaced(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	c.writeValues(100)
	leader, damaged := c.nodes[0], c.nodes[1]
	leader.host.tuning.SnapshotBytesPerSecond = 100 << 10
	damaged.reportLatentDamage()
	c.waitUntil("a chunk is sent", func() bool { return leader.sentChunkCount > 0 })
	files := leader.host.options.FS
	for transferID, exported := range leader.host.snapshotServer.exports {
		largest := slices.MaxFunc(exported.manifest, func(left, right manifestEntry) int { return cmp.Compare(left.length, right.length) })
		// A new file replaces the hard link. The bytes that probes request stay readable.
		path := files.PathJoin(leader.host.directories.getExportPath(transferID), largest.path)
		if err := errors.Join(vfs.LimitedCopy(files, path, path+".new", largest.length/2), files.Rename(path+".new", path)); err != nil {
			t.Fatal(err)
		}
	}
	if elapsed := c.waitUntil("a snapshot is installed", func() bool { return damaged.host.Status().SnapshotsInstalled > 0 }); elapsed < uploadTimeout {
		t.Errorf("the snapshot took %v, expected the first upload to time out", elapsed)
	}
}

func TestSnapshotOfAMoveIsPacedUnlessAVoterIsDown(t *testing.T) {
	measureMove := func(isSourceDown bool) time.Duration {
		c := newTestCluster(t, 1, 4, 3)
		c.writeValues(100)
		c.nodes[0].host.tuning.SnapshotBytesPerSecond = 64 << 10
		if isSourceDown {
			c.cutPower(c.nodes[2])
			c.RunUntil(func() bool { return false }, 2*activeTimeout)
		}
		c.setPlacement(1, 2, 4)
		return c.waitUntil("a snapshot is installed", func() bool { return c.nodes[3].host.Status().SnapshotsInstalled > 0 })
	}
	if paced, urgent := measureMove(false), measureMove(true); paced < 2*urgent {
		t.Fatalf("the move took %v, and the rebuild %v; expected the move to take twice as long", paced, urgent)
	}
}
