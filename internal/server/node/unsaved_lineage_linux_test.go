//go:build slow

package node_test

import (
	"bufio"
	"bytes"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/admin/localcluster"
)

func (c *testCluster) countInLog(node *localcluster.Node, text string) int {
	log, err := os.ReadFile(node.LogPath)
	c.check(err)
	return bytes.Count(log, []byte(text))
}

// failLineageWrites makes each write of node's lineages file fail with ENOSPC, which the node retries, until detach is called.
func (c *testCluster) failLineageWrites(node *localcluster.Node) (detach func()) {
	path, err := filepath.EvalSymlinks(filepath.Join(node.DataDirectory, "lineages"))
	c.check(err)
	tracer := exec.CommandContext(c.ctx, "strace", "-f", "-p", strconv.Itoa(node.PID()), "-o", os.DevNull, "-P", path,
		"-e", "trace=pwrite64", "-e", "inject=pwrite64:error=ENOSPC")
	output, err := tracer.StderrPipe()
	c.check(err)
	c.check(tracer.Start())
	detach = sync.OnceFunc(func() { _, _ = tracer.Process.Signal(os.Interrupt), tracer.Wait() })
	c.t.Cleanup(detach)
	// strace prints this line once it has attached to all threads.
	line, _ := bufio.NewReader(output).ReadString('\n')
	if strings.Contains(line, "Operation not permitted") {
		c.t.Skipf("the test needs CAP_SYS_PTRACE: %s", line)
	} else if !strings.Contains(line, "attached") {
		c.t.Fatalf("strace printed %q, expected it to attach to %s", line, node.Name)
	}
	go func() { _, _ = io.Copy(io.Discard, output) }()
	return detach
}

// To its peers, a rebooted node is the same as a copy that takes over.
func TestNewLineageRecoversOnlyOnceItsPeersHaveSavedIt(t *testing.T) {
	const recoveryMessage, observationTime = "msg=recovered", 3 * time.Second
	c := startCluster(t, localcluster.Options{})
	rebooted, peers := c.Nodes()[0], c.Nodes()[1:]
	var detachFunctions []func()
	for _, peer := range peers {
		detachFunctions = append(detachFunctions, c.failLineageWrites(peer))
	}
	c.check(rebooted.Kill())
	c.check(rebooted.DeletePosition())
	recoveryCount := c.countInLog(rebooted, recoveryMessage)
	c.check(rebooted.Restart())
	for _, peer := range peers {
		for ; c.countInLog(peer, "cannot record the lineages") == 0; time.Sleep(10 * time.Millisecond) {
			c.check(c.ctx.Err())
		}
	}
	if time.Sleep(observationTime); c.countInLog(rebooted, recoveryMessage) > recoveryCount {
		t.Fatal("a replica has recovered, although no peer has saved its node's lineage")
	}
	for _, detach := range detachFunctions {
		detach()
	}
	for ; c.countInLog(rebooted, recoveryMessage) == recoveryCount; time.Sleep(10 * time.Millisecond) {
		c.check(c.ctx.Err())
	}
	c.waitUntilHealthy()
	c.startPayments()
	c.checkBalances()
}
