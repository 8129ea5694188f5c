package recoverymodel

import (
	"fmt"
	"slices"
)

// Explore never rolls back a majority of a voter set. The two models of this file do, to a former set. They leave out messages, and are exhaustive.

// The mutations of those models.
const (
	// SkipWitnesses resumes once all former voters have answered.
	SkipWitnesses Mutation = "skip-witnesses"
	// ExemptDeadNodes does not count the silent nodes that the old disks have as dead.
	ExemptDeadNodes Mutation = "exempt-dead-nodes"
	// HigherIndexWins ignores the branches.
	HigherIndexWins Mutation = "higher-index-wins"
	// RankBranchesByTime lets the earlier of two branches under one configuration win.
	RankBranchesByTime Mutation = "rank-branches-by-time"
	// TrustAbandonedChanges ranks a branch by a configuration that was not known to be committed.
	TrustAbandonedChanges Mutation = "trust-abandoned-changes"
)

// ExploreFormerVoters starts the first voterCount of nodeCount nodes from old disks, which know the first knownCount. It tries every present
// voter set with an intact majority, every set of silent nodes, and every set that the disks have as dead. It returns the first case in
// which the former voters resume. A node that answers and is no present voter knows nothing, which is the worst case.
func ExploreFormerVoters(voterCount, knownCount, nodeCount int, mutation Mutation) error {
	former, known := replicaSet(1<<voterCount-1), replicaSet(1<<knownCount-1)
	var otherSets []replicaSet
	for set := range 1 << (nodeCount - voterCount) {
		otherSets = append(otherSets, replicaSet(set<<voterCount))
	}
	for _, intact := range otherSets {
		if count := intact.countMembers(); 2*count <= voterCount || count > voterCount {
			continue
		}
		for _, silent := range otherSets {
			for _, dead := range otherSets {
				counted := silent & known
				if mutation == ExemptDeadNodes {
					counted &^= dead
				}
				if isInformed := intact&known&^silent != 0; mutation == SkipWitnesses || !isInformed && 2*counted.countMembers() <= voterCount {
					return fmt.Errorf("former voters %b resume: intact present voters %b, silent nodes %b, dead nodes %b", former, intact, silent, dead)
				}
			}
		}
	}
	return nil
}

// historyEvent is a committed entry: 'w' for a write, 'c' for a change of members, and 'b' for the branch that follows a recovery,
// or 'u' if that did not know the last change to be committed.
type historyEvent struct {
	kind rune
	time int
}

type history []historyEvent

type modelBranch struct {
	index, configurationIndex, time int
	isUnconfirmed                   bool
}

// identify returns the index of the last change, and the branches.
func (h history) identify() (configurationIndex int, branches []modelBranch) {
	for offset, event := range h {
		switch event.kind {
		case 'c':
			configurationIndex = offset + 1
		case 'b', 'u':
			branches = append(branches, modelBranch{offset + 1, configurationIndex, event.time, event.kind == 'u'})
		}
	}
	return configurationIndex, branches
}

func (h history) supersedes(other history, mutation Mutation) bool {
	index, branches := h.identify()
	otherIndex, otherBranches := other.identify()
	if mutation == HigherIndexWins {
		return index > otherIndex && (index <= len(other) && other[index-1] != h[index-1] || index > len(other) && !slices.Equal(h[:len(other)], other))
	}
	for offset, fork := range otherBranches {
		switch {
		case offset == len(branches):
			return index > fork.configurationIndex
		case branches[offset] == fork:
		case index <= fork.configurationIndex, branches[offset].isUnconfirmed && mutation != TrustAbandonedChanges:
			return false
		case branches[offset].configurationIndex != fork.configurationIndex:
			return branches[offset].configurationIndex > fork.configurationIndex
		case mutation == RankBranchesByTime:
			return branches[offset].time < fork.time
		default:
			return otherIndex == fork.configurationIndex
		}
	}
	return false
}

// listContinuations returns h with each sequence of up to count further events, whose times start at firstTime.
func (h history) listContinuations(count, firstTime int) []history {
	continuations := []history{h}
	for _, kind := range "wcb" {
		if count > 0 {
			continuations = append(continuations, append(slices.Clip(h), historyEvent{kind, firstTime}).listContinuations(count-1, firstTime+1)...)
		}
	}
	return continuations
}

// ExploreForks forks every history of up to eventCount events at every point before a change, and continues the fork in every way by up to
// eventCount events. The fork's clocks are right, or earlier than all of the original's. Its disks may end with a change that the original
// has abandoned. The fork must never supersede the original. Without an abandoned change, the original must supersede it, unless both have
// resumed at the same configuration and then changed their members. No history may supersede one of its own prefixes or be superseded by one.
// It returns the number of forks, and the first violation.
func ExploreForks(eventCount int, mutation Mutation) (forkCount int, _ error) {
	for _, present := range history(nil).listContinuations(eventCount, 1) {
		for length := range present {
			image := present[:length:length]
			if present.supersedes(image, mutation) || image.supersedes(present, mutation) {
				return forkCount, fmt.Errorf("%v and its prefix %v count as two histories", present, image)
			}
			changeOffset := present[length:].findEvent('c')
			if changeOffset < 0 {
				continue
			}
			hasResumedFirst := present[length:length+changeOffset].findEvent('b') >= 0
			for _, time := range []int{-2 * eventCount, 2 * eventCount} {
				for _, start := range []history{{{'b', time}}, {{'c', time}, {'u', time}}, {{'w', time}, {'w', time}, {'c', time}, {'u', time}}} {
					for _, obsolete := range slices.Concat(image, start).listContinuations(eventCount, time+1) {
						isOrdered := len(start) == 1 && (!hasResumedFirst || obsolete[length:].findEvent('c') < 0)
						if forkCount++; isOrdered && !present.supersedes(obsolete, mutation) || obsolete.supersedes(present, mutation) {
							return forkCount, fmt.Errorf("the present history %v does not displace the obsolete one %v, or loses to it", present, obsolete)
						}
					}
				}
			}
		}
	}
	return forkCount, nil
}

// findEvent returns the offset of the first event of kind, or -1.
func (h history) findEvent(kind rune) int {
	return slices.IndexFunc(h, func(event historyEvent) bool { return event.kind == kind })
}
