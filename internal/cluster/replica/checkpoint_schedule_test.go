package replica

import (
	"bytes"
	"fmt"
	"testing"
	"time"
)

func TestReplicasSaveCheckpointsInTurn(t *testing.T) {
	const (
		period        = 6 * time.Second
		writeInterval = 100 * time.Millisecond
		valueBytes    = 100
		periodCount   = 6
		periodBytes   = int64(period/writeInterval) * (valueBytes + entryOverheadBytes)
	)
	for name, tuning := range map[string]Tuning{
		"by time":       {CheckpointInterval: period},
		"first halving": {CheckpointInterval: 2 * period, CheckpointLogBytes: 2 * periodBytes},
		"by size":       {CheckpointInterval: 4 * period, CheckpointLogBytes: periodBytes},
	} {
		for seed := range uint64(3) {
			t.Run(fmt.Sprint(name, seed), func(t *testing.T) {
				c := newTestCluster(t, seed, 3, 3)
				c.tuning = tuning
				c.tuning.SegmentBytes = 64 << 10
				c.cutPower(c.nodes...)
				c.startNodes(c.nodes...)
				c.waitUntilReplicated(c.nodes...)
				leader := c.waitForLeader(c.nodes...)
				var checkpointIndexes, checkpointCounts [3]uint64
				startTime, lastSaveTime := c.Now()+2*period, c.Now()
				for c.Now() < startTime+periodCount*period {
					leader.machines[testGroup].group.Propose(leader.getLeadership(), bytes.Repeat([]byte("."), valueBytes))
					c.RunFor(writeInterval)
					for index, n := range c.nodes {
						if saved := n.getStatus().CheckpointIndex; saved != checkpointIndexes[index] {
							if checkpointIndexes[index], lastSaveTime = saved, c.Now(); c.Now() > startTime {
								checkpointCounts[index]++
							}
						}
					}
					if age, maxAge := c.Now()-lastSaveTime, period/3+3*writeInterval; c.Now() > startTime && age > maxAge {
						t.Fatalf("the newest checkpoint is %v old, expected at most %v", age, maxAge)
					}
				}
				for index, count := range checkpointCounts {
					if count < periodCount-1 || count > periodCount+1 {
						t.Errorf("node %d saved %d checkpoints in %d periods, expected one in each", index+1, count, periodCount)
					}
				}
			})
		}
	}
}
