package shard

import (
	"bytes"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// collectNotifications returns the list to which all shards append from now on.
func (c *testCluster) collectNotifications() *[]Notification {
	var collected []Notification
	for _, s := range c.shards {
		s.notifier.notify = func(added Notification) {
			added.Body = bytes.Clone(added.Body)
			collected = append(collected, added)
		}
	}
	return &collected
}

func TestSessionEndIsNotNotifiedWhileAShardCommitsUnderIt(t *testing.T) {
	i := newTestInstance(t)
	notifications := i.collectNotifications()
	i.submit(newClose(i.session))
	i.deliverAmong(2, 3)
	if i.requireCode(i.submit(i.newLoot()), meridianv1.Code_CODE_OK); len(*notifications) != 0 {
		t.Fatalf("notifications %v before the last commit of the session, expected none", *notifications)
	}
	if i.deliverAmong(); len(*notifications) != 1 || !(*notifications)[0].IsSessionEnd() {
		t.Fatalf("notifications %v, expected the end of the session", *notifications)
	}
}

func TestTakeoverIsNotNotifiedWhileTheOldLeaseHasAnUndecidedAction(t *testing.T) {
	i := newTestInstance(t)
	successor := i.execute(i.newOpenSession(i.newAccount(3, 0))).Session.Session
	notifications := i.collectNotifications()
	bid := &meridianv1.PlaceOrder{Commodity: i.findCommodity(2), Side: meridianv1.Side_SIDE_BUY, Price: 1, Quantity: 1}
	order := i.submit(withLease(i.newOrder(i.player, bid), i.session, 1))
	if i.submit(i.newCheckout(i.player, successor, 1)); len(*notifications) != 0 {
		t.Fatalf("notifications %v while the order is undecided, expected none", *notifications)
	}
	if i.deliverAmong(); len(*notifications) != 1 {
		t.Fatalf("notifications %v, expected one", *notifications)
	}
	var takeover meridianv1.Notification
	err := takeover.UnmarshalVT((*notifications)[0].Body)
	if orderTimestamp := i.requireCode(order, meridianv1.Code_CODE_OK).Timestamp; err != nil || !takeover.LeaseEnded || takeover.Epoch != 1 || takeover.Timestamp <= orderTimestamp {
		t.Fatalf("notification %v and error %v, expected the end of epoch 1 after timestamp %d", &takeover, err, orderTimestamp)
	}
}
