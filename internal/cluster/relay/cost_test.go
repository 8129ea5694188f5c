package relay_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/relay"
	"github.com/dovetailforge/meridian/internal/cluster/round"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

const (
	consensusTime      = 5 * time.Millisecond
	shardTickInterval  = 50 * time.Millisecond
	crossShardFraction = 0.4
	// A transaction across shards sends a fragment, a vote, a decision and a bare acknowledgement.
	transactionPacketCount = 4
)

// modelShard is a leader that sends what a shard does, without Raft or state.
type modelShard struct {
	cluster *testCluster
	routers []*routing.Router
	id      command.ShardID
}

func (s *modelShard) Submit(calls []routing.Call) {
	for _, call := range calls {
		delay := consensusTime
		if isAction := len(call.Payload) > 0; isAction && s.cluster.DrawChance(crossShardFraction) {
			s.sendPacket(command.ShardID(1+s.cluster.Random().IntN(len(s.routers)/3)), 1)
			delay *= 3
		}
		s.cluster.Schedule(delay, func() { call.Sink.DeliverReply(call.Token, routing.StatusAnswered, nil) })
	}
}

func (s *modelShard) ReceivePacket(packet []byte) bool {
	if packet[0] < transactionPacketCount {
		s.sendPacket(command.ShardID(packet[1])<<8|command.ShardID(packet[2]), packet[0]+1)
	}
	return true
}

func (s *modelShard) IsServing() bool { return true }

func (s *modelShard) sendPacket(destination command.ShardID, step byte) {
	delay := consensusTime
	if step == transactionPacketCount {
		delay = shardTickInterval - (s.cluster.Now()+time.Duration(s.id)*7*time.Millisecond)%shardTickInterval
	}
	s.cluster.Schedule(delay, func() { s.getRouter().SendPacket(destination, []byte{step, byte(s.id >> 8), byte(s.id)}) })
}

func (s *modelShard) getRouter() *routing.Router { return s.routers[s.routers[0].GetLeader(s.id)-1] }

type replyCounter int

func (c *replyCounter) DeliverReply(_ uint64, status routing.Status, _ []byte) {
	if status == routing.StatusAnswered {
		*c++
	}
}

// startRouters starts a Router on each node, and the leader of a shard on a third of them.
func startRouters(c *testCluster) (routers []*routing.Router) {
	slotMap := command.NewSlotMap(c.nodeCount / 3)
	for _, member := range c.listMembers() {
		options := routing.Options{NodeID: member.ID, Runtime: c.nodes[member.ID].Process(), Network: c.networks[member.ID]}
		options.Rounds = round.NewScheduler(round.Options{Runtime: options.Runtime, GetClusterTime: c.WallTime, Tuning: round.Tuning{ProcessorCount: 8}})
		options.Rounds.SetPeerCount(min(c.nodeCount-1, c.maxDirectCount))
		c.networks[member.ID].Rounds = options.Rounds
		routers = append(routers, routing.NewRouter(options, slotMap))
	}
	for index, leaderIndex := range c.Random().Perm(c.nodeCount)[:c.nodeCount/3] {
		shard, leader := command.ShardID(index+1), platform.NodeID(leaderIndex+1)
		for _, router := range routers {
			router.SetPlacement(shard, []platform.NodeID{leader})
		}
		routers[leaderIndex].SetServer(shard, &modelShard{c, routers, shard})
		routers[leaderIndex].SetLocalLeader(shard, leader, 1)
	}
	return routers
}

// BenchmarkClusterCosts counts what the routers and relays of a simulated cluster send for each action
// and its read. It derives the writes from the rounds of machines with 8 processors, and leaves out Raft.
func BenchmarkClusterCosts(b *testing.B) {
	for _, size := range []struct{ nodeCount, machineCount, actionsPerSecond int }{
		{10, 10, 60_000}, {48, 48, 240_000}, {100, 100, 60_000}, {100, 100, 600_000},
		{1000, 1000, 60_000}, {1000, 1000, 600_000}, {1008, 48, 60_000}, {1008, 48, 600_000},
	} {
		for _, maxDirectCount := range []int{size.nodeCount, relay.DefaultMaxDirectCount} {
			shape := clusterShape{size.nodeCount, size.machineCount, maxDirectCount}
			b.Run(fmt.Sprintf("%v,rate=%d", shape, size.actionsPerSecond), func(b *testing.B) {
				for b.Loop() {
					measureCosts(b, shape, size.actionsPerSecond)
				}
			})
		}
	}
}

