package backup_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
	"github.com/dovetailforge/meridian/internal/server/backup"
	"github.com/dovetailforge/meridian/internal/storage/archive"
	"github.com/dovetailforge/meridian/internal/storage/deferred"
	"github.com/dovetailforge/meridian/internal/storage/history"
)

const (
	historyAccount      = 7
	historyRecordBytes  = 4000
	smallSegmentsOption = "--history-segment-size=64KiB"
)

// addHistory commits recordCount large records of historyAccount with random request IDs, and returns the first.
func (c *testCluster) addHistory(recordCount int) (first action) {
	for index := range recordCount {
		metadata := make([]byte, historyRecordBytes)
		rand.Read(metadata)
		request := client.NewTransaction(client.Party{Account: historyAccount}, "fund").SetMetadata(metadata).MintMoney(historyAccount, 1, 1).Request()
		request.GetAction().RequestId = metadata[:16]
		response, err := c.ledger.Call(c.ctx, request)
		if requireNoError(c.t, err); index == 0 {
			first = action{request: request, result: response.Action, acknowledgeTime: time.Now().UnixNano()}
		}
	}
	return first
}

func (c *testCluster) assertRetry(sent action) {
	c.t.Helper()
	if response, err := c.ledger.Call(c.ctx, sent.request); err != nil || !response.Action.EqualVT(sent.result) {
		c.t.Fatalf("the retry of an old action returned %v and error %v, expected %v", response, err, sent.result)
	}
}

func (c *testCluster) assertHistoryLength(expectedCount int) {
	c.t.Helper()
	count := 0
	requireNoError(c.t, c.ledger.Feed(c.ctx, &meridianv1.FeedRequest{StopAtPresent: true}, func(batch *meridianv1.FeedBatch) error {
		for _, record := range batch.Records {
			if len(record.Metadata) == historyRecordBytes {
				count++
			}
		}
		return nil
	}))
	if count != expectedCount {
		c.t.Fatalf("the feed has %d large records, expected %d", count, expectedCount)
	}
}

// takeBase returns the bytes of the parts that a new base adds to location.
func (c *testCluster) takeBase(location string) (sizeBytes int64) {
	follower, baseCount, earlier := c.startFollower(location, "--base-interval=1s"), len(c.listObjects(location, "bases")), c.listObjects(location, "base-parts")
	c.waitForObjects(location, "bases", baseCount+1)
	follower.stop()
	for _, part := range c.listObjects(location, "base-parts") {
		if !slices.Contains(earlier, part) {
			sizeBytes += part.SizeBytes
		}
	}
	return sizeBytes
}

func TestBaseOfAnotherLeaderWritesNoHistoryAgain(t *testing.T) {
	const oldCount, newCount = 400, 10
	c, location := startCluster(t, localcluster.Options{ShardCount: 1, NodeArguments: []string{smallSegmentsOption}}), t.TempDir()
	c.addHistory(oldCount)
	firstBytes := c.takeBase(location)
	for _, change := range []struct {
		name  string
		apply func()
	}{
		{"a restart", c.restartNodes},
		{"a new leader", func() { requireNoError(t, c.findFirstLeader().Kill()) }},
		{"a split", func() { c.run("split", "--to", "2") }},
		{"a merge", func() { c.run("merge", "--to", "1") }},
	} {
		change.apply()
		c.addHistory(newCount)
		if sizeBytes := c.takeBase(location); sizeBytes > firstBytes/4 {
			t.Errorf("after %s, a base wrote %d bytes, expected at most a quarter of the first one's %d", change.name, sizeBytes, firstBytes)
		}
		c.restartNodes()
	}
	requireNoError(t, c.Stop())
	restoreLocation(t, location).assertHistoryLength(oldCount + 4*newCount)
}

// hideParts is changeParts with a deletion.
func hideParts(t *testing.T, replayed *backup.Backup, location string) (restoreParts func()) {
	return changeParts(t, replayed, location, func(store archive.Store, name string, _ []byte) error { return store.DeleteObject(name) })
}

