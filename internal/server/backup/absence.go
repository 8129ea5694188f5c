package backup

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/dovetailforge/meridian/internal/storage/archive"
)

// A store that is stopping may answer a listing with no objects or with only the first, and a proxy may answer a read with 404.
// See journal/design/backup-deletions.md.

// errIncompleteListing is an outage: a listing lacks an object that a read has found.
var errIncompleteListing = errors.New("the store's listing omits an object that it has; try again once the store has recovered")

// missingObjectError is the errUnusable of an object that a listing lacks.
type missingObjectError struct{ name string }

func (e missingObjectError) Error() string { return e.name + " is missing" }

func (missingObjectError) Is(target error) bool { return target == errUnusable }

func newMissingObjectError(name string) error { return missingObjectError{name} }

// probeObject returns the error of one read of the first byte of the object with name.
func (r repository) probeObject(name string) error {
	return r.disableRetries().store.ReadObject(name, 0, 1, io.Discard)
}

// isAbsent is false after any failure of the read other than the store's report that the object does not exist.
func (r repository) isAbsent(name string) bool { return errors.Is(r.probeObject(name), fs.ErrNotExist) }

// confirmDamage returns err, or errIncompleteListing if err calls an object missing that can be read.
func (r repository) confirmDamage(err error) error {
	if missing, isMissing := errors.AsType[missingObjectError](err); isMissing && r.probeObject(missing.name) == nil {
		return fmt.Errorf("%s: %w", missing.name, errIncompleteListing)
	}
	return err
}

// listIncrements returns the increments from first on, of all chains. A listing may omit a file that is created during it, and have a later
// one. So it lists again if the result has a hole, or if the next increment can be read.
func (r repository) listIncrements(first position) ([]archive.Object, error) {
	objects, err := r.listIncrementsOnce(first)
	next, hasHole := first, false
	for _, object := range objects {
		at, _ := parsePosition(object.Name)
		next, hasHole = at.getNext(), hasHole || at != next && at.sequence > 0
	}
	nextName := next.getIncrementName()
	hasNext := err == nil && r.probeObject(nextName) == nil
	if err != nil || !hasHole && !hasNext {
		return objects, err
	}
	objects, err = r.listIncrementsOnce(first)
	// Only the objects that existed before the second listing are certain to be in it.
	count, isNextListed := searchObjects(objects, nextName)
	if isNextListed {
		count++
	} else if hasNext && err == nil {
		return nil, fmt.Errorf("%s: %w", nextName, errIncompleteListing)
	}
	return objects[:count], err
}
