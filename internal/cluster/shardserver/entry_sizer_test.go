package shardserver

import (
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

func TestEntrySizerSizesSharesByApplyTime(t *testing.T) {
	const entryBytes = 90_000
	var p entrySizer
	for range 100 {
		p.observeEntry(entryBytes/3, targetApplyTime/3)
	}
	assertShare := func(class routing.Class, lowest, highest int) {
		t.Helper()
		if actual := p.getShareBytes(class); actual < lowest || actual > highest {
			t.Errorf("class %v has %d bytes beside %d of packets, expected %d to %d", class, actual, p.packetBytes, lowest, highest)
		}
	}
	p.packetBytes = 20_000
	assertShare(routing.ClassInteractive, 69_000, 70_000)
	assertShare(routing.ClassCheckout, 11_000, 11_250)
	p.packetBytes = 1 << 20
	assertShare(routing.ClassInteractive, 29_000, 30_000)
	assertShare(routing.ClassSession, classLimits[routing.ClassSession].entryBytes, classLimits[routing.ClassSession].entryBytes)
	p.packetBytes = 0
	p.observeEntry(entryBytes/3, time.Minute)
	assertShare(routing.ClassInteractive, entryBytes/3, entryBytes)
}

func TestEntrySizerRefusesOnlyAStandingQueue(t *testing.T) {
	const longQueueBytes = maxBacklogEntryCount*minEntryBytes + 1
	var p entrySizer
	for _, step := range []struct {
		name        string
		class       routing.Class
		queuedBytes int
		now         time.Duration
		expected    bool
	}{
		{"an empty queue", routing.ClassInteractive, 0, time.Second, true},
		{"a burst", routing.ClassInteractive, longQueueBytes, time.Second + maxBacklogTime - 1, true},
		{"a standing queue", routing.ClassInteractive, longQueueBytes, time.Second + maxBacklogTime, false},
		{"a short standing queue", routing.ClassInteractive, longQueueBytes - 1, 2 * time.Second, true},
		{"a session", routing.ClassSession, 1 << 20, 2 * time.Second, true},
		{"a drained queue", routing.ClassInteractive, 0, 2 * time.Second, true},
		{"the next burst", routing.ClassInteractive, longQueueBytes, 2 * time.Second, true},
	} {
		if actual := p.admitCall(step.class, step.queuedBytes, step.now); actual != step.expected {
			t.Errorf("%s: admitted is %t, expected %t", step.name, actual, step.expected)
		}
	}
}

func TestSaturatedBookLeavesRoomForEveryOtherBook(t *testing.T) {
	const saturatedBook = 34
	p := newTestCluster(t).groups[1].server.proposer
	read := (&command.Command{Type: command.TypeRead}).Append(nil)
	admitCall := func(commodity uint32) bool {
		return p.admitCall(routing.Call{Class: routing.ClassInteractive, Commodity: commodity, Payload: read}, 0)
	}
	for range maxBookCallCount {
		admitCall(saturatedBook)
	}
	for commodity := uint32(1); commodity < 3000; commodity++ {
		if isAdmitted := admitCall(commodity); isAdmitted != (commodity != saturatedBook) {
			t.Errorf("book %d: admitted is %t, expected false only for book %d", commodity, isAdmitted, saturatedBook)
		}
	}
	if p.releaseCall(&routing.Call{Class: routing.ClassInteractive, Commodity: saturatedBook}); !admitCall(saturatedBook) {
		t.Error("the saturated book was refused after an answer")
	}
}
