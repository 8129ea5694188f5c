package backup

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/storage/archive"
	"github.com/dovetailforge/meridian/internal/storage/history"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
)

// A store may report an object as absent that it has. The tests of this file require that no such answer loses data.

// listingFault makes a listing of a memoryStore succeed with the objects that it returns.
type listingFault func(objects []archive.Object) []archive.Object

func (listingFault) Error() string { return "the listing is incomplete" }

var (
	errEmptyListing     = listingFault(func([]archive.Object) []archive.Object { return nil })
	errTruncatedListing = listingFault(func(objects []archive.Object) []archive.Object { return objects[:len(objects)/2] })
)

func combineFaults(faults ...storeFault) storeFault {
	return func(called operation, name string) error {
		for _, fault := range faults {
			if err := fault(called, name); err != nil {
				return err
			}
		}
		return nil
	}
}

// hideObjects makes the objects with one of prefixes absent in reads and listings.
func hideObjects(prefixes ...string) storeFault {
	return combineFaults(failCalls(operationRead, fs.ErrNotExist, prefixes...), failCalls(operationList, errEmptyListing, prefixes...))
}

func (s *simulation) assertObjectsExist(names ...string) {
	s.Helper()
	s.requireNoError(s.findDeletedObjects(names))
}

// findDeletedObjects returns an error that lists those of names that the store lacks, or nil.
func (s *simulation) findDeletedObjects(names []string) error {
	if s.Helper(); len(names) == 0 {
		s.Fatal("names is empty")
	}
	existing := s.listNames("")
	if lost := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(existing, name) }); len(lost) > 0 {
		return fmt.Errorf("of %d objects, %v were deleted", len(names), lost)
	}
	return nil
}

func (s *simulation) assertRestorable(untilTimes ...int64) {
	s.Helper()
	for _, untilTime := range untilTimes {
		if _, err := s.restoreTo(s.memoryStore, untilTime, untilTime); err != nil {
			s.Fatalf("the restore to %s returned %v", FormatTime(untilTime), err)
		}
	}
}

// holdHistory returns the parts that a restore of the latest time defers.
func (s *simulation) holdHistory() (heldNames []string) {
	point, err := findRestorePointIn(s.Context(), s.memoryStore, LatestTime)
	s.requireNoError(err)
	download := &baseDownload{RestorePoint: point, DownloadOptions: DownloadOptions{HistoryBytes: 1}}
	s.requireNoError(download.selectDeferredFiles())
	for _, source := range download.deferredSources {
		for _, part := range source.Parts {
			heldNames = append(heldNames, part.Name)
		}
	}
	return heldNames
}

func TestHiddenObjectsAreNotDeleted(t *testing.T) {
	for name, fault := range map[string]storeFault{
		"all":                   hideObjects(""),
		"catalog and manifests": combineFaults(failCalls(operationRead, fs.ErrNotExist, "catalog/0"), hideObjects("bases/")),
		"catalog and increments": combineFaults(
			failCalls(operationRead, fs.ErrNotExist, "catalog/0"), hideObjects("increments/000001"), failCalls(operationList, errEmptyListing, "increments/")),
		"catalog and later manifests": combineFaults(failCalls(operationRead, fs.ErrNotExist, "catalog/0"), failCalls(operationList, errTruncatedListing, "bases/")),
		"parts, and bases fail":       combineFaults(failCalls(operationRead, fs.ErrNotExist, "base-parts/shared-000001-00000000000"), failCalls(operationCreate, fs.ErrNotExist, "base")),
		"parts, and no space":         combineFaults(failCalls(operationRead, fs.ErrNotExist, "base-parts/shared-000001-00000000000"), failCalls(operationCreate, syscall.ENOSPC, "base")),
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, func(s *simulation) {
				s.options.BaseInterval, s.options.Retention = settleTime, time.Hour
				s.requireNoError(s.runCommand(3*settleTime + 2*baseDuration).stop())
				// No restore needs the increments before the first base.
				expected := slices.Concat(s.listNames("base"), s.listNames("increments/")[s.readCatalog().Bases[0].First.sequence+1:])
				running := s.startCommand(fault)
				time.Sleep(4 * checkInterval)
				running.kill()
				s.stopAndRestore(s.runCommand(checkInterval))
				s.assertObjectsExist(expected...)
			})
		})
	}
}

