package backup_test

import (
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
)

const refusedPositionMessage = "beyond the cut"

func restoreCluster(t *testing.T, directory string) *testCluster {
	return startCluster(t, localcluster.Options{RestoreArguments: []string{directory, "--old-cluster-dead"}})
}

func (c *testCluster) takeBackup() (directory string) {
	directory = c.t.TempDir()
	c.run("backup", directory)
	return directory
}

func (c *testCluster) mintItem() *meridianv1.Response {
	mint := client.NewTransaction(client.Party{Account: 1}, "mint").MintMoney(1, 1, 10).MintItem(client.Stack{Type: 1, Quantity: 1}, client.Destination{Account: 1})
	response, err := c.ledger.Call(c.ctx, mint.Request())
	requireNoError(c.t, err)
	return response
}

// assignIdentifiers makes the cluster assign one identifier of each kind. It checks that each is above the one in highest,
// and replaces that.
func (c *testCluster) assignIdentifiers(highest map[string]uint64) {
	c.t.Helper()
	minted := c.mintItem().Action
	order, err := c.ledger.Call(c.ctx, client.NewPlaceOrder(client.Party{Account: 1}, &meridianv1.PlaceOrder{Commodity: 1, Side: meridianv1.Side_SIDE_BUY, Price: 1, Quantity: 1}))
	requireNoError(c.t, err)
	session, err := c.ledger.OpenSession(c.ctx, client.SessionOptions{Location: location, Timeout: time.Minute})
	requireNoError(c.t, err)
	lease, err := session.Checkout(c.ctx, player, &meridianv1.Checkout{})
	requireNoError(c.t, err)
	assigned := map[string]uint64{
		"transaction ID": minted.TransactionId, "item ID": minted.CreatedItemIds[0], "order ID": order.Action.Order.OrderId,
		"incarnation": session.ID().Incarnation, "epoch": lease.Epoch,
	}
	for kind, value := range assigned {
		if value <= highest[kind] {
			c.t.Errorf("the new %s is %d, expected one above %d", kind, value, highest[kind])
		}
	}
	maps.Copy(highest, assigned)
}

func TestRestoredClustersReuseNoIdentifier(t *testing.T) {
	original, highest := startCluster(t, localcluster.Options{ShardCount: 1}), map[string]uint64{}
	original.assignIdentifiers(highest)
	firstBackup := original.takeBackup()
	original.assignIdentifiers(highest)
	requireNoError(t, original.Stop())

	first := restoreCluster(t, firstBackup)
	secondBackup := first.takeBackup()
	// The counters are unused so far, so only the checkpoint can give the new processes their floor.
	first.restartNodes()
	first.assignIdentifiers(highest)
	requireNoError(t, first.Stop())

	for _, directory := range []string{secondBackup, firstBackup} {
		restored, lostSession := restoreCluster(t, directory), &meridianv1.Session{Location: location, Incarnation: highest["incarnation"]}
		restored.run("split", "--shard", "1")
		restored.assignIdentifiers(highest)
		checkout := client.NewCheckout(player+2, &meridianv1.Checkout{})
		checkout.GetAction().Session = lostSession
		if _, err := restored.ledger.Call(restored.ctx, checkout); client.GetCode(err) != meridianv1.Code_CODE_SESSION_REVOKED {
			t.Errorf("a checkout by a session that was opened after the cut returned %v, expected CODE_SESSION_REVOKED", err)
		}
		restored.run("audit")
		requireNoError(t, restored.Stop())
	}
}

// readFeed returns the positions of the records after the position after, and that of the last batch.
func (c *testCluster) readFeed(after *meridianv1.Position) (records []*meridianv1.Position, end *meridianv1.Position, err error) {
	err = c.ledger.Feed(c.ctx, &meridianv1.FeedRequest{After: after, StopAtPresent: true}, func(batch *meridianv1.FeedBatch) error {
		for _, record := range batch.Records {
			records = append(records, &meridianv1.Position{Timestamp: record.Timestamp, TransactionId: record.TransactionId, RestoreId: record.RestoreId})
		}
		end = batch.Position
		return nil
	})
	return records, end, err
}

// commitAndListPositions commits a transaction, and returns each form of position that a consumer may hold afterwards.
func (c *testCluster) commitAndListPositions() []*meridianv1.Position {
	c.mintItem()
	records, end, err := c.readFeed(nil)
	requireNoError(c.t, err)
	return []*meridianv1.Position{
		records[len(records)-1], end, {Timestamp: end.Timestamp, TransactionId: end.TransactionId},
		{Timestamp: end.Timestamp, TransactionId: math.MaxUint64}, {Timestamp: end.Timestamp},
	}
}

func (c *testCluster) assertPositions(valid, refused []*meridianv1.Position) {
	c.t.Helper()
	for _, position := range valid {
		if _, _, err := c.readFeed(position); err != nil {
			c.t.Errorf("position %v is refused: %v", position, err)
		}
	}
	for _, position := range refused {
		if _, _, err := c.readFeed(position); client.GetCode(err) != meridianv1.Code_CODE_INVALID_ARGUMENT || !strings.Contains(err.Error(), refusedPositionMessage) {
			c.t.Errorf("position %v returned %v, expected a refusal", position, err)
		}
	}
}

