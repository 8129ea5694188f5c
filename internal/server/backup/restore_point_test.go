package backup

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/storage/archive"
)

// The functions below store objects of one shard without a catalog, as the earlier releases did.

func newTestBase(at position, time int64, version uint32) *base {
	shard := &meridianv1.ShardBackup{Cut: newTestCut(time), Files: []*meridianv1.BackupFile{{Path: "rows/table", SizeBytes: 1}}}
	created := &base{id: at.String() + "-TEST", position: at, manifest: &meridianv1.BackupManifest{FormatVersion: version, Shards: []*meridianv1.ShardBackup{shard}}}
	if created.isIncremental() {
		shard.Files[0].Parts = []*meridianv1.BackupPart{{Name: created.getPartName(digestPart([]byte{byte(time)})), SizeBytes: 1}}
	}
	return created
}

func (s *simulation) addBase(at position, time int64, version uint32) *base {
	added := newTestBase(at, time, version)
	s.requireNoError(errors.Join(s.CreateObject(added.listParts()[0].Name, []byte{byte(time)}), repository{s.memoryStore}.writeManifest(s.Context(), added)))
	return added
}

func (s *simulation) addIncrement(at position, time int64, logs ...*meridianv1.ShardLog) {
	_, err := repository{s.memoryStore}.writeIncrement(at, &meridianv1.BackupIncrement{
		FormatVersion: minFormatVersion, Cuts: []*meridianv1.ShardCut{newTestCut(time)}, CompleteTime: time, Logs: logs,
	})
	s.requireNoError(err)
}

// addChain stores the increments 0 to 5, with a base after each of the first two.
func (s *simulation) addChain() (earlier, newest *base) {
	for sequence := range uint64(6) {
		s.addIncrement(position{1, sequence}, 100)
	}
	return s.addBase(position{1, 0}, 10, formatVersion), s.addBase(position{1, 1}, 20, formatVersion)
}

// addFork stores two chains, of which the first has the latest increment.
func (s *simulation) addFork() {
	s.addBase(position{1, 0}, 10, minFormatVersion)
	s.addBase(position{2, 0}, 20, minFormatVersion)
	s.addIncrement(position{2, 1}, 30)
	s.addIncrement(position{1, 1}, 40)
}

// readPoint finds the point for untilTime through a store with fault, and reads its increments.
func (s *simulation) readPoint(untilTime int64, fault storeFault) (*RestorePoint, error) {
	point, err := findRestorePointIn(s.Context(), s.newClient(fault), untilTime)
	if err != nil {
		return nil, err
	}
	return point, point.readIncrements(func(increment *meridianv1.BackupIncrement, _ bool) (bool, error) {
		return increment.CompleteTime >= untilTime, nil
	})
}

func TestRestoreTakesTheLaterChainOfAForkedLocation(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		s.addFork()
		for untilTime, expectedChain := range map[int64]uint64{LatestTime: 1, 35: 1, 25: 2} {
			point, err := s.readPoint(untilTime, nil)
			if s.requireNoError(err); point.base.position.chain != expectedChain {
				s.Errorf("time %d is restored from base %s, expected one of chain %d", untilTime, point.base.id, expectedChain)
			}
		}
	})
}

func TestUnreadableIncrementDoesNotSelectTheShorterChainOfAFork(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		s.addFork()
		if _, err := s.readPoint(LatestTime, failCalls(operationRead, io.ErrUnexpectedEOF, position{1, 1}.getIncrementName())); !errors.Is(err, errUnreadable) {
			s.Errorf("the error is %v, expected errUnreadable", err)
		}
	})
}

func TestRestoreDoesNotSilentlyFallBackToAnEarlierChain(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		s.addBase(position{1, 0}, 10, formatVersion)
		s.editObjects(deleteContent, s.addBase(position{2, 0}, 20, formatVersion).listParts()[0].Name)
		if _, err := s.readPoint(LatestTime, nil); !errors.Is(err, errUnusable) {
			s.Fatalf("the error is %v, expected that of the missing part", err)
		}
	})
}