func TestEmptyListingReleasesNoHeldPart(t *testing.T) {
	runHistorySimulation(t, func(s *simulation) {
		s.options.BaseInterval, s.options.Retention = settleTime, settleTime
		running := s.runCommand(settleTime / 2)
		heldNames := s.holdHistory()
		time.Sleep(2 * time.Minute)
		s.requireNoError(running.stop())
		s.startCommand(func(called operation, name string) error {
			if called == operationList && name == "bases/" {
				return errEmptyListing
			}
			return nil
		})
		time.Sleep(checkInterval)
		s.assertObjectsExist(heldNames...)
	})
}

// omitObjects removes the objects whose names contain infix from each listing of directory for which isFalse returns true.
func omitObjects(directory, infix string, isFalse func() bool) storeFault {
	return func(called operation, name string) error {
		if called != operationList || name != directory+"/" || !isFalse() {
			return nil
		}
		return listingFault(func(objects []archive.Object) []archive.Object {
			return slices.DeleteFunc(objects, func(object archive.Object) bool { return strings.Contains(object.Name, infix) })
		})
	}
}

// findLostHeldParts lets a held base expire while the store has fault.
func (s *simulation) findLostHeldParts(fault storeFault) error {
	s.options.BaseInterval, s.options.Retention = settleTime, settleTime
	running := s.runCommand(settleTime / 2)
	heldNames := s.holdHistory()
	running.store.setFault(fault)
	time.Sleep(2 * time.Minute)
	s.requireNoError(running.stop())
	return s.findDeletedObjects(heldNames)
}

func TestOneListingWithoutAHoldReleasesNoPart(t *testing.T) {
	runHistorySimulation(t, func(s *simulation) {
		var isAfterDeletion atomic.Bool
		recordDeletion := func(called operation, name string) error {
			if called == operationDelete && isManifestName(name) {
				isAfterDeletion.Store(true)
			}
			return nil
		}
		s.requireNoError(s.findLostHeldParts(combineFaults(recordDeletion, omitObjects(baseDirectory, holdInfix, func() bool { return isAfterDeletion.Swap(false) }))))
	})
}

// The store answers as if the operator had deleted the hold.
func TestKnownIssueHoldThatNoListingHasIsReleased(t *testing.T) {
	runHistorySimulation(t, func(s *simulation) {
		knownissue.ExpectFailure(s, s.findLostHeldParts(omitObjects(baseDirectory, holdInfix, func() bool { return true })))
	})
}

// The store answers as if the first command had been killed before it wrote the manifest.
func TestKnownIssueHiddenUnrecordedBaseIsDeletedInAFullLocation(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		expected := s.killCommandAfterItsManifest()
		second := s.startCommand(combineFaults(hideObjects("bases/"), failCalls(operationCreate, syscall.ENOSPC, "base")))
		time.Sleep(3 * checkInterval)
		second.kill()
		knownissue.ExpectFailure(s, s.findDeletedObjects(expected))
	})
}

// killCommandAfterItsManifest returns the objects of a complete base that the catalog has as unfinished.
func (s *simulation) killCommandAfterItsManifest() []string {
	first := s.runCommand(baseDuration / 2)
	first.store.setFault(failCalls(operationCreate, io.ErrUnexpectedEOF, "catalog/"))
	time.Sleep(baseDuration)
	first.kill()
	return s.listNames("base")
}

