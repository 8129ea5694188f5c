package backup_test

import (
	"context"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/cockroachdb/pebble/v2/vfs"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
	"github.com/dovetailforge/meridian/internal/server/backup"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

const (
	accountCount = 30
	// The player and its location are apart from the accounts of the load.
	player, location = 100, 101
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// testCluster is a cluster of node processes, with a client.
type testCluster struct {
	*localcluster.Cluster
	t      *testing.T
	ctx    context.Context
	ledger *client.Client
}

func startCluster(t *testing.T, options localcluster.Options) *testCluster {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	t.Cleanup(cancel)
	c := &testCluster{Cluster: clustertest.Start(t, options), t: t, ctx: ctx}
	credentials, err := c.LoadCredentials("operator")
	requireNoError(t, err)
	c.ledger, err = client.Dial(ctx, client.Options{Credentials: credentials})
	requireNoError(t, err)
	t.Cleanup(c.ledger.Close)
	return c
}

func runCommand(t *testing.T, arguments ...string) (string, error) {
	output, err := exec.CommandContext(t.Context(), clustertest.GetBinary(t), arguments...).CombinedOutput()
	return string(output), err
}

// run returns the output of a subcommand on the cluster, which must succeed.
func (c *testCluster) run(arguments ...string) string {
	c.t.Helper()
	output, err := runCommand(c.t, append(arguments, "--cluster-dir", c.Directory(), "--address", strings.Join(c.Addresses(), ","))...)
	if err != nil {
		c.t.Fatalf("meridian %v: %v: %s", arguments, err, output)
	}
	return output
}

func assertCommandFails(t *testing.T, expected string, arguments ...string) {
	t.Helper()
	if output, err := runCommand(t, arguments...); err == nil || !strings.Contains(output, expected) {
		t.Fatalf("meridian %v returned %v with output %q, expected a failure with %q", arguments, err, output, expected)
	}
}

// action is an acknowledged action of the load.
type action struct {
	request                   *meridianv1.Request
	result                    *meridianv1.ActionResult
	sendTime, acknowledgeTime int64
}

// startLoad commits payments and orders that mostly cross shards, until the returned function is called.
func (c *testCluster) startLoad() (stop func() []action) {
	for account := uint64(1); account <= accountCount; account++ {
		_, err := c.ledger.Call(c.ctx, client.NewTransaction(client.Party{Account: account}, "fund").MintMoney(account, 1, 1<<40).Request())
		requireNoError(c.t, err)
	}
	loadContext, cancel := context.WithCancel(c.ctx)
	actions := make([][]action, 16)
	var writers sync.WaitGroup
	for index := range actions {
		writers.Go(func() {
			for loadContext.Err() == nil {
				account := 1 + rand.Uint64N(accountCount)
				request := client.NewTransaction(client.Party{Account: account}, "trade").Pay(account, 1+account%accountCount, 1, 5).
					MintItem(client.Stack{Type: 1, Quantity: 1}, client.Destination{Account: 1 + (account+7)%accountCount}).Request()
				if index%4 == 0 {
					request = client.NewPlaceOrder(client.Party{Account: account}, &meridianv1.PlaceOrder{Commodity: 1, Side: meridianv1.Side_SIDE_BUY, Price: 3, Quantity: 1})
				}
				sendTime := time.Now().UnixNano()
				if response, err := c.ledger.Call(c.ctx, request); err == nil {
					actions[index] = append(actions[index], action{request, response.Action, sendTime, time.Now().UnixNano()})
				}
				time.Sleep(2 * time.Millisecond)
			}
		})
	}
	stop = func() []action {
		cancel()
		writers.Wait()
		return slices.Concat(actions...)
	}
	c.t.Cleanup(func() { stop() })
	return stop
}

// assertCut checks that the cluster has the actions from before the cut of manifest and none from after it.
func (c *testCluster) assertCut(manifest *meridianv1.BackupManifest, actions []action) {
	if beforeCount, afterCount := c.compareWithCut(manifest, actions); beforeCount == 0 || afterCount == 0 {
		c.t.Fatalf("%d actions were before the cut and %d after it, expected some of each", beforeCount, afterCount)
	}
}

// compareWithCut is assertCut for actions that may all be on one side of the cut.
func (c *testCluster) compareWithCut(manifest *meridianv1.BackupManifest, actions []action) (beforeCount, afterCount int) {
	results := map[string]*meridianv1.ActionResult{}
	requireNoError(c.t, c.ledger.Feed(c.ctx, &meridianv1.FeedRequest{StopAtPresent: true}, func(batch *meridianv1.FeedBatch) error {
		for _, record := range batch.Records {
			results[string(record.RequestId)] = record.Result
		}
		return nil
	}))
	for _, sent := range actions {
		switch result := results[string(sent.request.GetAction().RequestId)]; {
		case sent.acknowledgeTime < manifest.CompleteTime:
			if beforeCount++; !result.EqualVT(sent.result) {
				c.t.Fatalf("an action from before the cut has result %v, expected %v", result, sent.result)
			}
		case sent.sendTime > manifest.EndTime:
			if afterCount++; result != nil {
				c.t.Fatalf("an action from after the cut has result %v", result)
			}
		}
	}
	return beforeCount, afterCount
}

func TestRestoreOfBackupUnderLoad(t *testing.T) {
	old := startCluster(t, localcluster.Options{ShardCount: 3})
	session, err := old.ledger.OpenSession(old.ctx, client.SessionOptions{Location: location, Timeout: time.Minute})
	requireNoError(t, err)
	lease, err := session.Checkout(old.ctx, player, &meridianv1.Checkout{})
	requireNoError(t, err)
	stopLoad := old.startLoad()
	old.run("split", "--shard", "1")
	directory, manifest := filepath.Join(t.TempDir(), "backup"), new(meridianv1.BackupManifest)
	requireNoError(t, protojson.Unmarshal([]byte(old.run("backup", directory, "--json")), manifest))
	// The backup must not have disturbed the leaders' checkpoints.
	old.run("audit")
	actions := stopLoad()

	restoreArguments := []string{directory, "--old-credentials", filepath.Join(t.TempDir(), "old.json")}
	oldCredentials, err := old.LoadCredentials("operator")
	requireNoError(t, err)
	requireNoError(t, oldCredentials.Save(restoreArguments[2]))
	assertCommandFails(t, "may still commit", "restore", directory, "--cluster-dir", t.TempDir())
	assertCommandFails(t, "is not sealed", append([]string{"restore", "--cluster-dir", t.TempDir()}, restoreArguments...)...)
	assertCommandFails(t, "expected other", "seal", "--cluster-id", "other", "--credentials", restoreArguments[2])
	old.run("seal", "--cluster-id", manifest.ClusterId)
	old.assertSealedAcrossRestart()

	restored := startCluster(t, localcluster.Options{NodeCount: 4, RestoreArguments: restoreArguments})
	requireNoError(t, old.Stop())
	loot := client.NewTransaction(client.NewParty(lease), "loot").MintMoney(player, 1, 1).Request()
	loot.GetAction().Session = session.ID()
	restored.assertCut(manifest, actions)
	if _, err := restored.ledger.Call(restored.ctx, loot); client.GetCode(err) != meridianv1.Code_CODE_STALE_LEASE {
		t.Fatalf("an action under a lease of the old cluster returned %v, expected CODE_STALE_LEASE", err)
	}
	if response, err := restored.ledger.Call(restored.ctx, actions[0].request); err != nil || !response.Action.EqualVT(actions[0].result) {
		t.Fatalf("the retry of a restored action returned %v and error %v, expected %v", response, err, actions[0].result)
	}
	assertCommandFails(t, "certificate", "audit", "--credentials", restoreArguments[2], "--address", restored.Addresses()[0])

	stopLoad = restored.startLoad()
	restored.run("split", "--shard", "4")
	restored.run("audit")
	stopLoad()
	requireNoError(t, os.RemoveAll(directory))
	restored.restartNodes()
	restored.run("audit")
}

func (c *testCluster) restartNodes() {
	for _, node := range c.Nodes() {
		requireNoError(c.t, node.Kill())
	}
	for _, node := range c.Nodes() {
		requireNoError(c.t, node.Restart())
	}
	_, err := c.WaitUntilHealthy(c.ctx)
	requireNoError(c.t, err)
}

func (c *testCluster) assertSealedAcrossRestart() {
	c.run("audit")
	c.restartNodes()
	before, err := c.ledger.GetBalance(c.ctx, 1, 1)
	requireNoError(c.t, err)
	ctx, cancel := context.WithTimeout(c.ctx, 500*time.Millisecond)
	defer cancel()
	_, refusal := c.ledger.Call(ctx, client.NewTransaction(client.Party{Account: 1}, "fund").MintMoney(1, 1, 1).Request())
	if after, err := c.ledger.GetBalance(c.ctx, 1, 1); refusal == nil || err != nil || after != before {
		c.t.Fatalf("a sealed cluster answered %v and changed a balance from %d to %d (error %v)", refusal, before, after, err)
	}
	if status, err := c.GetStatus(c.ctx); err != nil || !status.Sealed {
		c.t.Fatalf("a sealed cluster has status %v and error %v, expected sealed", status, err)
	}
}

func TestSealedBackupNeedsNoConfirmationAndIsVerified(t *testing.T) {
	old, directory := startCluster(t, localcluster.Options{ShardCount: 2}), t.TempDir()
	_, err := old.ledger.Call(old.ctx, client.NewTransaction(client.Party{Account: 1}, "fund").MintMoney(1, 1, 77).Request())
	requireNoError(t, err)
	status, err := old.GetStatus(old.ctx)
	requireNoError(t, err)
	if status.Sealed {
		t.Fatal("the status of a new cluster is sealed")
	}
	old.run("seal", "--cluster-id", status.ClusterId)
	old.run("backup", directory)
	assertCommandFails(t, "is not empty", "backup", directory, "--cluster-dir", old.Directory())
	requireNoError(t, old.Stop())

	restored := startCluster(t, localcluster.Options{RestoreArguments: []string{directory}})
	_, err = restored.ledger.Call(restored.ctx, client.NewTransaction(client.Party{Account: 1}, "fund").MintMoney(1, 1, 1).Request())
	requireNoError(t, err)
	if balance, err := restored.ledger.GetBalance(restored.ctx, 1, 1); err != nil || balance != 78 {
		t.Fatalf("the restored balance is %d with error %v, expected 78", balance, err)
	}

	opened, err := backup.Open(directory)
	requireNoError(t, err)
	source := opened.GetSource(false)
	requireNoError(t, os.WriteFile(filepath.Join(directory, "shard-1", opened.Manifest.Shards[0].Files[0].Path), []byte("damaged"), 0o600))
	assertCommandFails(t, "is damaged", "restore", directory, "--cluster-dir", t.TempDir())
	if err := backup.RestoreReplica(vfs.Default, source, 1, t.TempDir()); err == nil || !strings.Contains(err.Error(), "is damaged") {
		t.Fatalf("RestoreReplica of a damaged backup returned %v", err)
	}
	source.ManifestSha256[0] ^= 1
	if err := backup.RestoreReplica(vfs.Default, source, 2, t.TempDir()); err == nil || !strings.Contains(err.Error(), "another backup") {
		t.Fatalf("RestoreReplica of another backup returned %v", err)
	}
	assertCommandFails(t, "not a complete backup", "restore", t.TempDir(), "--old-cluster-dead")
}
