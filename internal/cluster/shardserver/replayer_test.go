package shardserver

import (
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/shard"
)

// The restored cluster would otherwise create a shard that its topology does not know.
func TestReplayerExportsNoDrainingSplit(t *testing.T) {
	c := newTestCluster(t)
	c.groups[1].RequestCheckpoint()
	c.environment.RunFor(time.Second)
	c.groups[1].server.Close(func() {})
	c.environment.RunFor(time.Second)
	options := Options{Runtime: c.runtime, FS: c.fs, Deterministic: true, MemoryLimitBytes: func() int64 { return 1 << 24 }}
	replayer, err := OpenReplayer(options, 1, getDirectory(1))
	requireNoError(t, err)

	parent, other := c.slotMap.Ranges[0], c.slotMap.Ranges[1]
	split := shard.Split{Child: 3, SlotMap: &command.SlotMap{Version: c.slotMap.Version + 1, Ranges: []command.ShardRange{
		{Shard: 1, Slots: command.SlotRange{Last: 99}}, {Shard: 3, Slots: command.SlotRange{First: 100, Last: parent.Slots.Last}}, other,
	}}}
	if replayer.server.shard.ApplySplit(split.Append(nil)); !replayer.server.shard.HasSplit() {
		t.Fatal("the split did not start")
	}
	replayer.Export("exported", func(string) bool { return false }, func(_ *meridianv1.ShardCut, err error) { requireNoError(t, err) })
	c.environment.RunFor(time.Second)
	exported, err := OpenReplayer(options, 1, "exported")
	if requireNoError(t, err); exported.server.shard.HasSplit() {
		t.Fatal("the exported shard goes on with the split")
	}
}
