package conformance

import (
	"cmp"
	"slices"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// openSubscription returns the answered Subscribe of a session whose resume timestamp is 100.
func (c *scriptedCluster) openSubscription(d *driver) *attempt {
	opening := c.beginSession(d, message{TimeoutMs: longTimeoutMs, Subscribes: true, IDs: []uint64{7, 8}})
	subscribe := c.receiveSubscribe(0)
	if time.Sleep(50 * time.Millisecond); len(opening.reply) > 0 {
		c.t.Fatal("the session was open before its subscription had started")
	}
	subscribe.sendResponse(&meridianv1.Response{Timestamp: 100})
	opening.expectSuccess()
	return subscribe
}

func (c *scriptedCluster) receiveSubscribe(resumeTimestamp int64) *attempt {
	c.t.Helper()
	received := c.receiveAttempt()
	expected := &meridianv1.Subscribe{Session: scriptedSession, ResumeTimestamp: resumeTimestamp, SubscriptionId: max(1, received.GetSubscribe().GetSubscriptionId())}
	if !received.GetSubscribe().EqualVT(expected) {
		c.t.Fatalf("request {%v}, expected the Subscribe {%v}", received.Request, expected)
	}
	return received
}

func (a *attempt) sendNotifications(batch *meridianv1.NotificationBatch, notifications ...*meridianv1.Notification) {
	if batch.Notifications = notifications; batch.Session == nil {
		batch.Session = scriptedSession
	}
	batch.SubscriptionId = cmp.Or(batch.SubscriptionId, a.GetSubscribe().SubscriptionId)
	sendBatch(a.stream, &meridianv1.ResponseBatch{Notifications: []*meridianv1.NotificationBatch{batch}})
}

func newNotification(account uint64, timestamp int64, transactionID uint64) *meridianv1.Notification {
	return &meridianv1.Notification{Account: account, Epoch: 4, Timestamp: timestamp, TransactionId: transactionID}
}

func (d *driver) receiveNotification() *meridianv1.Notification {
	d.t.Helper()
	return decodeProto[meridianv1.Notification](d.expectEvent("notification").Response)
}

func (d *driver) expectNotifications(notifications ...*meridianv1.Notification) {
	d.t.Helper()
	for _, expected := range notifications {
		if received := d.receiveNotification(); !received.EqualVT(expected) {
			d.t.Fatalf("notification {%v}, expected {%v}", received, expected)
		}
	}
}

func TestSubscriptionResumesAndDropsRepeats(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		c := startScriptedCluster(t, 2)
		d := c.connectDriver(tested, clientOptions{})
		subscribe := c.openSubscription(d)
		first, second, third, other := newNotification(7, 110, 5), newNotification(7, 130, 5), newNotification(7, 130, 6), newNotification(8, 125, 1)
		subscribe.sendNotifications(&meridianv1.NotificationBatch{Session: &meridianv1.Session{Location: 9, Incarnation: 2}, ResumeTimestamp: 500}, other)
		subscriptionID := subscribe.GetSubscribe().SubscriptionId
		subscribe.sendNotifications(&meridianv1.NotificationBatch{SubscriptionId: subscriptionID + 1, ResumeTimestamp: 500}, other)
		subscribe.sendNotifications(&meridianv1.NotificationBatch{ResumeTimestamp: 120}, newNotification(7, 100, 1), first, second)
		d.expectNotifications(first, second)

		c.nodes[0].closeConnections()
		if subscribe = c.receiveSubscribe(120); subscribe.GetSubscribe().SubscriptionId != subscriptionID {
			t.Fatalf("request {%v}, expected the subscription_id %d again", subscribe.Request, subscriptionID)
		}
		subscribe.sendResponse(&meridianv1.Response{Timestamp: 120})
		failure := &meridianv1.Error{Code: codeOverloaded}
		subscribe.sendNotifications(&meridianv1.NotificationBatch{ResumeTimestamp: 140, Error: failure}, first, second, third, other)
		d.expectNotifications(third, other)

		// This subscription ends before its response arrives.
		subscribe = c.receiveSubscribe(140)
		subscribe.sendNotifications(&meridianv1.NotificationBatch{Error: failure})
		subscribe.sendResponse(&meridianv1.Response{Timestamp: 140})
		c.receiveSubscribe(140).sendError(codeRevoked)
		d.expectRevocation()
	})
}

func TestNotificationsReportGapsLostLeasesAndTheRevocationInOrder(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		c := startScriptedCluster(t, 1)
		d, slot, lease := c.connectDriver(tested, clientOptions{}), uint32(command.AccountSlot(8)), client.Party{Account: 7, Epoch: 4}
		subscribe, takeover := c.openSubscription(d), newNotification(lease.Account, 110, 1)
		takeover.LeaseEnded = true
		subscribe.sendNotifications(&meridianv1.NotificationBatch{Gaps: []*meridianv1.SlotRange{{First: slot, Last: slot}}}, takeover)
		if accounts := d.expectEvent("gap").IDs; !slices.Equal(accounts, []uint64{8}) {
			t.Fatalf("the gap has the accounts %v, expected 8", accounts)
		}
		d.expectLostLease(lease)
		d.expectNotifications(takeover)

		call := d.submitRequest(newGrant(lease))
		c.receiveAttempt().sendError(codeStaleLease)
		call.expectResult(rejected, codeStaleLease)
		subscribe.sendNotifications(&meridianv1.NotificationBatch{Error: &meridianv1.Error{Code: codeRevoked}})
		d.expectRevocation()
	})
}

// The open has committed and has revoked the earlier session, whatever fails afterwards.
func TestFailureBeforeTheSubscriptionLeavesTheOpenUnknown(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*driver, *attempt){
		"invalid": func(_ *driver, subscribe *attempt) { subscribe.sendError(meridianv1.Code_CODE_INVALID_ARGUMENT) },
		"denied":  func(_ *driver, subscribe *attempt) { subscribe.sendError(meridianv1.Code_CODE_PERMISSION_DENIED) },
		"revoked": func(_ *driver, subscribe *attempt) { subscribe.sendError(codeRevoked) },
		"ended": func(_ *driver, subscribe *attempt) {
			subscribe.sendNotifications(&meridianv1.NotificationBatch{Error: &meridianv1.Error{Code: codeRevoked}})
			subscribe.sendError(codeRevoked)
		},
		"closed": func(d *driver, _ *attempt) { d.runCommand(message{Name: "close"}) },
	} {
		t.Run(name, func(t *testing.T) {
			runInParallel(t, func(t *testing.T, tested sdk) {
				c := startScriptedCluster(t, 1)
				d := c.connectDriver(tested, clientOptions{})
				opening := c.beginSession(d, message{TimeoutMs: longTimeoutMs, Subscribes: true})
				injectFault(d, c.receiveSubscribe(0))
				opening.expectUnknownError()
			})
		})
	}
}

func TestRefusedRenewalBeforeTheSubscriptionLeavesTheOpenUnknown(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		c := startScriptedCluster(t, 1)
		opening := c.beginSession(c.connectDriver(tested, clientOptions{}), message{TimeoutMs: 400, Subscribes: true})
		waitUntil(t, "the end of the open", func() bool {
			for _, received := range c.collectAttempts(0) {
				if received.GetRenewSession() != nil {
					received.sendError(codeRevoked)
				}
			}
			return len(opening.reply) > 0
		})
		opening.expectUnknownError()
	})
}