func TestRestoreNamesTheLostEndOfAChain(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		s.requireNoError(s.runCommand(settleTime).stop())
		name := s.getLastName(incrementDirectory)
		s.editObjects(deleteContent, name)
		if _, err := s.readPoint(LatestTime, nil); !strings.Contains(fmt.Sprint(err), name) || !strings.Contains(err.Error(), "--until") {
			s.Fatalf("the error is %v, expected one with %s and --until", err, name)
		}
		_, err := s.readPoint(time.Now().Add(-2*incrementInterval).UnixNano(), nil)
		s.requireNoError(err)
	})
}

func TestBaseBeforeARewrittenIncrementIsUnusable(t *testing.T) {
	for _, hasNextIncrement := range []bool{false, true} {
		runSimulation(t, func(s *simulation) {
			s.addIncrement(position{1, 0}, 100, &meridianv1.ShardLog{Shard: 1})
			intact := s.addBase(position{1, 0}, 10, formatVersion)
			if s.addIncrement(position{1, 1}, 105, &meridianv1.ShardLog{Shard: 1, LastIndex: 5}); hasNextIncrement {
				s.addIncrement(position{1, 2}, 109, &meridianv1.ShardLog{Shard: 1, AfterIndex: 5, LastIndex: 9})
			}
			// Its cut has index 0.
			s.addBase(position{1, 1}, 20, formatVersion)
			point, err := s.readPoint(LatestTime, nil)
			if s.requireNoError(err); point.base.id != intact.id {
				s.Errorf("the restore uses base %s, expected %s", point.base.id, intact.id)
			}
		})
	}
}

func TestRestoreSkipsABaseWithAnUnreadableManifest(t *testing.T) {
	for _, readError := range []error{io.ErrUnexpectedEOF, syscall.EIO} {
		runSimulation(t, func(s *simulation) {
			earlier, newest := s.addChain()
			point, err := s.readPoint(LatestTime, failCalls(operationRead, readError, newest.getManifestName()))
			if s.requireNoError(err); point.base.id != earlier.id || len(point.increments) != 5 || len(point.Warnings) != 1 {
				s.Errorf("the plan is %+v with warnings %v, expected base %s, 5 increments and one warning", point.replayPlan, point.Warnings, earlier.id)
			}
		})
	}
}

func TestUnreadableIncrementStopsTheRestoreWithItsName(t *testing.T) {
	for _, sequence := range []uint64{3, 5} {
		runSimulation(t, func(s *simulation) {
			name := position{1, sequence}.getIncrementName()
			s.addChain()
			if _, err := s.readPoint(LatestTime, failCalls(operationRead, io.ErrUnexpectedEOF, name)); !strings.Contains(fmt.Sprint(err), name) || !strings.Contains(err.Error(), "--until") {
				s.Errorf("the error is %v, expected one with %s and --until", err, name)
			}
		})
	}
}

func TestRestoreWaitsOnceForUnreadableLaterManifests(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		s.options.BaseInterval = settleTime
		untilTime := time.Now().Add(settleTime / 2).UnixNano()
		s.requireNoError(s.runCommand(5 * settleTime).stop())
		// Without the catalog, nothing else has the times of those bases.
		for _, maxWait := range []time.Duration{0, retryTimeout + time.Second} {
			startTime := time.Now()
			_, err := s.readPoint(untilTime, failCalls(operationRead, io.ErrUnexpectedEOF, s.listNames("bases/")[1:]...))
			if s.requireNoError(err); time.Since(startTime) > maxWait {
				s.Errorf("the restore waited %v for manifests that it does not need, expected at most %v", time.Since(startTime), maxWait)
			}
			s.editObjects(deleteContent, s.listNames("catalog/")...)
		}
	})
}

// failUntil is fault until recoveryTime.
func failUntil(recoveryTime time.Time, fault storeFault) storeFault {
	return func(called operation, name string) error {
		if time.Now().Before(recoveryTime) {
			return fault(called, name)
		}
		return nil
	}
}

