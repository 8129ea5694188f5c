package replica

import (
	"maps"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

// decodingNetwork holds the Raft message types of each frame that was sent to each node.
type decodingNetwork struct {
	platform.Network
	t      *testing.T
	frames map[platform.NodeID][][]raftpb.MessageType
}

func (n decodingNetwork) Send(destination platform.NodeID, _ platform.Service, parts ...[]byte) bool {
	var types []raftpb.MessageType
	if err := decodeFrame(slices.Concat(parts...), func(m message) { types = append(types, m.raft.GetType()) }); err != nil {
		n.t.Fatal(err)
	}
	n.frames[destination] = append(n.frames[destination], types)
	return true
}

func TestPeriodicMessagesWaitForAnUrgentOneOrARound(t *testing.T) {
	network := decodingNetwork{t: t, frames: map[platform.NodeID][][]raftpb.MessageType{}}
	frames := outbox{network: network}
	addMessage := func(node platform.NodeID, messageType raftpb.MessageType, entries ...*raftpb.Entry) {
		frames.addMessage(&message{kind: messageRaft, to: InitialID(node), raft: &raftpb.Message{Type: messageType.Enum(), Term: new(uint64(1)), Entries: entries}})
	}
	expectFrames := func(expected map[platform.NodeID][][]raftpb.MessageType) {
		t.Helper()
		if !maps.EqualFunc(network.frames, expected, func(first, second [][]raftpb.MessageType) bool { return slices.EqualFunc(first, second, slices.Equal) }) {
			t.Fatalf("sent %v, expected %v", network.frames, expected)
		}
		clear(network.frames)
	}
	addMessage(2, raftpb.MsgHeartbeat)
	addMessage(2, raftpb.MsgApp)
	addMessage(3, raftpb.MsgHeartbeatResp)
	addMessage(4, raftpb.MsgVote)
	if !frames.flushUrgentFrames() {
		t.Fatal("flushUrgentFrames reported no deferred frame")
	}
	expectFrames(map[platform.NodeID][][]raftpb.MessageType{4: {{raftpb.MsgVote}}})

	addMessage(2, raftpb.MsgApp, &raftpb.Entry{})
	addMessage(4, raftpb.MsgHeartbeat)
	frames.flushUrgentFrames()
	expectFrames(map[platform.NodeID][][]raftpb.MessageType{2: {{raftpb.MsgHeartbeat, raftpb.MsgApp, raftpb.MsgApp}}})

	frames.flush()
	expectFrames(map[platform.NodeID][][]raftpb.MessageType{3: {{raftpb.MsgHeartbeatResp}}, 4: {{raftpb.MsgHeartbeat}}})
}
