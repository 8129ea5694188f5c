package backup_test

import (
	"bytes"
	"flag"
	"os"
	"testing"

	pb "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
)

const storedBackupDirectory = "testdata/version1"

var shouldWriteBackup = flag.Bool("write-backup", false, "replace "+storedBackupDirectory+" with a backup by this build")

// newStoredRequests returns the actions of the stored backup, with their request IDs.
func newStoredRequests() []*pb.Request {
	payer, bidder := client.Party{Account: 1}, client.Party{Account: 2}
	ship := client.Stack{Type: 587, Quantity: 1, Attributes: []byte("Rifter")}
	requests := []*pb.Request{
		client.NewTransaction(payer, "fund").MintMoney(1, 1, 1000).MintItem(ship, client.Destination{Account: 1}).Request(),
		client.NewTransaction(payer, "payment").Pay(1, 2, 1, 300).Pay(1, 3, 1, 200).Request(),
		client.NewPlaceOrder(bidder, &pb.PlaceOrder{Commodity: 34, Side: pb.Side_SIDE_BUY, Price: 10, Quantity: 5}),
	}
	for index, request := range requests {
		request.GetAction().RequestId = bytes.Repeat([]byte{byte(index + 1)}, 16)
	}
	return requests
}

func (c *testCluster) commitStoredRequests() {
	for _, request := range newStoredRequests() {
		_, err := c.ledger.Call(c.ctx, request)
		requireNoError(c.t, err)
	}
}

// The stored backup has the formats of the manifest, the shard state, the rows and the history. A change that
// makes this test fail also makes users' backups and data directories unreadable.
func TestBackupOfFormatVersion1IsRestored(t *testing.T) {
	if *shouldWriteBackup {
		old := startCluster(t, localcluster.Options{ShardCount: 2})
		old.commitStoredRequests()
		requireNoError(t, os.RemoveAll(storedBackupDirectory))
		old.run("backup", storedBackupDirectory)
	}
	c := startCluster(t, localcluster.Options{RestoreArguments: []string{storedBackupDirectory, "--old-cluster-dead"}})
	assertPayerRestored := func() {
		view, err := c.ledger.ReadAccount(c.ctx, &pb.AccountQuery{Account: 1, Wallets: true, ItemLimit: 10})
		requireNoError(t, err)
		if len(view.Wallets) != 1 || view.Wallets[0].Balance != 500 || len(view.Items) != 1 || string(view.Items[0].Attributes) != "Rifter" {
			t.Fatalf("account %v, expected a balance of 500 and one item with attributes", view)
		}
	}
	assertPayerRestored()
	// The history has the request IDs, so a repeat changes nothing.
	c.commitStoredRequests()
	assertPayerRestored()
	c.run("audit")
}
