package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/dovetailforge/meridian/internal/base/monotonic"
	"github.com/dovetailforge/meridian/internal/storage/archive"
)

// minPacedReadBytes is what the read of a smaller object counts as, which bounds the rate of requests.
const minPacedReadBytes = 256 << 10

// verifier compares records with the objects of a location.
type verifier struct {
	repository
	checks    *partChecks
	clusterID string
	// readsAll is false if a listing suffices for a record that is already verified.
	readsAll bool
	// A part that checks has is read again only by a scrub, or if its owner is not before the element of firstReadPositions
	// for the ID of the base.
	isScrub            bool
	firstReadPositions map[string]position
	concurrency        int
	// parts is nil until a base is verified.
	parts *partListing
}

// verifyRecords passes each of records to report, with its new state, and with the damage that it has found or nil.
// It returns at the first error that says nothing about a record, such as that of an outage.
func (v *verifier) verifyRecords(ctx context.Context, records []record, report func(verified record, damage error)) error {
	increments, err := v.listRuns(records)
	if err != nil {
		return fmt.Errorf("list the increments: %w", err)
	}
	for _, verified := range records {
		readsContent, isComplete := v.readsAll || !verified.isVerified(), true
		if verified.BaseID != "" {
			isComplete, err = v.verifyBase(ctx, &verified, readsContent)
		} else {
			err = v.verifyRun(ctx, &verified, increments, readsContent)
		}
		switch err = v.confirmDamage(err); {
		case err == nil && !readsContent:
			// A read of the content may have found damage meanwhile, which a listing cannot refute.
			continue
		case err == nil && !isComplete:
			// The state stays.
		case err == nil:
			verified.State = stateVerified
		case isColdStorageError(err):
			verified.State = stateCold
		case errors.Is(err, errUnreadable):
			verified.State = stateUnreadable
		case errors.Is(err, errUnusable):
			verified.State = stateDamaged
		default:
			return fmt.Errorf("verify %v: %w", verified, err)
		}
		verified.VerifyTime, verified.HasDueParts = time.Now(), verified.HasDueParts && err == nil
		report(verified, err)
	}
	return nil
}

// verifyRun completes a record without a checksum. listed is the result of listRuns.
func (v *verifier) verifyRun(ctx context.Context, expected *record, listed []archive.Object, readsContent bool) error {
	objects, err := selectRunObjects(*expected, listed)
	if err != nil {
		return err
	}
	increments := make([]record, len(objects))
	err = runOnAll(ctx, len(objects), v.concurrency, func(ctx context.Context, index int) (err error) {
		if increments[index].SizeBytes = objects[index].SizeBytes; readsContent && ctx.Err() == nil {
			increments[index], err = v.describeIncrement(objects[index])
		}
		return errors.Join(err, ctx.Err())
	})
	if err != nil {
		return err
	}
	var actual record
	for _, increment := range increments {
		actual.extend(increment)
	}
	switch {
	case expected.Checksum == nil:
		expected.Checksum, expected.SizeBytes, expected.StartTime, expected.EndTime = actual.Checksum, actual.SizeBytes, actual.StartTime, actual.EndTime
		expected.WriteTime = time.Unix(0, objects[len(objects)-1].ModificationTime)
	case actual.SizeBytes != expected.SizeBytes:
		return unusableError{fmt.Errorf("one of the %v is damaged: they have %d bytes, expected %d", expected, actual.SizeBytes, expected.SizeBytes)}
	case readsContent && !bytes.Equal(actual.Checksum, expected.Checksum):
		return unusableError{fmt.Errorf("one of the %v is not the object that was written", expected)}
	}
	return nil
}

