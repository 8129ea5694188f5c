package replica

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

// limitFreeSpace leaves the reserve and extraBytes free on the disk of n, outside its write-ahead log.
func (n *testNode) limitFreeSpace(extraBytes int64) {
	n.Disk().LimitSpace(testDirectory+"/"+replicasDirectoryName, n.host.tuning.MinFreeDiskBytes+extraBytes)
}

func TestSnapshotThatDoesNotFitIsRefused(t *testing.T) {
	c := newTestCluster(t, 1, 4, 3)
	c.writeValues(200)
	target := c.nodes[3]
	target.limitFreeSpace(100 << 10)
	c.nodes[0].host.SetPlacement(testGroup, []platform.NodeID{1, 2, 4})
	if c.RunUntil(func() bool { return target.host.Status().DiskFull }, 15*time.Second) || !target.getStatus().LacksSpace || !target.host.Status().LacksSpace {
		t.Fatalf("status %+v, expected a replica that lacks space on a disk that is not full", target.host.Status())
	}
	target.limitFreeSpace(1 << 20)
	c.waitUntilReplicated(c.nodes[0], c.nodes[1], target)
	if target.host.Status().LacksSpace {
		t.Fatal("the node still reports a lack of space")
	}
}

func TestDamagedReplicaIsRebuiltInItsOwnSpace(t *testing.T) {
	for name, reportDamage := range map[string]func(*testNode){"latent": (*testNode).reportLatentDamage, "failed": (*testNode).reportCorruption} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 1, 3, 3)
			c.writeValues(300)
			damaged := c.nodes[1]
			damaged.machines[testGroup].group.RequestCheckpoint()
			c.RunFor(time.Second)
			damaged.Kill()
			c.tuning.MinFreeDiskBytes = 100 << 10
			c.startNodes(damaged)
			c.waitUntilReplicated(c.nodes...)
			damaged.limitFreeSpace(50 << 10)
			reportDamage(damaged)
			if c.RunUntil(func() bool { return damaged.host.Status().DiskFull }, 10*time.Second) || damaged.host.Status().SnapshotsInstalled != 1 {
				t.Fatalf("status %+v, expected one snapshot and a disk that is not full", damaged.host.Status())
			}
			c.waitUntilReplicated(c.nodes...)
		})
	}
}

func TestFailedSyncOfASnapshotStopsTheNode(t *testing.T) {
	c := newTestCluster(t, 1, 4, 3)
	var exitError error
	c.nodes[3].OnExit = func(err error) { exitError = err }
	c.nodes[3].Disk().FailNextSync(func(path string) bool { return strings.HasSuffix(path, "/list") })
	c.nodes[0].host.SetPlacement(testGroup, []platform.NodeID{1, 2, 4})
	if c.RunFor(5 * time.Second); !errors.Is(exitError, syscall.EIO) {
		t.Fatalf("the node's exit error is %v, expected EIO", exitError)
	}
}

func TestFilesThatWereSetAsideDoNotKeepTheDiskFull(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	c.writeValues(300)
	damaged := c.nodes[1]
	damaged.Kill()
	if err := damaged.Disk().Files().RemoveAll(testDirectory + "/" + logDirectoryName); err != nil {
		t.Fatal(err)
	}
	c.startNodes(damaged)
	c.waitUntil("a snapshot is installed", func() bool { return damaged.host.Status().SnapshotsInstalled == 1 })
	// A learner that cannot catch up is not promoted.
	damaged.limitFreeSpace(-1)
	damaged.host.disk.isFull = true
	c.writeValues(5)
	c.waitUntilReplicated(c.nodes...)
}

// fixedUsageFS is a file system that always reports availableBytes.
type fixedUsageFS struct {
	vfs.FS
	availableBytes uint64
}

func (f fixedUsageFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: f.availableBytes}, nil
}

func TestFileWithAnotherHardLinkFreesNoSpace(t *testing.T) {
	const fileBytes, reserveBytes = 4096, 16384
	d := &download{host: &Host{}, manifest: manifest{{path: "segment", length: fileBytes}}, replacedDirectory: t.TempDir()}
	d.host.options.FS, d.host.tuning.MinFreeDiskBytes = fixedUsageFS{vfs.Default, reserveBytes}, reserveBytes
	path := filepath.Join(d.replacedDirectory, "history", "segment")
	if err := errors.Join(os.Mkdir(filepath.Dir(path), 0o700), os.WriteFile(path, make([]byte, fileBytes), 0o600), d.checkSpace()); err != nil {
		t.Fatalf("with one link: %v, expected a snapshot that fits", err)
	}
	if err := os.Link(path, filepath.Join(t.TempDir(), "segment")); err != nil {
		t.Fatal(err)
	}
	expected := spaceShortage{availableBytes: reserveBytes, requiredBytes: reserveBytes + fileBytes, fitsInstead: false}
	if err := d.checkSpace(); !errors.Is(err, expected) {
		t.Fatalf("with two links: %#v, expected %#v", err, expected)
	}
}
