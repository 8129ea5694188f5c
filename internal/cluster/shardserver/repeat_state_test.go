package shardserver

import (
	"bytes"
	"errors"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/storage/history"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
)

// newLookupCluster returns a cluster whose shard 1 looks requests up before it logs them, and an account of that shard.
func newLookupCluster(t *testing.T) (_ *testCluster, account uint64) {
	c := newTestCluster(t)
	c.reopenFirstShard(history.Options{Archive: &history.Archive{Store: objectMap{}}}, true)
	return c, c.newAccount(c.slotMap.Ranges[0].Slots)
}

// sendOnce returns the response to request, and whether shard 1 has logged requestID meanwhile.
func (c *testCluster) sendOnce(request *meridianv1.Request, requestID []byte) (_ *meridianv1.Response, isLogged bool) {
	recorder := &proposalRecorder{testGroup: c.groups[1]}
	recorder.server.group = recorder
	call := c.waitForReply(c.start(request), 5*time.Second)
	return &call.response, bytes.Contains(recorder.proposed, requestID)
}

func (c *testCluster) newOpenRequest(location uint64) *meridianv1.Request {
	return &meridianv1.Request{Body: &meridianv1.Request_OpenSession{OpenSession: &meridianv1.OpenSession{Location: location, RequestId: c.newRequestID()}}}
}

func TestRepeatedOpenSessionIsAnsweredWithoutALogEntry(t *testing.T) {
	c, location := newLookupCluster(t)
	expectResponse := func(request *meridianv1.Request, expected *meridianv1.SessionResult) {
		t.Helper()
		response, isLogged := c.sendOnce(request, request.GetOpenSession().RequestId)
		isRevoked := response.Error.GetCode() == meridianv1.Code_CODE_SESSION_REVOKED
		if isLogged || !response.Session.EqualVT(expected) || isRevoked != (expected == nil) {
			t.Errorf("the repeat has response %v with isLogged = %t, expected session %v and false", response, isLogged, expected)
		}
	}
	first, second := c.newOpenRequest(location), c.newOpenRequest(location)
	expectResponse(first, c.execute(first).Session)
	expectResponse(second, c.execute(second).Session)
	expectResponse(first, nil)
	// The second session expires.
	c.environment.RunFor(2 * time.Minute)
	expectResponse(second, nil)
}

func TestRepeatedFreezeIsAnsweredWithoutALogEntry(t *testing.T) {
	c, account := newLookupCluster(t)
	freeze := c.newAction(account, &meridianv1.Action{Body: &meridianv1.Action_FreezeAccount{FreezeAccount: &meridianv1.FreezeAccount{Frozen: true}}})
	expected := c.execute(freeze)
	if response, isLogged := c.sendOnce(freeze, freeze.GetAction().RequestId); isLogged || !response.EqualVT(expected) {
		t.Errorf("the repeat has response %v with isLogged = %t, expected %v and false", response, isLogged, expected)
	}
}

func TestKnownIssueActionUnderTheIDOfASessionReadsItsRecordOnTheApplyQueue(t *testing.T) {
	c, location := newLookupCluster(t)
	open, mint := c.newOpenRequest(location), c.newMint(location, location)
	c.execute(open)
	mint.GetAction().RequestId = open.GetOpenSession().RequestId
	var violation error
	if _, isLogged := c.sendOnce(mint, mint.GetAction().RequestId); isLogged {
		violation = errors.New("the log has a request ID with an earlier record, which each replica reads even if it is in the archive")
	}
	knownissue.ExpectFailure(t, violation)
}
