package node_test

import (
	"bufio"
	"bytes"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
)

// copyNode copies the directory of original. It returns the arguments that run the copy, and its peer address.
func (c *testCluster) copyNode(original *localcluster.Node) (arguments []string, peerAddress string) {
	copied := &localcluster.Node{DataDirectory: c.t.TempDir()}
	c.t.Cleanup(func() { c.check(copied.DeletePosition()) })
	c.check(original.Stop())
	c.check(os.CopyFS(copied.DataDirectory, os.DirFS(original.DataDirectory)))
	c.check(original.Restart())
	c.waitUntilHealthy()
	clientAddress, err := localcluster.ReserveFreeAddress()
	c.check(err)
	peerAddress, err = localcluster.ReserveFreeAddress()
	c.check(err)
	return []string{"node", "--data-dir", copied.DataDirectory, "--listen", clientAddress, "--peer-listen", peerAddress}, peerAddress
}

func (c *testCluster) expectInLog(node *localcluster.Node, expected string) {
	c.t.Helper()
	if log, _ := os.ReadFile(node.LogPath); !bytes.Contains(log, []byte(expected)) {
		c.t.Fatalf("the log of %s lacks %q", node.Name, expected)
	}
}

func (c *testCluster) waitForExit(node *localcluster.Node) {
	for ; node.PID() != 0; time.Sleep(10 * time.Millisecond) {
		c.check(c.ctx.Err())
	}
}

func TestCopyOfARunningNodeDoesNotStart(t *testing.T) {
	c := startCluster(t, localcluster.Options{})
	c.startPayments()
	original := c.Nodes()[0]
	arguments, peerAddress := c.copyNode(original)
	if output, err := c.runCommand(arguments...); err == nil || !strings.Contains(output, "node 1 is already running at") {
		t.Fatalf("the copy ended with error %v and output %q, expected a refusal that names node 1", err, output)
	}
	c.expectOutput("a second process with the identity of node 1 was refused, at "+peerAddress, "status")
	c.expectInLog(original, "refused a second process")
	c.waitUntilHealthy()
	c.checkBalances()
}

func TestOriginalIsFencedOnceItsCopyHasTakenOver(t *testing.T) {
	for _, isPaused := range []bool{true, false} {
		t.Run(fmt.Sprintf("paused=%t", isPaused), func(t *testing.T) {
			c := startCluster(t, localcluster.Options{})
			c.startPayments()
			original := c.Nodes()[0]
			arguments, peerAddress := c.copyNode(original)
			suspend, resume := original.Stop, original.Restart
			if isPaused {
				suspend, resume = original.Pause, original.Resume
			}
			c.check(suspend())
			copied := exec.CommandContext(c.ctx, clustertest.GetBinary(t), arguments...)
			c.check(copied.Start())
			stopCopy := func() { _, _ = copied.Process.Kill(), copied.Wait() }
			defer stopCopy()
			c.waitUntil(func(status *meridianv1.ClusterStatus) bool {
				return status.Nodes[0].Location.PeerAddress == peerAddress && status.FailuresTolerated == 1
			})
			c.waitForPayments()
			if !isPaused {
				// The original's position file still vouches for its disk, and only the peers' disks know better.
				stopCopy()
				for _, peer := range c.Nodes()[1:] {
					c.check(peer.Kill())
					c.check(peer.Restart())
				}
			}
			c.check(resume())
			c.waitForExit(original)
			c.expectInLog(original, "another process has taken over node 1")
			stopCopy()
			c.check(original.Restart())
			c.waitForExit(original)

			// A reboot does not bring the original back, but the deletion of the file that its error names does.
			c.check(original.DeletePosition())
			c.check(original.Restart())
			c.waitForExit(original)
			markPath := filepath.Join(original.DataDirectory, "superseded")
			c.expectInLog(original, "delete "+markPath)
			c.check(os.Remove(markPath))
			c.check(original.Restart())
			c.waitUntilHealthy()
			c.expectOutput("a second process with the identity of node 1 was refused", "status")
			c.checkBalances()
		})
	}
}

func TestNodeStartsOnceAnotherProcessReleasesItsLocks(t *testing.T) {
	const holdDuration = time.Second
	c := startCluster(t, localcluster.Options{})
	restarted := c.Nodes()[0]
	credentials, err := c.LoadCredentials("reader")
	c.check(err)
	c.check(restarted.Kill())
	directoryLock, err := vfs.Default.Lock(filepath.Join(restarted.DataDirectory, "lock"))
	c.check(err)
	positions, err := replica.OpenSharedPositionStore(restarted.DataDirectory, credentials.ClusterID, 1)
	c.check(err)
	c.check(restarted.Restart())
	for _, release := range []func() error{directoryLock.Close, positions.Close} {
		time.Sleep(holdDuration)
		c.check(c.CheckProcesses())
		c.check(release())
	}
	c.waitUntilHealthy()
}

func TestCopyFromBeforeARotationDoesNotStart(t *testing.T) {
	c := startCluster(t, localcluster.Options{ShardCount: 1})
	arguments, _ := c.copyNode(c.Nodes()[0])
	c.expectOutput("generation 1 are trusted beside", "authority", "rotate")
	copied := exec.CommandContext(c.ctx, clustertest.GetBinary(t), arguments...)
	output, err := copied.StderrPipe()
	c.check(err)
	c.check(copied.Start())
	defer func() { _, _ = copied.Process.Kill(), copied.Wait() }()
	for lines := bufio.NewScanner(output); lines.Scan() && !strings.Contains(lines.Text(), "node started"); {
		if strings.Contains(lines.Text(), "node 1 is already running at") {
			return
		}
	}
	t.Fatal("the copy has started or ended without a refusal that names node 1")
}

func TestCopyThatIsStoppedDuringItsProbeDoesNotTakeOver(t *testing.T) {
	c := startCluster(t, localcluster.Options{ShardCount: 1})
	original := c.Nodes()[0]
	arguments, _ := c.copyNode(original)
	// The copy asks this seed, which never answers, before it probes the original.
	seed, err := net.Listen("tcp", "127.0.0.1:0")
	c.check(err)
	defer seed.Close()
	var output bytes.Buffer
	copied := exec.CommandContext(c.ctx, clustertest.GetBinary(t), append(arguments, "--join", seed.Addr().String())...)
	copied.Stderr = &output
	c.check(copied.Start())
	socket, err := seed.Accept()
	c.check(err)
	defer socket.Close()
	c.check(copied.Process.Signal(syscall.SIGTERM))
	// If the signal comes only after the probe, the copy fails with a refusal.
	if _ = copied.Wait(); strings.Contains(output.String(), "node started") {
		t.Fatalf("the copy has started beside the original: %s", &output)
	}
}
