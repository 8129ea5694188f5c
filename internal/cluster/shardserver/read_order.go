package shardserver

import (
	"slices"

	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/shard"
)

// maxPassedCallCount bounds the search of queueCall.
const maxPassedCallCount = 16

// queueCall adds call, which has header, to the calls that wait for an entry. A read of two shards goes before the
// transactions of its actor on the same shards: it would wait for them, whereas they do not wait for it. The caller holds the mutex.
func (p *proposer) queueCall(call routing.Call, header command.Header) {
	queued := p.queued[call.Class]
	index := len(queued)
	if header.Type == command.TypeRead {
		index = p.findReadIndex(queued, header.Actor, p.findDecidingShard(call.Payload))
	}
	p.queued[call.Class] = slices.Insert(queued, index, call)
	p.queuedBytes[call.Class] += len(call.Payload)
}

func (p *proposer) findReadIndex(queued []routing.Call, actor uint64, decidingShard command.ShardID) int {
	readIndex := len(queued)
	for index := len(queued) - 1; decidingShard != 0 && index >= max(0, len(queued)-maxPassedCallCount); index-- {
		header := command.PeekHeader(queued[index].Payload)
		if header.Actor != actor {
			continue
		}
		if header.Type != command.TypeTransaction || p.findDecidingShard(queued[index].Payload) != decidingShard {
			break
		}
		readIndex = index
	}
	return readIndex
}

// findDecidingShard is shard.FindDecidingShard by the slot map of the leader's last entry.
func (p *proposer) findDecidingShard(encoded []byte) command.ShardID {
	return shard.FindDecidingShard(encoded, p.slotMap.Load(), p.server.id)
}

// observeShard copies what the proposer needs of the state of source. It runs on the apply queue.
func (p *proposer) observeShard(source *shard.Shard) {
	if slotMap := source.SlotMap(); p.slotMap.Load() != slotMap {
		p.slotMap.Store(slotMap)
	}
}