// The first command is killed after its base is complete, and before its catalog says so.
func TestCompleteBaseIsNotTakenForAbandoned(t *testing.T) {
	for _, prefix := range []string{"bases/", "base-parts/"} {
		runSimulation(t, func(s *simulation) {
			expected := s.killCommandAfterItsManifest()
			second := s.startCommand(combineFaults(hideObjects(prefix), failCalls(operationCreate, io.ErrUnexpectedEOF, "base")))
			time.Sleep(3 * checkInterval)
			second.store.setFault(nil)
			time.Sleep(3 * checkInterval)
			s.stopAndRestore(second)
			s.assertObjectsExist(expected...)
		})
	}
}

// storeDamagedState writes a catalog in which the bases at indexes are damaged, and are not due for a scrub.
func (s *simulation) storeDamagedState(indexes ...int) {
	c := s.readCatalog()
	for _, index := range indexes {
		c.Bases[index].State, c.Bases[index].VerifyTime, c.Bases[index].WriteTime = stateDamaged, time.Now(), time.Now().Add(-maxScrubInterval)
	}
	s.requireNoError(repository{s.memoryStore}.writeCatalog(c))
}

func TestRepairedBaseIsNotDeleted(t *testing.T) {
	for _, writeError := range []error{io.ErrUnexpectedEOF, syscall.ENOSPC} {
		runHistorySimulation(t, func(s *simulation) {
			s.options.BaseInterval, s.options.Retention = settleTime, time.Hour
			s.requireNoError(s.runCommand(3*settleTime + 2*baseDuration).stop())
			s.storeDamagedState(0, 2)
			expected := s.listNames("base")
			s.startCommand(failCalls(operationCreate, writeError, "base"))
			time.Sleep(4 * retryTimeout)
			s.assertObjectsExist(expected...)
		})
	}
}

func TestRepairUpdatesTheStateOfEarlierBases(t *testing.T) {
	runHistorySimulation(t, func(s *simulation) {
		s.requireNoError(s.runCommand(settleTime).stop())
		s.editObjects(deleteContent, s.findFirstSegmentPart(s.readCatalog().Bases[0]))
		s.storeDamagedState(0)
		s.requireNoError(s.runCommand(settleTime).stop())
		if bases := s.readCatalog().Bases; len(bases) != 2 || !bases[0].isVerified() {
			s.Fatalf("the first of %d bases is %s, expected verified and 2", len(bases), bases[0].State)
		}
	})
}

func TestDamagedBaseStaysWhileItRepairsAnEarlierOne(t *testing.T) {
	runHistorySimulation(t, func(s *simulation) {
		s.options.Retention = time.Hour
		running := s.runCommand(settleTime)
		first := s.readCatalog().Bases[0]
		s.editObjects(deleteContent, s.findFirstSegmentPart(first))
		time.Sleep(5 * checkInterval)
		s.requireNoError(running.stop())
		files := s.readBase(s.readCatalog().Bases[1]).manifest.Shards[0].Files
		s.editObjects(deleteContent, files[len(files)-1].Parts[0].Name)
		s.startCommand(failCalls(operationCreate, syscall.ENOSPC, "base"))
		time.Sleep(6 * retryTimeout)
		s.assertRestorable(first.EndTime)
	})
}

func TestDamagedBaseStaysUnlessAnEarlierOneRestoresItsTimes(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		s.options.BaseInterval, s.options.Retention = settleTime, time.Hour
		s.requireNoError(s.runCommand(2*settleTime + 2*baseDuration).stop())
		second, hiddenName := s.readCatalog().Bases[1], s.listNames("base-parts/")[1]
		s.editObjects(changeLastByte, s.listNames("increments/")[5])
		s.storeDamagedState(1)
		s.options.ScrubBytesPerSecond = 1
		s.startCommand(combineFaults(failCalls(operationRead, fs.ErrNotExist, hiddenName), failCalls(operationCreate, syscall.ENOSPC, "base")))
		time.Sleep(4 * retryTimeout)
		s.assertRestorable(second.EndTime)
	})
}

