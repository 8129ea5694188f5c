package shard

import (
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

func TestReplicasKeepNoCopyOfALargeMove(t *testing.T) {
	runOnBothProtocols(t, func(t *testing.T, newCluster func(*testing.T) *testCluster) {
		c := newCluster(t)
		owner, receiver := c.newAccount(1, 0), c.newAccount(2, 0)
		var operations []*meridianv1.Operation
		for range 5 {
			operations = append(operations, moveItem(owner, receiver, c.mintCargo(owner)))
		}
		c.execute(c.newTransaction(owner, operations...))
		c.runTicks(10, testShardIDs...)
		for id, s := range c.shards {
			if payloadBytes, effectCount := cap(s.scratch.payload), s.scratch.effects.GetCapacity(); payloadBytes > maxScratchBytes || effectCount > maxScratchEffectCount {
				t.Errorf("shard %d keeps a payload of %d bytes and %d effects, expected at most %d and %d", id, payloadBytes, effectCount, maxScratchBytes, maxScratchEffectCount)
			}
			// The shard has had fewer transactions than that, so this takes every free plan.
			for range 1000 {
				plan := s.fragments.freePlans.TakePlan(&command.Command{})
				if movedBytes := plan.GetMovedBytes(); movedBytes > maxScratchBytes {
					t.Errorf("shard %d keeps a free plan of %d bytes, expected at most %d", id, movedBytes, maxScratchBytes)
				}
			}
		}
	})
}
