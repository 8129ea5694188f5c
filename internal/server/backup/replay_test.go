package backup_test

import (
	"crypto/rand"
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
	"github.com/dovetailforge/meridian/internal/server/backup"
)

// prepareReusedID opens a session of account, and returns a mint with the same request ID. The leader
// logs that mint. Without its logged lookup, its execution reads the session's record even if that is in the archive.
func (c *testCluster) prepareReusedID(account uint64) *meridianv1.Request {
	mint := client.NewTransaction(client.Party{Account: account}, "fund").MintMoney(account, 1, 1).Request()
	open := &meridianv1.OpenSession{Location: account, RequestId: make([]byte, 16)}
	rand.Read(open.RequestId)
	_, err := c.ledger.Call(c.ctx, &meridianv1.Request{Body: &meridianv1.Request_OpenSession{OpenSession: open}})
	requireNoError(c.t, err)
	mint.GetAction().RequestId = open.RequestId
	return mint
}

func TestReplayReadsOldResultsFromTheArchive(t *testing.T) {
	archiveArgument, location := "--archive="+clustertest.CreateRedundantArchive(t), t.TempDir()
	nodeArguments := []string{archiveArgument, "--archive-redundant", "--archive-local-size=0", "--history-segment-size=16KiB"}
	old := startCluster(t, localcluster.Options{ShardCount: 1, NodeArguments: nodeArguments})
	freeze, mint := newFreeze(), old.prepareReusedID(1)
	expected := old.awaitFreeze(freeze)
	const duplicateAccount = 7001
	archivedID, loggedID := client.NewRequestID(), client.NewRequestID()
	mintWithID := func(requestID []byte) {
		request := client.NewTransaction(client.Party{Account: duplicateAccount}, "fund").MintMoney(duplicateAccount, 1, 1).Request()
		request.GetAction().RequestId = requestID
		_, err := old.ledger.Call(old.ctx, request)
		requireNoError(t, err)
	}
	mintWithID(archivedID)
	for range 200 {
		_, err := old.ledger.Call(old.ctx, client.NewTransaction(client.Party{Account: 1}, "fund").SetMetadata(make([]byte, 800)).MintMoney(1, 1, 1).Request())
		requireNoError(t, err)
	}
	old.waitUntil(func() error {
		// An audit makes the leader take a checkpoint, after which its sealed segments are due.
		old.run("audit")
		status, err := old.GetStatus(old.ctx)
		requireNoError(t, err)
		if paths, _ := filepath.Glob(filepath.Join(old.FindNode(status, status.Shards[0].Leader).DataDirectory, "replicas/replicas/1-*/history/*0000.segment")); len(paths) > 0 {
			return fmt.Errorf("%s exists", paths)
		}
		return nil
	})
	follower := old.startFollower(location)
	old.waitUntilRestorable(location)
	old.awaitFreeze(freeze)
	_, err := old.ledger.Call(old.ctx, mint)
	requireNoError(t, err)
	mintWithID(loggedID)
	follower.stop()
	requireNoError(t, old.Stop())
	for _, requestID := range [][]byte{mint.GetAction().RequestId, loggedID} {
		requireNoError(t, backup.DiscardRequestLookup(old.ctx, location, requestID))
	}
	// The leader does not log the repeat of an archived mint, so the second mint becomes one in the increments.
	if count, err := backup.ReplaceRequestID(old.ctx, location, loggedID, archivedID); err != nil || count == 0 {
		t.Fatalf("replaced %d request IDs with error %v, expected at least 1", count, err)
	}

	assertCommandFails(t, "give the nodes' --archive", "restore", location, "--old-cluster-dead", "--cluster-dir", t.TempDir())
	assertRestorePrintsArchiveFlags(t, 2, location, archiveArgument)
	restored := startCluster(t, localcluster.Options{NodeArguments: nodeArguments, RestoreArguments: []string{location, "--old-cluster-dead", archiveArgument}})
	if actual := restored.awaitFreeze(freeze); !actual.Action.EqualVT(expected.Action) {
		t.Fatalf("the retry of an archived action returned %v, expected %v", actual, expected)
	}
	for index, expectedCode := range []meridianv1.Code{meridianv1.Code_CODE_OK, meridianv1.Code_CODE_INSUFFICIENT_FUNDS} {
		payment := client.NewTransaction(client.Party{Account: duplicateAccount}, "pay").Pay(duplicateAccount, 1, 1, 1).Request()
		if _, err := restored.ledger.Call(restored.ctx, payment); client.GetCode(err) != expectedCode {
			t.Fatalf("payment %d returned %v, expected %v after one mint and its duplicate", index, err, expectedCode)
		}
	}
	restored.run("audit")
	directory := filepath.Join(t.TempDir(), "backup")
	restored.run("backup", directory)
	assertRestorePrintsArchiveFlags(t, 2, directory)
}

