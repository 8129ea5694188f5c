package shardserver

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/clusterversion"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/shard"
)

// saturatedLeader offers calls to a proposer that logs one share in each step. A refused call returns after a random delay.
type saturatedLeader struct {
	cluster  *testCluster
	proposer *proposer
	random   *rand.Rand
	step     int
	// dueCalls maps a step to the first steps of the calls that return in it.
	dueCalls map[int][]int
	// Of admittedCount calls, youngCount had waited under half of longestWait.
	admittedCount, youngCount int
	longestWait               time.Duration
}

const leaderStepTime = 15 * time.Millisecond

// putRequestTime makes requestID a UUIDv7 of wallTime.
func putRequestTime(requestID []byte, wallTime int64) {
	const uuidVersion = 7 << 12
	binary.BigEndian.PutUint64(requestID, uint64(wallTime/int64(time.Millisecond))<<16|uuidVersion)
}

func (l *saturatedLeader) makeCall(age time.Duration) routing.Call {
	transaction := command.Command{Type: command.TypeTransaction, Actor: 1}
	putRequestTime(transaction.RequestID[:], l.cluster.runtime.WallTime()-int64(age))
	const payloadBytes = 256
	payload := transaction.Append(make([]byte, 0, payloadBytes))
	return routing.Call{Class: routing.ClassInteractive, Deadline: time.Hour, Payload: payload[:payloadBytes]}
}

// runFor offers loadFactor times the capacity.
func (l *saturatedLeader) runFor(duration time.Duration, loadFactor float64) {
	const minRetrySteps, maxRetrySteps = 4, 24
	p := l.proposer
	newCount := int(loadFactor * float64(p.sizer.getShareBytes(routing.ClassInteractive)/len(l.makeCall(0).Payload)))
	for endStep := l.step + int(duration/leaderStepTime); l.step < endStep; l.step++ {
		offered := l.dueCalls[l.step]
		delete(l.dueCalls, l.step)
		for range newCount {
			offered = append(offered, l.step)
		}
		l.random.Shuffle(len(offered), func(left, right int) { offered[left], offered[right] = offered[right], offered[left] })
		for _, firstStep := range offered {
			age := time.Duration(l.step-firstStep) * leaderStepTime
			if l.longestWait = max(l.longestWait, age); !p.admitCall(l.makeCall(age), time.Duration(l.step)*leaderStepTime) {
				retryStep := l.step + minRetrySteps + l.random.IntN(maxRetrySteps-minRetrySteps)
				l.dueCalls[retryStep] = append(l.dueCalls[retryStep], firstStep)
			} else if l.admittedCount++; age < l.longestWait/2 {
				l.youngCount++
			}
		}
		p.selectCalls(routing.ClassInteractive, nil)
		for index := range p.proposed {
			p.releaseCall(&p.proposed[index])
		}
		p.proposed = p.proposed[:0]
	}
}

func newSaturatedLeader(t *testing.T) *saturatedLeader {
	c := newTestCluster(t)
	return &saturatedLeader{cluster: c, proposer: c.groups[1].server.proposer, random: rand.New(rand.NewPCG(1, 2)), dueCalls: map[int][]int{}}
}

// In arrival order, the longest wait would be a sixth of the duration.
func TestSaturatedLeaderAdmitsTheOldestCalls(t *testing.T) {
	const duration = 30 * time.Second
	l := newSaturatedLeader(t)
	l.runFor(duration, 1.2)
	if t.Logf("the longest wait is %v", l.longestWait); l.longestWait > duration/3 {
		t.Errorf("the longest wait is %v, expected at most %v", l.longestWait, duration/3)
	}
	queuedBytes, limitBytes := l.proposer.usage.queuedBytes[routing.ClassInteractive].GetTotalAmount(), l.proposer.sizer.getMaxBacklogBytes(routing.ClassInteractive)
	if queuedBytes > limitBytes {
		t.Errorf("%d bytes are queued after an entry, expected at most %d", queuedBytes, limitBytes)
	}
}

func TestBacklogOfAFloodLeavesAShareToNewCalls(t *testing.T) {
	l := newSaturatedLeader(t)
	l.runFor(3*time.Second, 3)
	l.admittedCount, l.youngCount = 0, 0
	if l.runFor(2*time.Second, 3); l.youngCount < l.admittedCount/4 {
		t.Errorf("%d of %d admitted calls were young, expected at least a quarter", l.youngCount, l.admittedCount)
	}
}

