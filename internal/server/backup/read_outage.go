package backup

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/dovetailforge/meridian/internal/storage/archive"
)

// prepareControlIncrement records refreshError, the result of refreshState, and reports whether to store an increment despite it.
//
// A store that has lost the content of every object fails as in an outage, until damageDetectingStore has a new object to read.
// So one increment is stored each retryTimeout, if the listing identifies the location. After an outage it is an ordinary part of its chain.
func (f *follower) prepareControlIncrement(refreshError error) bool {
	if refreshError == nil || !f.hasIncrement || errors.Is(refreshError, errObjectFailure) || isPermanent(refreshError) || isConfigurationError(refreshError) {
		f.readOutageTime = time.Time{}
		return false
	}
	if f.readOutageTime = cmp.Or(f.readOutageTime, time.Now()); time.Since(f.readOutageTime) < retryTimeout {
		return false
	}
	manifests, last, err := f.repository.listState()
	f.readOutageTime = time.Now()
	isKnown := func(manifest archive.Object) bool { return slices.Contains(f.manifestNames, manifest.Name) }
	isOwnLocation := slices.ContainsFunc(manifests, isKnown) || len(manifests) == 0 && last == f.last
	// Only its content says how an increment after f.last is continued, and ending its chain would turn an outage into a gap.
	if err != nil || !isOwnLocation || last.String() > f.last.String() {
		return false
	}
	if f.isLoaded.Store(false); last != f.last {
		f.logDamage(newMissingIncrementError(f.last))
		f.last, f.end, f.isChainEnded = last, nil, false
	}
	return true
}

// listState returns the manifests and storedState.last. It reads no object.
func (r repository) listState() (manifests []archive.Object, last position, _ error) {
	manifests, err := r.listBases()
	if err != nil {
		return nil, last, err
	}
	if len(manifests) > 0 {
		last, _ = parsePosition(manifests[len(manifests)-1].Name)
	}
	increments, err := r.listIncrements(last)
	if len(increments) > 0 {
		last, _ = parsePosition(increments[len(increments)-1].Name)
	}
	return manifests, last, err
}
