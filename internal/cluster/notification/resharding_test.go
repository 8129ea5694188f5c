package notification

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/resumption"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

var reshardingSeedCount = flag.Uint64("resharding-seeds", 200, "the number of seeds of TestSubscribersMissNothingAcrossRandomResharding")

// modelStream implements Stream. What a Hub writes waits in unread, and is lost with the stream.
type modelStream struct {
	t                *testing.T
	isClosed, isFull bool
	response         *meridianv1.Response
	unread           []*meridianv1.NotificationBatch
}

func (s *modelStream) RespondToSubscribe(_ uint64, response *meridianv1.Response) {
	s.response = response.CloneVT()
}

func (s *modelStream) PushBatch(encoded []byte, _ bool) {
	batch := &meridianv1.NotificationBatch{}
	if err := batch.UnmarshalVT(encoded); err != nil {
		s.t.Fatal(err)
	}
	s.unread = append(s.unread, batch)
}

func (s *modelStream) IsFull() bool            { return s.isFull }
func (s *modelStream) IsClosed() bool          { return s.isClosed }
func (s *modelStream) GetCredentialID() uint64 { return 0 }

// modelSubscriber follows one session as an SDK does, and checks each resume timestamp against the cluster's deposits.
type modelSubscriber struct {
	t       *testing.T
	cluster *modelCluster
	hubs    []*Hub
	session command.Session
	stream  *modelStream
	filter  resumption.Filter
	// The deposits from the index firstRequired on started after the confirmation. It is -1 until then.
	firstRequired   int
	received, inGap map[*deposit]bool
}

func (s *modelSubscriber) subscribe() {
	s.stream = &modelStream{t: s.t}
	s.hubs[s.cluster.Random().IntN(len(s.hubs))].Subscribe(s.stream, 0, s.session, 0, s.filter.GetResumeTimestamp())
}

// runStep reads the stream. During the faults it sometimes lags for several splits and merges, with or without its stream.
func (s *modelSubscriber) runStep() {
	c, delay := s.cluster, s.cluster.DrawDuration(0, 40*time.Millisecond)
	switch {
	case s.stream.isClosed:
		s.subscribe()
	case c.hasFaults && c.DrawChance(0.015):
		s.stream.isClosed, s.stream.isFull, delay = c.DrawChance(0.6), c.DrawChance(0.3), c.DrawDuration(0, 1500*time.Millisecond)
	default:
		s.readStream()
	}
	c.Schedule(delay, s.runStep)
}

func (s *modelSubscriber) readStream() {
	stream := s.stream
	if response := stream.response; response.GetError() != nil {
		s.t.Fatalf("the subscription got %v", response.Error)
	} else if response != nil {
		if s.filter.Advance(response.Timestamp); s.firstRequired < 0 {
			s.firstRequired = len(s.cluster.deposits)
		}
	}
	for _, batch := range stream.unread {
		s.takeBatch(batch)
	}
	stream.response, stream.unread, stream.isFull = nil, nil, false
}

func (s *modelSubscriber) takeBatch(batch *meridianv1.NotificationBatch) {
	deposits, previousTimestamp := s.cluster.deposits, s.filter.GetResumeTimestamp()
	// The filter also drops a notification that comes out of order, which is then missing.
	s.filter.RemoveRepeats(batch)
	for _, n := range batch.Notifications {
		d := deposits[n.TransactionId-1]
		if d.session != s.session || s.received[d] {
			s.t.Fatalf("session %v got deposit %+v twice, or does not lease its account", s.session, *d)
		}
		s.received[d] = true
	}
	for index, d := range deposits {
		if d.session != s.session || s.received[d] || s.inGap[d] {
			continue
		}
		// The read that follows a gap waits for an undecided deposit.
		slot, isAhead := uint32(command.AccountSlot(d.account)), d.timestamp == 0 || d.timestamp > previousTimestamp
		if isAhead && slices.ContainsFunc(batch.Gaps, func(gap *meridianv1.SlotRange) bool { return gap.First <= slot && slot <= gap.Last }) {
			s.inGap[d] = true
		} else if s.firstRequired >= 0 && index >= s.firstRequired && max(d.timestamp, d.voteClock+1) <= s.filter.GetResumeTimestamp() {
			s.t.Fatalf("resume timestamp %d has passed deposit %+v in slot %d without its notification or a gap", s.filter.GetResumeTimestamp(), *d, slot)
		}
	}
}

// repeatDuringFaults runs task at random intervals of up to maxInterval.
func (c *modelCluster) repeatDuringFaults(maxInterval time.Duration, task func()) {
	c.Schedule(c.DrawDuration(0, maxInterval), func() {
		if c.hasFaults {
			task()
			c.repeatDuringFaults(maxInterval, task)
		}
	})
}

// runReshardingSeed returns the number of deposits, and of those whose notification arrived.
func runReshardingSeed(t *testing.T, seed uint64) (depositCount, receivedCount int) {
	const sessionCount, accountCount, rangeCount = 3, 24, 6
	c := newModelCluster(seed)
	hubs, random := []*Hub{NewHub(c, c.process), NewHub(c, c.process)}, c.Random()
	var subscribers []*modelSubscriber
	for location := range uint64(sessionCount) {
		added := &modelSubscriber{
			t: t, cluster: c, hubs: hubs, session: command.Session{Location: location + 1, Incarnation: 1}, stream: &modelStream{isClosed: true},
			firstRequired: -1, received: map[*deposit]bool{}, inGap: map[*deposit]bool{},
		}
		subscribers = append(subscribers, added)
		c.Schedule(c.DrawDuration(0, time.Second), added.runStep)
	}
	c.repeatDuringFaults(30*time.Millisecond, func() {
		account, maxDelay := 1+random.Uint64N(accountCount), []time.Duration{0, 0, 10 * time.Millisecond, 300 * time.Millisecond}[random.IntN(4)]
		c.startDeposit(account, subscribers[account%sessionCount].session, c.DrawDuration(0, maxDelay))
	})
	c.repeatDuringFaults(c.DrawDuration(20*time.Millisecond, 2*time.Second), func() {
		c.toggleBoundary(command.Slot((1 + random.IntN(rangeCount-1)) * (command.SlotCount / rangeCount)))
	})
	c.repeatDuringFaults(2*time.Second, func() { c.changeLeader(c.shards[random.IntN(len(c.shards))]) })
	c.RunFor(10 * time.Second)

	c.hasFaults = false
	endTime := c.WallTime() + time.Second.Nanoseconds()
	if !c.RunUntil(func() bool {
		return !slices.ContainsFunc(subscribers, func(s *modelSubscriber) bool { return s.filter.GetResumeTimestamp() < endTime })
	}, 20*time.Second) {
		t.Fatal("a subscriber has not caught up 20 s after the faults")
	}
	for _, s := range subscribers {
		receivedCount += len(s.received)
	}
	return len(c.deposits), receivedCount
}

func TestSubscribersMissNothingAcrossRandomResharding(t *testing.T) {
	var totalCount, totalReceivedCount int
	for seed := range *reshardingSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			depositCount, receivedCount := runReshardingSeed(t, seed)
			totalCount, totalReceivedCount = totalCount+depositCount, totalReceivedCount+receivedCount
		})
	}
	// Gaps alone would pass the other checks.
	if t.Logf("%d of %d deposits were notified", totalReceivedCount, totalCount); 2*totalReceivedCount < totalCount {
		t.Error("most deposits lie in gaps")
	}
}
