package shardserver

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/query"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/shard"
)

const revokedID, validID = 7, 8

type testRevocationList struct{ ids []uint64 }

func (l *testRevocationList) ListRevoked() []uint64 { return l.ids }

func (l *testRevocationList) Revoke(credentialIDs ...uint64) {
	for _, id := range credentialIDs {
		if !slices.Contains(l.ids, id) {
			l.ids = append(l.ids, id)
		}
	}
}

// staleMapCluster keeps one slot map. It lets the simulated time pass in Submit, until every call has its reply.
type staleMapCluster struct {
	*testCluster
	knownMap *command.SlotMap
}

func (c staleMapCluster) GetSlotMap() *command.SlotMap { return c.knownMap }

func (c staleMapCluster) Submit(calls []routing.Call) {
	c.testCluster.Submit(calls)
	c.environment.RunFor(calls[0].Deadline - c.runtime.MonotonicTime() + time.Second)
}

// newQueryService returns a service that keeps the present slot map, and does not retry.
func (c *testCluster) newQueryService() *query.Service {
	return query.NewSequentialService(staleMapCluster{c, c.slotMap}, c.runtime, func(context.Context, time.Duration) error { return context.DeadlineExceeded })
}

// requireAccess sends an action, a read and a query about an account of each shard under credentialID.
func (c *testCluster) requireAccess(credentialID uint64, isAllowed bool) {
	c.t.Helper()
	for _, account := range c.newAccountOnEachShard() {
		var codes []meridianv1.Code
		for _, request := range []*meridianv1.Request{c.newMint(account, account), newWalletRead(account)} {
			compiled, _ := new(command.Compiler).Compile(request, "")
			compiled.CredentialID = credentialID
			call := &testCall{}
			c.Submit([]routing.Call{{Slot: compiled.Slot, Deadline: c.runtime.MonotonicTime() + time.Second, Payload: compiled.Append(nil), Sink: call}})
			if c.waitForReply(call, time.Second).status == routing.StatusCredentialRevoked {
				call.response.Error = shard.NewRevokedCredentialError()
			} else if call.status != routing.StatusAnswered {
				c.t.Fatalf("status %d of %v, expected an answer", call.status, request)
			}
			codes = append(codes, call.response.Error.GetCode())
		}
		listing := &meridianv1.Request{Body: &meridianv1.Request_ListHistory{ListHistory: &meridianv1.ListHistory{Account: account}}}
		codes = append(codes, c.newQueryService().Handle(routing.WithCredentialID(c.t.Context(), credentialID), listing).Error.GetCode())
		expected := map[bool]meridianv1.Code{true: meridianv1.Code_CODE_OK, false: meridianv1.Code_CODE_UNAUTHENTICATED}[isAllowed]
		if slices.ContainsFunc(codes, func(code meridianv1.Code) bool { return code != expected }) {
			c.t.Fatalf("credential %d got %v for the action, read and query of account %d, expected %v", credentialID, codes, account, expected)
		}
	}
}

func TestRevocationSucceedsOnlyOnceEveryShardRefusesTheCredential(t *testing.T) {
	c := newTestCluster(t)
	c.groups[2].server.SetLeadership(0)
	if err := c.newQueryService().RevokeCredential(t.Context(), revokedID); err == nil || !strings.Contains(err.Error(), "[2]") {
		t.Fatalf("error %v, expected one that names shard 2", err)
	}
	c.groups[2].server.SetLeadership(2)
	if err := c.newQueryService().RevokeCredential(t.Context(), revokedID); err != nil {
		t.Fatal(err)
	}
	c.requireAccess(revokedID, false)
	c.requireAccess(validID, true)
}

func TestRevocationReachesAShardThatTheCallerDoesNotKnow(t *testing.T) {
	c := newTestClusterWithShardCount(t, 1)
	service, halves := c.newQueryService(), command.NewSlotMap(2)
	halves.Version = 2
	c.groups[1].server.ProposeSplit(shard.Split{SlotMap: halves, Child: 2})
	if c.environment.RunFor(5 * time.Second); c.groups[2] == nil {
		t.Fatal("the shard has not split")
	}
	if err := service.RevokeCredential(t.Context(), revokedID); err != nil {
		t.Fatal(err)
	}
	c.requireAccess(revokedID, false)
}

// The node's list has the revocations of an interrupted command, and those of earlier releases.
func TestLeaderLogsTheRevocationsOfItsNode(t *testing.T) {
	c := newTestCluster(t)
	for _, group := range c.groups {
		group.server.options.Revocations = &testRevocationList{ids: []uint64{revokedID}}
	}
	// The first proposal of shard 2 is lost with its leadership.
	c.groups[2].hasMajority = false
	c.environment.RunFor(time.Second)
	c.groups[2].hasMajority = true
	c.groups[2].server.SetLeadership(2)
	c.environment.RunFor(10 * commitDelay)
	c.requireAccess(revokedID, false)
}

func TestReplicaGivesItsNodeTheRevocationsThatItApplies(t *testing.T) {
	c, list := newTestCluster(t), &testRevocationList{}
	c.groups[1].server.options.Revocations = list
	if err := c.newQueryService().RevokeCredential(t.Context(), revokedID); err != nil || !slices.Equal(list.ids, []uint64{revokedID}) {
		t.Fatalf("error %v and the node's list %v, expected [%d]", err, list.ids, revokedID)
	}
}
