package node_test

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
)

const mountNamespaceVariable = "MERIDIAN_TEST_IN_MOUNT_NAMESPACE"

// enterMountNamespace reports whether the process has a private mount namespace. If not, it runs the test in one that has.
func enterMountNamespace(t *testing.T) bool {
	if os.Getenv(mountNamespaceVariable) != "" {
		return true
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.v")
	child.Env = append(os.Environ(), mountNamespaceVariable+"=1", "MERIDIAN_TEST_BINARY="+clustertest.GetBinary(t))
	child.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNS,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
	switch output, err := child.CombinedOutput(); {
	case child.Process == nil || bytes.Contains(output, []byte("--- SKIP")):
		t.Skipf("cannot mount a file system in a user namespace: %v\n%s", err, output)
	case err != nil:
		t.Fatalf("%v\n%s", err, output)
	}
	return false
}

// smallDisk is a file system of its own that holds a node's data directory.
type smallDisk struct {
	c          *testCluster
	node       *localcluster.Node
	fillerPath string
}

func (c *testCluster) moveToSmallDisk(node *localcluster.Node) smallDisk {
	c.check(node.Stop())
	original := node.DataDirectory + ".original"
	c.check(errors.Join(os.Rename(node.DataDirectory, original), os.Mkdir(node.DataDirectory, 0o700)))
	if err := syscall.Mount("tmpfs", node.DataDirectory, "tmpfs", 0, "size=400m,mode=700"); err != nil {
		c.t.Skip(err)
	}
	c.t.Cleanup(func() { c.check(errors.Join(node.Stop(), syscall.Unmount(node.DataDirectory, 0))) })
	c.check(os.CopyFS(node.DataDirectory, os.DirFS(original)))
	c.check(node.Restart())
	return smallDisk{c, node, filepath.Join(node.DataDirectory, "filler")}
}

func (d smallDisk) useAllSpace() {
	filler, err := os.Create(d.fillerPath)
	d.c.check(err)
	defer filler.Close()
	for block := make([]byte, 1<<20); err == nil; {
		_, err = filler.Write(block)
	}
	if !errors.Is(err, syscall.ENOSPC) {
		d.c.t.Fatal(err)
	}
}

func TestNodesRefuseWritesWhileTheirDisksAreFullAndThenResume(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	c := startCluster(t, localcluster.Options{})
	disks := []smallDisk{c.moveToSmallDisk(c.Nodes()[1]), c.moveToSmallDisk(c.Nodes()[2])}
	c.waitUntilHealthy()
	c.startPayments()
	disks[0].useAllSpace()
	c.waitUntil(func(status *meridianv1.ClusterStatus) bool { return status.Nodes[1].Usage.GetDiskFull() })
	c.waitForPayments()

	// Pebble writes a new manifest whenever it opens a store.
	c.check(disks[1].node.Kill())
	disks[1].useAllSpace()
	c.check(disks[1].node.Restart())
	c.waitUntil(func(status *meridianv1.ClusterStatus) bool { return status.Nodes[2].Usage.GetDiskFull() })
	request := client.NewTransaction(client.Party{Account: payeeOffset}, "grant").MintMoney(payeeOffset, currency, 1).Request()
	request.TimeoutMs = 1000
	if _, err := c.ledger.Call(c.ctx, request); err == nil {
		t.Fatal("an action committed while two disks of three were full")
	}

	for _, disk := range disks {
		c.check(os.Remove(disk.fillerPath))
	}
	c.waitUntilHealthy()
	c.checkBalances()
	c.check(c.CheckProcesses())
}

func TestNodeWhoseWritesWaitForSpaceStopsWithoutAnError(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	c := startCluster(t, localcluster.Options{})
	disk := c.moveToSmallDisk(c.Nodes()[2])
	c.waitUntilHealthy()
	c.startPayments()
	c.check(disk.node.Kill())
	disk.useAllSpace()
	c.check(disk.node.Restart())
	c.waitUntil(func(*meridianv1.ClusterStatus) bool {
		output, err := os.ReadFile(disk.node.LogPath)
		return err == nil && bytes.Contains(output, []byte("a write waits for disk space"))
	})
	c.check(disk.node.Stop())
	c.check(os.Remove(disk.fillerPath))
	c.check(disk.node.Restart())
	c.waitUntilHealthy()
	c.checkBalances()
}

func TestDiskWithoutAFreeByteDoesNotBlockTheRecoveryFromAPowerLoss(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	c := startCluster(t, localcluster.Options{ShardCount: 3})
	disk := c.moveToSmallDisk(c.Nodes()[2])
	c.waitUntilHealthy()
	c.startPayments()
	c.waitForPayments()
	for _, node := range c.Nodes() {
		c.check(node.Kill())
		c.check(node.DeletePosition())
	}
	disk.useAllSpace()
	for _, node := range c.Nodes() {
		c.check(node.Restart())
	}
	c.waitForPayments()
	c.check(os.Remove(disk.fillerPath))
	c.waitUntilHealthy()
	c.checkBalances()
	c.check(c.CheckProcesses())
}

func TestStopWaitsForNoCheckpointOnAFullDisk(t *testing.T) {
	if !enterMountNamespace(t) {
		return
	}
	c := startCluster(t, localcluster.Options{ShardCount: 1})
	disk := c.moveToSmallDisk(c.Nodes()[2])
	c.waitUntilHealthy()
	c.logManyEntries()
	disk.useAllSpace()
	c.waitUntil(func(status *meridianv1.ClusterStatus) bool { return status.Nodes[2].Usage.GetDiskFull() })
	c.check(disk.node.Stop())
	output, err := os.ReadFile(disk.node.LogPath)
	c.check(err)
	if index := bytes.Index(output, []byte("the stop does not wait for the remaining checkpoints")); index >= 0 {
		t.Errorf("the stop has waited for its deadline: %.100s", output[index:])
	}
}
