package backup

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/storage/archive"
)

// storeTwoChains returns a time of the first chain.
func (s *simulation) storeTwoChains() (firstChainTime int64) {
	running := s.runCommand(settleTime + incrementInterval/2)
	firstChainTime = time.Now().Add(-incrementInterval).UnixNano()
	s.cluster.releasedIndex.Store(getPresentCut().Index)
	time.Sleep(gapTimeout + settleTime)
	s.stopAndRestore(running)
	return firstChainTime
}

func TestRestoreNamesALostChainThatTheCatalogLists(t *testing.T) {
	for _, directories := range [][]string{{baseDirectory}, {baseDirectory, basePartDirectory}, {baseDirectory, basePartDirectory, incrementDirectory}} {
		runSimulation(t, func(s *simulation) {
			firstChainTime, manifestName := s.storeTwoChains(), s.getLastName(baseDirectory)
			for _, directory := range directories {
				s.editObjects(deleteContent, s.listNames(directory+"/000002-")...)
			}
			for _, untilTime := range []int64{LatestTime, time.Now().Add(-incrementInterval).UnixNano()} {
				if _, err := s.readPoint(untilTime, nil); !strings.Contains(fmt.Sprint(err), manifestName+" is missing") {
					s.Errorf("without %v the error is %v, expected one that names %s", directories, err, manifestName)
				}
			}
			_, err := s.restoreTo(s.memoryStore, firstChainTime, firstChainTime)
			s.requireNoError(err)
		})
	}
}

func TestRestoreWarnsOfALossThatItCanBypass(t *testing.T) {
	for expectedWarning, damage := range map[string]func(s *simulation){
		"is missing":     func(s *simulation) { s.editObjects(deleteContent, s.getLastName(baseDirectory)) },
		"of the catalog": func(s *simulation) { s.editObjects(changeLastByte, s.listNames("catalog/")...) },
	} {
		runSimulation(t, func(s *simulation) {
			s.options.BaseInterval = settleTime
			running := s.runCommand(settleTime + 2*baseDuration)
			stopTime := time.Now().UnixNano()
			s.requireNoError(running.stop())
			damage(s)
			point, err := s.restoreTo(s.memoryStore, LatestTime, stopTime)
			if s.requireNoError(err); len(point.Warnings) != 1 || !strings.Contains(point.Warnings[0].Error(), expectedWarning) {
				s.Errorf("the warnings are %v, expected one with %q", point.Warnings, expectedWarning)
			}
		})
	}
}

func TestRestoreWarnsOfAGapThatOnlyTheCatalogShows(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		running := s.runCommand(settleTime + incrementInterval/2)
		running.store.setFault(failCalls(operationCreate, io.ErrUnexpectedEOF, "base"))
		s.cluster.releasedIndex.Store(getPresentCut().Index)
		time.Sleep(gapTimeout + settleTime)
		running.kill()
		s.editObjects(deleteContent, s.listNames("increments/000002-")...)
		point, err := s.readPoint(LatestTime, nil)
		if s.requireNoError(err); !strings.Contains(fmt.Sprint(point.Warnings), "gap") {
			s.Errorf("the warnings are %v, expected one of the gap", point.Warnings)
		}
	})
}

func TestOutageOrRefusalIsNotDamage(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		_, newest := s.addChain()
		object := archive.Object{Name: newest.listParts()[0].Name, SizeBytes: 1}
		outage, objectFault := failCalls(operationRead, io.ErrUnexpectedEOF, ""), failCalls(operationRead, io.ErrUnexpectedEOF, object.Name)
		var startTime time.Time
		for description, fault := range map[string]storeFault{
			"all reads fail":    outage,
			"permission denied": failCalls(operationRead, fs.ErrPermission, object.Name),
			"one object fails for less than retryTimeout": func(called operation, name string) error {
				return failUntil(startTime.Add(retryTimeout-time.Second), objectFault)(called, name)
			},
			"other objects recover first": func(called operation, name string) error {
				return errors.Join(objectFault(called, name), failUntil(startTime.Add(retryTimeout/2), outage)(called, name))
			},
			"other objects fail later": func(called operation, name string) error {
				if time.Since(startTime) < retryTimeout/2 {
					return objectFault(called, name)
				}
				return outage(called, name)
			},
		} {
			startTime = time.Now()
			if _, err := (repository{newRetryingStore(s.Context(), s.newClient(fault))}).readObject(object); errors.Is(err, errUnusable) {
				s.Errorf("%s: the error is %v, expected no errUnusable", description, err)
			}
		}
	})
}

func TestOutageAtAnyCallOfARestoreIsNotReportedAsDamage(t *testing.T) {
	damagePattern := regexp.MustCompile("damaged|missing|unusable|unreadable|--until|can be restored|not a complete backup")
	runSimulation(t, func(s *simulation) {
		s.options.BaseInterval = settleTime
		s.requireNoError(s.runCommand(settleTime + 2*baseDuration).stop())
		for _, untilTime := range []int64{LatestTime, time.Now().Add(-2 * incrementInterval).UnixNano()} {
			for _, failed := range [][]operation{{operationRead}, {operationRead, operationList}} {
				for intactCount := int32(0); ; intactCount++ {
					var callCount atomic.Int32
					point, err := s.restoreTo(s.newClient(func(called operation, _ string) error {
						if callCount.Add(1) > intactCount && slices.Contains(failed, called) {
							return io.ErrUnexpectedEOF
						}
						return nil
					}), untilTime, 0)
					if err == nil && len(point.Warnings) == 0 {
						break
					} else if err == nil || damagePattern.MatchString(err.Error()) {
						s.Fatalf("after %d calls, an outage of %v gives the error %v, expected that of the store alone", intactCount, failed, err)
					}
				}
			}
		}
		// The reads ahead of a failed restore end.
		time.Sleep(2 * retryTimeout)
	})
}

func TestVerificationListsTheIncrementsOnce(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		s.options.BaseInterval = settleTime
		s.requireNoError(s.runCommand(5 * settleTime).stop())
		c, err := repository{s.memoryStore}.loadCatalog(ClusterIdentity{})
		s.requireNoError(err)
		listingCount := 0
		store := s.newClient(func(called operation, _ string) error {
			if called == operationList {
				listingCount++
			}
			return nil
		})
		v := verifier{repository: repository{store}, clusterID: c.ClusterID, concurrency: 1}
		s.requireNoError(v.verifyRecords(s.Context(), c.Runs, func(_ record, damage error) { s.requireNoError(damage) }))
		if len(c.Runs) < 5 || listingCount != 1 {
			s.Errorf("%d listings for %d runs, expected 1 for at least 5", listingCount, len(c.Runs))
		}
	})
}

func TestErrorOfADamagedLastIncrementNamesARestorableTime(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		s.requireNoError(s.runCommand(settleTime).stop())
		names := s.listNames("increments/")
		s.editObjects(changeLastByte, names[len(names)-2:]...)
		_, err := s.readPoint(LatestTime, nil)
		_, recommended, _ := strings.Cut(fmt.Sprint(err), "--until ")
		untilTime, parseError := time.Parse(time.RFC3339Nano, recommended)
		if parseError != nil || time.Since(untilTime) > 3*incrementInterval {
			s.Fatalf("the error is %v, expected the time of the last intact increment", err)
		}
		s.assertRestorable(untilTime.UnixNano())
	})
}
