package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/dovetailforge/meridian/internal/base/codec"
)

// Digests.
//
// Damaged memory or a wrong computation leaves no wrong checksum in a file. So each machine reports, at log indexes that
// all replicas choose alike, a digest that depends on everything that it has computed. The followers send theirs with
// their heartbeat responses, and the leader's host compares those of equal index.
//
// A replica is outvoted if a quorum of voters has one digest and it has another. Its machine is then closed as if its files
// were corrupt: a leader resigns, and a snapshot replaces the state. Without such a quorum nothing is closed, but a leader
// whose digest is disputed sends no snapshot, because the copy would outvote a replica that may be right.
//
// Different builds may hash differently. An equal digest is evidence whatever its build, but a different one counts only
// against a replica of the same build.

const (
	// maxKeptDigestCount bounds the digests that are kept of one replica, and so the lag at which it can be compared.
	maxKeptDigestCount = 512
	// maxSentDigestCount bounds the digests in one message. Those of a backlog are too old to be compared.
	maxSentDigestCount = 8
	// disputeReportDelay is the time for which a dispute may wait for the digests of the other voters before Status shows it.
	disputeReportDelay = activeTimeout
)

// ErrDamagedState is part of GroupStatus.Damage if the machine's state was wrong in memory, and not in a file.
var ErrDamagedState = errors.New("the replica's state in memory is damaged")

// ErrUnconfirmedState is part of the error of an export that the machine withholds, because its state may be wrong.
var ErrUnconfirmedState = errors.New("the other replicas have not confirmed the state")

// Digest summarizes what a machine has computed from the entries up to Index. Two that differ at one index also differ
// at every later one, until the machines start their digests again.
type Digest struct {
	Index uint64
	// Value is 0 if the machine has no digest.
	Value uint64
	// Build identifies the program that computed Value.
	Build uint64
}

// DigestStatus is the leader's view of the comparison. It is zero on a follower.
type DigestStatus struct {
	// ConfirmedIndex is the last index at which a quorum had this replica's digest, and MatchedIndex the last at which another voter had.
	ConfirmedIndex, MatchedIndex uint64
	// MissingIndex is the last index at which another replica had no digest.
	MissingIndex uint64
	// HasWitness reports whether another voter is active and applies the log, so that its digests can be expected.
	HasWitness bool
	// IsDisputed reports whether another replica had a different digest after ConfirmedIndex.
	IsDisputed bool
}

// digestList holds the latest digests of one replica, by ascending index.
type digestList []Digest

// add removes the digests from the index of added on, which are of a machine that has since been opened again.
func (l *digestList) add(added Digest) {
	end, _ := l.search(added.Index)
	*l = append((*l)[max(0, end+1-maxKeptDigestCount):end], added)
}

func (l digestList) search(index uint64) (position int, found bool) {
	return slices.BinarySearchFunc(l, index, func(digest Digest, index uint64) int { return cmp.Compare(digest.Index, index) })
}

// find returns the digest at index. Its Value is 0 if there is none.
func (l digestList) find(index uint64) Digest {
	if position, found := l.search(index); found {
		return l[position]
	}
	return Digest{}
}

// digestExchange passes the digests of one opened machine to the loop, and the status back.
type digestExchange struct {
	mutex    sync.Mutex
	reported digestList
	// newCount is the number of the last digests in reported that takeNew has not returned.
	newCount int
	status   DigestStatus
}

// ReportDigest implements Group.
func (a *applier) ReportDigest(digest Digest) {
	e := &a.digests
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.reported.add(digest)
	e.newCount = min(e.newCount+1, len(e.reported), maxSentDigestCount)
}

// GetDigestStatus implements Group.
func (a *applier) GetDigestStatus() DigestStatus {
	a.digests.mutex.Lock()
	defer a.digests.mutex.Unlock()
	return a.digests.status
}

func (e *digestExchange) setStatus(status DigestStatus) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.status = status
}

func (e *digestExchange) takeNew() []Digest {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	count := e.newCount
	e.newCount = 0
	return slices.Clone(e.reported[len(e.reported)-count:])
}

func (e *digestExchange) findReported(index uint64) Digest {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.reported.find(index)
}

// sendDigests passes the machine's new digests to leader.
func (g *group) sendDigests(leader ID) {
	if g.phase != phaseRunning {
		return
	}
	var encoded []byte
	for _, digest := range g.applier.digests.takeNew() {
		encoded = codec.AppendFixed64(codec.AppendFixed64(codec.AppendUint(encoded, digest.Index), digest.Value), digest.Build)
	}
	if encoded != nil {
		g.sendMessage(message{kind: messageDigests, to: leader, term: g.hardState.term, manifest: encoded})
	}
}

func (g *group) handleDigests(received *message) {
	for reader := codec.NewReader(received.manifest); reader.Len() > 0; {
		if digest := (Digest{reader.Uint(), reader.Fixed64(), reader.Fixed64()}); reader.Err() == nil {
			g.tallyDigest(received.from, digest)
		}
	}
}

// tickDigests tallies the leader's own digests, and publishes the status.
func (g *group) tickDigests() {
	a := g.applier
	if g.phase != phaseRunning {
		return
	}
	if !g.isLeader() {
		a.digests.setStatus(DigestStatus{})
		return
	}
	for _, digest := range a.digests.takeNew() {
		g.tallyDigest(g.replica, digest)
	}
	tally := &g.leading.digests
	tally.HasWitness = slices.ContainsFunc(g.members, func(m *member) bool {
		return m.id != g.replica && g.configuration.hasVoter(m.id) && m.isActive() && m.appliedIndex >= max(1, g.log.base.index)
	})
	if tally.updateDispute(g.members, g.host.now) {
		g.logger.Error("the replicas have different digests, and none has a majority; nothing is rebuilt",
			"members", fmt.Sprint(tally.reportedReplicas), "confirmed_index", tally.ConfirmedIndex)
	}
	a.digests.setStatus(tally.DigestStatus)
}

// tallyDigest compares the digests at the index of one that the replica source has reported.
func (g *group) tallyDigest(source ID, digest Digest) {
	sender, self := g.getMember(source), g.getMember(g.replica)
	if !g.isLeader() || g.phase != phaseRunning || sender == nil || self == nil {
		return
	}
	majorityValue, outvoted := g.leading.digests.addDigest(digest, sender, self, g.members, g.configuration)
	for _, id := range outvoted {
		if id != g.replica {
			g.sendMessage(message{kind: messageOutvoted, to: id, term: g.hardState.term, entry: entryID{index: digest.Index}, number: majorityValue})
		}
	}
	if slices.Contains(outvoted, g.replica) {
		g.acceptVerdict(digest.Index, majorityValue)
	}
}

// acceptVerdict closes the machine if it had another digest than majorityValue at index. The verdict may be about an earlier machine.
func (g *group) acceptVerdict(index, majorityValue uint64) {
	if g.phase != phaseRunning {
		return
	}
	if own := g.applier.digests.findReported(index); own.Value != 0 && own.Value != majorityValue {
		g.failMachine(fmt.Errorf("%w: its digest at index %d is %016x, and that of a majority %016x", ErrDamagedState, index, own.Value, majorityValue))
	}
}