// assertRestorePrintsArchiveFlags checks how many of the node commands that a restore prints have the archive's flags.
func assertRestorePrintsArchiveFlags(t *testing.T, expectedCount int, arguments ...string) {
	t.Helper()
	output, err := runCommand(t, append([]string{"restore", "--old-cluster-dead", "--cluster-dir", t.TempDir()}, arguments...)...)
	if count := strings.Count(output, " --archive ARCHIVE --archive-redundant\n"); err != nil || count != expectedCount {
		t.Errorf("%d commands have the archive's flags, expected %d, with error %v:\n%s", count, expectedCount, err, output)
	}
}

func TestFeedPositionsAfterARestoreToATime(t *testing.T) {
	old, location := startCluster(t, localcluster.Options{ShardCount: 3}), t.TempDir()
	follower := old.startFollower(location)
	old.waitUntilRestorable(location)
	// The other shards stay idle.
	kept := old.mintItem()
	time.Sleep(time.Second)
	untilTime := old.waitUntilRestorable(location)
	lost := old.mintItem()
	follower.stop()
	requireNoError(t, old.Stop())
	assertRestorePrintsArchiveFlags(t, 0, location)

	restored, _ := restoreContinuous(t, location, "--old-cluster-dead", formatUntil(untilTime))
	resumeAfter := func(response *meridianv1.Response) error {
		position := &meridianv1.Position{Timestamp: response.Timestamp, TransactionId: response.Action.TransactionId}
		return restored.ledger.Feed(restored.ctx, &meridianv1.FeedRequest{After: position, StopAtPresent: true}, func(*meridianv1.FeedBatch) error { return nil })
	}
	requireNoError(t, resumeAfter(kept))
	if err := resumeAfter(lost); err == nil || !strings.Contains(err.Error(), refusedPositionMessage) {
		t.Fatalf("a position after the cut returned %v, expected %q", err, refusedPositionMessage)
	}
}

func TestBackupThatRefersToAnArchivedIndexNeedsTheArchive(t *testing.T) {
	archiveDirectory := clustertest.CreateRedundantArchive(t)
	nodeArguments := []string{"--archive=" + archiveDirectory, "--archive-redundant", "--archive-local-size=3MiB", smallSegmentsOption}
	old := startCluster(t, localcluster.Options{ShardCount: 1, NodeArguments: nodeArguments})
	old.addHistory(400)
	// A split writes a run.
	old.run("split", "--to", "2")
	var directory string
	old.waitUntil(func() error {
		directory = filepath.Join(t.TempDir(), "backup")
		old.run("backup", directory)
		if output, err := runCommand(t, "backup", "verify", directory, "--archive", t.TempDir()); err == nil || !strings.Contains(output, ".run") {
			return fmt.Errorf("the backup refers to no archived index: %s", output)
		}
		return nil
	})
	if paths, _ := filepath.Glob(filepath.Join(directory, "shard-*/history/0000000000.segment")); len(paths) != 2 {
		t.Fatalf("the backup has the first segments %v, expected one for each shard", paths)
	}
	assertRestorePrintsArchiveFlags(t, 2, directory)
	assertCommandFails(t, "give the nodes' --archive", "backup", "verify", directory)
}