// A listing of a directory may omit a file that is created during it, and have a later one.
func TestRestoreFindsAnIncrementThatOneListingOmits(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		s.requireNoError(s.runCommand(settleTime).stop())
		names, stopTime := s.listNames("increments/"), time.Now().Add(-incrementInterval).UnixNano()
		for _, omittedName := range []string{names[1], names[len(names)-2], names[len(names)-1]} {
			for failedNumber := range int32(2) {
				var listingCount atomic.Int32
				_, err := s.restoreTo(s.newClient(func(called operation, name string) error {
					if called != operationList || name != "increments/" || listingCount.Add(1)-1 != failedNumber {
						return nil
					}
					return listingFault(func(objects []archive.Object) []archive.Object { return excludeNames(objects, []string{omittedName}) })
				}), LatestTime, stopTime)
				s.requireNoError(err)
			}
		}
	})
}

func TestRestoreTakesAnEmptyListingForNeitherDamageNorTheEnd(t *testing.T) {
	for _, prefixes := range [][]string{{"increments/"}, {"catalog/", "increments/"}, {"bases/"}, {"base-parts/"}} {
		runSimulation(t, func(s *simulation) {
			s.requireNoError(s.runCommand(settleTime).stop())
			if _, err := findRestorePointIn(s.Context(), s.newClient(failCalls(operationList, errEmptyListing, prefixes...)), LatestTime); !strings.Contains(fmt.Sprint(err), "listing omits") {
				s.Errorf("with empty listings of %v the restore returned %v, expected an error about the listing", prefixes, err)
			}
		})
	}
}

// falseAnswers draws the faults of a store that loses nothing. Each period has one rate of false answers, and some affect only one directory.
type falseAnswers struct {
	mutex      sync.Mutex
	random     *rand.Rand
	rate       float64
	prefixes   []string
	writeError error
}

func (f *falseAnswers) drawNumber(limit int) int {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.random.IntN(limit)
}

func (f *falseAnswers) startPeriod(rate float64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.rate, f.prefixes = rate, slices.DeleteFunc(slices.Clone(repositoryDirectories), func(string) bool { return f.random.IntN(3) == 0 })
	f.writeError = []error{nil, fs.ErrNotExist, syscall.ENOSPC}[f.random.IntN(3)]
}

func (f *falseAnswers) drawFault(called operation, name string) error {
	f.mutex.Lock()
	isFalse := f.random.Float64() < f.rate && slices.ContainsFunc(f.prefixes, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
	draw, writeError := f.random.IntN(20), f.writeError
	f.mutex.Unlock()
	switch {
	case called == operationCreate && strings.HasPrefix(name, "base") && writeError != nil:
		return writeError
	case !isFalse:
		return nil
	case draw == 0:
		time.Sleep(settleTime)
		return context.DeadlineExceeded
	case called == operationList:
		return []error{errEmptyListing, errTruncatedListing}[draw%2]
	case called == operationRead:
		return []error{fs.ErrNotExist, fs.ErrNotExist, history.ErrTruncatedObject}[draw%3]
	}
	return nil
}

// Whatever the store answers, each time that was restorable stays so for the shortest retention that a command has had, and so does each held part.
func TestRetainedTimesSurviveFalseAnswers(t *testing.T) {
	for seed := range *faultSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runHistorySimulation(t, func(s *simulation) {
				const minRetention = 3 * time.Minute
				faults := &falseAnswers{random: rand.New(rand.NewPCG(seed, 1))}
				s.options.BaseInterval, s.options.Retention = 2*settleTime, minRetention
				running := s.runCommand(time.Minute)
				heldNames, untilTimes := s.holdHistory(), []int64{s.readCatalog().Bases[0].EndTime}
				running.store.setFault(faults.drawFault)
				for range 8 {
					faults.startPeriod([]float64{0, 0.1, 0.5, 1}[faults.drawNumber(4)])
					switch faults.drawNumber(4) {
					case 0:
						running.kill()
						s.options.Retention = []time.Duration{0, minRetention, time.Hour}[faults.drawNumber(3)]
						running = s.startCommand(faults.drawFault)
					case 1:
						// The share is unmounted.
						running.store.setFault(func(operation, string) error { return errInjectedOutage })
						time.Sleep(time.Duration(faults.drawNumber(20)) * time.Second)
						running.store.setFault(faults.drawFault)
					}
					time.Sleep(time.Duration(5+faults.drawNumber(60)) * time.Second)
					untilTimes = slices.DeleteFunc(untilTimes, func(untilTime int64) bool { return time.Since(time.Unix(0, untilTime)) >= minRetention })
					s.assertRestorable(untilTimes...)
					s.assertObjectsExist(heldNames...)
					// A base counts once the catalog has it as verified.
					if restorableTime := s.readCatalog().getRestorableTime(); restorableTime != 0 {
						untilTimes = append(untilTimes, restorableTime)
					}
				}
				running.kill()
				s.stopAndRestore(s.runCommand(2 * checkInterval))
			})
		})
	}
}