func TestCallAgeNeedsAPlausibleRequestID(t *testing.T) {
	l := newSaturatedLeader(t)
	wallTime := l.cluster.runtime.WallTime()
	for age, isExpected := range map[time.Duration]bool{time.Second: true, -time.Second: false, time.Hour: false} {
		if actual, isKnown := getCallAge(l.makeCall(age).Payload, wallTime); isKnown != isExpected || isKnown && actual != age {
			t.Errorf("age %v: getCallAge returned %v and %t, expected %t", age, actual, isKnown, isExpected)
		}
	}
	if _, isKnown := getCallAge((&command.Command{Type: command.TypeRead}).Append(nil), wallTime); isKnown {
		t.Error("a read has a known age")
	}
}

// newDelayedMint returns a mint whose request ID is a UUIDv7 from a second ago.
func (c *testCluster) newDelayedMint(account uint64) *meridianv1.Request {
	request := c.newMint(account, account)
	putRequestTime(request.GetAction().RequestId, c.runtime.WallTime()-int64(time.Second))
	return request
}

// fillRuns commits enough requests of account for the history to write runs, which hides older requests from a comparison of times.
func (c *testCluster) fillRuns(account uint64) {
	for range 40 {
		request := c.newMint(account, account)
		putRequestTime(request.GetAction().RequestId, c.runtime.WallTime())
		c.execute(request)
	}
	c.environment.RunFor(100 * time.Millisecond)
}

func (s *Server) countLookups() int {
	return s.proposer.usage.slots[routing.ClassInteractive][lookupSlots].GetTotalAmount()
}

func TestNewShardNeedsNoLookupForItsParentsBacklog(t *testing.T) {
	c := newTestCluster(t)
	c.runtime.ClusterVersion().Raise(clusterversion.Latest, clusterversion.Latest)
	c.historyOptions.MemtablePostingCount = 16 << 10
	c.reopenFirstShard(c.historyOptions, true)
	kept, moved := command.SlotRange{Last: 4095}, command.SlotRange{First: 4096, Last: 8191}
	next := &command.SlotMap{Version: 2, Ranges: []command.ShardRange{{Shard: 1, Slots: kept}, {Shard: 3, Slots: moved}, c.slotMap.Ranges[1]}}
	account := c.newAccount(moved)
	committed, delayed := c.newDelayedMint(account), c.newDelayedMint(account)
	expected := c.execute(committed).Action
	c.fillRuns(account)
	c.groups[1].server.PrepareSplit(next.Version)
	c.environment.RunFor(time.Second)
	c.groups[1].server.ProposeSplit(shard.Split{SlotMap: next, Child: 3})
	if !c.environment.RunUntil(func() bool { return c.groups[3] != nil }, time.Second) {
		t.Fatal("the shard has not split")
	}
	c.environment.RunFor(time.Second)
	call := c.start(delayed)
	if count := c.groups[3].server.countLookups(); count != 0 {
		t.Errorf("the new shard started %d lookups, expected 0", count)
	}
	if c.waitForReply(call, time.Second); call.response.Action == nil {
		t.Errorf("the delayed request has status %v and response %v", call.status, &call.response)
	}
	if repeated := c.execute(committed).Action; !repeated.EqualVT(expected) {
		t.Errorf("the repeat has result %v, expected %v", repeated, expected)
	}
}

func TestCallThatTheQueueRefusesNeedsNoLookup(t *testing.T) {
	c := newTestCluster(t)
	c.runtime.ClusterVersion().Raise(clusterversion.Latest, clusterversion.Latest)
	c.historyOptions.MemtablePostingCount = 16
	c.reopenFirstShard(c.historyOptions, true)
	account := c.newAccount(c.slotMap.Ranges[0].Slots)
	c.execute(c.newDelayedMint(account))
	admitted, refused := c.newDelayedMint(account), c.newDelayedMint(account)
	c.fillRuns(account)
	c.reopenFirstShard(c.historyOptions, false)
	c.environment.RunFor(time.Second)
	server := c.groups[1].server
	admittedCall := c.start(admitted)
	if count := server.countLookups(); count != 1 {
		t.Fatalf("%d lookups started, expected 1", count)
	}

	// The queue now stands above its limit, and the oldest calls have their share.
	p := server.proposer
	p.sizer.backlogStart[routing.ClassInteractive] -= maxBacklogTime
	p.sizer.entryBytes.Store(math.MaxInt32)
	p.orders[routing.ClassInteractive] = backlogOrder{share: agedShare, meanAge: time.Minute}
	p.usage.addQueuedBytes(&routing.Call{Class: routing.ClassInteractive}, p.sizer.getMaxBacklogBytes(routing.ClassInteractive)+1)
	if call := c.start(refused); call.status != routing.StatusOverloaded || server.countLookups() != 1 {
		t.Errorf("status %v with %d lookups, expected a refusal without a second one", call.status, server.countLookups())
	}
	if c.waitForReply(admittedCall, time.Second); admittedCall.response.Action == nil {
		t.Errorf("the call has status %v after its lookup, expected a result", admittedCall.status)
	}
}
