package shard

import (
	"math"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

func newClose(session *meridianv1.Session) *meridianv1.Request {
	return &meridianv1.Request{Body: &meridianv1.Request_CloseSession{CloseSession: &meridianv1.CloseSession{Session: session}}}
}

func TestCloseSessionSucceedsOnlyOnceEveryShardHasConfirmed(t *testing.T) {
	for name, isReplaced := range map[string]bool{"live": false, "replaced": true} {
		t.Run(name, func(t *testing.T) {
			i := newTestInstance(t)
			if isReplaced {
				i.submit(i.newOpenSession(i.session.Location))
			}
			first := i.submit(newClose(i.session))
			i.deliverAmong(2, 3)
			i.tick(3, confirmationTimeoutMs)
			i.requireCode(first, meridianv1.Code_CODE_UNAVAILABLE)
			i.requireCode(i.submit(newClose(i.session)), meridianv1.Code_CODE_UNAVAILABLE)
			i.requireCode(i.submit(i.newLoot()), meridianv1.Code_CODE_OK)
			i.deliverAmong()
			if closed := i.execute(newClose(i.session)).Session.Session; !closed.EqualVT(i.session) {
				t.Fatalf("session %v, expected %v", closed, i.session)
			}
			i.requireCode(i.submit(i.newLoot()), meridianv1.Code_CODE_STALE_LEASE)
		})
	}
}

// A delayed copy of such a request would revoke whichever session is live when it arrives.
func TestCloseSessionWithoutIncarnationRevokesNothing(t *testing.T) {
	i := newTestInstance(t)
	compiled, _ := new(command.Compiler).Compile(newClose(&meridianv1.Session{Location: i.session.Location}), "operator")
	refused := i.submitCommand(compiled)
	i.deliverAmong()
	if latest := i.requireCode(refused, meridianv1.Code_CODE_INVALID_ARGUMENT).Error.CurrentEpoch; latest != i.session.Incarnation {
		t.Fatalf("current_epoch %d, expected the incarnation %d", latest, i.session.Incarnation)
	}
	i.execute(newRenewal(i.session))
	i.entryVersion = command.EntryVersion3
	i.submitCommand(compiled)
	i.requireFinalCode(newRenewal(i.session), meridianv1.Code_CODE_SESSION_REVOKED)
}

// The first tick after a renewal may count 250 ms that passed before it.
func TestSessionOutlivesTheTickThatBeganBeforeItsRenewal(t *testing.T) {
	const timeoutMs, longestTickMs = 1000, 250
	c := newTestCluster(t)
	session := c.openSessions(1, func() uint32 { return timeoutMs })[0]
	for range 2 {
		c.tick(1, longestTickMs)
		c.tick(1, timeoutMs-1)
		c.execute(newRenewal(session))
	}
	c.tick(1, longestTickMs+timeoutMs)
	c.requireFinalCode(newRenewal(session), meridianv1.Code_CODE_SESSION_REVOKED)
}

func TestSessionTimeoutIsAtMostAnHour(t *testing.T) {
	const hourMs = 3_600_000
	c := newTestCluster(t)
	request := c.newOpenSession(c.newAccount(1, 0))
	compiled := c.compile(request)
	request.GetOpenSession().TimeoutMs = hourMs + 1
	if _, refusal := new(command.Compiler).Compile(request, ""); refusal.GetCode() != meridianv1.Code_CODE_LIMIT_EXCEEDED {
		t.Errorf("refusal %v, expected CODE_LIMIT_EXCEEDED", refusal)
	}
	c.entryVersion, compiled.Number = command.EntryVersion3, math.MaxUint32
	opened := c.submitCommand(compiled)
	c.deliverAmong()
	c.entryVersion = EntryVersion
	c.shards[1].applyEntry(c.shards[1].ApplyElection)
	c.tick(1, hourMs+1000)
	c.deliverAmong()
	c.requireFinalCode(newRenewal(c.responses[opened].Session.Session), meridianv1.Code_CODE_SESSION_REVOKED)
}

func TestOpenSessionWithUsedRequestIDAndAnotherTimeoutConflicts(t *testing.T) {
	c := newTestCluster(t)
	request := c.newOpenSession(c.newAccount(1, 0))
	c.execute(request)
	request.GetOpenSession().TimeoutMs = command.DefaultSessionTimeoutMilliseconds
	c.execute(request)
	request.GetOpenSession().TimeoutMs++
	c.requireCode(c.submit(request), meridianv1.Code_CODE_REQUEST_ID_CONFLICT)
	c.shards[1].records[0].Fingerprint = 0 // As the earlier releases stored it.
	c.execute(request)
}
