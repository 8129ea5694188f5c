package backup

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/dovetailforge/meridian/internal/storage/archive"
)

const (
	// An object is unreadable after minReadFailureCount consecutive failures with errObjectFailure that span retryTimeout.
	minReadFailureCount = 3
	// controlObjectCount objects at each end of a listing are read to find out whether the store is available.
	controlObjectCount = 2
)

var (
	// errObjectFailure marks a failed read after which another object could be read. A retry succeeds, or ends in errUnreadable.
	errObjectFailure = errors.New("other objects can be read")
	// errUnreadable is an errUnusable that may be temporary, since an outage of a part of the store has the same symptoms.
	errUnreadable = unusableError{errors.New("the object is damaged, or a part of the store is down")}
)

// damageDetectingStore distinguishes a damaged object of a repository from an outage. A store that verifies its own
// checksums, or has lost an object's content, still lists the object, and fails each read with the errors of an outage.
type damageDetectingStore struct {
	archive.Store
	mutex    sync.Mutex
	failures map[objectRange]readFailures
}

type objectRange struct {
	name           string
	offset, length int64
}

type readFailures struct {
	firstTime time.Time
	count     int
}

func newDamageDetectingStore(store archive.Store) *damageDetectingStore {
	return &damageDetectingStore{Store: store, failures: map[objectRange]readFailures{}}
}

// ReadObject implements archive.Store. It does not wait: the caller repeats a failed read.
func (s *damageDetectingStore) ReadObject(name string, offset, length int64, output io.Writer) error {
	requested, startTime := objectRange{name, offset, length}, time.Now()
	content, err := s.readRange(requested)
	isObjectFailure := err != nil && !errors.Is(err, fs.ErrNotExist) && !isConfigurationError(err) && s.canReadOtherObject(name)
	if isObjectFailure {
		return s.recordFailure(requested, startTime, err)
	}
	s.mutex.Lock()
	delete(s.failures, requested)
	s.mutex.Unlock()
	if err == nil {
		_, err = output.Write(content)
	}
	return err
}

// readRange resumes an aborted transfer while that makes progress, so that an unreliable link does not make a large object unreadable.
func (s *damageDetectingStore) readRange(requested objectRange) ([]byte, error) {
	content := bytes.NewBuffer(make([]byte, 0, requested.length+bytes.MinRead))
	for {
		startBytes := int64(content.Len())
		err := s.Store.ReadObject(requested.name, requested.offset+startBytes, requested.length-startBytes, content)
		if endBytes := int64(content.Len()); err == nil || errors.Is(err, fs.ErrNotExist) || endBytes == startBytes || endBytes >= requested.length {
			return content.Bytes(), err
		}
	}
}

// recordFailure returns err as errObjectFailure or as errUnreadable.
func (s *damageDetectingStore) recordFailure(requested objectRange, startTime time.Time, err error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	earlier := s.failures[requested]
	failures := readFailures{cmp.Or(earlier.firstTime, startTime), earlier.count + 1}
	if s.failures[requested] = failures; failures.count < minReadFailureCount || time.Since(failures.firstTime) < retryTimeout {
		return fmt.Errorf("%w (%w)", err, errObjectFailure)
	}
	return fmt.Errorf("%w: each read of it has failed for %v while other objects could be read: %w", errUnreadable, retryTimeout, err)
}

// canReadOtherObject reports whether the store returns a byte of a manifest or an increment other than failedName.
// A listing alone proves nothing, since a store may keep names and content on different servers.
func (s *damageDetectingStore) canReadOtherObject(failedName string) bool {
	canReadAny := func(objects []archive.Object) bool {
		if len(objects) > 2*controlObjectCount {
			objects = slices.Concat(objects[:controlObjectCount], objects[len(objects)-controlObjectCount:])
		}
		return slices.ContainsFunc(objects, func(object archive.Object) bool {
			return object.Name != failedName && s.Store.ReadObject(object.Name, 0, 1, io.Discard) == nil
		})
	}
	manifests, err := repository{s.Store}.listBases()
	if err != nil {
		return false
	}
	if canReadAny(manifests) {
		return true
	}
	var first position
	if len(manifests) > 0 {
		first, _ = parsePosition(manifests[len(manifests)-1].Name)
	}
	increments, _ := repository{s.Store}.listIncrements(first)
	return canReadAny(increments)
}
