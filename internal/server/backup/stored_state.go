package backup

import (
	"errors"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/storage/archive"
)

// storedState says where a continuous backup ends. Its zero value is that of an empty location.
type storedState struct {
	clusterID string
	readerID  uint64
	// newestBase is nil unless its manifest is intact, and the store lists all its parts and all later increments of its chain.
	newestBase *base
	// last is the position of the last increment. lastDigest and completeTime are its own, or empty.
	last         position
	lastDigest   []byte
	completeTime int64
	// end is nil if the chain of last cannot be continued.
	end          chainEnd
	isChainEnded bool
	// damage names the object because of which newestBase or end is nil, if there is one.
	damage error
}

func (s *storedState) hasBaseInChain() bool {
	return s.newestBase != nil && s.newestBase.position.chain == s.last.chain
}

// getRestorableTime returns a cluster time up to which every action can be restored, or 0.
func (s *storedState) getRestorableTime() int64 {
	if !s.hasBaseInChain() {
		return 0
	}
	return max(s.newestBase.getTime(), s.completeTime)
}

// hasActionsOf reports whether a restore has every action of the last increment of earlier, which has cuts.
func (s *storedState) hasActionsOf(earlier *storedState) bool {
	if !s.hasBaseInChain() {
		return false
	}
	isReplayed := s.last.chain == earlier.last.chain && s.newestBase.position.sequence <= earlier.last.sequence && earlier.last.sequence <= s.last.sequence
	return isReplayed || s.getRestorableTime() >= earlier.completeTime
}

func (s *storedState) advanceTo(at position, increment *meridianv1.BackupIncrement) {
	s.last, s.clusterID, s.readerID = at, increment.ClusterId, increment.ReaderId
	s.end, s.isChainEnded, s.completeTime = nil, increment.EndsChain, max(s.completeTime, increment.CompleteTime)
	if !increment.EndsChain {
		s.end = getChainEnd(increment)
	}
}

// readState reads the newest manifest and the last increments, and lists the objects that lie between them.
func (r repository) readState() (state storedState, _ error) {
	manifests, err := r.listBases()
	if err != nil {
		return state, err
	}
	if len(manifests) > 0 {
		newest, err := r.readBase(manifests[len(manifests)-1])
		if state.last = newest.position; err == nil {
			state.clusterID, err = newest.manifest.ClusterId, r.verifyParts(newest)
		}
		if err == nil {
			state.newestBase = newest
		} else if state.damage = err; !errors.Is(err, errUnusable) {
			return state, err
		}
	}
	objects, err := r.listIncrements(state.last)
	if err != nil || len(objects) == 0 {
		return state, err
	}
	if state.newestBase != nil {
		if err := r.verifySequence(state.last, objects); errors.Is(err, errUnusable) {
			state.newestBase, state.damage = nil, err
		} else if err != nil {
			return state, err
		}
	}
	if err := r.readChainEnd(&state, objects); errors.Is(err, errUnusable) {
		state.end, state.damage = nil, err
	} else if err != nil {
		return state, err
	}
	return state, nil
}

// verifySequence returns an error if the chain of first lacks an increment between that and a later one of objects.
func (r repository) verifySequence(first position, objects []archive.Object) error {
	expected := first.getNext()
	for _, object := range objects {
		at, _ := parsePosition(object.Name)
		for ; at.chain == first.chain && expected.sequence <= at.sequence; expected = expected.getNext() {
			if expected == at {
				continue
			}
			// The listing of a directory may omit a file that was created during it, and have a later one.
			if _, err := r.readIncrementDigest(expected); err != nil {
				return err
			}
		}
	}
	return nil
}

// readChainEnd sets the fields of state that describe the last of objects.
func (r repository) readChainEnd(state *storedState, objects []archive.Object) error {
	last := objects[len(objects)-1]
	state.last, _ = parsePosition(last.Name)
	increment, err := r.readIncrement(last)
	if err == nil {
		state.lastDigest, err = r.readIncrementDigest(state.last)
	}
	if err != nil {
		return err
	}
	if state.advanceTo(state.last, increment); increment.FormatVersion == minFormatVersion {
		return r.deriveEntryDigests(state, objects)
	}
	return nil
}

// deriveEntryDigests finds the last entry of each shard in increments that have no digests. It sets state.end to nil if
// a shard has none, since nothing then proves that the cluster has the same log.
func (r repository) deriveEntryDigests(state *storedState, objects []archive.Object) error {
	missingCount, chainStart := len(state.end), position{chain: state.last.chain}.getIncrementName()
	for _, object := range slices.Backward(objects) {
		if missingCount == 0 || object.Name < chainStart {
			break
		}
		increment, err := r.readIncrement(object)
		if err != nil {
			return err
		}
		for _, log := range increment.Logs {
			if end := state.end[log.Shard]; end != nil && end.LastEntry == nil && len(log.Entries) > 0 {
				end.LastEntry = digestEntry(log.Entries[len(log.Entries)-1])
				missingCount--
			}
		}
	}
	if missingCount > 0 {
		state.end = nil
	}
	return nil
}
