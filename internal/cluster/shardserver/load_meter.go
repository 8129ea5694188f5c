package shardserver

import (
	"sync/atomic"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/shard"
)

const (
	// loadWindow is the least time that one measurement covers.
	loadWindow = 250 * time.Millisecond
	// windowSampleCount is about how many commands of a window are decoded to find their slots, whatever the rate.
	windowSampleCount = 128
	// sampleDecay is the weight that the samples keep from one window to the next. They cover about ten windows.
	sampleDecay = 0.9
	// slotRangeCount is the number of ranges of equal load in a measurement.
	slotRangeCount = 16
	// minBulkFraction of a window is more than the entries of feeds and backups take, and less than an import gets beside players.
	minBulkFraction = 0.03
	// residentBytesPerRowByte estimates the size on disk of the rows that no checkpoint has yet, as early in an import.
	residentBytesPerRowByte = 4
)

// loadMeter measures a leader's load for the placement. It counts every command, and decodes a sample of them.
// Only latest and hasBulkLoad may be used outside the apply queue.
type loadMeter struct {
	latest      atomic.Pointer[meridianv1.ShardLoad]
	hasBulkLoad atomic.Bool

	// The measurement starts again when leadership or slots changes.
	leadership replica.Leadership
	slots      command.SlotRange
	// slotWeights has the decayed samples of each of slots.
	slotWeights []float32

	window loadWindowTotals
	// One in sampleStride commands is decoded into sampled.
	sampleStride int
	sampled      command.Command
}

type loadWindowTotals struct {
	startTime, busyTime, bulkTime time.Duration
	commandCount                  int
	// startReadCount is the replica's total of reads at startTime.
	startReadCount uint64
}

// GetLoad returns the latest measurement of this replica as a leader, or nil. It is safe on any goroutine, and the result is immutable.
func (s *Server) GetLoad() *meridianv1.ShardLoad { return s.load.latest.Load() }

// HasBulkLoad reports whether this replica executed an import or other heavy bulk work in its latest measurement as a leader. It is
// safe on any goroutine.
func (s *Server) HasBulkLoad() bool { return s.load.hasBulkLoad.Load() }

// measureEntry adds an entry that the leader has executed since startTime. One with bulk calls does not count: an import
// fills every shard for minutes, and must not change the placement for good.
func (s *Server) measureEntry(entry []byte, calls []routing.Call, startTime time.Duration) {
	m, now := &s.load, s.options.Runtime.MonotonicTime()
	if slots := s.shard.Slots(); m.leadership != s.leadership || m.slots != slots {
		m.restart(s.leadership, slots, loadWindowTotals{startTime: startTime, startReadCount: s.reads.servedCount})
	}
	if hasBulkCall(calls) {
		m.window.bulkTime += now - startTime
	} else {
		m.window.busyTime += now - startTime
		visitInputs(codec.NewReader(convertSyntheticEntry(entry)[entryHeaderBytes:]), m.addCommand, func(packet []byte) { shard.VisitCommands(packet, m.addCommand) })
	}
	if now-m.window.startTime >= loadWindow {
		_, dirtyBytes, checkpointBytes := s.shard.GetMemoryUsage()
		m.finishWindow(now, s.reads.servedCount, s.store.GetCommittedDiskBytes()+(dirtyBytes+checkpointBytes)/residentBytesPerRowByte)
	}
}

func (m *loadMeter) restart(leadership replica.Leadership, slots command.SlotRange, window loadWindowTotals) {
	m.latest.Store(nil)
	m.hasBulkLoad.Store(false)
	m.leadership, m.slots, m.window, m.sampleStride = leadership, slots, window, 1
	m.slotWeights = make([]float32, slots.Last-slots.First+1)
}

func (m *loadMeter) addCommand(encoded []byte) {
	if m.window.commandCount++; m.window.commandCount%m.sampleStride != 0 {
		return
	}
	c := &m.sampled
	defer c.Reset()
	if c.Decode(encoded) != nil {
		return
	}
	if c.UsesBook() {
		m.addSlot(command.BookSlot(c.Order.Commodity))
	}
	for _, leg := range c.Legs {
		m.addSlot(command.AccountSlot(leg.Account))
	}
}

func (m *loadMeter) addSlot(slot command.Slot) {
	if m.slots.Contains(slot) {
		m.slotWeights[slot-m.slots.First] += float32(m.sampleStride)
	}
}

func (m *loadMeter) finishWindow(now time.Duration, readCount uint64, rowBytes int64) {
	seconds := float32((now - m.window.startTime).Seconds())
	m.hasBulkLoad.Store(float32(m.window.bulkTime.Seconds()) >= minBulkFraction*seconds)
	m.latest.Store(&meridianv1.ShardLoad{
		CommandRate: float32(m.window.commandCount) / seconds, ReadRate: float32(readCount-m.window.startReadCount) / seconds,
		BusyFraction: float32(m.window.busyTime.Seconds()) / seconds, Slots: summarizeSlots(m.slots.First, m.slotWeights), RowBytes: uint64(rowBytes),
	})
	for index, weight := range m.slotWeights {
		// Arithmetic on denormal numbers is slow, and an idle shard should report no slots.
		if m.slotWeights[index] = 0; weight > 0.01 {
			m.slotWeights[index] = weight * sampleDecay
		}
	}
	m.window, m.sampleStride = loadWindowTotals{startTime: now, startReadCount: readCount}, 1+m.window.commandCount/windowSampleCount
}

// summarizeSlots divides the slots from first on into ranges of about equal weight. A slot with a range's weight is one by itself.
func summarizeSlots(first command.Slot, weights []float32) (ranges []*meridianv1.SlotLoad) {
	var total, pending float32
	for _, weight := range weights {
		total += weight
	}
	if total == 0 {
		return nil
	}
	rangeWeight := total / slotRangeCount
	for index, weight := range weights {
		if pending += weight; pending >= rangeWeight || index == len(weights)-1 || weights[index+1] >= rangeWeight {
			ranges, pending = append(ranges, &meridianv1.SlotLoad{LastSlot: uint32(first) + uint32(index), Share: pending / total}), 0
		}
	}
	return ranges
}
