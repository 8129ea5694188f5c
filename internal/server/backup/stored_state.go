package backup

import (
	"errors"
	"fmt"
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/storage/archive"
)

// storedState says where a continuous backup ends. Its zero value is that of an empty location.
type storedState struct {
	clusterID string
	readerID  uint64
	// isClusterUnknown is true if the location has manifests or increments, and none of them is usable.
	isClusterUnknown bool
	// newestBase is nil unless its manifest is intact, and the store lists all its parts and all later increments of its chain,
	// with their sizes.
	newestBase *base
	// neededObjects are those parts and increments, as of readState.
	neededObjects []archive.Object
	// manifestNames includes those of unusable manifests. Their random suffixes identify the location.
	manifestNames []string
	// last is the position of the last increment. lastDigest and completeTime are its own, or empty.
	last         position
	lastDigest   []byte
	completeTime int64
	// nextOffsetBytes is the OffsetBytes of the increment after last.
	nextOffsetBytes int64
	// end is nil if the chain of last cannot be continued.
	end          chainEnd
	isChainEnded bool
	// damage names the object because of which newestBase or end is nil, if there is one.
	damage error
}

// verifyClusterID returns a permanent error if the location is of another cluster than expectedID, and an ordinary one if its cluster is unknown.
func (s *storedState) verifyClusterID(expectedID string) error {
	if s.isClusterUnknown {
		return fmt.Errorf("its cluster is unknown, since no manifest or increment is intact: repair the store or use an empty location: %w", s.damage)
	}
	if s.clusterID != "" && s.clusterID != expectedID {
		return permanentError{fmt.Errorf("it is of cluster %s, expected %s: give each cluster, also a restored one, its own location", s.clusterID, expectedID)}
	}
	return nil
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

func (s *storedState) advanceTo(at position, increment *meridianv1.BackupIncrement, sizeBytes int64) {
	s.nextOffsetBytes = increment.OffsetBytes + sizeBytes
	s.last, s.clusterID, s.readerID = at, increment.ClusterId, increment.ReaderId
	s.end, s.isChainEnded, s.completeTime = nil, increment.EndsChain, max(s.completeTime, increment.CompleteTime)
	if !increment.EndsChain {
		s.end = getChainEnd(increment)
	}
}

// readState is readNewestState, with the cluster ID of an earlier object if the newest ones are unusable.
func (r repository) readState() (storedState, error) {
	return r.readStateAfter(&storedState{})
}

// readStateAfter is readState, but does not search for the cluster ID while the newest manifest is one of earlier.
func (r repository) readStateAfter(earlier *storedState) (storedState, error) {
	state, err := r.readNewestState()
	if err == nil && state.clusterID == "" && state.damage != nil {
		if count := len(state.manifestNames); count > 0 && slices.Contains(earlier.manifestNames, state.manifestNames[count-1]) {
			state.clusterID = earlier.clusterID
		} else if state.clusterID, err = r.findClusterID(); errors.Is(err, errUnusable) {
			state.isClusterUnknown, err = true, nil
		}
	}
	return state, err
}

// findClusterID returns the ID in the newest readable manifest, or else in an increment. It returns errUnusable if all are unusable.
// It reads each object once, since any other can replace one that fails.
func (r repository) findClusterID() (string, error) {
	source, searchError := r.disableRetries(), errUnusable
	isSkipped := func(err error) bool {
		if errors.Is(err, errObjectFailure) || isColdStorageError(err) {
			searchError = err
			return true
		}
		return errors.Is(err, errUnusable)
	}
	manifests, err := r.listBases()
	if err != nil {
		return "", err
	}
	for _, object := range slices.Backward(manifests) {
		if found, err := source.readBase(object); !isSkipped(err) {
			return found.manifest.GetClusterId(), err
		}
	}
	increments, err := r.listIncrements(position{})
	if err != nil {
		return "", err
	}
	// The oldest come first: a power loss of the store takes the newest.
	for _, object := range increments {
		if increment, err := source.readIncrement(object); !isSkipped(err) {
			return increment.GetClusterId(), err
		}
	}
	return "", searchError
}

// readNewestState reads the newest manifest and the last increments, and lists the objects that lie between them.
func (r repository) readNewestState() (state storedState, _ error) {
	manifests, err := r.listBases()
	if err != nil {
		return state, err
	}
	for _, manifest := range manifests {
		state.manifestNames = append(state.manifestNames, manifest.Name)
	}
	if len(manifests) > 0 {
		newest, err := r.readBase(manifests[len(manifests)-1])
		if state.last = newest.position; err == nil {
			state.clusterID = newest.manifest.ClusterId
			state.neededObjects, err = r.listParts(newest)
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
	if err = r.readChainEnd(&state, objects); err != nil {
		state.end = nil
	} else if state.hasBaseInChain() {
		err = r.verifyIncrements(&state, objects)
	}
	if errors.Is(err, errUnusable) {
		state.newestBase, state.damage, err = nil, err, nil
	}
	return state, err
}

// verifyIncrements returns errUnusable unless the increments up to state.last continue state.newestBase, and have the
// sizes with which they were written. objects is the listing from the base's position on.
func (r repository) verifyIncrements(state *storedState, objects []archive.Object) error {
	if err := r.verifyBasePosition(state.newestBase, objects); err != nil {
		return err
	}
	first := state.newestBase.position.getNext()
	needed, err := selectIncrements(objects, first, state.last)
	if err != nil {
		// The listing of a directory may omit a file that was created during it, and have a later one.
		if objects, err = r.listIncrements(first); err == nil {
			needed, err = selectIncrements(objects, first, state.last)
		}
	}
	if err != nil || len(needed) == 0 {
		return err
	}
	state.neededObjects = append(state.neededObjects, needed...)
	increment, err := r.readIncrement(needed[0])
	if err != nil || increment.FormatVersion == minFormatVersion {
		return err
	}
	missingBytes := state.nextOffsetBytes - increment.OffsetBytes
	for _, object := range needed {
		missingBytes -= object.SizeBytes
	}
	if missingBytes != 0 {
		return unusableError{fmt.Errorf("an increment after %s is damaged: their total size has changed by %d bytes", needed[0].Name, -missingBytes)}
	}
	return nil
}

// selectIncrements returns those of objects from first to last, which are of one chain, or an error if one is missing.
func selectIncrements(objects []archive.Object, first, last position) (selected []archive.Object, _ error) {
	expected := first
	for _, object := range objects {
		if expected.sequence <= last.sequence && object.Name == expected.getIncrementName() {
			selected, expected = append(selected, object), expected.getNext()
		}
	}
	if expected.sequence <= last.sequence {
		return nil, newMissingIncrementError(expected)
	}
	return selected, nil
}

func newMissingIncrementError(at position) error {
	return unusableError{fmt.Errorf("%s is missing", at.getIncrementName())}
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
	if state.advanceTo(state.last, increment, last.SizeBytes); increment.FormatVersion == minFormatVersion {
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
