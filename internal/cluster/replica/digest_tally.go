package replica

import (
	"slices"
	"time"
)

// memberDigests is the leader's record of one member, itself included.
type memberDigests struct {
	reported digestList
	// mismatchIndex is the index of the last comparison with the leader if that showed a difference, and otherwise 0.
	mismatchIndex uint64
}

// digestTally is the leader's comparison of digests. Only it uses the memberDigests of the members.
type digestTally struct {
	DigestStatus
	// undisputedTime is the last tick at which IsDisputed was false, or the first one.
	undisputedTime time.Duration
	// reportedReplicas has those that dispute the leader, once IsDisputed has lasted for disputeReportDelay.
	reportedReplicas []ID
}

// addDigest compares the digests of members at the index of one that sender has reported. It returns the value that a quorum
// of current has there, or 0, and the members that this outvotes, which may include leader.
func (t *digestTally) addDigest(digest Digest, sender, leader *member, members []*member, current configuration) (majorityValue uint64, outvoted []ID) {
	if sender.digests.reported.add(digest); digest.Value == 0 {
		t.MissingIndex, sender.digests.mismatchIndex = max(t.MissingIndex, digest.Index), 0
		return 0, nil
	}
	own := leader.digests.reported.find(digest.Index)
	majorityValue = findMajorityValue(members, current, digest.Index)
	if own.Value != 0 && own.Value == majorityValue {
		t.ConfirmedIndex = max(t.ConfirmedIndex, digest.Index)
	}
	for _, m := range members {
		reported := m.digests.reported.find(digest.Index)
		if m != leader && reported.Value != 0 && own.Value != 0 {
			t.compareWithLeader(&m.digests, current.hasVoter(m.id), reported, own)
		}
		if isOutvoted(members, reported, majorityValue) {
			outvoted = append(outvoted, m.id)
		}
	}
	return majorityValue, outvoted
}

func (t *digestTally) compareWithLeader(follower *memberDigests, isVoter bool, reported, own Digest) {
	switch follower.mismatchIndex = 0; {
	case reported.Value == own.Value && isVoter:
		t.MatchedIndex = max(t.MatchedIndex, own.Index)
	case reported.Value != own.Value && reported.Build == own.Build:
		follower.mismatchIndex = own.Index
	}
}

// updateDispute sets IsDisputed, and reports whether reportedReplicas has become a new list that is not empty.
func (t *digestTally) updateDispute(members []*member, now time.Duration) bool {
	var disputing []ID
	for _, m := range members {
		if m.damageLevel == damageFailed || m.isMissing {
			// The state that the digests describe is lost.
			m.digests = memberDigests{}
		} else if m.digests.mismatchIndex > t.ConfirmedIndex {
			disputing = append(disputing, m.id)
		}
	}
	if t.IsDisputed = disputing != nil; !t.IsDisputed || t.undisputedTime == 0 {
		t.undisputedTime, t.reportedReplicas = now, nil
	} else if now-t.undisputedTime >= disputeReportDelay && !slices.Equal(disputing, t.reportedReplicas) {
		t.reportedReplicas = disputing
		return true
	}
	return false
}

// findMajorityValue returns the digest that a quorum of current has at index, or 0.
func findMajorityValue(members []*member, current configuration, index uint64) uint64 {
	for _, candidate := range members {
		value := candidate.digests.reported.find(index).Value
		hasValue := func(id ID) bool {
			return slices.ContainsFunc(members, func(m *member) bool { return m.id == id && m.digests.reported.find(index).Value == value })
		}
		if value != 0 && current.hasQuorum(hasValue) {
			return value
		}
	}
	return 0
}

// isOutvoted reports whether one of members, of the same build as reported, has majorityValue instead of it.
func isOutvoted(members []*member, reported Digest, majorityValue uint64) bool {
	return reported.Value != 0 && majorityValue != 0 && reported.Value != majorityValue && slices.ContainsFunc(members, func(m *member) bool {
		return m.digests.reported.find(reported.Index) == Digest{reported.Index, majorityValue, reported.Build}
	})
}