func TestFalseAbsenceOfTheLastIncrementOpensNoGap(t *testing.T) {
	for _, duration := range []time.Duration{2 * incrementInterval, retryTimeout / 2} {
		runSimulation(t, func(s *simulation) {
			running, isReloaded := s.runCommand(settleTime+incrementInterval/2), new(atomic.Bool)
			untilTime := time.Now().UnixNano()
			// The empty listing makes the command load its catalog again, and read the last increment.
			running.store.setFault(combineFaults(failCalls(operationRead, fs.ErrNotExist, "increments/"), func(called operation, name string) error {
				if called == operationList && name == "catalog/" && !isReloaded.Swap(true) {
					return errEmptyListing
				}
				return nil
			}))
			time.Sleep(duration)
			running.store.setFault(nil)
			time.Sleep(settleTime)
			if s.stopAndRestore(running); !isReloaded.Load() {
				s.Fatal("the command has not listed the catalogs")
			}
			s.assertOneChain()
			s.assertRestorable(untilTime)
		})
	}
}

func TestAbsenceOfTheLastIncrementDuringAnOutageOpensNoGap(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		s.requireNoError(s.runCommand(settleTime).stop())
		var checkCount atomic.Int32
		// The store passes only the check with which the command starts.
		running := s.startCommand(combineFaults(failCalls(operationRead, fs.ErrNotExist, "increments/"), func(called operation, name string) error {
			if called == operationRead && strings.HasPrefix(name, "catalog/store-check-") && checkCount.Add(1) > 1 {
				return fs.ErrNotExist
			}
			return nil
		}))
		time.Sleep(2 * retryTimeout)
		running.store.setFault(nil)
		time.Sleep(settleTime)
		s.stopAndRestore(running)
		s.assertOneChain()
	})
}

func TestListedIncrementThatStaysAbsentEndsItsChain(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		s.requireNoError(s.runCommand(settleTime).stop())
		running := s.startCommand(failCalls(operationRead, fs.ErrNotExist, s.getLastName(incrementDirectory)))
		time.Sleep(2*retryTimeout + settleTime)
		if point := s.stopAndRestore(running); point.base.position.chain != 2 {
			s.Fatalf("the restore uses base %s, expected one of chain 2", point.base.id)
		}
	})
}

// The store answers as if it had lost the last increment.
func TestKnownIssueHiddenLastIncrementOpensAGap(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		s.requireNoError(s.runCommand(settleTime).stop())
		hiddenName := s.getLastName(incrementDirectory)
		running := s.startCommand(combineFaults(failCalls(operationRead, fs.ErrNotExist, hiddenName), omitObjects(incrementDirectory, hiddenName, func() bool { return true })))
		time.Sleep(2*retryTimeout + settleTime)
		running.store.setFault(nil)
		var violation error
		if point := s.stopAndRestore(running); point.base.position.chain != 1 {
			violation = fmt.Errorf("the restore uses base %s, expected one of the intact chain 1", point.base.id)
		}
		knownissue.ExpectFailure(s, violation)
	})
}
