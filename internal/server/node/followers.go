package node

import (
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/shardserver"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// followerLink is the Core as the shardserver.Followers of its replicas.
type followerLink Core

func (l *followerLink) listMembers(shard command.ShardID) []uint32 {
	return l.agent.State().FindGroup(uint32(shard)).GetMembers()
}

// HasFollowers implements shardserver.Followers.
func (l *followerLink) HasFollowers(shard command.ShardID) bool { return len(l.listMembers(shard)) > 1 }

// SendDelta implements shardserver.Followers.
func (l *followerLink) SendDelta(shard command.ShardID, frame []byte) {
	for _, member := range l.listMembers(shard) {
		if destination := platform.NodeID(member); destination != l.options.NodeID {
			l.options.Network.Send(destination, platform.ServiceDelta, frame)
		}
	}
}

func (c *Core) receiveDelta(_ platform.NodeID, frame []byte) {
	shardserver.DeliverDelta(frame, func(shard command.ShardID) *shardserver.Server {
		if machine := c.findMachine(shard); machine != nil {
			return machine.Server
		}
		return nil
	})
}