// changeParts calls change for the parts of the deferred segments of replayed, but the first of each shard, which a node reads at its start.
func changeParts(t *testing.T, replayed *backup.Backup, location string, change func(store archive.Store, name string, content []byte) error) (restoreParts func()) {
	store, err := archive.OpenStore(t.Context(), location)
	requireNoError(t, err)
	contentsByName := map[string][]byte{}
	for _, shard := range replayed.Manifest.Shards {
		for _, file := range shard.Files {
			if file.DeferredLocation == "" || deferred.IsRun(file.Path) || strings.HasSuffix(file.Path, "0000000000.segment") {
				continue
			}
			encoded, err := os.ReadFile(filepath.Join(replayed.Directory, fmt.Sprint("shard-", shard.Cut.Shard), file.Path))
			path := filepath.Join(t.TempDir(), "expanded.segment")
			requireNoError(t, errors.Join(err, deferred.WritePlaceholder(path, encoded)))
			source, _, err := deferred.ReadPlaceholder(path)
			requireNoError(t, err)
			var content strings.Builder
			if part := source.Parts[0]; contentsByName[part.Name] == nil {
				requireNoError(t, errors.Join(store.ReadObject(part.Name, 0, part.SizeBytes, &content), change(store, part.Name, []byte(content.String()))))
				contentsByName[part.Name] = []byte(content.String())
			}
		}
	}
	if len(contentsByName) == 0 {
		t.Fatal("no segment is deferred")
	}
	return func() {
		for name, content := range contentsByName {
			requireNoError(t, store.PutObject(name, history.NewContentReader(content)))
		}
	}
}

func (c *testCluster) waitForDeferredHistory(isExpected bool) {
	_, err := c.WaitUntil(c.ctx, func(status *meridianv1.ClusterStatus) bool {
		return !slices.ContainsFunc(status.Nodes, func(node *meridianv1.NodeStatus) bool {
			return node.Usage == nil || node.Usage.DeferredHistoryBytes > 0 != isExpected
		})
	})
	requireNoError(c.t, err)
}

func TestRestoredClusterServesBeforeItHasOldHistory(t *testing.T) {
	checkDeferredHistory(t, t.TempDir())
}

func checkDeferredHistory(t *testing.T, location string) {
	const oldCount, newCount = 200, 20
	old := startCluster(t, localcluster.Options{ShardCount: 1, NodeArguments: []string{smallSegmentsOption}})
	first := old.addHistory(oldCount)
	// A split writes a run, so that the restored replicas need not index these records again.
	old.run("split", "--shard", "1")
	middle := old.addHistory(oldCount)
	old.run("split", "--to", "4")
	follower := old.startFollower(location)
	old.waitUntilRestorable(location)
	old.run("split", "--to", "5")
	old.addHistory(newCount)
	follower.stop()
	requireNoError(t, old.Stop())

	directory := filepath.Join(t.TempDir(), "replayed")
	output, err := runCommand(t, "restore", location, "--old-cluster-dead", "--cluster-dir", t.TempDir(), "--output", directory, "--download-history=1MiB")
	if err != nil || !strings.Contains(output, "must be able to read") {
		t.Fatalf("the restore returned %v: %s", err, output)
	}
	replayed, err := backup.Open(directory)
	requireNoError(t, err)
	assertCommandFails(t, "verify the continuous backup instead", "backup", "verify", directory)
	restoreParts := hideParts(t, replayed, location)
	restored := startCluster(t, localcluster.Options{RestoreArguments: []string{directory, "--old-cluster-dead"}, NodeArguments: []string{"--scrub-interval=100ms"}})
	restored.mintMoney(historyAccount, 1)
	restored.run("split", "--to", "6")
	restored.run("merge", "--to", "4")
	restored.run("audit")
	requireNoError(t, os.RemoveAll(directory))
	restored.restartNodes()
	restored.assertBalance(historyAccount, 2*oldCount+newCount+1)
	restored.assertRetry(first)
	restored.waitForDeferredHistory(true)
	if output := restored.run("status"); !strings.Contains(output, "keep that backup") {
		t.Errorf("the status has no warning of the deferred history: %s", output)
	}
	// The page ends in a segment whose part is hidden.
	ctx, cancel := context.WithTimeout(restored.ctx, 3*time.Second)
	defer cancel()
	before := &meridianv1.Position{Timestamp: middle.acknowledgeTime}
	page := &meridianv1.Request{Body: &meridianv1.Request_ListHistory{ListHistory: &meridianv1.ListHistory{Account: historyAccount, Before: before}}}
	if response, err := restored.ledger.Call(ctx, page); err == nil {
		t.Errorf("a page of the hidden history has %d records, expected an error", len(response.History.GetRecords()))
	}

	// No replica can send its files now, which stops neither the sender nor the receiver.
	rebuilt := restored.Nodes()[2]
	requireNoError(t, errors.Join(rebuilt.Kill(), rebuilt.Wipe(), rebuilt.Restart()))
	restored.waitUntil(func() error {
		for _, node := range restored.Nodes() {
			if log, _ := os.ReadFile(node.LogPath); regexp.MustCompile(`msg="[^"]*snapshot.*still being fetched`).Match(log) {
				return nil
			}
		}
		return errors.New("no snapshot has failed")
	})
	restored.mintMoney(historyAccount, 1)

	restoreParts()
	_, err = restored.WaitUntilHealthy(restored.ctx)
	requireNoError(t, err)
	restored.assertHistoryLength(2*oldCount + newCount)
	// This backup reads whatever is not fetched yet.
	laterBackup := restored.takeBackup()
	restored.waitForDeferredHistory(false)
	store, err := archive.OpenStore(t.Context(), location)
	for _, part := range restored.listObjects(location, "base-parts") {
		err = errors.Join(err, store.DeleteObject(part.Name))
	}
	requireNoError(t, err)
	restored.restartNodes()
	restored.assertHistoryLength(2*oldCount + newCount)
	for _, node := range restored.Nodes() {
		if log, err := os.ReadFile(node.LogPath); err != nil || strings.Contains(string(log), "corrupt") {
			t.Errorf("%s has taken a placeholder for damage, or its log has error %v", node.Name, err)
		}
	}
	requireNoError(t, restored.Stop())
	restoreCluster(t, laterBackup).assertHistoryLength(2*oldCount + newCount)
}

