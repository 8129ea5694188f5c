package backup_test

import (
	"context"
	"errors"
	"path/filepath"
	"strings"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/server/backup"
	"github.com/dovetailforge/meridian/internal/storage/archive"
	"github.com/dovetailforge/meridian/internal/storage/history"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
)

func TestKnownIssueDamageWarningOutlastsARepairedDeferredSegment(t *testing.T) {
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
	restored.waitUntil(func() error {
		ctx, cancel := context.WithTimeout(restored.ctx, time.Second)
		defer cancel()
		readError := restored.ledger.Feed(ctx, &meridianv1.FeedRequest{StopAtPresent: true}, func(*meridianv1.FeedBatch) error { return nil })
		if strings.Count(restored.run("status"), "shard 1 "+warning) < len(restored.Nodes()) {
			return errors.Join(errors.New("not every node has found the damage"), readError)
		}
		return nil
	})

	restoreParts()
	restored.waitForDeferredHistory(false)
	restored.assertHistoryLength(recordCount)
	var violation error
	if output := restored.run("status"); strings.Contains(output, warning) {
		violation = errors.New("the status reports damage after every file was fetched: " + output)
	}
	knownissue.ExpectFailure(t, violation)

	restored.restartNodes()
	if output := restored.run("status"); strings.Contains(output, warning) {
		t.Errorf("the status reports damage after a restart: %s", output)
	}
}
