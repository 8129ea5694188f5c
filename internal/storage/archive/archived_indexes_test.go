package archive

import (
	"context"
	"crypto/rand"
	"path/filepath"
	"slices"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
)

const agedAccountCount = 8

// agedCluster is a real cluster with a redundant archive, and the mints that it has acknowledged.
type agedCluster struct {
	*localcluster.Cluster
	t        *testing.T
	ledger   *client.Client
	requests []*meridianv1.Request
	results  []*meridianv1.ActionResult
	// hasOnlyOrderedIDs keeps commitMints independent of the archive.
	hasOnlyOrderedIDs bool
}

func (c *agedCluster) start(ctx context.Context, options localcluster.Options) {
	c.Cluster = clustertest.Start(c.t, options)
	credentials, err := c.LoadCredentials("operator")
	requireNoError(c.t, err)
	c.ledger, err = client.Dial(ctx, client.Options{Credentials: credentials})
	requireNoError(c.t, err)
	c.t.Cleanup(c.ledger.Close)
}

// commitMints gives every second mint a random request ID.
func (c *agedCluster) commitMints(ctx context.Context, count int) {
	for range count {
		account, metadata := uint64(1+len(c.requests)/2%agedAccountCount), make([]byte, 800)
		rand.Read(metadata)
		request := client.NewTransaction(client.Party{Account: account}, "loot").SetMetadata(metadata).
			MintItem(client.Stack{Type: 1, Quantity: 1}, client.Destination{Account: account}).Request()
		if len(c.requests)%2 == 0 && !c.hasOnlyOrderedIDs {
			request.GetAction().RequestId = metadata[:16]
		}
		response, err := c.ledger.Call(ctx, request)
		requireNoError(c.t, err)
		c.requests, c.results = append(c.requests, request), append(c.results, response.Action)
	}
}

// checkAnswers checks repeats, provenances, an account's history, the feed and the audit.
func (c *agedCluster) checkAnswers(ctx context.Context) {
	for index, request := range c.requests[:4*agedAccountCount] {
		expected := c.results[index]
		if repeated, err := c.ledger.Call(ctx, request); err != nil || !repeated.Action.EqualVT(expected) {
			c.t.Fatalf("the repeat of request %d returned %v and error %v, expected %v", index, repeated, err, expected)
		}
		traced, err := c.ledger.Call(ctx, &meridianv1.Request{Body: &meridianv1.Request_GetProvenance{GetProvenance: &meridianv1.GetProvenance{ItemId: expected.CreatedItemIds[0]}}})
		if records := traced.GetHistory().GetRecords(); err != nil || len(records) != 1 || records[0].TransactionId != expected.TransactionId {
			c.t.Fatalf("the provenance of the item of request %d is %v with error %v, expected its mint", index, traced, err)
		}
	}
	listedCount, list := 0, &meridianv1.ListHistory{Account: 1, Limit: 7}
	for hasNext := true; hasNext; hasNext = list.Before != nil {
		response, err := c.ledger.Call(ctx, &meridianv1.Request{Body: &meridianv1.Request_ListHistory{ListHistory: list}})
		requireNoError(c.t, err)
		listedCount, list.Before = listedCount+len(response.History.Records), response.History.Next
	}
	if expectedCount := len(c.requests) / agedAccountCount; listedCount != expectedCount {
		c.t.Errorf("account 1 has %d records, expected %d", listedCount, expectedCount)
	}
	var fed []*meridianv1.ActionResult
	requireNoError(c.t, c.ledger.Feed(ctx, &meridianv1.FeedRequest{StopAtPresent: true}, func(batch *meridianv1.FeedBatch) error {
		for _, record := range batch.Records {
			fed = append(fed, record.Result)
		}
		return nil
	}))
	if !slices.EqualFunc(fed, c.results, (*meridianv1.ActionResult).EqualVT) {
		c.t.Errorf("the feed has %d results that differ from the %d acknowledged ones", len(fed), len(c.results))
	}
	requireNoError(c.t, c.RunCommand(ctx, "audit"))
}

// checkArchivedIndexes checks that a history whose oldest runs and receipts are deleted answers after a split and a restore.
func checkArchivedIndexes(t *testing.T, location string) {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	c, nodeArguments := &agedCluster{t: t}, []string{"--archive=" + location, "--archive-redundant", "--archive-local-size=0", "--history-segment-size=16KiB"}
	c.start(ctx, localcluster.Options{ShardCount: 1, NodeArguments: nodeArguments})
	c.commitMints(ctx, 320)
	for hasOldFiles := true; hasOldFiles; time.Sleep(200 * time.Millisecond) {
		// An audit makes the leader take a checkpoint, for which each deletion waits.
		requireNoError(t, c.RunCommand(ctx, "audit"))
		status, err := c.WaitUntilSettled(ctx)
		requireNoError(t, err)
		directory := c.FindNode(status, status.Shards[0].Leader).DataDirectory
		hasOldFiles = countFiles(directory, "0000000001.run")+countFiles(directory, "0000000000.receipt") > 0
	}
	requireNoError(t, c.RunCommand(ctx, "split", "--to", "2"))
	c.commitMints(ctx, 2*agedAccountCount)
	c.checkAnswers(ctx)

	directory := filepath.Join(t.TempDir(), "backup")
	requireNoError(t, c.RunCommand(ctx, "backup", directory))
	requireNoError(t, c.Stop())
	c.start(ctx, localcluster.Options{NodeArguments: nodeArguments, RestoreArguments: []string{directory, "--old-cluster-dead"}})
	c.checkAnswers(ctx)
}
