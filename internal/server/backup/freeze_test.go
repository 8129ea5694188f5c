package backup_test

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
)

// A freeze takes a consensus round for each 78 books.
const frozenAccount, frozenBookCount = 7, 9000

func (c *testCluster) placeBidInEveryBook() {
	_, err := c.ledger.Call(c.ctx, client.NewTransaction(client.Party{Account: frozenAccount}, "fund").MintMoney(frozenAccount, 1, frozenBookCount).Request())
	requireNoError(c.t, err)
	var calls errgroup.Group
	calls.SetLimit(64)
	for commodity := uint32(1); commodity <= frozenBookCount; commodity++ {
		calls.Go(func() error {
			bid := &meridianv1.PlaceOrder{Commodity: commodity, Side: meridianv1.Side_SIDE_BUY, Price: 1, Quantity: 1}
			_, err := c.ledger.Call(c.ctx, client.NewPlaceOrder(client.Party{Account: frozenAccount}, bid))
			return err
		})
	}
	requireNoError(c.t, calls.Wait())
}

// describeFreeze returns the freeze's timestamp, or 0, and how many orders it has cancelled up to lastTime and after it.
func (c *testCluster) describeFreeze(lastTime int64) (freezeTime int64, beforeCount, afterCount int) {
	requireNoError(c.t, c.ledger.Feed(c.ctx, &meridianv1.FeedRequest{StopAtPresent: true}, func(batch *meridianv1.FeedBatch) error {
		for _, record := range batch.Records {
			if record.Kind == ".freeze" {
				freezeTime = record.Timestamp
			}
			for _, effect := range record.Effects {
				if effect.Type == meridianv1.EffectType_EFFECT_TYPE_ORDER_EXPIRED && record.Timestamp <= lastTime {
					beforeCount++
				} else if effect.Type == meridianv1.EffectType_EFFECT_TYPE_ORDER_EXPIRED {
					afterCount++
				}
			}
		}
		return nil
	}))
	return freezeTime, beforeCount, afterCount
}

func TestRestoreFinishesAFreeze(t *testing.T) {
	old, location := startCluster(t, localcluster.Options{ShardCount: 3, RoundTrip: 10 * time.Millisecond}), t.TempDir()
	old.placeBidInEveryBook()
	follower := old.startFollower(location)
	old.waitUntilRestorable(location)
	freeze := newFreeze()
	requireNoError(t, old.ledger.Submit(freeze, client.HandlerFunc(func(client.Result) {})))
	old.ledger.Flush()
	old.waitUntil(func() error {
		if view, err := old.ledger.ReadAccount(old.ctx, &meridianv1.AccountQuery{Account: frozenAccount, Status: true}); !view.GetStatus().GetFrozen() {
			return fmt.Errorf("the account is not frozen: %w", err)
		}
		return nil
	})
	directory := filepath.Join(t.TempDir(), "backup")
	old.run("backup", directory)
	expected := old.awaitFreeze(freeze)
	old.waitUntilRestorable(location)
	follower.stop()
	requireNoError(t, old.Stop())

	for _, arguments := range [][]string{{directory}, {location, formatUntil(expected.Timestamp + int64(200*time.Millisecond))}} {
		restoreTime := time.Now().UnixNano()
		restored := startCluster(t, localcluster.Options{RestoreArguments: append(arguments, "--old-cluster-dead")})
		// The freeze goes on without a retry.
		restored.waitUntil(func() error {
			if balance, err := restored.ledger.GetBalance(restored.ctx, frozenAccount, 1); balance != frozenBookCount {
				return fmt.Errorf("the balance is %d, expected all escrow, %d: %w", balance, frozenBookCount, err)
			}
			return nil
		})
		if actual := restored.awaitFreeze(freeze); actual.Timestamp != expected.Timestamp || !actual.Action.EqualVT(expected.Action) {
			t.Fatalf("%v: the freeze has response %v, expected %v", arguments, actual, expected)
		}
		freezeTime, beforeCount, afterCount := restored.describeFreeze(restoreTime)
		t.Logf("%v: %d orders were cancelled before the cut and %d after the restore", arguments, beforeCount, afterCount)
		if freezeTime != expected.Timestamp || afterCount == 0 || beforeCount+afterCount != frozenBookCount {
			t.Fatalf("the freeze is at %d, expected it at %d, to cancel %d orders, and some after the restore", freezeTime, expected.Timestamp, frozenBookCount)
		}
		restored.run("audit")
		requireNoError(t, restored.Stop())
	}
}

func newFreeze() *meridianv1.Request {
	freeze := client.NewAction(client.Party{Account: frozenAccount}, &meridianv1.Action{Body: &meridianv1.Action_FreezeAccount{FreezeAccount: &meridianv1.FreezeAccount{Frozen: true}}})
	freeze.GetAction().RequestId = client.NewRequestID()
	return freeze
}

func (c *testCluster) awaitFreeze(freeze *meridianv1.Request) (response *meridianv1.Response) {
	c.waitUntil(func() (err error) {
		response, err = c.ledger.Call(c.ctx, freeze)
		return err
	})
	return response
}
