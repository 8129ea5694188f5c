package shard

import (
	"fmt"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
)

func TestKnownIssueVotesOfLargeMovesHaveNoBudget(t *testing.T) {
	c := newTestCluster(t)
	var moves []*meridianv1.Request
	for range 2 * maxViewBytes / cargoBytes {
		owner, receiver := c.newAccount(2, 0), c.newAccount(1, 0)
		moves = append(moves, c.newTransaction(receiver, moveItem(owner, receiver, c.mintCargo(owner))))
	}
	for _, move := range moves {
		c.submit(move)
	}
	c.deliver(1, 2)
	var violation error
	if sizeBytes := c.shards[2].Channels().GetOutboxBytes(1); sizeBytes > maxViewBytes+2*cargoBytes {
		violation = fmt.Errorf("%d moves queued %d bytes of votes, expected a bound like the %d bytes of reads", len(moves), sizeBytes, maxViewBytes)
	}
	knownissue.ExpectFailure(t, violation)
}
