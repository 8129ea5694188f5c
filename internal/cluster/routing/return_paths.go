package routing

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/base/memory/hashtable"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/shard"
)

// The response to a forwarded action that another shard decides would pass through the coordinator's node. To save that
// hop, the coordinator's node tells the deciding shard's node where the call came from. That node copies the response from the
// outgoing packet, which reports only durable commits. A return path is not replicated, and losing one costs only the hop:
// the coordinator replies too, and the caller's Router takes the first reply. See journal/design/routing.md.

// returnPathTickCount is the least lifetime of a return path. A transaction that is refused or declined never uses its path.
const returnPathTickCount = 25

// Handoff is a call whose response DecidingShard computes.
type Handoff struct {
	TransactionID uint64
	DecidingShard command.ShardID
	Sink          Sink
	Token         uint64
	// leader is the presumed leader of DecidingShard.
	leader platform.NodeID
}

type returnPath struct {
	sink  Sink
	token uint64
}

// returnPathTable holds the paths by transaction ID. It is safe for concurrent use.
type returnPathTable struct {
	mutex sync.Mutex
	// New paths enter generations[0].
	generations [2]hashtable.Table[hashtable.ID, returnPath]
	// hasPaths is false if both generations are empty.
	hasPaths atomic.Bool
}

func (t *returnPathTable) expirePaths() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.generations = [2]hashtable.Table[hashtable.ID, returnPath]{1: t.generations[0]}
	t.hasPaths.Store(t.generations[1].Len() > 0)
}

// takePath is called with the mutex held. The sink is nil if there is no path.
func (t *returnPathTable) takePath(transactionID hashtable.ID) (path returnPath) {
	for index := range t.generations {
		if path = t.generations[index].Get(transactionID); path.sink != nil {
			t.generations[index].Delete(transactionID)
			break
		}
	}
	return path
}

// SendReturnPaths tells the leaders of the deciding shards where to answer those of handoffs that another node
// forwarded. It overwrites handoffs.
func (r *Router) SendReturnPaths(handoffs []Handoff) {
	for index := range handoffs {
		handoffs[index].leader = r.GetLeader(handoffs[index].DecidingShard)
	}
	handoffs = slices.DeleteFunc(handoffs, func(handoff Handoff) bool {
		_, isForwarded := handoff.Sink.(*remoteSink)
		return !isForwarded || handoff.leader == 0 || handoff.leader == r.options.NodeID
	})
	slices.SortFunc(handoffs, func(left, right Handoff) int { return cmp.Compare(left.leader, right.leader) })
	scratch := getScratch()
	defer scratch.release()
	for len(handoffs) > 0 {
		scratch.frame = append(scratch.frame[:0], frameReturnPaths)
		leader, frame := handoffs[0].leader, scratch.frame
		for ; len(handoffs) > 0 && handoffs[0].leader == leader; handoffs = handoffs[1:] {
			sink := handoffs[0].Sink.(*remoteSink)
			frame = codec.AppendUint(codec.AppendUint(frame, handoffs[0].TransactionID), uint64(sink.node))
			frame = codec.AppendFixed64(codec.AppendFixed64(frame, sink.incarnation), handoffs[0].Token)
		}
		scratch.frame = frame
		r.getPeer(leader).returnPaths.addFrame(leader, 1, frame, nil)
	}
}

func (r *Router) receiveReturnPaths(reader *codec.Reader) {
	table := &r.returnPaths
	table.mutex.Lock()
	defer table.mutex.Unlock()
	for reader.Len() > 0 {
		transactionID, node, incarnation, token := reader.Uint(), platform.NodeID(reader.Uint()), reader.Fixed64(), reader.Fixed64()
		switch route := r.findRoute(token >> tokenShardShift); {
		case reader.Err() != nil || transactionID == 0:
		case node != r.options.NodeID:
			table.generations[0].Set(hashtable.ID(transactionID), returnPath{r.getRemoteSink(node, incarnation), token})
		case incarnation == r.incarnation && route != nil:
			table.generations[0].Set(hashtable.ID(transactionID), returnPath{route, token})
		}
	}
	table.hasPaths.Store(true)
}

// answerHandoffs delivers those responses in the outgoing packet that have a return path.
func (r *Router) answerHandoffs(packet []byte) {
	table := &r.returnPaths
	if !table.hasPaths.Load() {
		return
	}
	const typicalReplyCount = 16
	replies := make([]Reply, 0, typicalReplyCount)
	table.mutex.Lock()
	shard.VisitResponses(packet, func(transactionID uint64, response []byte) {
		if path := table.takePath(hashtable.ID(transactionID)); path.sink != nil {
			replies = append(replies, Reply{path.sink, path.token, StatusAnswered, response})
		}
	})
	table.mutex.Unlock()
	if len(replies) > 0 {
		DeliverReplies(replies)
	}
}
