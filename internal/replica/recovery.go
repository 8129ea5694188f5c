package replica

import (
	"errors"
	"slices"

	"github.com/dovetailforge/meridian/internal/wal"
)

// Recovery of a replica whose disk may be old.
//
// An old disk may have forgotten votes and acknowledgements, on which Raft's safety rests. A replica that
// cannot rule this out is suspect: it drops all Raft messages, and probes every voter of the newest
// configuration that it knows or is told of, in two rounds.
//
//  1. It collects their terms. The fence is the highest term plus 2. No term at or above the fence has seen an
//     election: a vote request in term t follows a pre-vote that made a quorum store t-1.
//  2. Each voter advances to the fence, syncs, and reports the end of its log. From then on it ignores every
//     message that the replica sent before, and no leader counts a forgotten acknowledgement.
//
// The replica then stores the fence as its term and the highest log position as its floor. It never again
// votes for a log that ends before the floor, its own included, so it cannot help to elect a leader that
// lacks an entry which it once acknowledged.

// maxSuspectHeartbeatCount is the number of one leader's heartbeats after which a suspect replica that still
// lacks an answer gives up its ID. That cannot be undone and costs a snapshot, so it waits 20 s at the default
// interval: the leader has usually replaced a lost voter by then, which lets the recovery complete.
const maxSuspectHeartbeatCount = 800

type recoveryState struct {
	nonce uint64
	// fenceTerm is 0 in the first round.
	fenceTerm     uint64
	configuration configuration
	// responders, highestTerm and highestEntry cover the replies of the present round.
	responders   []ID
	highestTerm  uint64
	highestEntry entryID
	// heartbeatCount counts the heartbeats from the leader of leaderTerm.
	leaderTerm     uint64
	heartbeatCount int
}

func (g *group) startRecovery() {
	g.recovery = &recoveryState{nonce: g.host.runtime.Random()}
	// The committed entries in the log may change the configuration.
	g.processReady()
	g.recovery.configuration = g.getKnownConfiguration()
	g.sendProbes()
}

// getAwaitedVoters returns the voters that have not answered the present round.
func (g *group) getAwaitedVoters() []ID {
	if g.recovery == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(g.recovery.configuration.voters), func(id ID) bool {
		return id == g.replica || slices.Contains(g.recovery.responders, id)
	})
}

// sendProbes repeats the present round, or ends it if all have answered.
func (g *group) sendProbes() {
	r, awaited := g.recovery, g.getAwaitedVoters()
	// A voter that has answered is asked again, because it may since have removed a silent one.
	for _, id := range r.configuration.voters {
		if id != g.replica && len(awaited) > 0 {
			g.sendMessage(message{kind: messageProbe, to: id, number: r.nonce, fenceTerm: r.fenceTerm})
		}
	}
	switch {
	case len(awaited) > 0:
	case r.fenceTerm == 0:
		r.fenceTerm = max(r.highestTerm, g.raft.BasicStatus().GetTerm()) + 2
		r.responders, r.highestEntry = nil, entryID{}
		g.sendProbes()
	default:
		g.logger.Info("recovered", "fence_term", r.fenceTerm, "floor_term", r.highestEntry.term, "floor_index", r.highestEntry.index)
		g.advanceTerm(r.fenceTerm)
		g.processReady()
		g.floor = getLaterEntry(g.floor, r.highestEntry)
		g.endSuspicion()
	}
}

// endSuspicion writes the descriptor. Votes and acknowledgements wait for that write, like for any other.
func (g *group) endSuspicion() {
	g.isSuspect, g.recovery = false, nil
	g.host.isStatusStale = true
	g.write(func([]wal.Location) {
		if g.raft != nil {
			g.campaignIfPreferred()
		}
	}, encodeDescriptor(g.id, g.descriptor))
}

func (g *group) handleProbe(m *message) {
	g.advanceTerm(m.fenceTerm)
	if g.processReady(); g.dispatched.index < min(g.hardState.commit, g.lastChangeIndex) {
		// The configuration may lack a committed change. The probe will be repeated.
		return
	}
	reply := message{
		kind:          messageProbeReply,
		to:            m.from,
		number:        m.number,
		fenceTerm:     m.fenceTerm,
		term:          g.hardState.term,
		entry:         getLaterEntry(g.lastEntry, g.floor),
		configuration: g.getKnownConfiguration(),
	}
	var records []wal.Record
	if g.hardState != g.writtenHardState {
		records = append(records, g.takeHardStateRecord())
	}
	g.write(func([]wal.Location) { g.sendMessage(reply) }, records...)
}

func (g *group) handleProbeReply(m *message) {
	r := g.recovery
	if r == nil || m.number != r.nonce || m.fenceTerm != r.fenceTerm {
		return
	}
	if m.configuration.index > r.configuration.index {
		r.configuration = m.configuration
	}
	r.highestTerm, r.highestEntry = max(r.highestTerm, m.term), getLaterEntry(r.highestEntry, m.entry)
	if !slices.Contains(r.responders, m.from) {
		r.responders = append(r.responders, m.from)
	}
	if len(g.getAwaitedVoters()) == 0 {
		g.sendProbes()
	}
}

// observeLeaderWhileSuspect gives up the replica's ID if a voter stays silent while the others have a quorum.
func (g *group) observeLeaderWhileSuspect(term uint64) {
	r := g.recovery
	// The leader's term may be below this replica's own, which another replica's fence can have raised.
	if term < r.leaderTerm {
		return
	}
	if term > r.leaderTerm {
		r.leaderTerm, r.heartbeatCount = term, 0
	}
	if r.heartbeatCount++; r.heartbeatCount > maxSuspectHeartbeatCount {
		g.abandon(errors.New("the disk may be old, and a voter does not answer recovery probes"))
	}
}

func (g *group) confirmDisk() {
	if g.isSuspect || g.lastEntry.isBefore(g.floor) {
		g.logger.Warn("an operator confirmed the disk", "awaited_voters", g.getAwaitedVoters())
		g.floor = entryID{}
		g.endSuspicion()
	}
}
