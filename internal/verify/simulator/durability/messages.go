package durability

import "github.com/dovetailforge/meridian/internal/cluster/replica"

// CheckMessage checks a message that the process sends. It reports whether that is the first of a term's leader.
func (p *Process) CheckMessage(m replica.MessageInfo) (isElected bool) {
	group, stored := p.checker.getGroup(m.Group), p.Mirror.GetReplica(m.Group)
	if isLeaderMessage(m.Type) {
		isElected = p.recordLeaderMessage(group, m)
	}
	if stored.Replica != m.From && p.Mirror.HasEnded(m.Group, m.From) {
		// An append can wait for the disk until its sender has been removed.
		return isElected
	}
	if missing := p.findMissingState(group, stored, m); missing != "" {
		p.checker.fail("group %d: %s sent before %s is durable: message %+v, stored %+v", m.Group, m.Type, missing, m, stored)
	}
	if m.Type == replica.MessageVoteRequest {
		p.checkPreviousTerm(group, m)
	}
	return isElected
}

func isLeaderMessage(messageType replica.MessageType) bool {
	return messageType == replica.MessageAppend || messageType == replica.MessageHeartbeat || messageType == replica.MessageTransfer ||
		messageType == replica.MessageConfirmation || messageType == replica.MessageResignation || messageType == replica.MessageSnapshotOffer
}

// recordLeaderMessage checks that one replica, in one process, leads the term of m.
func (p *Process) recordLeaderMessage(group *groupRecord, m replica.MessageInfo) (isElected bool) {
	if m.Type == replica.MessageAppend {
		group.appendedTerms[replica.EntryID{Term: m.Term, Index: m.Entry.Index}] = m.Entry.Term
	}
	if m.Type == replica.MessageSnapshotOffer {
		group.offeredEntries[m.TransferID] = m.Entry
	}
	first, exists := group.leaders[m.Term]
	if !exists {
		group.leaders[m.Term] = leadership{m.From, p}
	} else if first != (leadership{m.From, p}) {
		p.checker.fail("group %d: term %d has two leaderships: of replica %v, and of replica %v in another process", m.Group, m.Term, first.replica, m.From)
	}
	return !exists
}

// findMissingState names what m depends on and stored lacks, or returns "".
func (p *Process) findMissingState(group *groupRecord, stored replica.DurableReplica, m replica.MessageInfo) string {
	// A later term may have replaced the vote and the entries, and makes the promises of earlier ones void.
	isCurrent := stored.Term == m.Term
	lacksEntry := func(entry replica.EntryID) bool { return isCurrent && !p.holdsEntry(m.Group, stored, entry) }
	// The same sync may have replaced the reported end of the log with a more recent one.
	lacksLogEnd := lacksEntry(m.Entry) && stored.LastEntry.Term <= m.Entry.Term
	isVoteOrAcknowledgement := m.Type == replica.MessageVoteRequest || m.Type == replica.MessageVote || m.Type == replica.MessageAcknowledgement
	minTerm := m.Term
	if m.Type == replica.MessagePreVoteGrant {
		minTerm--
	}
	switch {
	case stored.Replica != m.From:
		return "the replica's ID"
	case m.Type == replica.MessagePreVoteRequest || m.Type == replica.MessageAcknowledgement && m.Entry.Index == 0:
		// Neither promises anything. The second answers a message of an earlier term.
		return ""
	case stored.Term < minTerm && m.Type != replica.MessageSnapshotDone:
		return "the term"
	case m.Type == replica.MessageProbe && !stored.IsSuspect:
		return "the suspect mark"
	case isVoteOrAcknowledgement && stored.IsSuspect:
		return "the end of the recovery"
	case isCurrent && m.Type == replica.MessageVote && stored.Vote != m.To,
		isCurrent && (m.Type == replica.MessageVoteRequest || isLeaderMessage(m.Type)) && stored.Vote != m.From:
		return "the vote"
	case m.Type == replica.MessageVoteRequest && lacksLogEnd,
		m.Type == replica.MessageProbeReply && !p.floors[replicaFloor{replicaKey{m.Group, m.From}, m.Entry}] && lacksLogEnd,
		m.Type == replica.MessageSnapshotDone && lacksEntry(group.offeredEntries[m.TransferID]),
		m.Type == replica.MessageAcknowledgement && lacksEntry(group.getAcknowledgedEntry(m)):
		return "the log"
	default:
		return ""
	}
}

// getAcknowledgedEntry returns the leader's entry at the index of m. Its term is 0 if no append ended there.
func (g *groupRecord) getAcknowledgedEntry(m replica.MessageInfo) replica.EntryID {
	return replica.EntryID{Term: g.appendedTerms[replica.EntryID{Term: m.Term, Index: m.Entry.Index}], Index: m.Entry.Index}
}

// holdsEntry reports whether the log or a checkpoint has entry. An entry of term 0 stands for any at its index.
func (p *Process) holdsEntry(group replica.GroupID, stored replica.DurableReplica, entry replica.EntryID) bool {
	if term := stored.GetEntryTerm(entry.Index); term != 0 && (entry.Term == 0 || entry.Term == term) {
		return true
	}
	return entry.Index <= max(stored.CheckpointIndex, p.openedIndexes[replicaKey{group, stored.Replica}])
}

// checkPreviousTerm checks what the recovery of an old disk relies on: a vote request follows a quorum that stored
// the term before.
func (p *Process) checkPreviousTerm(group *groupRecord, m replica.MessageInfo) {
	replicaCount := 0
	for _, term := range group.highestTerms {
		if term >= m.Term-1 {
			replicaCount++
		}
	}
	if !p.isQuorum(group, replicaCount) {
		p.checker.fail("group %d: replica %v requests votes in term %d, but the previous term is durable on %d replicas, expected %d",
			m.Group, m.From, m.Term, replicaCount, group.quorumSize)
	}
}
