package shard

import (
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// countMessages returns the number of messages that all shards have sent.
func (c *testCluster) countMessages() (messageCount uint64) {
	for _, s := range c.shards {
		for _, counts := range s.channels.ListCounts() {
			messageCount += counts.Queued
		}
	}
	return messageCount
}

func (s *testShard) countRevocations() (recordCount, effectCount int) {
	for _, record := range s.records {
		if record.Kind == kindRevocation {
			recordCount, effectCount = recordCount+1, effectCount+len(record.Effects)
		}
	}
	return recordCount, effectCount
}

// submitOpens logs the open of each location in an entry of its own, and delivers all packets after each.
func (c *testCluster) submitOpens(locations []uint64) (waiters []Waiter) {
	for _, location := range locations {
		waiters = append(waiters, c.submit(c.newOpenSession(location)))
		c.deliverAmong()
	}
	return waiters
}

func (c *testCluster) newLocations(locationCount int) (locations []uint64) {
	for range locationCount {
		locations = append(locations, c.newAccount(3, 0))
	}
	return locations
}

func TestManyReplacedSessionsShareMessagesAndRecords(t *testing.T) {
	const locationCount = 2 * maxFenceBatchLength
	c := newTestCluster(t)
	locations := c.newLocations(locationCount)
	for incarnation := range uint64(2) {
		previousCount := c.countMessages()
		waiters := c.submitOpens(locations)
		c.tick(3, 1)
		c.deliverAmong()
		for _, waiter := range waiters {
			if result := c.requireCode(waiter, meridianv1.Code_CODE_OK).Session; result.FencedIncarnation != incarnation || len(result.UnconfirmedShards) > 0 {
				t.Fatalf("result %v, expected incarnation %d to be fenced", result, incarnation)
			}
		}
		if messageCount := c.countMessages() - previousCount; messageCount > 3*defaultMaxFenceMessagesPerTick {
			t.Fatalf("%d opens took %d messages, expected at most %d", locationCount, messageCount, 3*defaultMaxFenceMessagesPerTick)
		}
	}
	if recordCount, effectCount := c.shards[2].countRevocations(); recordCount > defaultMaxFenceMessagesPerTick || effectCount != locationCount {
		t.Fatalf("%d revocations in %d records, expected %d in at most %d", effectCount, recordCount, locationCount, defaultMaxFenceMessagesPerTick)
	}
}

func TestUnsentFenceIsNotReportedAndSurvivesARestart(t *testing.T) {
	i := newTestInstance(t)
	i.submitOpens(i.newLocations(defaultMaxFenceMessagesPerTick))
	open := i.newOpenSession(i.session.Location)
	waiter := i.submit(open)
	i.deliverAmong()
	i.requirePending(waiter)
	i.execute(i.newLoot())
	i.shards[3].restart()
	if !i.shards[3].IsBusy() {
		t.Fatal("a shard with an unsent fence asks for no tick")
	}
	i.tick(3, 1)
	i.deliverAmong()
	i.requireFinalCode(i.newLoot(), meridianv1.Code_CODE_STALE_LEASE)
	i.execute(open)
}
