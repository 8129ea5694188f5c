package node_test

import (
	"bufio"
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
	"github.com/dovetailforge/meridian/internal/base/clusterdir"
)

func (c *testCluster) runCommand(arguments ...string) (string, error) {
	command := exec.CommandContext(c.ctx, clustertest.GetBinary(c.t), arguments...)
	command.Dir, command.Env = c.t.TempDir(), append(os.Environ(), "MERIDIAN_CLUSTER_DIR="+c.Directory())
	output, err := command.CombinedOutput()
	return string(output), err
}

func (c *testCluster) expectOutput(expected string, arguments ...string) string {
	c.t.Helper()
	output, err := c.runCommand(arguments...)
	if err != nil || !strings.Contains(output, expected) {
		c.t.Fatalf("%v: error %v, output %q, expected %q", arguments, err, output, expected)
	}
	return output
}

func TestStatusAndJoinTokenCommands(t *testing.T) {
	c := startCluster(t, localcluster.Options{ShardCount: 6})
	c.expectOutput("tolerates 1 more failure", "status", "--wait", "1m")
	status := &meridianv1.ClusterStatus{}
	c.check(protojson.Unmarshal([]byte(c.expectOutput(`"failures_tolerated"`, "status", "--json", "--credentials", c.CredentialPath("reader"))), status))
	if len(status.Shards) != 6 || status.Nodes[0].ReplicaCount != 6 || status.Nodes[0].Usage.HeartbeatPeerCount != 2 {
		t.Fatalf("status %v", status)
	}
	c.check(os.WriteFile(clusterdir.GetJoinTokenPath(c.Directory()), []byte("\ufeff"+c.expectOutput("mj1.", "node", "join-token")+"\r\n"), 0o600))
	_, err := c.AddNode("rack1")
	c.check(err)
	c.waitUntil(func(status *meridianv1.ClusterStatus) bool { return len(status.Nodes) == 4 })
	c.check(c.Nodes()[0].Kill())
	c.expectOutput("DOWN", "status")
}

func TestBadInputGetsAnErrorThatNamesIt(t *testing.T) {
	c := startCluster(t, localcluster.Options{ShardCount: 1})
	stopped, running := c.Nodes()[2], c.Nodes()[0]
	c.check(stopped.Stop())
	otherDirectory := t.TempDir()
	c.expectOutput("Created cluster", "init", "--cluster-dir", otherDirectory)
	nodeArguments := []string{"node", "--data-dir", filepath.Join(t.TempDir(), "new"), "--listen", stopped.ClientAddress, "--peer-listen", stopped.ProfileAddress}
	for _, test := range []struct {
		arguments []string
		expected  string
	}{
		{[]string{"dev", "--port", "0"}, "may be running already"},
		{[]string{"init"}, "belongs to another cluster"},
		{[]string{"init", "--cluster-dir", "new", "--data-dir", stopped.DataDirectory}, "is not empty"},
		{[]string{"init", "--cluster-dir", "new", "--replicas", "2"}, "replica count 2"},
		{[]string{"init", "--cluster-dir", "new", "--shards", "0"}, "shard count 0"},
		{[]string{"node", "--data-dir", running.DataDirectory}, "another node may be using"},
		{[]string{"node", "--data-dir", stopped.DataDirectory, "--rack", "rack1"}, `rack "rack3"`},
		{[]string{"node", "--memory-limit", "much"}, `--memory-limit "much"`},
		{[]string{"node", "--listen", "7400"}, `--listen "7400"`},
		{[]string{"node", "--pprof-listen", ":6060"}, "expected a loopback"},
		{nodeArguments, "is empty: give --join"},
		{append(nodeArguments, "--join", running.ClientAddress, "--join-token", "mj1.wrong"), "malformed join token"},
		{append(nodeArguments, "--join", running.ClientAddress, "--join-token", clusterdir.GetJoinTokenPath(otherDirectory)), "does not belong to the cluster"},
		{[]string{"node", "drain", "9"}, "node 9 does not exist"},
		{[]string{"node", "drain", "1"}, "add a node first"},
		{[]string{"node", "drain", "1", "--credentials", c.CredentialPath("service")}, "operator"},
		{[]string{"split", "--shard", "9"}, "--shard 9"},
		{[]string{"status", "--cluster-dir", "missing"}, "meridian dev"},
		{[]string{"status", "--address", stopped.ClientAddress}, "no node answers at " + stopped.ClientAddress},
	} {
		if output, err := c.runCommand(test.arguments...); err == nil || !strings.Contains(output, test.expected) {
			t.Errorf("%v: error %v, output %q, expected a failure with %q", test.arguments, err, output, test.expected)
		}
	}
}

func TestDevKeepsItsDataAndStopsCleanly(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	directory := t.TempDir()
	for run := range int64(2) {
		command := exec.CommandContext(ctx, clustertest.GetBinary(t), "dev", "--port", "0", "--cluster-dir", directory)
		command.Stderr = t.Output()
		output, err := command.StdoutPipe()
		if err == nil {
			err = command.Start()
		}
		if err != nil {
			t.Fatal(err)
		}
		if line, err := bufio.NewReader(output).ReadString('\n'); !strings.Contains(line, "is ready") {
			t.Fatalf("run %d: output %q, error %v", run, line, err)
		}
		if balance, err := mintOneUnit(ctx, directory); err != nil || balance != run+1 {
			t.Errorf("run %d: balance %d, error %v, expected %d", run, balance, err, run+1)
		}
		if err := errors.Join(command.Process.Signal(os.Interrupt), command.Wait()); err != nil {
			t.Fatalf("run %d: stop: %v", run, err)
		}
	}
	for _, name := range []string{"node1", "node2", "node3"} {
		if err := (&localcluster.Node{DataDirectory: filepath.Join(directory, name)}).DeletePosition(); err != nil {
			t.Error(err)
		}
	}
}

// mintOneUnit adds 1 to a wallet of the cluster in directory, and returns the balance.
func mintOneUnit(ctx context.Context, directory string) (int64, error) {
	credentials, err := client.LoadCredentials(clusterdir.GetCredentialPath(directory, "service"))
	if err != nil {
		return 0, err
	}
	ledger, err := client.Dial(ctx, client.Options{Credentials: credentials})
	if err != nil {
		return 0, err
	}
	defer ledger.Close()
	if _, err := ledger.Call(ctx, client.NewTransaction(client.Party{Account: 1}, "grant").MintMoney(1, currency, 1).Request()); err != nil {
		return 0, err
	}
	return ledger.GetBalance(ctx, 1, currency)
}
