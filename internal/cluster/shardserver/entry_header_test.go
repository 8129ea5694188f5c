package shardserver

import (
	"strings"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/base/protocol"
	"github.com/dovetailforge/meridian/internal/ledger/rows"
)

func TestLeaderWithStaleTopologyKeepsVersionOfLog(t *testing.T) {
	c := newTestCluster(t)
	const id, earlierVersion = 1, protocol.Version - 1
	requireVersion := func(moment string) {
		t.Helper()
		server := c.groups[id].server
		server.options.GetActiveVersion = func() uint32 { return earlierVersion }
		if version := server.getWrittenVersion(); version != protocol.Version {
			t.Fatalf("%s, the replica writes version %d, expected %d", moment, version, protocol.Version)
		}
	}
	c.environment.RunFor(time.Second)
	requireVersion("after an entry")

	group := c.groups[id]
	group.RequestCheckpoint()
	c.environment.RunFor(time.Second)
	group.server.Close(func() {})
	c.environment.RunFor(time.Second)
	c.openShard(id, nil, group.index)
	requireVersion("after a restart from a checkpoint")
}

func TestCheckpointOfLaterProtocolVersionIsRefused(t *testing.T) {
	stored := rows.NewMemory()
	stored.Set(manifestKey, (&manifest{protocolVersion: protocol.Version + 1}).encode())
	stored.Commit()
	if _, err := readManifest(stored); err == nil || !strings.Contains(err.Error(), "use a newer binary") {
		t.Fatalf("error %v, expected one that asks for a newer binary", err)
	}
}