func TestBaseRefersToARedundantArchive(t *testing.T) {
	checkArchivedHistory(t, t.TempDir(), clustertest.CreateRedundantArchive(t))
}

func checkArchivedHistory(t *testing.T, location, archiveLocation string) {
	const recordCount = 400
	archiveOption := "--archive=" + archiveLocation
	nodeArguments := []string{smallSegmentsOption, archiveOption, "--archive-redundant", "--archive-local-size=1MiB"}
	old := startCluster(t, localcluster.Options{ShardCount: 1, NodeArguments: nodeArguments})
	first := old.addHistory(recordCount)
	old.waitUntil(func() error {
		// An audit makes the leader take a checkpoint, after which its sealed segments are due.
		old.run("audit")
		if paths := listReplicaFiles(t, old.findFirstLeader(), "history/*.segment"); strings.HasSuffix(paths[0], "0000.segment") {
			return fmt.Errorf("%s exists", paths[0])
		}
		return nil
	})
	if sizeBytes := old.takeBase(location); sizeBytes > 1<<19 {
		t.Errorf("the base wrote %d bytes, expected at most half of the local history", sizeBytes)
	}
	requireNoError(t, old.Stop())

	assertCommandFails(t, "give the nodes' --archive", "backup", "verify", location)
	assertCommandFails(t, "give the nodes' --archive", "restore", location, "--old-cluster-dead", "--cluster-dir", t.TempDir())
	store, err := archive.OpenStore(t.Context(), archiveLocation)
	requireNoError(t, err)
	segments, err := store.ListObjectsWithPrefix("0")
	requireNoError(t, err)
	segments = slices.DeleteFunc(segments, func(object archive.Object) bool { return !strings.HasSuffix(object.Name, ".segment") })
	// The replicas have deleted the first, and the base refers to the other.
	for _, segment := range []archive.Object{segments[0], segments[len(segments)-3]} {
		var content strings.Builder
		requireNoError(t, store.ReadObject(segment.Name, 0, segment.SizeBytes, &content))
		requireNoError(t, store.PutObject(segment.Name, history.NewContentReader(make([]byte, segment.SizeBytes))))
		assertCommandFails(t, segment.Name[:10], "backup", "verify", location, archiveOption, "--download-history=256KiB")
		requireNoError(t, store.PutObject(segment.Name, history.NewContentReader([]byte(content.String()))))
	}
	if output, err := runCommand(t, "backup", "verify", location, archiveOption); err != nil || !strings.Contains(output, "The backup restores") {
		t.Fatalf("the verification returned %v: %s", err, output)
	}
	restored := startCluster(t, localcluster.Options{
		RestoreArguments: []string{location, "--old-cluster-dead", archiveOption, "--download-history=256KiB"}, NodeArguments: nodeArguments,
	})
	restored.assertRetry(first)
	restored.assertHistoryLength(recordCount)
}

func TestBaseDoesNotDependOnAnArchiveThatIsNotRedundant(t *testing.T) {
	const recordCount = 100
	archiveDirectory, location := t.TempDir(), t.TempDir()
	old := startCluster(t, localcluster.Options{ShardCount: 1, NodeArguments: []string{smallSegmentsOption, "--archive=" + archiveDirectory}})
	old.addHistory(recordCount)
	old.run("audit")
	old.waitForObjects(archiveDirectory, "", 5)
	old.takeBase(location)
	requireNoError(t, errors.Join(old.Stop(), os.RemoveAll(archiveDirectory)))
	restoreLocation(t, location).assertHistoryLength(recordCount)
}
