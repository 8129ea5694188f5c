package node_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// findLocations returns count locations whose shards have at most one replica on the nodes stoppedIDs.
func findLocations(status *meridianv1.ClusterStatus, stoppedIDs []uint32, count int) (locations []uint64) {
	for location := uint64(1); len(locations) < count && location < command.SlotCount; location++ {
		slot := uint32(command.AccountSlot(location))
		if slices.ContainsFunc(status.Shards, func(shard *meridianv1.GroupStatus) bool {
			isStopped := slices.Contains(shard.Placement, stoppedIDs[0]) && slices.Contains(shard.Placement, stoppedIDs[1])
			return shard.FirstSlot <= slot && slot <= shard.LastSlot && !isStopped
		}) {
			locations = append(locations, location)
		}
	}
	return locations
}

func TestSessionIsReplacedWhileAShardIsDownOnlyWithAPartialFence(t *testing.T) {
	c := startCluster(t, localcluster.Options{NodeCount: 6, ShardCount: 4})
	status, err := c.WaitUntilSettled(c.ctx)
	c.check(err)
	stoppedShard, stoppedIDs := status.Shards[0].Id, status.Shards[0].Placement[:2]
	locations := findLocations(status, stoppedIDs, 3)
	waiting, partial, unused := locations[0], locations[1], locations[2]
	credentials, err := c.LoadCredentials("operator")
	c.check(err)
	ledger, err := client.Dial(c.ctx, client.Options{Credentials: credentials, RequestTimeout: testTimeout})
	c.check(err)
	defer ledger.Close()
	open := func(options client.SessionOptions) *client.Session {
		session, err := ledger.OpenSession(c.ctx, options)
		c.check(err)
		return session
	}
	revocations := make(chan error, 2)
	for _, location := range []uint64{waiting, partial} {
		open(client.SessionOptions{Location: location, Timeout: 2 * time.Second, OnRevoked: func(err error) { revocations <- err }})
	}
	for _, id := range stoppedIDs {
		c.check(c.FindNode(status, id).Kill())
	}

	open(client.SessionOptions{Location: unused})
	shortContext, cancel := context.WithTimeout(c.ctx, 2*time.Second)
	defer cancel()
	if _, err := ledger.OpenSession(shortContext, client.SessionOptions{Location: waiting}); !errors.Is(err, client.ErrOutcomeUnknown) {
		t.Fatalf("the replacement returned %v while shard %d is down, expected an unknown outcome", err, stoppedShard)
	}
	if unconfirmed := open(client.SessionOptions{Location: partial, AcceptPartialFence: true}).UnconfirmedShards(); !slices.Contains(unconfirmed, stoppedShard) {
		t.Fatalf("unconfirmed shards %v, expected them to include %d", unconfirmed, stoppedShard)
	}
	select {
	case err := <-revocations:
		t.Fatalf("OnRevoked(%v) while shard %d can commit under the session", err, stoppedShard)
	case <-time.After(time.Second):
	}

	for _, id := range stoppedIDs {
		c.check(c.FindNode(status, id).Restart())
	}
	if session := open(client.SessionOptions{Location: waiting}); len(session.UnconfirmedShards()) > 0 {
		t.Errorf("session %v has the unconfirmed shards %v, expected none", session.ID(), session.UnconfirmedShards())
	}
	for range cap(revocations) {
		select {
		case err := <-revocations:
			if client.GetCode(err) != meridianv1.Code_CODE_SESSION_REVOKED {
				t.Errorf("OnRevoked(%v), expected CODE_SESSION_REVOKED", err)
			}
		case <-c.ctx.Done():
			t.Fatal("OnRevoked did not run after the fence")
		}
	}
}
