package checker_test

import (
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/verify/checker"
)

const witness, relatedActor, closedLocation = 7001, 7002, 7003

func (r *scenarioRun) sendAcknowledgedLookups() {
	request := newItemMint(client.Party{Account: relatedActor})
	request.GetAction().GetTransaction().RelatedAccounts = []uint64{witness}
	lookup := &meridianv1.GetItem{ItemId: r.commit("related mint", request).CreatedItemIds[0]}
	r.send("related history", meridianv1.Code_CODE_OK, &meridianv1.Request{Body: &meridianv1.Request_ListHistory{ListHistory: &meridianv1.ListHistory{RelatedAccount: witness}}})
	r.send("get new item", meridianv1.Code_CODE_OK, &meridianv1.Request{Body: &meridianv1.Request_GetItem{GetItem: lookup}})
}

func (r *scenarioRun) sendSessionEnds() {
	open := &meridianv1.OpenSession{Location: closedLocation, RequestId: client.NewRequestID(), TimeoutMs: uint32(time.Hour.Milliseconds())}
	r.sendAs("instance", "open before close", meridianv1.Code_CODE_OK, &meridianv1.Request{Body: &meridianv1.Request_OpenSession{OpenSession: open}})
	session := &meridianv1.Session{Location: closedLocation, Incarnation: 1}
	r.sendAs("instance", "close", meridianv1.Code_CODE_OK, &meridianv1.Request{Body: &meridianv1.Request_CloseSession{CloseSession: &meridianv1.CloseSession{Session: session}}})
	r.sendAs("instance", "renewal after close", meridianv1.Code_CODE_SESSION_REVOKED,
		&meridianv1.Request{Body: &meridianv1.Request_RenewSession{RenewSession: &meridianv1.RenewSession{Session: session}}})
}

var lookupCorruptions = []corruption{
	{name: "a related page lacks an acknowledged transaction", expected: checker.PromiseHistory, isOnlyPromise: true, apply: func(s *scenario) {
		s.getResponse("related history").History.Records = nil
	}},
	{name: "a related page lacks a concurrent transaction", apply: func(s *scenario) {
		s.getResponse("related history").History.Records = nil
		request, _ := s.getEvents("related history")
		mintRequest, _ := s.getEvents("related mint")
		request.Time = mintRequest.Time
	}},
	{name: "GetItem does not find an acknowledged item", expected: checker.PromiseSingleOwnership, isOnlyPromise: true, apply: func(s *scenario) {
		s.setCode("get new item", meridianv1.Code_CODE_NOT_FOUND)
	}},
}

// commitAfterPartialFence commits "revoked loot" without a revocation in the history. No open then claims a complete fence.
func (s *scenario) commitAfterPartialFence() {
	s.commitLoot("revoked loot")
	s.deleteRecords(func(record *meridianv1.TransactionRecord) bool {
		return record.Kind == ".revocation" && record.Effects[0].Counterparty == s.getAction("revoked loot").Session.Location
	})
	request, response := s.getEvents("reopen")
	request.Request.GetOpenSession().AcceptPartialFence = true
	response.Response.Session.UnconfirmedShards, response.Response.Session.FencedIncarnation = []uint32{1}, 0
}

// refuseRenewalAtReopen turns "renewal after close" into one of the session that "reopen" replaces, at the time of that call.
func (s *scenario) refuseRenewalAtReopen() {
	request, response := s.getEvents("renewal after close")
	openRequest, openResponse := s.getEvents("reopen")
	request.Request.GetRenewSession().Session = s.getAction("revoked loot").Session
	request.Time, response.Time, response.Response.Timestamp = openRequest.Time, openResponse.Time, openResponse.Response.Timestamp
}

var sessionCorruptions = []corruption{
	{name: "OpenSession succeeds with an unconfirmed shard", expected: checker.PromiseFencing, isOnlyPromise: true, evidence: "without accept_partial_fence", apply: func(s *scenario) {
		s.getResponse("reopen").Session.UnconfirmedShards = []uint32{1}
	}},
	{name: "an earlier release opens with an unconfirmed shard", mayBeUpgraded: true, apply: func(s *scenario) {
		s.getResponse("reopen").Session.UnconfirmedShards = []uint32{1}
		for _, event := range s.events {
			if result := event.Response.GetSession(); result != nil {
				result.FencedIncarnation = 0
			}
		}
	}},
	{name: "a session commits after it was named in fenced_incarnation", expected: checker.PromiseFencing, evidence: "its session was revoked", apply: func(s *scenario) {
		s.commitAfterPartialFence()
		s.getResponse("reopen").Session.FencedIncarnation = 1
	}},
	{name: "a session commits after code 301", expected: checker.PromiseFencing, evidence: "was sent after its session was revoked", apply: func(s *scenario) {
		s.commitAfterPartialFence()
		s.refuseRenewalAtReopen()
	}},
	{name: "an action in flight commits after code 301", expected: checker.PromiseFencing, evidence: "committed after its session was revoked", apply: func(s *scenario) {
		s.commitAfterPartialFence()
		s.refuseRenewalAtReopen()
		s.overlapCall("revoked loot", "reopen")
	}},
	{name: "a session commits on a shard that its replacement did not wait for", apply: (*scenario).commitAfterPartialFence},
	{name: "CloseSession succeeds with an unconfirmed shard", expected: checker.PromiseFencing, isOnlyPromise: true, apply: func(s *scenario) {
		s.getResponse("close").Session.UnconfirmedShards = []uint32{1}
	}},
	{name: "a session expires before its timeout", expected: checker.PromiseFencing, isOnlyPromise: true, evidence: "before its timeout", apply: func(s *scenario) {
		s.deleteCall("close")
	}},
	{name: "a session expires after its timeout", apply: func(s *scenario) {
		s.deleteCall("close")
		s.getResponse("open before close").Session.TimeoutMs = 0
	}},
}
