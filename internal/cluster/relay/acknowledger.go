package relay

// acknowledger decides what a link acknowledges, and when that needs a frame of its own.
//
// A sequence number is acknowledged only after a whole tick. By then its message has left this process, so
// a relay that is killed loses nothing that its neighbor has discarded.
type acknowledger struct {
	// Each tick moves a receipt from latest to aging, and from aging to ready.
	latest, aging, ready receipt
}

type receipt struct {
	sequence uint64
	// dueTick is when sequence must be acknowledged, or 0 if nothing is owed.
	dueTick int64
}

func (r *receipt) merge(later receipt) {
	r.sequence = later.sequence
	if r.dueTick == 0 || later.dueTick != 0 && later.dueTick < r.dueTick {
		r.dueTick = later.dueTick
	}
}

func (a *acknowledger) record(sequence uint64, dueTick int64) {
	if isSameSeries(sequence, a.latest.sequence) {
		sequence = max(sequence, a.latest.sequence)
	}
	a.latest.merge(receipt{sequence, dueTick})
}

// advance starts tick, and reports whether an acknowledgement is due.
func (a *acknowledger) advance(tick int64) bool {
	a.ready.merge(a.aging)
	a.aging, a.latest.dueTick = a.latest, 0
	return a.ready.dueTick != 0 && a.ready.dueTick <= tick
}

// take returns the acknowledgement for a frame that is being sent.
func (a *acknowledger) take() uint64 {
	a.ready.dueTick = 0
	return a.ready.sequence
}
