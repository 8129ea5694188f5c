package node_test

import (
	"os"
	"regexp"
	"strconv"
	"testing"

	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
)

// logManyEntries exceeds the 1,024 entries below which a stop saves no checkpoint.
func (c *testCluster) logManyEntries() {
	const entryCount = 1500
	for range entryCount {
		_, err := c.ledger.Call(c.ctx, client.NewTransaction(client.Party{Account: 1}, "reward").MintMoney(1, 1, 1).Request())
		c.check(err)
	}
}

func TestStoppedNodeHasNoLongLogToReplay(t *testing.T) {
	const maxReplayedCount = 1300
	c := startCluster(t, localcluster.Options{ShardCount: 1})
	c.logManyEntries()
	stopped := c.Nodes()[2]
	c.check(stopped.Stop())
	c.check(stopped.Restart())
	c.waitUntilHealthy()
	log, err := os.ReadFile(stopped.LogPath)
	c.check(err)
	for _, match := range regexp.MustCompile(`replaying the log.* checkpoint_index=(\d+) commit_index=(\d+)`).FindAllStringSubmatch(string(log), -1) {
		checkpointIndex, _ := strconv.Atoi(match[1])
		if commitIndex, _ := strconv.Atoi(match[2]); commitIndex-checkpointIndex > maxReplayedCount {
			t.Errorf("the node logged %q, expected a replay of at most %d entries", match[0], maxReplayedCount)
		}
	}
}
