package backup_test

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/server/backup"
	"github.com/dovetailforge/meridian/internal/storage/archive"
	"github.com/dovetailforge/meridian/internal/storage/history"
)

func TestDamagedDeferredSegmentIsNoDamageOfAReplica(t *testing.T) {
	const recordCount, damageOffset, warning = 400, 5000, "has a damaged file"
	old, location := startCluster(t, localcluster.Options{ShardCount: 1, NodeArguments: []string{smallSegmentsOption}}), t.TempDir()
	old.addHistory(recordCount)
	// A split writes a run, without which no segment is deferred.
	old.run("split", "--shard", "1")
	old.takeBase(location)
	requireNoError(t, old.Stop())
	directory := filepath.Join(t.TempDir(), "replayed")
	if output, err := runCommand(t, "restore", location, "--old-cluster-dead", "--cluster-dir", t.TempDir(), "--output", directory, "--download-history=1MiB"); err != nil {
		t.Fatalf("the restore returned %v: %s", err, output)
	}
	replayed, err := backup.Open(directory)
	requireNoError(t, err)
	// The parts are hidden at first, since the start waits for a healthy cluster.
	var damageSteps []func() error
	restoreParts := changeParts(t, replayed, location, func(store archive.Store, name string, content []byte) error {
		content[damageOffset] ^= 1
		damageSteps = append(damageSteps, func() error { return store.PutObject(name, history.NewContentReader(content)) })
		return store.DeleteObject(name)
	})
	restored := restoreCluster(t, directory)
	for _, damagePart := range damageSteps {
		requireNoError(t, damagePart())
	}
	assertNoDamage := func() {
		t.Helper()
		if output := restored.run("status"); strings.Contains(output, warning) {
			t.Fatalf("the status reports damage of a replica: %s", output)
		}
	}
	// The SDK repeats a query of a damaged page until ctx ends.
	ctx, cancel := context.WithTimeout(restored.ctx, 5*time.Second)
	defer cancel()
	if err := restored.ledger.Feed(ctx, &meridianv1.FeedRequest{StopAtPresent: true}, func(*meridianv1.FeedBatch) error { return nil }); err == nil {
		t.Fatal("the feed has read the damaged history, expected an error")
	}
	assertNoDamage()
	rebuilt := restored.Nodes()[2]
	requireNoError(t, errors.Join(rebuilt.Kill(), rebuilt.Wipe(), rebuilt.Restart()))
	restored.waitUntil(func() error {
		for _, node := range restored.Nodes() {
			if log, _ := os.ReadFile(node.LogPath); regexp.MustCompile(`msg="cancelled a snapshot.*checksum mismatch`).Match(log) {
				return nil
			}
		}
		return errors.New("no export has read a damaged page")
	})
	assertNoDamage()

	restoreParts()
	_, err = restored.WaitUntilHealthy(restored.ctx)
	requireNoError(t, err)
	restored.waitForDeferredHistory(false)
	restored.assertHistoryLength(recordCount)
	assertNoDamage()
}

func TestReplayTakesAnEarlierBaseIfItReadsADamagedDeferredFile(t *testing.T) {
	const recordCount = 400
	old, location := startCluster(t, localcluster.Options{ShardCount: 1, NodeArguments: []string{smallSegmentsOption}}), t.TempDir()
	follower := old.startFollower(location)
	old.waitUntilRestorable(location)
	repeated := old.addHistory(recordCount).request.GetAction()
	// A split writes a run, without which no segment is deferred.
	old.run("split", "--shard", "1")
	follower.stop()
	old.takeBase(location)
	follower = old.startFollower(location)
	old.waitUntilRestorable(location)
	loggedID := old.addHistory(1).request.GetAction().RequestId
	follower.stop()
	requireNoError(t, errors.Join(old.Stop(), backup.DiscardRequestLookup(old.ctx, location, loggedID)))
	// The last action becomes a repeat of the first, whose record the replay then reads.
	_, err := backup.ReplaceRequestID(old.ctx, location, loggedID, repeated.RequestId)
	requireNoError(t, err)
	for _, part := range old.listObjects(location, "base-parts") {
		content, err := os.ReadFile(filepath.Join(location, part.Name))
		if index := bytes.Index(content, repeated.GetTransaction().Metadata[:24]); index >= 0 {
			content[index] ^= 1
			err = os.WriteFile(filepath.Join(location, part.Name), content, 0o600)
		}
		requireNoError(t, err)
	}
	directory := filepath.Join(t.TempDir(), "replayed")
	output, err := runCommand(t, "restore", location, "--old-cluster-dead", "--cluster-dir", t.TempDir(), "--output", directory, "--download-history=64KiB")
	if err != nil || !strings.Contains(output, "could not read old history") || !strings.Contains(output, "skipped a base") {
		t.Fatalf("the restore returned %v, expected warnings of the read and of a skipped base: %s", err, output)
	}
	restoreCluster(t, directory).assertBalance(historyAccount, recordCount)
}
