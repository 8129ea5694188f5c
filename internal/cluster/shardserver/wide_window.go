package shardserver

import (
	"github.com/dovetailforge/meridian/internal/base/reservation"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/economy"
)

const (
	// windowLoadBytes is what a leader's wide calls in flight may read from storage, which takes about targetApplyTime.
	windowLoadBytes = 16 << 20
	// The estimate of an account's load includes priorAccountCount accounts of priorAccountBytes, so a burst starts
	// with a small window. A sample keeps loadDecay of its weight at each tick.
	priorAccountCount = 16
	priorAccountBytes = 64 << 10
	loadDecay         = 0.95
	// A call counts in the period of ticksPerPeriod in which it started and in the next. A later one waits for a stalled shard.
	ticksPerPeriod = 5
)

// wideWindow bounds the wide calls that a leader has in flight, by what their accounts without a lease are expected to load.
// Such a call has a few KiB, and can make its shards read 256 large rows a few rounds later, which the size of no entry
// predicts. The shard's own accounts are the sample for all shards. The proposer's mutex protects the fields.
type wideWindow struct {
	// accountCount and loadedBytes are decaying sums of the changes of countedLoads.
	countedLoads              economy.WideLoads
	accountCount, loadedBytes float64
	// legs is the WideLegCount of the unanswered calls. startedLegCounts has that of the calls in flight, by the parity of their period.
	legs             reservation.Usage
	startedLegCounts [2]int
	tickCount        uint32
}

// getPeriod never returns 0, which is the StartPeriod of a call that is not in flight.
func (w *wideWindow) getPeriod() uint32 { return 1 + w.tickCount/ticksPerPeriod }

// updateWideWindow takes the shard's totals at each tick.
func (p *proposer) updateWideWindow(loads economy.WideLoads) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	w := &p.deferred.window
	w.accountCount = loadDecay*w.accountCount + float64(loads.AccountCount-w.countedLoads.AccountCount)
	w.loadedBytes = loadDecay*w.loadedBytes + float64(loads.LoadedBytes-w.countedLoads.LoadedBytes)
	if w.countedLoads, w.tickCount = loads, w.tickCount+1; w.tickCount%ticksPerPeriod == 0 {
		w.startedLegCounts[w.getPeriod()%2] = 0
	}
}

// addCall sets the WideLegCount of an admitted call that will be logged.
func (w *wideWindow) addCall(call *routing.Call, header command.Header) {
	if call.Class != routing.ClassInteractive || !command.IsWide(header.LegCount) {
		return
	}
	if legCount := command.CountUnleasedLegs(call.Payload); command.IsWide(legCount) {
		call.WideLegCount, call.StartPeriod = uint16(legCount), 0
		w.legs.AddAmount(call.Caller.GetCredentialOwner(), legCount)
	}
}

func (w *wideWindow) admitsCall(call *routing.Call) bool {
	startedLegCount := w.startedLegCounts[0] + w.startedLegCounts[1]
	if call.WideLegCount == 0 || startedLegCount == 0 {
		return true
	}
	accountBytes := (w.loadedBytes + priorAccountCount*priorAccountBytes) / (w.accountCount + priorAccountCount)
	return float64(startedLegCount+int(call.WideLegCount))*accountBytes <= windowLoadBytes
}

func (w *wideWindow) startCall(call *routing.Call) {
	if call.WideLegCount != 0 {
		call.StartPeriod = w.getPeriod()
		w.startedLegCounts[call.StartPeriod%2] += int(call.WideLegCount)
	}
}

func (w *wideWindow) stopCall(call *routing.Call) {
	if call.StartPeriod != 0 && w.getPeriod()-call.StartPeriod < 2 {
		w.startedLegCounts[call.StartPeriod%2] -= int(call.WideLegCount)
	}
	call.StartPeriod = 0
}

// removeCall follows the answer of call.
func (w *wideWindow) removeCall(call *routing.Call) {
	if call.WideLegCount != 0 {
		w.stopCall(call)
		w.legs.AddAmount(call.Caller.GetCredentialOwner(), -int(call.WideLegCount))
	}
}
