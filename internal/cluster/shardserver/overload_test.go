package shardserver

import (
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/cluster/routing"
)

func TestPacerSizesSharesByApplyTime(t *testing.T) {
	const entryBytes = 90_000
	var p pacer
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

func TestPacerRefusesOnlyAStandingQueue(t *testing.T) {
	const longQueueBytes = maxBacklogEntryCount*minEntryBytes + 1
	var p pacer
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
