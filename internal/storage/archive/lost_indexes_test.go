package archive

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
)

func TestClusterRebuildsIndexesWhoseObjectsAreAllLost(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	c, location := &agedCluster{t: t}, t.TempDir()
	requireNoError(t, os.WriteFile(filepath.Join(location, confirmationFileName), nil, 0o600))
	c.start(ctx, localcluster.Options{
		ShardCount: 1, NodeArguments: []string{"--archive=" + location, "--archive-redundant", "--archive-local-size=0", "--history-segment-size=16KiB"},
	})
	c.commitMints(ctx, 320)
	c.runAuditsUntil(ctx, func() bool {
		status, err := c.WaitUntilSettled(ctx)
		requireNoError(t, err)
		directory := c.FindNode(status, status.Shards[0].Leader).DataDirectory
		return countFiles(directory, "0000000001.run")+countFiles(directory, "0000000000.receipt") == 0
	})
	// A restart empties the caches.
	for _, node := range c.Nodes() {
		requireNoError(t, node.Kill())
	}
	paths, err := filepath.Glob(filepath.Join(location, "*.run"))
	requireNoError(t, err)
	for _, path := range paths {
		requireNoError(t, os.Remove(path))
	}
	for _, node := range c.Nodes() {
		requireNoError(t, node.Restart())
	}
	// The SDK repeats a call while an index is unavailable, until its timeout.
	list := &meridianv1.Request{Body: &meridianv1.Request_ListHistory{ListHistory: &meridianv1.ListHistory{Account: 1, Limit: 1000}}}
	for {
		response, err := c.ledger.Call(ctx, list)
		if err == nil && response.History.Next == nil {
			break
		} else if err != nil && ctx.Err() != nil {
			t.Fatalf("the indexes were not rebuilt: %v", err)
		}
	}
	c.checkAnswers(ctx)
}