func TestRestoreWaitsOnlyForIncrementsThatItNeeds(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		startTime := time.Now()
		s.addBase(position{1, 0}, 10, formatVersion)
		for sequence := range uint64(10) {
			s.addIncrement(position{1, sequence}, 10+int64(sequence))
		}
		fault := failCalls(operationRead, io.ErrUnexpectedEOF, s.listNames("increments/")[6:]...)
		for _, untilTime := range []int64{12, 15} {
			_, err := s.readPoint(untilTime, fault)
			s.requireNoError(err)
		}
		if elapsed := time.Since(startTime); elapsed > 0 {
			s.Errorf("the restores waited %v for 4 increments that they do not need", elapsed)
		}
		if _, err := s.readPoint(16, fault); !errors.Is(err, errUnreadable) {
			s.Errorf("the error is %v for a time in an unreadable increment, expected errUnreadable", err)
		}
		point, err := s.readPoint(16, failUntil(time.Now().Add(retryTimeout/2), fault))
		if s.requireNoError(err); len(point.increments) != 9 {
			s.Errorf("%d increments after a transient failure, expected 9", len(point.increments))
		}
	})
}

func TestOutageOrRefusalGivesNoOtherRestorePoint(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		_, newest := s.addChain()
		outage := failCalls(operationRead, io.ErrUnexpectedEOF, "")
		for _, fault := range []storeFault{outage, failCalls(operationRead, fs.ErrPermission, newest.getManifestName())} {
			startTime := time.Now()
			if _, err := s.readPoint(LatestTime, fault); err == nil || strings.Contains(err.Error(), "--until") || time.Since(startTime) > retryTimeout+time.Second {
				s.Errorf("the error is %v after %v, expected that of the store alone, within %v", err, time.Since(startTime), retryTimeout)
			}
		}
		point, err := s.readPoint(LatestTime, failUntil(time.Now().Add(retryTimeout-time.Second), outage))
		if s.requireNoError(err); point.base.id != newest.id || len(point.Warnings) > 0 {
			s.Errorf("the restore uses base %s with warnings %v after a short outage, expected %s and none", point.base.id, point.Warnings, newest.id)
		}
	})
}

func TestFailedListingIsRepeatedUnlessItIsRefused(t *testing.T) {
	for statusCode, isRepeated := range map[int]bool{http.StatusServiceUnavailable: true, http.StatusForbidden: false} {
		runSimulation(t, func(s *simulation) {
			s.addChain()
			var callCount atomic.Int32
			_, err := s.readPoint(LatestTime, func(called operation, _ string) error {
				if called == operationList && callCount.Add(1)%2 == 1 {
					return minio.ErrorResponse{StatusCode: statusCode}
				}
				return nil
			})
			if (err == nil) != isRepeated {
				s.Errorf("after status %d the error is %v, expected a repetition: %v", statusCode, err, isRepeated)
			}
		})
	}
}

func TestObjectWhoseReadsStallIsUnreadable(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		s.addChain()
		store := s.newClient(func(_ operation, name string) error {
			if name != "object" {
				return nil
			}
			time.Sleep(retryTimeout + time.Second)
			return os.ErrDeadlineExceeded
		})
		if err := newRetryingStore(s.Context(), store).ReadObject("object", 0, 1, io.Discard); !errors.Is(err, errUnreadable) {
			s.Errorf("the error is %v, expected errUnreadable", err)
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
	runSimulation(t, func(s *simulation) {
		expected := []byte("content")
		s.requireNoError(s.CreateObject("object", expected))
		var actual bytes.Buffer
		s.requireNoError(newRetryingStore(s.Context(), abortingStore{s.memoryStore}).ReadObject("object", 0, int64(len(expected)), &actual))
		if !bytes.Equal(actual.Bytes(), expected) {
			s.Errorf("the content is %q, expected %q", &actual, expected)
		}
	})
}
