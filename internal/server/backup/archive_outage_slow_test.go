//go:build slow

package backup_test

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/server/backup"
)

func TestRestoreRepeatsFailedReadsOfTheArchive(t *testing.T) {
	// More shards read at once than one history.Archive admits.
	const shardCount, outageDuration = 10, 5 * time.Second
	archiveDirectory, location := clustertest.CreateRedundantArchive(t), t.TempDir()
	nodeArguments := []string{"--archive=" + archiveDirectory, "--archive-redundant", "--archive-local-size=0", "--history-segment-size=16KiB"}
	old := startCluster(t, localcluster.Options{ShardCount: shardCount, NodeArguments: nodeArguments})
	mints := map[command.ShardID]*meridianv1.Request{}
	for account, slotMap := uint64(1), command.NewSlotMap(shardCount); len(mints) < shardCount; account++ {
		shard := slotMap.FindShard(command.AccountSlot(account))
		if mints[shard] != nil {
			continue
		}
		mints[shard] = old.prepareReusedID(account)
		for range 40 {
			metadata := make([]byte, 4000)
			rand.Read(metadata)
			_, err := old.ledger.Call(old.ctx, client.NewTransaction(client.Party{Account: account}, "fund").SetMetadata(metadata).MintMoney(account, 1, 1).Request())
			requireNoError(t, err)
		}
	}
	old.waitUntil(func() error {
		// An audit makes the leaders take a checkpoint, after which their sealed segments are due.
		old.run("audit")
		status, err := old.WaitUntilSettled(old.ctx)
		requireNoError(t, err)
		for _, shard := range status.Shards {
			pattern := fmt.Sprintf("replicas/replicas/%d-*/history/*0000.segment", shard.Id)
			if paths, _ := filepath.Glob(filepath.Join(old.FindNode(status, shard.Leader).DataDirectory, pattern)); len(paths) > 0 {
				return fmt.Errorf("%s exists", paths)
			}
		}
		return nil
	})
	follower := old.startFollower(location)
	old.waitUntilRestorable(location)
	// The mints are then in one increment.
	follower.stop()
	for _, mint := range mints {
		_, err := old.ledger.Call(old.ctx, mint)
		requireNoError(t, err)
	}
	follower = old.startFollower(location)
	old.waitUntilRestorable(location)
	follower.stop()
	requireNoError(t, old.Stop())
	for _, mint := range mints {
		requireNoError(t, backup.DiscardRequestLookup(old.ctx, location, mint.GetAction().RequestId))
	}

	var failureCount atomic.Int64
	getOutageStartTime := sync.OnceValue(time.Now)
	bucket := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if time.Since(getOutageStartTime()) < outageDuration {
			failureCount.Add(1)
			response.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		http.StripPrefix("/archive", http.FileServer(http.Dir(archiveDirectory))).ServeHTTP(response, request)
	}))
	defer bucket.Close()
	t.Setenv("AWS_REGION", "us-east-1")
	t.Setenv("GOMAXPROCS", fmt.Sprint(shardCount))
	if output, err := runCommand(t, "restore", location, "--archive", bucket.URL+"/archive", "--old-cluster-dead", "--cluster-dir", t.TempDir()); err != nil {
		t.Fatalf("the restore failed during an outage of %v: %v: %s", outageDuration, err, output)
	}
	if failureCount.Load() == 0 {
		t.Fatal("the restore read no object of the archive")
	}
}
