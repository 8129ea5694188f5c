package backup

import (
	"errors"
	"io"
	"maps"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/storage/archive"
)

func TestStandbyTakesOverWithoutAGap(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		standby := s.runCommand(settleTime)
		writer := s.runCommand(3 * incrementInterval)
		standby.store.setFault(func(called operation, name string) error {
			if called == operationCreate || called == operationDelete {
				s.Errorf("the standby has called %s for %s", called, name)
			}
			return nil
		})
		time.Sleep(3 * checkInterval)
		standby.store.setFault(nil)
		writer.kill()
		time.Sleep(minTakeoverTimeout + 3*incrementInterval)
		_, err := s.restoreTo(s.memoryStore, LatestTime, time.Now().Add(-2*incrementInterval).UnixNano())
		s.requireNoError(err)
		s.stopAndRestore(standby)
		s.assertOneChain()
		s.assertObjectCount(baseDirectory, 1)
	})
}

func TestInterruptedStandbyLeavesTheWriterItsEpoch(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		standby := s.runCommand(settleTime)
		s.runCommand(settleTime)
		s.stopAndRestore(standby)
		if c, err := (repository{s.memoryStore}).readNewestCatalog(ClusterIdentity{}); err != nil || c.Epoch != 2 {
			s.Fatalf("the catalog is %+v with error %v, expected epoch 2", c, err)
		}
	})
}

// The first command is paused in one of its calls, for long enough that the second deletes that version of the catalog.
func TestPausedWriterDamagesNothing(t *testing.T) {
	for pausedNumber := range int32(90) {
		runHistorySimulation(t, func(s *simulation) {
			const pauseDuration = 5 * checkInterval
			s.options.BaseInterval, s.options.Retention = settleTime, 2*settleTime
			s.requireNoError(s.runCommand(4 * settleTime).stop())
			var callCount atomic.Int32
			paused, resumed := make(chan struct{}), make(chan struct{})
			first := s.startCommand(func(operation, string) error {
				if number := callCount.Add(1) - 1; number >= pausedNumber {
					if number == pausedNumber {
						close(paused)
					}
					<-resumed
				}
				return nil
			})
			<-paused
			second := s.runCommand(pauseDuration)
			close(resumed)
			time.Sleep(settleTime)
			retainedTime := time.Now().Add(-s.options.Retention).UnixNano()
			if point, err := s.restoreTo(s.memoryStore, retainedTime, retainedTime); err != nil || len(point.Warnings) > 0 {
				s.Errorf("call %d: the restore of the oldest time returned %+v and error %v", pausedNumber, point, err)
			}
			s.stopAndRestore(first)
			s.stopAndRestore(second)
			s.assertOneChain()
			s.assertVerifiedBasesAreIntact()
		})
	}
}

func TestStaleVersionOfTheCatalogIsNotCommitted(t *testing.T) {
	r := repository{newMemoryStore()}
	current, stale := &catalog{WriterID: 1}, &catalog{WriterID: 2}
	for range retainedCatalogCount + 1 {
		if err := r.writeCatalog(current); err != nil {
			t.Fatal(err)
		}
	}
	if err := r.writeCatalog(stale); !errors.Is(err, errCatalogReplaced) {
		t.Fatalf("the write of a deleted version returned %v, expected %v", err, errCatalogReplaced)
	}
}

func TestLocationOfAnotherClusterIsNotChanged(t *testing.T) {
	t.Run("cluster ID", func(t *testing.T) { checkLocationIsRefused(t, ClusterIdentity{"other", "first"}) })
	t.Run("formation ID", func(t *testing.T) { checkLocationIsRefused(t, ClusterIdentity{"own", "second"}) })
}

func checkLocationIsRefused(t *testing.T, other ClusterIdentity) {
	for _, hasCatalog := range []bool{true, false} {
		for _, isReadable := range []bool{true, false} {
			runSimulation(t, func(s *simulation) {
				s.options.BaseInterval = baseDuration
				s.requireNoError(s.runCommand(2 * settleTime).stop())
				if !hasCatalog {
					s.editObjects(deleteContent, s.listNames("catalog/")...)
				}
				var fault storeFault
				if !isReadable {
					fault = failCalls(operationRead, io.ErrUnexpectedEOF, s.listNames("")...)
				}
				foreign := s.contents
				s.memoryStore, s.cluster, s.options.Retention = newMemoryStore(), &fakeSource{ClusterIdentity: other}, time.Millisecond
				running := s.runCommand(settleTime + incrementInterval/2)
				// Another volume is mounted under the running command.
				running.store.setFault(fault)
				s.mutex.Lock()
				s.contents = maps.Clone(foreign)
				s.mutex.Unlock()
				started := s.startCommand(fault)
				time.Sleep(3 * retryTimeout)
				for _, err := range []error{running.stop(), started.stop()} {
					if err == nil || strings.Contains(err.Error(), "its own location") != (hasCatalog || isReadable) {
						s.Errorf("hasCatalog = %t, isReadable = %t: the command returned %v", hasCatalog, isReadable, err)
					}
				}
				if !maps.EqualFunc(s.contents, foreign, func(left, right []byte) bool { return string(left) == string(right) }) {
					s.Errorf("hasCatalog = %t, isReadable = %t: the objects have changed to %v", hasCatalog, isReadable, s.listNames(""))
				}
			})
		}
	}
}

