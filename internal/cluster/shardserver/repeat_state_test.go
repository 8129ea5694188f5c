package shardserver

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/clusterversion"
	"github.com/dovetailforge/meridian/internal/storage/history"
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

// readObserver calls onRead at each read of an objectMap.
type readObserver struct {
	objectMap
	onRead func()
}

func (r *readObserver) ReadObject(name string, offset, length int64, output io.Writer) error {
	r.onRead()
	return r.objectMap.ReadObject(name, offset, length, output)
}

func TestLeaderExecutesActionUnderTheArchivedIDOfASessionWithoutReadingTheArchive(t *testing.T) {
	c, readCount := newTestCluster(t), 0
	store := &readObserver{objectMap{}, func() { readCount++ }}
	archive := &history.Archive{Store: store, IsRedundant: true}
	c.reopenFirstShard(history.Options{Archive: archive, SegmentBytes: 4096}, true)
	location := c.newAccount(c.slotMap.Ranges[0].Slots)
	open, mint := c.newOpenRequest(location), c.newMint(location, location)
	c.execute(open)
	c.archiveFirstSegments(archive, location)
	mint.GetAction().RequestId = open.GetOpenSession().RequestId
	expectedBalance := getBalance(c.execute(newWalletRead(location))) + 1
	recorder := &proposalRecorder{testGroup: c.groups[1]}
	recorder.server.group, readCount = recorder, 0
	call := c.start(mint)
	c.environment.RunUntil(func() bool { return bytes.Contains(recorder.proposed, mint.GetAction().RequestId) }, time.Second)
	lookupReadCount := readCount
	if c.waitForReply(call, time.Second); lookupReadCount == 0 || readCount != lookupReadCount {
		t.Errorf("the lookup read the archive %d times and the execution %d times, expected at least 1 and 0", lookupReadCount, readCount-lookupReadCount)
	}
	if repeated := c.execute(mint); !repeated.EqualVT(&call.response) {
		t.Errorf("the repeat has response %v, expected %v", repeated, &call.response)
	}
	if balance := getBalance(c.execute(newWalletRead(location))); balance != expectedBalance {
		t.Errorf("the balance is %d, expected %d", balance, expectedBalance)
	}
}

func TestFollowerExecutesActionUnderTheArchivedIDOfASessionWithoutReadingTheArchive(t *testing.T) {
	c := newTestCluster(t)
	c.runtime.ClusterVersion().Raise(clusterversion.Latest, clusterversion.Latest)
	archive, group := &history.Archive{Store: objectMap{}, IsRedundant: true}, c.groups[1]
	c.reopenFirstShard(history.Options{Archive: archive, SegmentBytes: 4096}, true)
	location := c.newAccount(c.slotMap.Ranges[0].Slots)
	open, mint := c.newOpenRequest(location), c.newMint(location, location)
	c.execute(open)
	for range 3 {
		c.archiveFirstSegments(archive, location)
	}
	// The follower starts from the leader's files, and has no archive.
	c.reopenFirstShard(history.Options{Archive: archive}, false)
	options := group.server.options
	options.History.Archive = nil
	_, err := vfs.Clone(c.fs, c.fs, getDirectory(1), "follower")
	if err == nil {
		group.follower, _, err = Open(options, 1, "follower", nil, &testGroup{queue: group.queue})
	}
	if err != nil {
		t.Fatal(err)
	}
	mint.GetAction().RequestId = open.GetOpenSession().RequestId
	c.execute(mint)
	c.execute(c.newMint(location, location))
	if count := group.follower.Stats().CommittedCount; count != 2 {
		t.Errorf("the follower has committed %d actions, expected 2", count)
	}
}