func TestFeedRefusesPositionsBeyondRestoredCut(t *testing.T) {
	original := startCluster(t, localcluster.Options{ShardCount: 3})
	keptExport, lostExport := filepath.Join(t.TempDir(), "kept.jsonl"), filepath.Join(t.TempDir(), "lost.jsonl")
	// No feed advances the clocks of the two idle shards between this transaction and the backup.
	kept, last := original.commitAndListPositions(), original.mintItem()
	kept = append(kept, &meridianv1.Position{Timestamp: last.Timestamp, TransactionId: last.Action.TransactionId})
	firstBackup := original.takeBackup()
	original.run("export", "--output", keptExport)
	lost := original.commitAndListPositions()
	original.run("export", "--output", lostExport)

	first := restoreCluster(t, firstBackup)
	keptAfterFirst := first.commitAndListPositions()
	// An old cluster that still runs reaches timestamps of the restored one.
	lost = append(lost, original.commitAndListPositions()[:3]...)
	requireNoError(t, original.Stop())
	first.assertPositions(slices.Concat(kept, keptAfterFirst), lost)
	assertCommandFails(t, refusedPositionMessage, "export", "--resume", "--output", lostExport,
		"--cluster-dir", first.Directory(), "--address", first.Addresses()[0])
	first.run("export", "--resume", "--output", keptExport)
	if content, err := os.ReadFile(keptExport); err != nil || strings.Count(string(content), "\n") != 3 {
		t.Errorf("the resumed export is %s with error %v, expected 3 records", content, err)
	}
	// Unlike a position, a start time may lie between the cut and the restore.
	sinceExport := filepath.Join(t.TempDir(), "since.jsonl")
	first.run("export", "--output", sinceExport, "--since", strconv.FormatInt(lost[0].Timestamp, 10))
	if content, err := os.ReadFile(sinceExport); err != nil || strings.Count(string(content), "\n") != 1 {
		t.Errorf("the export since the lost transaction is %s with error %v, expected 1 record", content, err)
	}
	secondBackup := first.takeBackup()
	lostAfterFirst := first.commitAndListPositions()
	requireNoError(t, first.Stop())

	second := restoreCluster(t, secondBackup)
	second.assertPositions(slices.Concat(kept, keptAfterFirst), slices.Concat(lost, lostAfterFirst))
	requireNoError(t, second.Stop())
	restoreCluster(t, firstBackup).assertPositions(kept, slices.Concat(lost, keptAfterFirst, lostAfterFirst))
}

// Under load the shards cut at different timestamps, so the backup has transactions that follow some that it lacks.
func TestResumedFeedAtLoadedCutHasNoGap(t *testing.T) {
	original := startCluster(t, localcluster.Options{ShardCount: 3})
	stopLoad := original.startLoad()
	directory := original.takeBackup()
	stopLoad()
	oldRecords, _, err := original.readFeed(nil)
	requireNoError(t, err)
	requireNoError(t, original.Stop())

	restored := restoreCluster(t, directory)
	records, _, err := restored.readFeed(nil)
	requireNoError(t, err)
	commonCount := 0
	for commonCount < min(len(records), len(oldRecords)) && records[commonCount].TransactionId == oldRecords[commonCount].TransactionId &&
		records[commonCount].Timestamp == oldRecords[commonCount].Timestamp {
		commonCount++
	}
	const sampleCount = 40
	restored.assertPositions(append(oldRecords[:1:1], records[max(0, len(records)-sampleCount):]...),
		oldRecords[commonCount:min(len(oldRecords), commonCount+sampleCount)])
}

func TestPositionsInBackupOfFirstReleaseStayValid(t *testing.T) {
	restored := restoreCluster(t, storedBackupDirectory)
	records, _, err := restored.readFeed(nil)
	requireNoError(t, err)
	stored := slices.DeleteFunc(records, func(position *meridianv1.Position) bool { return position.TransactionId > math.MaxUint32 })
	last := stored[len(stored)-1]
	restored.assertPositions([]*meridianv1.Position{{Timestamp: stored[0].Timestamp, TransactionId: stored[0].TransactionId}, last},
		[]*meridianv1.Position{{Timestamp: last.Timestamp + 1, TransactionId: last.TransactionId + 1<<16}})
}

func TestFeedRefusesPositionsOfAnUnrelatedCluster(t *testing.T) {
	unrelated := startCluster(t, localcluster.Options{ShardCount: 1})
	positions := unrelated.commitAndListPositions()
	requireNoError(t, unrelated.Stop())
	refused, times := positions[:3], positions[3:]

	cluster := startCluster(t, localcluster.Options{ShardCount: 1})
	own := cluster.commitAndListPositions()
	secondRelease := &meridianv1.Position{Timestamp: own[1].Timestamp, TransactionId: math.MaxUint64 - 1}
	valid := slices.Concat(own, times, []*meridianv1.Position{secondRelease})
	cluster.assertPositions(valid, refused)
	cluster.assertPositions([]*meridianv1.Position{{Timestamp: own[0].Timestamp, TransactionId: own[0].TransactionId - 1}}, nil)
	for range 2 {
		directory := cluster.takeBackup()
		requireNoError(t, cluster.Stop())
		cluster = restoreCluster(t, directory)
		cluster.assertPositions(valid, refused)
	}
}
