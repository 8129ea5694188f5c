package shard

import (
	"slices"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

func acceptPartialFence(open *meridianv1.Request) *meridianv1.Request {
	open.GetOpenSession().AcceptPartialFence = true
	return open
}

// requireFinalCode submits request, and delivers all packets.
func (c *testCluster) requireFinalCode(request *meridianv1.Request, expected meridianv1.Code) *meridianv1.Response {
	c.t.Helper()
	waiter := c.submit(request)
	c.deliverAmong()
	return c.requireCode(waiter, expected)
}

// requireCodeAmong submits request, and lets confirmationTimeoutMs pass on shard 3, which reaches only the shard reachable.
func (c *testCluster) requireCodeAmong(reachable command.ShardID, request *meridianv1.Request, expected meridianv1.Code) *meridianv1.Response {
	c.t.Helper()
	waiter := c.submit(request)
	c.deliverAmong(reachable, 3)
	c.tick(3, confirmationTimeoutMs)
	c.deliverAmong(reachable, 3)
	return c.requireCode(waiter, expected)
}

func TestOpenSessionSucceedsOnlyOnceTheReplacedSessionCannotCommit(t *testing.T) {
	i := newTestInstance(t)
	open := i.newOpenSession(i.session.Location)
	i.requireCodeAmong(2, open, meridianv1.Code_CODE_UNAVAILABLE)
	i.requireCode(i.submit(i.newLoot()), meridianv1.Code_CODE_OK)
	// The session outlives its timeout without a retry, also across a restart.
	i.shards[3].restart()
	i.tick(3, 10*command.DefaultSessionTimeoutMilliseconds)
	i.runTicks(20, testShardIDs...)
	i.tick(3, command.DefaultSessionTimeoutMilliseconds)
	result := i.execute(open).Session
	if result.Session.Incarnation != i.session.Incarnation+1 || result.FencedIncarnation != i.session.Incarnation || len(result.UnconfirmedShards) > 0 {
		t.Fatalf("result %v, expected the successor of the fenced session %v", result, i.session)
	}
	i.requireCode(i.submit(i.newLoot()), meridianv1.Code_CODE_STALE_LEASE)
	i.tick(3, command.DefaultSessionTimeoutMilliseconds+MaxTickMs)
	i.requireFinalCode(newRenewal(result.Session), meridianv1.Code_CODE_SESSION_REVOKED)
}

func TestSessionIsReportedRevokedOnlyOnceItCannotCommit(t *testing.T) {
	endings := map[string]func(testInstance){
		"replacement":         func(i testInstance) { i.submit(i.newOpenSession(i.session.Location)) },
		"partial replacement": func(i testInstance) { i.submit(acceptPartialFence(i.newOpenSession(i.session.Location))) },
		"close":               func(i testInstance) { i.submit(newClose(i.session)) },
		"expiry":              func(i testInstance) { i.tick(3, 2*command.DefaultSessionTimeoutMilliseconds) },
	}
	for name, endSession := range endings {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			i, open := testInstance{testCluster: c, player: c.newAccount(1, 10), other: c.newAccount(2, 0)}, c.newOpenSession(c.newAccount(3, 0))
			i.session = c.execute(open).Session.Session
			c.execute(c.newCheckout(i.player, i.session, 0))
			endSession(i)
			requests := []*meridianv1.Request{
				newRenewal(i.session), open, i.newCheckout(i.other, i.session, 0), i.newCheckout(i.session.Location, i.session, 0),
			}
			for _, request := range requests {
				i.requireCodeAmong(2, request, meridianv1.Code_CODE_UNAVAILABLE)
			}
			if code := i.makeRepeatResponse(open).GetError().GetCode(); code != meridianv1.Code_CODE_UNAVAILABLE {
				t.Fatalf("the unlogged repeat of the open has %v, expected CODE_UNAVAILABLE", code)
			}
			i.requireCode(i.submit(i.newLoot()), meridianv1.Code_CODE_OK)
			i.runTicks(20, testShardIDs...)
			for _, request := range requests {
				i.requireFinalCode(request, meridianv1.Code_CODE_SESSION_REVOKED)
			}
			i.requireCode(i.submit(i.newLoot()), meridianv1.Code_CODE_STALE_LEASE)
		})
	}
}

func TestOpenSessionWithNothingToFenceNeedsNoOtherShard(t *testing.T) {
	preparations := map[string]func(testInstance) (location uint64){
		"new location": func(i testInstance) uint64 { return i.newAccount(3, 0) },
		"closed": func(i testInstance) uint64 {
			i.execute(newClose(i.session))
			return i.session.Location
		},
		"forgotten": func(i testInstance) uint64 {
			i.execute(newClose(i.session))
			i.tick(3, 1)
			return i.session.Location
		},
		"restored": func(i testInstance) uint64 {
			i.execute(newClose(i.session))
			i.shards[3].SetIdentifierFloor(1 << 40)
			return i.session.Location
		},
	}
	for name, prepare := range preparations {
		t.Run(name, func(t *testing.T) {
			i := newTestInstance(t)
			open := i.newOpenSession(prepare(i))
			i.shards[3].applyEntry(func() { i.shards[3].PingShard(1) })
			i.tick(3, confirmationTimeoutMs)
			waiter := i.submit(open)
			i.deliverAmong(2, 3)
			if result := i.requireCode(waiter, meridianv1.Code_CODE_OK).Session; len(result.UnconfirmedShards) > 0 || result.FencedIncarnation != result.Session.Incarnation-1 {
				t.Fatalf("result %v, expected a complete fence", result)
			}
		})
	}
}

func TestOpenSessionDoesNotNeedAShardThatHasConfirmedTheRevocation(t *testing.T) {
	i := newTestInstance(t)
	open := i.newOpenSession(i.session.Location)
	i.requireCodeAmong(2, newClose(i.session), meridianv1.Code_CODE_UNAVAILABLE)
	i.submit(open)
	for range 20 {
		i.tick(3, MaxTickMs)
		i.deliverAmong(1, 3)
	}
	i.requireCodeAmong(1, open, meridianv1.Code_CODE_OK)
}

func TestRetryOfAWaitingOpenMayAcceptAPartialFence(t *testing.T) {
	i := newTestInstance(t)
	open := i.newOpenSession(i.session.Location)
	i.requireCodeAmong(2, open, meridianv1.Code_CODE_UNAVAILABLE)
	result := i.requireCode(i.submit(acceptPartialFence(open)), meridianv1.Code_CODE_OK).Session
	if result.Session.Incarnation != i.session.Incarnation+1 || result.FencedIncarnation != 0 || !slices.Equal(result.UnconfirmedShards, []uint32{1}) {
		t.Fatalf("result %v, expected the successor of %v without the confirmation of shard 1", result, i.session)
	}
	// The session has a holder now, so it expires.
	i.tick(3, command.DefaultSessionTimeoutMilliseconds+MaxTickMs)
	i.requireCodeAmong(2, newRenewal(result.Session), meridianv1.Code_CODE_UNAVAILABLE)
}

func TestFencedSessionStaysRevokedWhileItsSuccessorIsUnconfirmed(t *testing.T) {
	i := newTestInstance(t)
	i.execute(i.newOpenSession(i.session.Location))
	i.requireCodeAmong(2, i.newOpenSession(i.session.Location), meridianv1.Code_CODE_UNAVAILABLE)
	i.shards[3].restart()
	i.requireCode(i.submit(newRenewal(i.session)), meridianv1.Code_CODE_SESSION_REVOKED)
	i.requireCode(i.submit(newClose(i.session)), meridianv1.Code_CODE_OK)
}
