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

func TestKnownIssueLargeMovesWithinAShardHaveNoBudget(t *testing.T) {
	c := newTestCluster(t)
	var moves [][]byte
	for range 2 * maxViewBytes / cargoBytes {
		owner, receiver := c.newAccount(1, 0), c.newAccount(1, 0)
		moves = append(moves, c.compile(c.newTransaction(owner, moveItem(owner, receiver, c.mintCargo(owner)))).Append(nil))
	}
	s := c.shards[1]
	s.records = nil
	var entryBytes, recordBytes int
	s.applyEntry(func() {
		for _, move := range moves {
			c.waiterCount++
			s.ApplyCommand(move, c.waiterCount)
			entryBytes += len(move)
		}
	})
	for _, record := range s.records {
		recordBytes += record.SizeVT()
	}
	var violation error
	if recordBytes > maxViewBytes+2*cargoBytes {
		violation = fmt.Errorf("an entry of %d bytes made %d bytes of records, expected a bound like the %d bytes of reads", entryBytes, recordBytes, maxViewBytes)
	}
	knownissue.ExpectFailure(t, violation)
}
