package backup

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/storage/archive"
)

// readFaultStore lists every object, and fails each read for which getError returns an error.
type readFaultStore struct {
	archive.Store
	getError func(name string) error
}

func (s readFaultStore) ReadObject(name string, offset, length int64, output io.Writer) error {
	if err := s.getError(name); err != nil {
		return err
	}
	return s.Store.ReadObject(name, offset, length, output)
}

func failReads(store archive.Store, err error, names ...string) archive.Store {
	return readFaultStore{store, func(name string) error {
		if slices.Contains(names, name) {
			return err
		}
		return nil
	}}
}

// addChain stores the increments 0 to 5, with a base after each of the first two.
func (r *testRepository) addChain() (earlier, newest *base) {
	for sequence := range uint64(6) {
		r.addLog(position{1, sequence}, 0, 0)
	}
	return r.addBase(position{1, 0}, 10, formatVersion), r.addBase(position{1, 1}, 20, formatVersion)
}

func TestRestoreSkipsABaseWithAnUnreadableManifest(t *testing.T) {
	for _, readError := range []error{io.ErrUnexpectedEOF, syscall.EIO} {
		synctest.Test(t, func(t *testing.T) {
			r := newTestRepository(t)
			earlier, newest := r.addChain()
			point, err := findRestorePointIn(t.Context(), failReads(r.store, readError, newest.getManifestName()), LatestTime)
			if r.requireNoError(err); point.base.id != earlier.id || len(point.increments) != 5 || len(point.Warnings) != 1 {
				t.Errorf("the plan is %+v with warnings %v, expected base %s, 5 increments and one warning", point.replayPlan, point.Warnings, earlier.id)
			}
		})
	}
}

func TestUnreadableIncrementStopsTheRestoreWithItsName(t *testing.T) {
	for _, sequence := range []uint64{3, 5} {
		synctest.Test(t, func(t *testing.T) {
			r, name := newTestRepository(t), position{1, sequence}.getIncrementName()
			r.addChain()
			point, err := findRestorePointIn(t.Context(), failReads(r.store, io.ErrUnexpectedEOF, name), LatestTime)
			if err == nil {
				err = point.readIncrements(func(*meridianv1.BackupIncrement, bool) (bool, error) { return false, nil })
			}
			if err == nil || !strings.Contains(err.Error(), name) || !strings.Contains(err.Error(), "--until") {
				t.Errorf("the error is %v, expected one with %s and --until", err, name)
			}
		})
	}
}

func TestUnreadableIncrementDoesNotSelectTheShorterChainOfAFork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newTestRepository(t)
		r.addBase(position{1, 0}, 10, minFormatVersion)
		r.addBase(position{2, 0}, 20, minFormatVersion)
		r.addIncrement(position{2, 1}, 30)
		r.addIncrement(position{1, 1}, 40)
		store := failReads(r.store, io.ErrUnexpectedEOF, position{1, 1}.getIncrementName())
		if _, err := findRestorePointIn(t.Context(), store, LatestTime); !errors.Is(err, errUnreadable) {
			t.Errorf("the error is %v, expected errUnreadable", err)
		}
	})
}

func TestOutageOrRefusalIsNotDamage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newTestRepository(t)
		_, newest := r.addChain()
		object, startTime := archive.Object{Name: newest.getPartName(1, 0), SizeBytes: 1}, time.Now()
		for description, store := range map[string]archive.Store{
			"all reads fail":    readFaultStore{r.store, func(string) error { return io.ErrUnexpectedEOF }},
			"permission denied": failReads(r.store, fs.ErrPermission, object.Name),
			"one object fails for less than retryTimeout": readFaultStore{r.store, func(name string) error {
				if name == object.Name && time.Since(startTime) < retryTimeout-time.Second {
					return io.ErrUnexpectedEOF
				}
				return nil
			}},
			"other objects recover first": readFaultStore{r.store, func(name string) error {
				if name == object.Name || time.Since(startTime) < retryTimeout/2 {
					return io.ErrUnexpectedEOF
				}
				return nil
			}},
		} {
			startTime = time.Now()
			if _, err := (repository{retryingStore{newDamageDetectingStore(store), t.Context()}}).readObject(object); errors.Is(err, errUnusable) {
				t.Errorf("%s: the error is %v, expected no errUnusable", description, err)
			}
		}
	})
}

// abortingStore aborts each transfer after one byte.
type abortingStore struct{ archive.Store }

func (s abortingStore) ReadObject(name string, offset, length int64, output io.Writer) error {
	if err := s.Store.ReadObject(name, offset, 1, output); err != nil || length == 1 {
		return err
	}
	return io.ErrUnexpectedEOF
}

func TestAbortedTransferIsResumed(t *testing.T) {
	r, expected := newTestRepository(t), []byte("content")
	r.requireNoError(r.store.CreateObject("object", expected))
	var actual bytes.Buffer
	r.requireNoError(newDamageDetectingStore(abortingStore{r.store}).ReadObject("object", 0, int64(len(expected)), &actual))
	if !bytes.Equal(actual.Bytes(), expected) {
		t.Errorf("the content is %q, expected %q", &actual, expected)
	}
}
