package shardserver

import (
	"github.com/dovetailforge/meridian/internal/base/reservation"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/economy"
)

const (
	// windowLoadBytes is what the calls in flight of one window may read from storage, which takes about targetApplyTime.
	windowLoadBytes = 16 << 20
	// The estimate of an account's load includes priorAccountCount accounts of priorAccountBytes, so a burst starts
	// with a small window. A sample keeps loadDecay of its weight at each tick.
	priorAccountCount = 8
	priorAccountBytes = 128 << 10
	loadDecay         = 0.95
	// A call counts in the period of ticksPerPeriod in which it started and in the next. A later one waits for a stalled shard.
	ticksPerPeriod = 5
)

// accountWindows bounds the calls that a leader has in flight, by what their accounts without a lease are expected to load.
// A few bytes of a call can make its shards read and pin a large row a few rounds later, which the size of no entry predicts.
// The shard's own accounts are the sample for all shards. The proposer's mutex protects all fields but countedLoads.
type accountWindows struct {
	// The wide calls and the players' transactions have windows of their own, since the narrow actions without a session would never leave them room.
	wide, narrow, player accountWindow
	// wideLegs is the WindowLegCount of the unanswered wide calls.
	wideLegs  reservation.Usage
	tickCount uint32
	// countedLoads belongs to the apply queue.
	countedLoads economy.CommandLoads
}

type accountWindow struct {
	// accountCount and loadedBytes are decaying sums of economy.AccountLoads.
	accountCount, loadedBytes float64
	// startedLegCounts has the WindowLegCount of the calls in flight, by the parity of their period.
	startedLegCounts [2]int
}

func isWideCall(call *routing.Call) bool { return command.IsWide(int(call.WindowLegCount)) }

func (w *accountWindows) getWindow(call *routing.Call) *accountWindow {
	if isWideCall(call) {
		return &w.wide
	}
	if call.HasSession {
		return &w.player
	}
	return &w.narrow
}

// getPeriod never returns 0, which is the StartPeriod of a call that is not in flight.
func (w *accountWindows) getPeriod() uint32 { return 1 + w.tickCount/ticksPerPeriod }

// sampleAccountLoads takes the shard's totals after each entry.
func (p *proposer) sampleAccountLoads(loads economy.CommandLoads) {
	if w := &p.deferred.windows; loads != w.countedLoads {
		p.mutex.Lock()
		w.wide.addSample(w.countedLoads.Wide, loads.Wide)
		w.narrow.addSample(w.countedLoads.Narrow, loads.Narrow)
		w.player.addSample(w.countedLoads.Player, loads.Player)
		w.countedLoads = loads
		p.scheduleAndUnlock()
	}
}

func (w *accountWindow) addSample(previous, present economy.AccountLoads) {
	w.accountCount += float64(present.AccountCount - previous.AccountCount)
	w.loadedBytes += float64(present.LoadedBytes - previous.LoadedBytes)
}

// ageAccountWindows is part of each tick.
func (p *proposer) ageAccountWindows() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	w := &p.deferred.windows
	w.tickCount++
	for _, window := range [...]*accountWindow{&w.wide, &w.narrow, &w.player} {
		if window.accountCount, window.loadedBytes = loadDecay*window.accountCount, loadDecay*window.loadedBytes; w.tickCount%ticksPerPeriod == 0 {
			window.startedLegCounts[w.getPeriod()%2] = 0
		}
	}
}

// addCall sets the WindowLegCount of an admitted call that will be logged.
func (w *accountWindows) addCall(call *routing.Call, header command.Header) {
	legCount, hasSession := header.LegCount, header.SessionLocation != 0
	if command.IsWide(legCount) || hasSession {
		legCount = command.CountUnleasedLegs(call.Payload)
	}
	if call.Class != routing.ClassInteractive || !command.IsWide(legCount) && (hasSession && header.Type != command.TypeTransaction || !header.Type.IsAction()) {
		return
	}
	if call.WindowLegCount, call.HasSession, call.StartPeriod = uint16(legCount), hasSession, 0; isWideCall(call) {
		w.wideLegs.AddAmount(call.Caller.GetCredentialOwner(), legCount)
	}
}

func (w *accountWindows) admitsCall(call *routing.Call) bool {
	window := w.getWindow(call)
	startedLegCount := window.startedLegCounts[0] + window.startedLegCounts[1]
	if call.WindowLegCount == 0 || startedLegCount == 0 {
		return true
	}
	return float64(startedLegCount+int(call.WindowLegCount))*(window.loadedBytes+priorAccountCount*priorAccountBytes) <=
		windowLoadBytes*(window.accountCount+priorAccountCount)
}

func (w *accountWindows) startCall(call *routing.Call) {
	if call.WindowLegCount != 0 {
		call.StartPeriod = w.getPeriod()
		w.getWindow(call).startedLegCounts[call.StartPeriod%2] += int(call.WindowLegCount)
	}
}

func (w *accountWindows) stopCall(call *routing.Call) {
	if call.StartPeriod != 0 && w.getPeriod()-call.StartPeriod < 2 {
		w.getWindow(call).startedLegCounts[call.StartPeriod%2] -= int(call.WindowLegCount)
	}
	call.StartPeriod = 0
}

// removeCall follows the answer of call.
func (w *accountWindows) removeCall(call *routing.Call) {
	if w.stopCall(call); isWideCall(call) {
		w.wideLegs.AddAmount(call.Caller.GetCredentialOwner(), -int(call.WindowLegCount))
	}
}
