package backup

import (
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

func TestVerifyChannels(t *testing.T) {
	sender := &meridianv1.ShardCut{Shard: 1, Channels: []*meridianv1.ChannelCounts{{Peer: 2, Queued: 5, Acknowledged: 3}}}
	for receivedCount, isConsistent := range []bool{false, false, false, true, true, true, false} {
		receiver := &meridianv1.ShardCut{Shard: 2}
		if receivedCount > 0 {
			receiver.Channels = []*meridianv1.ChannelCounts{{Peer: 1, Received: uint64(receivedCount)}}
		}
		if err := verifyChannels([]*meridianv1.ShardCut{sender, receiver}); (err == nil) != isConsistent {
			t.Errorf("with the messages 4 and 5 in the outbox and %d received, the error is %v", receivedCount, err)
		}
	}
}

func TestVerifyCoverage(t *testing.T) {
	for name, cuts := range map[string][]*meridianv1.ShardCut{
		"gap":           {{LastSlot: 99}, {FirstSlot: 200, LastSlot: 16383}},
		"overlap":       {{LastSlot: 16383}, {FirstSlot: 200, LastSlot: 16383}},
		"missing child": {{LastSlot: 99}},
	} {
		if verifyCoverage(cuts) == nil {
			t.Errorf("%s: verifyCoverage accepted %v", name, cuts)
		}
	}
}
