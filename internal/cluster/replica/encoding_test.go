package replica

import (
	"bytes"
	"path/filepath"
	"reflect"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/dovetailforge/meridian/internal/storage/wal"
)

func encodeTestFrame(messages ...message) []byte {
	var builder frameBuilder
	for _, m := range messages {
		builder.addMessage(&m)
	}
	return bytes.Join(builder.getParts(), nil)
}

func FuzzFrameRoundTrip(f *testing.F) {
	members := configuration{index: 9, voters: []ID{InitialID(1), InitialID(2)}, learners: []ID{InitialID(3)}}
	f.Add(encodeTestFrame(
		message{kind: messageRaft, group: 1, from: InitialID(1), to: InitialID(2), raft: &raftpb.Message{
			Type: raftpb.MsgApp.Enum(), Term: new(uint64(3)), Index: new(uint64(7)), Entries: []*raftpb.Entry{
				newEntry(entryID{3, 8}, raftpb.EntryNormal, make([]byte, minReferencedBytes)),
				newEntry(entryID{3, 9}, raftpb.EntryConfChange, []byte("short")),
			},
		}},
		message{
			kind: messageRaft, raft: &raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), Term: new(uint64(3))},
			annotation: annotation{damageLatent, 2, 3, 4, 5, 6, 77},
		},
		message{kind: messageProbeReply, group: 2, number: 5, entry: entryID{3, 9}, configuration: members, manifest: []byte("files")},
	))
	f.Fuzz(func(t *testing.T, frame []byte) {
		_ = decodeFrame(frame, func(expected message) {
			var actual message
			err := decodeFrame(encodeTestFrame(expected), func(m message) { actual = m })
			isRaftEqual := proto.Equal(actual.raft, expected.raft)
			if actual.raft, expected.raft = nil, nil; err != nil || !isRaftEqual || !reflect.DeepEqual(actual, expected) {
				t.Fatalf("decoded %+v with error %v, expected %+v", actual, err, expected)
			}
		})
	})
}

func FuzzReplayRecord(f *testing.F) {
	entry := encodeEntry(1, newEntry(entryID{2, 5}, raftpb.EntryNormal, []byte("data")))
	for _, record := range []wal.Record{
		entry, encodeStart(startRecord{node: 1}), encodeHardState(1, hardState{2, 3, 4}), encodeRemoval(1, true),
		encodeDescriptor(1, descriptor{replica: InitialID(1), genesis: []byte("genesis")}),
	} {
		f.Add(append(entry.Header, entry.Payload...), append(record.Header, record.Payload...))
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		state := newReplayState()
		if state.applyRecord(first, wal.Location{}) != nil || state.applyRecord(second, wal.Location{}) != nil {
			return
		}
		for group, stored := range state.replicas {
			if last := stored.log.getLastEntry(); !stored.log.hasEntry(last) {
				t.Fatalf("group %d: log lacks its last entry %+v", group, last)
			}
		}
	})
}

func FuzzSnapshotFrames(f *testing.F) {
	f.Add(manifest{{path: "store", isDirectory: true}, {path: "store/1.sst", length: 100}}.encode())
	f.Add(manifest{{path: "../outside", length: 1}}.encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if c, err := decodeChunk(data); err == nil && c.length > maxChunkBytes {
			t.Fatalf("accepted a chunk of %d bytes", c.length)
		}
		files, _ := decodeManifest(data)
		for _, entry := range files {
			if !filepath.IsLocal(entry.path) {
				t.Fatalf("accepted path %q, which leaves the directory", entry.path)
			}
		}
	})
}