func TestTwoClustersDoNotShareAnEmptyLocation(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		delayCalls := func(operation, string) error {
			time.Sleep(10 * time.Millisecond)
			return nil
		}
		first := s.startCommand(delayCalls)
		s.cluster = &fakeSource{ClusterIdentity: ClusterIdentity{ClusterID: "other"}}
		second := s.startCommand(delayCalls)
		time.Sleep(settleTime)
		if firstError, secondError := first.stop(), second.stop(); !isPermanent(firstError) && !isPermanent(secondError) {
			s.Fatalf("the commands returned %v and %v, expected a refusal", firstError, secondError)
		}
	})
}

func TestClusterIDIsReadFromAnyIntactObject(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		s.requireNoError(s.runCommand(settleTime).stop())
		s.editObjects(deleteContent, s.listNames("catalog/")...)
		store := s.newClient(failCalls(operationRead, io.ErrUnexpectedEOF, "bases/", s.listNames("increments/")[0], s.getLastName(incrementDirectory)))
		startTime := time.Now()
		if c, err := (repository{newRetryingStore(s.Context(), store)}).loadCatalog(ClusterIdentity{}); err != nil || c.ClusterID != "own" || time.Since(startTime) > 0 {
			s.Fatalf("the catalog is %+v with error %v after %v, expected cluster own without a wait", c, err, time.Since(startTime))
		}
	})
}

func TestChainOfAnEarlierReleaseIsContinuedOnlyWithDigests(t *testing.T) {
	for release, isContinued := range map[string]bool{"a3c38c8": false, "6d71639": true} {
		runSimulation(t, func(s *simulation) {
			location := s.TempDir()
			s.requireNoError(os.CopyFS(location, os.DirFS("testdata/continuous-"+release)))
			_, restorableTime, err := VerifyLocation(s.Context(), location, func(damage error) { s.Error(damage) })
			if s.requireNoError(err); restorableTime == 0 {
				s.Errorf("%s: no time is restorable", release)
			}
			store, err := archive.OpenStore(s.Context(), location)
			s.requireNoError(err)
			c, err := repository{store}.loadCatalog(ClusterIdentity{})
			s.requireNoError(err)
			w := newCatalogWriter(store, c.ClusterIdentity, s.newLogger(), nil)
			s.requireNoError(errors.Join(w.load(s.Context(), false), w.prepareAppend(s.Context())))
			if (w.end != nil) != isContinued || len(w.catalog.Bases) != 1 || w.catalog.getRestorableTime() != 0 {
				s.Errorf("%s: the end is %v with catalog %+v, expected an unverified base, and an end: %t", release, w.end, w.catalog, isContinued)
			}
		})
	}
}

func TestBaseThatIsCompletedAfterATakeoverIsKept(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		s.startCommand(func(called operation, name string) error {
			if called == operationCreate && strings.HasPrefix(name, "bases/") {
				time.Sleep(settleTime)
			}
			return nil
		})
		time.Sleep(baseDuration + incrementInterval)
		untilTime := time.Now().Add(-2 * incrementInterval).UnixNano()
		s.stopAndRestore(s.runCommand(2 * checkInterval))
		_, err := s.restoreTo(s.memoryStore, untilTime, untilTime)
		s.requireNoError(err)
	})
}

func TestAbandonedBaseIsDeletedAndIsNoDamage(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		s.runCommand(baseDuration / 2).kill()
		s.stopAndRestore(s.runCommand(2 * checkInterval))
		s.assertObjectCount(basePartDirectory, 1)
		if c, err := (repository{s.memoryStore}).readNewestCatalog(ClusterIdentity{}); err != nil || len(c.Bases) != 1 {
			s.Fatalf("the catalog is %+v with error %v, expected one base", c, err)
		}
	})
}

// The writer is paused between the check of its epoch and its increment.
func TestReplacedWriterStartsNoChain(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		var writers [2]*catalogWriter
		for index := range writers {
			writers[index] = newCatalogWriter(s.memoryStore, s.cluster.ClusterIdentity, s.newLogger(), func() {})
			s.requireNoError(writers[index].load(s.Context(), false))
			s.requireNoError(writers[index].commit())
		}
		increment, err := s.cluster.readIncrement(s.Context(), nil)
		s.requireNoError(err)
		if _, err := writers[0].appendIncrement(increment); err == nil || len(s.listNames(incrementDirectory)) > 0 {
			s.Errorf("the replaced writer returned %v and stored %q, expected an error and no increment", err, s.listNames(incrementDirectory))
		}
		_, err = writers[1].appendIncrement(increment)
		s.requireNoError(err)
	})
}