// listRuns returns one listing with the increments of all runs among records. Each listing of a directory reads all its entries.
func (r repository) listRuns(records []record) ([]archive.Object, error) {
	runs := slices.DeleteFunc(slices.Clone(records), func(other record) bool { return other.BaseID != "" })
	switch len(runs) {
	case 0:
		return nil, nil
	case 1:
		name := runs[0].First.getIncrementName()
		return r.store.ListObjectsWithPrefix(name[:len(name)-len(fmt.Sprint(maxRunLength-1))])
	}
	return r.listIncrements(slices.MinFunc(runs, func(left, right record) int { return strings.Compare(left.getName(), right.getName()) }).First)
}

// selectRunObjects returns the objects of run, or errUnusable if listed lacks one.
func selectRunObjects(run record, listed []archive.Object) (objects []archive.Object, _ error) {
	for at := run.First; !run.Last.isBefore(at); at = at.getNext() {
		name := at.getIncrementName()
		index, isListed := searchObjects(listed, name)
		if !isListed {
			return nil, newMissingObjectError(name)
		}
		objects = append(objects, listed[index])
	}
	return objects, nil
}

func searchObjects(listed []archive.Object, name string) (index int, isListed bool) {
	return slices.BinarySearchFunc(listed, name, func(object archive.Object, name string) int { return strings.Compare(object.Name, name) })
}

func (v *verifier) describeIncrement(object archive.Object) (record, error) {
	content, err := v.readObject(object)
	if err != nil {
		return record{}, err
	}
	increment, err := decodeIncrement(object.Name, content)
	if err != nil {
		return record{}, err
	} else if increment.ClusterId != v.clusterID {
		return record{}, unusableError{fmt.Errorf("%s is of cluster %s, expected %s", object.Name, increment.ClusterId, v.clusterID)}
	}
	at, _ := parsePosition(object.Name)
	return newIncrementRecord(at, increment, content), nil
}

// pacedStore limits the rate at which one goroutine reads.
type pacedStore struct {
	archive.Store
	ctx            context.Context
	bytesPerSecond int64
}

func (s pacedStore) getInnerStore() archive.Store { return repository{s.Store}.disableRetries().store }

// ReadObject implements archive.Store.
func (s pacedStore) ReadObject(name string, offset, length int64, output io.Writer) error {
	if err := monotonic.Sleep(s.ctx, time.Duration(max(length, minPacedReadBytes))*time.Second/time.Duration(s.bytesPerSecond)); err != nil {
		return err
	}
	return s.Store.ReadObject(name, offset, length, output)
}

// VerifyLocation reads every object of the continuous backup at location, and writes nothing. It passes each unusable base
// or run of increments to reportDamage. restorableTime is that of the last cut, or 0 if an object that its restore needs is unusable.
func VerifyLocation(ctx context.Context, location string, reportDamage func(error)) (verifiedBytes, restorableTime int64, _ error) {
	store, err := openLocation(ctx, location)
	if err != nil {
		return 0, 0, err
	}
	source := repository{newRetryingStore(ctx, store)}
	c, err := source.loadCatalog(ClusterIdentity{})
	if err != nil {
		return 0, 0, err
	}
	v := verifier{repository: source, checks: new(partChecks), clusterID: c.ClusterID, readsAll: true, concurrency: concurrentRequestCount}
	err = v.verifyRecords(ctx, slices.DeleteFunc(slices.Concat(c.Bases, c.Runs), record.isUnfinished), func(verified record, damage error) {
		if c.applyVerification(verified); damage == nil {
			verifiedBytes += verified.SizeBytes
		} else if !source.hasExpired(verified) {
			reportDamage(fmt.Errorf("%v: %w", verified, damage))
		}
	})
	return verifiedBytes, c.getRestorableTime(), err
}

// hasExpired reports whether the writer's retention has removed the record since it was loaded.
func (r repository) hasExpired(loaded record) bool {
	c, err := r.readNewestCatalog(ClusterIdentity{})
	return err == nil && len(c.Bases) > 0 && c.findRecord(loaded.getName()) == nil && !c.Bases[0].First.isBefore(loaded.Last)
}
