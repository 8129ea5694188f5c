package channel

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

type testEnd struct {
	set                      *Set
	transmitter              *Transmitter
	outgoing                 [][]byte
	sentCount, receivedCount uint64
	isLeaderUnknown          bool
}

func (e *testEnd) SendPacket(_ command.ShardID, packet []byte) {
	e.outgoing = append(e.outgoing, bytes.Clone(packet))
}

func (e *testEnd) GetLeader(command.ShardID) platform.NodeID {
	if e.isLeaderUnknown {
		return 0
	}
	return 1
}

func (e *testEnd) restart() {
	reader := codec.NewReader(e.set.Append(nil))
	e.set = ReadSet(e.set.self, &reader)
	e.transmitter = NewTransmitter(e.set, e)
}

// beginEntry gives every third message no timestamp, if the entry has stamps.
func (e *testEnd) beginEntry(hasStamps bool) {
	if e.set.SetTimestampReader(nil); hasStamps {
		e.set.SetTimestampReader(func(message []byte) uint64 {
			number := binary.LittleEndian.Uint64(message)
			return number * min(1, number%3)
		})
	}
}

func (e *testEnd) receive(t *testing.T, packet []byte) {
	err := e.set.Receive(packet, func(_ command.ShardID, message []byte) {
		if number := binary.LittleEndian.Uint64(message); number != e.receivedCount {
			t.Fatalf("message %d, expected %d", number, e.receivedCount)
		}
		e.receivedCount++
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestDeliveryIsExactlyOnceAndInOrderOverFaultyLink(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		ends := [2]*testEnd{{set: NewSet(1)}, {set: NewSet(2)}}
		ends[0].restart()
		ends[1].restart()
		var now time.Duration
		for step := range 2000 {
			index := random.IntN(2)
			from, to := ends[index], ends[1-index]
			// The two ends begin to use stamps at different steps, or never.
			ends[0].beginEntry(step >= int(seed)*80)
			ends[1].beginEntry(step >= int(seed)*70)
			switch action := random.IntN(100); {
			case action < 40:
				padding := make([]byte, random.IntN(1<<random.IntN(17)))
				from.set.Send(to.set.self, append(binary.LittleEndian.AppendUint64(nil, from.sentCount), padding...))
				from.sentCount++
				from.transmitter.Flush()
			case action < 42:
				from.restart()
			case action < 55:
				now += 50 * time.Millisecond
				from.transmitter.Tick(now)
			case len(from.outgoing) > 0:
				chosen := random.IntN(min(3, len(from.outgoing)))
				if action < 95 {
					to.receive(t, from.outgoing[chosen])
				}
				if action >= 60 {
					from.outgoing = append(from.outgoing[:chosen], from.outgoing[chosen+1:]...)
				}
			}
		}
		for range 100 {
			now += 50 * time.Millisecond
			for index, from := range ends {
				from.transmitter.Tick(now)
				for _, packet := range from.outgoing {
					ends[1-index].receive(t, packet)
				}
				from.outgoing = nil
			}
		}
		for index, from := range ends {
			if to := ends[1-index]; to.receivedCount != from.sentCount || from.set.HasUnacknowledged() || len(from.outgoing) > 0 {
				t.Fatalf("seed %d: %d of %d messages received, %d bytes unacknowledged", seed, to.receivedCount, from.sentCount, from.set.GetOutboxBytes(to.set.self))
			}
		}
	}
}

func FuzzReceive(f *testing.F) {
	f.Add([]byte{2, 1, 1, 3, 'a', 'b', 'c'})
	f.Fuzz(func(t *testing.T, packet []byte) {
		set := NewSet(1)
		set.Send(2, []byte("message"))
		deliveredBytes := 0
		_ = set.Receive(packet, func(_ command.ShardID, message []byte) { deliveredBytes += len(message) })
		if deliveredBytes > len(packet) {
			t.Fatalf("delivered %d bytes from a packet of %d", deliveredBytes, len(packet))
		}
	})
}

func TestMessageIsSentAgainAsSoonAsItsLeaderIsConfirmed(t *testing.T) {
	sender, receiver := &testEnd{set: NewSet(1)}, &testEnd{set: NewSet(2)}
	sender.restart()
	for number, isLeaderUnknown := range []bool{false, true, false} {
		sender.isLeaderUnknown, sender.outgoing = isLeaderUnknown, nil
		sender.set.Send(2, binary.LittleEndian.AppendUint64(nil, uint64(number)))
		sender.transmitter.Flush()
	}
	if receiver.receive(t, sender.outgoing[0]); receiver.receivedCount != 3 {
		t.Errorf("%d messages in the last packet, expected 3", receiver.receivedCount)
	}
}
