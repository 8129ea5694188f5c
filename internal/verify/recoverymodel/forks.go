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
	// RankBranchesByTime ignores the configuration under which a branch began.
	RankBranchesByTime Mutation = "rank-branches-by-time"
	// RankBranchesByConfiguration ignores the time of a branch.
	RankBranchesByConfiguration Mutation = "rank-branches-by-configuration"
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

// historyEvent is a committed entry: 'w' for a write, 'c' for a change of members, and 'b' for the branch that follows a recovery.
type historyEvent struct {
	kind rune
	time int
}

type history []historyEvent

type modelBranch struct{ index, configurationIndex, time int }

// identify returns the index of the last change, and the branches.
func (h history) identify() (configurationIndex int, branches []modelBranch) {
	for offset, event := range h {
		switch event.kind {
		case 'c':
			configurationIndex = offset + 1
		case 'b':
			branches = append(branches, modelBranch{offset + 1, configurationIndex, event.time})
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
		case index <= fork.configurationIndex:
			return false
		case mutation == RankBranchesByConfiguration, mutation != RankBranchesByTime && branches[offset].configurationIndex != fork.configurationIndex:
			return branches[offset].configurationIndex > fork.configurationIndex
		default:
			return branches[offset].time < fork.time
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

// ExploreForks forks every history of up to eventCount events at every point before a change, at every time after that change, and continues
// the fork in every way by up to eventCount events. The original must supersede the fork, and no history may supersede one of its own
// prefixes or be superseded by one. It returns the number of forks, and the first violation.
func ExploreForks(eventCount int, mutation Mutation) (forkCount int, _ error) {
	// The times leave room for a fork's events between any two of the original.
	timeStep := eventCount + 2
	for _, present := range history(nil).listContinuations(eventCount, 1) {
		present = slices.Clone(present)
		for index := range present {
			present[index].time *= timeStep
		}
		for length := range present {
			image := present[:length:length]
			if present.supersedes(image, mutation) || image.supersedes(present, mutation) {
				return forkCount, fmt.Errorf("%v and its prefix %v count as two histories", present, image)
			}
			changeOffset := slices.IndexFunc(present[length:], func(event historyEvent) bool { return event.kind == 'c' })
			if changeOffset < 0 {
				continue
			}
			for _, last := range present[length+changeOffset:] {
				for _, obsolete := range append(image, historyEvent{'b', last.time + 1}).listContinuations(eventCount, last.time+2) {
					if forkCount++; !present.supersedes(obsolete, mutation) || obsolete.supersedes(present, mutation) {
						return forkCount, fmt.Errorf("the present history %v does not displace the obsolete one %v", present, obsolete)
					}
				}
			}
		}
	}
	return forkCount, nil
}