func measureCosts(b *testing.B, shape clusterShape, actionsPerSecond int) {
	const actionCount = 300_000
	c := newTestCluster(b, 1, shape)
	routers, replyCount := startRouters(c), replyCounter(0)
	runActions := func() {
		for index := range 2 * actionCount {
			call := routing.Call{Slot: command.Slot(c.Random().IntN(command.SlotCount)), Deadline: 2 * time.Hour, Payload: make([]byte, index%2), Sink: &replyCount}
			routers[c.drawNode()-1].Submit([]routing.Call{call})
			c.RunFor(time.Second / time.Duration(2*actionsPerSecond))
		}
	}
	runActions()

	writeTimes := map[nodePair]time.Duration{}
	isExternal := func(pair nodePair) bool { return c.getMachine(pair.source) != c.getMachine(pair.destination) }
	var frameCount, writeCount, externalWriteCount, externalSocketCount float64
	packets := packetCounter{unansweredTimes: map[nodePair]time.Duration{}}
	c.onSend = func(pair nodePair, _ platform.Service) {
		if frameCount++; writeTimes[pair] < c.Now() {
			interval := c.networks[pair.source].Rounds.GetInterval()
			writeTimes[pair] = c.Now().Truncate(interval) + interval
			if writeCount++; isExternal(pair) {
				externalWriteCount++
				packets.addWrite(pair, c.Now())
			}
		}
	}
	runActions()
	c.onSend = nil
	for pair := range packets.unansweredTimes {
		packets.addAcknowledgements(pair, c.Now())
	}
	if c.RunFor(time.Second); replyCount != 4*actionCount {
		b.Fatalf("%d calls were answered, expected %d", replyCount, 4*actionCount)
	}
	for pair := range c.connections {
		if isExternal(pair) {
			externalSocketCount++
		}
	}
	b.ReportMetric(float64(len(c.connections))/float64(c.nodeCount), "connections/node")
	b.ReportMetric(externalSocketCount/float64(c.machineCount), "external-sockets/machine")
	b.ReportMetric(frameCount/actionCount, "frames/action")
	b.ReportMetric(writeCount/actionCount, "writes/action")
	b.ReportMetric(externalWriteCount/actionCount, "external-writes/action")
	b.ReportMetric(packets.count/actionCount, "external-packets/action")
}

// TCP acknowledges by itself data that nothing answers, and later the transport does too.
const (
	tcpAcknowledgeDelay       = 40 * time.Millisecond
	transportAcknowledgeDelay = 375 * time.Millisecond
)

// packetCounter estimates the packets of small writes, with their bare acknowledgements.
type packetCounter struct {
	count float64
	// unansweredTimes holds the time of the first write that none in the other direction has followed.
	unansweredTimes map[nodePair]time.Duration
}

func (p *packetCounter) addWrite(pair nodePair, now time.Duration) {
	p.count++
	p.addAcknowledgements(nodePair{pair.destination, pair.source}, now)
	if startTime, exists := p.unansweredTimes[pair]; !exists || now-startTime >= transportAcknowledgeDelay {
		p.addAcknowledgements(pair, now)
		p.unansweredTimes[pair] = now
	}
}

func (p *packetCounter) addAcknowledgements(pair nodePair, now time.Duration) {
	switch startTime, exists := p.unansweredTimes[pair]; {
	case exists && now-startTime >= transportAcknowledgeDelay:
		p.count += 3 // TCP's, the transport's, and TCP's for the transport's.
	case exists && now-startTime >= tcpAcknowledgeDelay:
		p.count++
	}
	delete(p.unansweredTimes, pair)
}
