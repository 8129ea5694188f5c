package shard

import (
	"fmt"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/channel"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/rows"
)

// roundCluster runs any number of shards in rounds. In each, a shard applies one entry with all its commands and packets.
type roundCluster struct {
	b        *testing.B
	requests testCluster
	shards   []*roundShard
	// pendingCount counts the commands without a response.
	pendingCount, roundCount, packetBytes, effectCount int
}

type roundShard struct {
	// testShard supplies the methods of History and Observer that do nothing.
	testShard
	owner             *roundCluster
	commands, packets [][]byte
}

func (s *roundShard) Append(record *meridianv1.TransactionRecord) {
	s.owner.effectCount += len(record.Effects)
}

func (s *roundShard) Respond(_ Waiter, response *meridianv1.Response) {
	if s.owner.pendingCount--; response.Error != nil {
		s.owner.b.Fatalf("error %v, expected none", response.Error)
	}
}

func (s *roundShard) SendPacket(destination command.ShardID, packet []byte) {
	target := s.owner.shards[destination-1]
	target.packets = append(target.packets, append([]byte(nil), packet...))
	s.owner.packetBytes += len(packet)
}

func newRoundCluster(b *testing.B, shardCount int) *roundCluster {
	c := &roundCluster{b: b, requests: testCluster{slotMap: command.NewSlotMap(shardCount)}}
	for _, shardRange := range c.requests.slotMap.Ranges {
		s := &roundShard{owner: c}
		var err error
		if s.Shard, err = Open(Config{ID: shardRange.Shard, SlotMap: c.requests.slotMap, Rows: rows.NewMemory(), History: s, Observer: s}); err != nil {
			b.Fatal(err)
		}
		s.transmitter, c.shards = channel.NewTransmitter(s.Channels(), s), append(c.shards, s)
	}
	return c
}

func (c *roundCluster) queueRequest(request *meridianv1.Request) {
	compiled, refusal := new(command.Compiler).Compile(request, "")
	if refusal != nil {
		c.b.Fatal(refusal)
	}
	target := c.shards[c.requests.slotMap.FindShard(compiled.Slot)-1]
	target.commands = append(target.commands, compiled.Append(nil))
	c.pendingCount++
}

// runRounds runs until every command has its response. A round is 5 ms.
func (c *roundCluster) runRounds() {
	const roundsPerTick = 10
	c.b.StartTimer()
	defer c.b.StopTimer()
	for ; c.pendingCount > 0; c.roundCount++ {
		for _, s := range c.shards {
			s.BeginEntry(EntryVersion, 1e15+int64(c.roundCount)*5e6)
			for _, packet := range s.packets {
				if err := s.ApplyPacket(packet); err != nil {
					c.b.Fatal(err)
				}
			}
			for _, encoded := range s.commands {
				s.ApplyCommand(encoded, 1)
			}
			if s.commands, s.packets = nil, nil; c.roundCount%roundsPerTick == 0 {
				s.ApplyTick(5 * roundsPerTick)
			}
			s.EndEntry()
		}
		for _, s := range c.shards {
			s.transmitter.Flush()
			s.transmitter.Tick(0)
		}
	}
}

// startInstances opens the next session of each location, and then checks out its players.
func (c *roundCluster) startInstances(instanceCount, playerCount int, incarnation uint64) {
	const firstLocation = 1 << 30
	for index := range uint64(instanceCount) {
		c.queueRequest(c.requests.newOpenSession(firstLocation + index))
	}
	c.runRounds()
	for index := range uint64(instanceCount * playerCount) {
		session := &meridianv1.Session{Location: firstLocation + index/uint64(playerCount), Incarnation: incarnation}
		// Consecutive accounts would spread more evenly over the shards than an instance's players do.
		c.queueRequest(c.requests.newCheckout(1<<32+index*index, session, 0))
	}
	c.runRounds()
}

// BenchmarkSessionRestart measures one replica of each shard while instances replace their sessions and reclaim their players.
func BenchmarkSessionRestart(b *testing.B) {
	const instanceCount = 10_000
	for _, playerCount := range []int{5, 40} {
		for _, shardCount := range []int{12, 48, 192, 768} {
			b.Run(fmt.Sprintf("players=%d/shards=%d", playerCount, shardCount), func(b *testing.B) {
				b.StopTimer()
				c := newRoundCluster(b, shardCount)
				c.startInstances(instanceCount, playerCount, 1)
				firstRound := c.roundCount
				c.packetBytes, c.effectCount = 0, 0
				b.ResetTimer()
				for index := range uint64(b.N) {
					c.startInstances(instanceCount, playerCount, index+2)
				}
				restartCount := float64(b.N * instanceCount)
				b.ReportMetric(float64(b.Elapsed().Microseconds())/restartCount, "µs/instance")
				b.ReportMetric(float64(c.packetBytes)/restartCount, "packet-B/instance")
				b.ReportMetric(float64(c.effectCount)/restartCount, "effects/instance")
				b.ReportMetric(float64(c.roundCount-firstRound)/float64(b.N), "rounds")
			})
		}
	}
}
