package health

import (
	"time"

	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/base/platform"
)

// report is a frame of platform.ServiceHealth. A later release may append fields.
type report struct {
	state  State
	delays Delays
	// stamp is the sender's time. echo is the last stamp that it received from the destination, or 0, and echoAge how long ago.
	stamp, echo, echoAge time.Duration
	// isBusy is the sender's Source.IsBusy. It and StealTime follow echoAge, where the frames of earlier releases end.
	isBusy bool
	// leadsBusyShards and utilizationPercent are from the sender's Source. They follow isBusy unless both are zero.
	leadsBusyShards    bool
	utilizationPercent uint8
}

func (r *report) append(buffer []byte) []byte {
	buffer = append(buffer, byte(r.state))
	for _, value := range append(r.delays[:StealTime:StealTime], r.stamp, r.echo, r.echoAge, r.delays[StealTime]) {
		buffer = codec.AppendUint(buffer, uint64(value))
	}
	if buffer = codec.AppendBool(buffer, r.isBusy); r.leadsBusyShards || r.utilizationPercent > 0 {
		buffer = append(codec.AppendBool(buffer, r.leadsBusyShards), r.utilizationPercent)
	}
	return buffer
}

func decodeReport(frame []byte) (decoded report, isValid bool) {
	reader := codec.NewReader(frame)
	readDuration := func() time.Duration {
		value := time.Duration(reader.Uint())
		if value < 0 {
			reader.Fail()
		}
		return value
	}
	decoded.state = State(reader.Byte())
	for signal := range StealTime {
		decoded.delays[signal] = min(readDuration(), maxHoldTime)
	}
	decoded.stamp, decoded.echo, decoded.echoAge = readDuration(), readDuration(), readDuration()
	// An unknown StealTime must not look better than the receiver's.
	if decoded.delays[StealTime] = maxHoldTime; reader.Len() > 0 {
		decoded.delays[StealTime], decoded.isBusy = min(readDuration(), maxHoldTime), reader.Bool()
	}
	if reader.Len() > 1 {
		decoded.leadsBusyShards, decoded.utilizationPercent = reader.Bool(), reader.Byte()
	}
	return decoded, reader.Err() == nil && decoded.state <= StateProbation
}

// peer is a row of the Table. Times are those of Table.getTime.
type peer struct {
	id platform.NodeID
	// report is the latest one. It arrived at receiveTime, which is 0 before the first.
	report      report
	receiveTime time.Duration
	// roundTrip is the latest sample, from roundTripTime. baseline is the least one, and drifts upward.
	roundTrip, roundTripTime, baseline time.Duration
}

// recordReport takes received. An echo before startTime is meant for an earlier process of this node.
func (p *peer) recordReport(received report, now, startTime time.Duration) {
	// A much earlier stamp is from a new process of the peer.
	if age := p.report.stamp - received.stamp; age >= 0 && age < maxHoldTime {
		return
	}
	p.report, p.receiveTime = received, now
	if received.echo < startTime || received.echo > now {
		return
	}
	p.roundTrip = max(0, now-received.echo-received.echoAge)
	if p.baseline += (now - p.roundTripTime) / baselineDriftDivisor; p.roundTripTime == 0 || p.roundTrip < p.baseline {
		p.baseline = p.roundTrip
	}
	p.roundTripTime = now
}

func (p *peer) hasReport(now time.Duration) bool { return now-p.receiveTime < reportTimeout }

// getView takes the Source.IsBusy of this node.
func (p *peer) getView(now time.Duration, isBusy bool) peerView {
	if !p.hasReport(now) {
		return peerView{}
	}
	return peerView{
		hasReport: true, state: p.report.state, delays: p.report.delays, leadsBusyShards: p.report.leadsBusyShards,
		utilizationPercent: p.report.utilizationPercent, areBothBusy: isBusy && p.report.isBusy,
	}
}

// computeRoundTripDelay returns the RoundTripDelay of a node with these peers, or 0 without a recent sample.
func computeRoundTripDelay(peers []*peer, now time.Duration) (least time.Duration) {
	hasSample := false
	for _, p := range peers {
		if delay := p.roundTrip - p.baseline; now-p.roundTripTime < reportTimeout && (!hasSample || delay < least) {
			least, hasSample = delay, true
		}
	}
	return least
}
