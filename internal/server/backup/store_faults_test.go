package backup

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/dovetailforge/meridian/internal/storage/archive"
)

var errColdStorage = minio.ErrorResponse{StatusCode: http.StatusForbidden, Code: "InvalidObjectState"}

var errConnectionRefused = &url.Error{Op: "Get", Err: &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}}

// settleTime is enough for a command to complete its first base.
const settleTime = 10 * time.Second

func TestRunningBackupReplacesEachDamagedObject(t *testing.T) {
	// A listing shows a missing or truncated object, and only a read shows a changed byte.
	for damageName, edit := range map[string]func([]byte) []byte{"missing": deleteContent, "truncated": truncateContent, "changed": changeLastByte} {
		for _, prefix := range []string{"bases/", "base-parts/", "increments/000001-000000000003", "increments/000001-000000000010"} {
			t.Run(damageName+" "+prefix, func(t *testing.T) {
				runSimulation(t, func(s *simulation) {
					running := s.runCommand(settleTime + incrementInterval/2)
					s.editObjects(edit, s.listNames(prefix)[0])
					time.Sleep(checkInterval + settleTime)
					if point := s.stopAndRestore(running); point.base.position.sequence < 10 {
						s.Fatalf("the restore uses base %s, expected one after the damage", point.base.id)
					}
				})
			})
		}
	}
}

func TestScrubFindsLateDamageAndRepairs(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		s.options.BaseInterval = 5 * time.Minute
		running := s.runCommand(6 * time.Minute)
		for _, expected := range []recordState{stateDamaged, stateVerified} {
			// The second change undoes the first.
			s.editObjects(changeLastByte, s.listNames("base-parts/")[0], s.listNames("increments/")[100])
			time.Sleep(20 * time.Minute)
			c, err := repository{s.memoryStore}.readNewestCatalog(ClusterIdentity{})
			if s.requireNoError(err); c.Bases[0].State != expected || c.Runs[1].State != expected {
				s.Fatalf("the states are %s and %s, expected %s", c.Bases[0].State, c.Runs[1].State, expected)
			}
		}
		s.stopAndRestore(running)
	})
}

func TestObjectThatIsStoredDamagedIsNeverReportedAsBackedUp(t *testing.T) {
	for _, prefix := range []string{"bases/", "base-parts/", "increments/"} {
		runSimulation(t, func(s *simulation) {
			running := s.startCommand(func(called operation, name string) error {
				if called == operationReply && strings.HasPrefix(name, prefix) {
					s.editObjects(changeLastByte, name)
				}
				return nil
			})
			time.Sleep(2 * checkInterval)
			if err := running.stop(); err == nil || s.cluster.recordedTime.Load() != 0 {
				s.Errorf("%s: the command returned %v with the metric at %d, expected an error and no metric", prefix, err, s.cluster.recordedTime.Load())
			}
		})
	}
}

func TestInterruptedCommandFailsWithoutANeededObject(t *testing.T) {
	for _, prefix := range []string{"bases/", "base-parts/", "increments/000001-000000000003"} {
		for _, edit := range []func([]byte) []byte{deleteContent, truncateContent} {
			runSimulation(t, func(s *simulation) {
				running := s.runCommand(settleTime)
				s.editObjects(edit, s.listNames(prefix)...)
				if err := running.stop(); !strings.Contains(fmt.Sprint(err), "cannot be restored") {
					s.Errorf("%s: the command returned %v, expected an error about the restore", prefix, err)
				}
			})
		}
	}
}

func TestUnreadableObjectsStartANewBase(t *testing.T) {
	for _, readError := range []error{io.ErrUnexpectedEOF, minio.ErrorResponse{StatusCode: http.StatusBadRequest, Code: "KMS.DisabledException"}, errColdStorage} {
		for _, scenario := range []string{"running", "last increment missing", "restarted", "restarted after a kill"} {
			t.Run(scenario, func(t *testing.T) {
				runSimulation(t, func(s *simulation) {
					running := s.runCommand(settleTime + incrementInterval/2)
					switch scenario {
					case "last increment missing":
						s.editObjects(deleteContent, s.getLastName(incrementDirectory))
					case "restarted":
						s.requireNoError(running.stop())
					case "restarted after a kill":
						running.kill()
					}
					fault := failCalls(operationRead, readError, s.listNames("")...)
					if running.store.setFault(fault); strings.HasPrefix(scenario, "restarted") {
						running = s.startCommand(fault)
					}
					if time.Sleep(4 * retryTimeout); s.getMetricAge() > checkInterval+2*incrementInterval {
						s.Errorf("the metric is %v old", s.getMetricAge())
					}
					s.stopAndRestore(running)
				})
			})
		}
	}
}

func TestOutageCausesNoGapAndNoBase(t *testing.T) {
	for _, failed := range []operation{operationRead, operationList, operationCreate, operationReply} {
		t.Run(string(failed), func(t *testing.T) {
			runSimulation(t, func(s *simulation) {
				running := s.runCommand(settleTime)
				running.store.setFault(failCalls(failed, io.ErrUnexpectedEOF, ""))
				if time.Sleep(5 * retryTimeout); s.getMetricAge() < 5*retryTimeout {
					s.Errorf("the metric is %v old, expected that it stops", s.getMetricAge())
				}
				running.store.setFault(nil)
				if time.Sleep(2 * checkInterval); s.getMetricAge() > checkInterval+2*incrementInterval {
					s.Errorf("the metric is %v old after the outage", s.getMetricAge())
				}
				s.stopAndRestore(running)
				s.assertOneChain()
				s.assertObjectCount(baseDirectory, 1)
			})
		})
	}
}

func TestShortFailureOfOneObjectIsNoDamage(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		running := s.runCommand(settleTime)
		running.store.setFault(failCalls(operationRead, io.ErrUnexpectedEOF, "base-parts/"))
		// The scrub begins within this time, and has failed for less than retryTimeout at its end.
		time.Sleep(minScrubInterval + retryTimeout - settleTime)
		running.store.setFault(nil)
		time.Sleep(checkInterval)
		s.stopAndRestore(running)
		s.assertObjectCount(baseDirectory, 1)
	})
}

func TestLastCheckRepeatsFailedCalls(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		running, recoveryTime := s.runCommand(settleTime), time.Now().Add(stopTimeout/2)
		running.store.setFault(func(_ operation, name string) error {
			if strings.HasPrefix(name, "base") && time.Now().Before(recoveryTime) {
				return syscall.ECONNRESET
			}
			return nil
		})
		s.stopAndRestore(running)
	})
}

func TestFirstWriteIsRepeatedUnlessItIsRefused(t *testing.T) {
	for _, test := range []struct {
		err       error
		isRefusal bool
	}{
		{errors.New("the store has made no progress for 5s"), false},
		{context.DeadlineExceeded, false},
		{minio.ErrorResponse{StatusCode: http.StatusServiceUnavailable}, false},
		{minio.ErrorResponse{StatusCode: http.StatusBadRequest, Code: "RequestTimeout"}, false},
		{minio.ErrorResponse{StatusCode: http.StatusBadRequest, Code: "IncompleteBody"}, false},
		{minio.ErrorResponse{StatusCode: http.StatusBadRequest, Code: "BadDigest"}, false},
		{minio.ErrorResponse{StatusCode: http.StatusBadRequest, Code: "Throttling"}, false},
		{&fs.PathError{Err: syscall.ENOSPC}, false},
		{minio.ErrorResponse{StatusCode: http.StatusBadRequest, Code: "AuthorizationHeaderMalformed"}, true},
		{minio.ErrorResponse{StatusCode: http.StatusForbidden}, true},
		{minio.ErrorResponse{StatusCode: http.StatusNotImplemented}, true},
		{&fs.PathError{Err: syscall.EACCES}, true},
		{&fs.PathError{Err: syscall.EROFS}, true},
		{&os.LinkError{Err: syscall.ENOTSUP}, true},
	} {
		runSimulation(t, func(s *simulation) {
			running := s.startCommand(failCalls(operationCreate, test.err, ""))
			time.Sleep(settleTime)
			running.store.setFault(nil)
			time.Sleep(settleTime)
			if err := running.stop(); (err != nil) != test.isRefusal {
				s.Errorf("%#v: the command returned %v, expected an error: %t", test.err, err, test.isRefusal)
			}
		})
	}
}

func TestCommandRefusesAStoreThatReplacesObjects(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		running := s.startCommand(func(called operation, name string) error {
			if called == operationCreate {
				s.editObjects(deleteContent, name)
			}
			return nil
		})
		if err := running.wait(); !strings.Contains(fmt.Sprint(err), "If-None-Match") || len(s.listNames("")) > 0 {
			s.Fatalf("the command returned %v and left %v, expected an error that names If-None-Match, and no object", err, s.listNames(""))
		}
	})
}

func TestCommandRebuildsALostCatalog(t *testing.T) {
	for _, edit := range []func([]byte) []byte{deleteContent, changeLastByte} {
		for _, lostCount := range []int{1, retainedCatalogCount} {
			runSimulation(t, func(s *simulation) {
				s.requireNoError(s.runCommand(3 * checkInterval).stop())
				names := s.listNames("catalog/")
				s.editObjects(edit, names[len(names)-lostCount:]...)
				s.stopAndRestore(s.runCommand(settleTime))
				s.assertOneChain()
				s.assertObjectCount(baseDirectory, 1)
			})
		}
	}
}

func TestRunningCommandReplacesALocationThatLosesItsContent(t *testing.T) {
	for _, edit := range []func([]byte) []byte{deleteContent, truncateContent} {
		for _, prefixes := range [][]string{{""}, {"catalog/"}, {"catalog/", "increments/000001-00000000001"}, {"increments/", "bases/"}} {
			runSimulation(t, func(s *simulation) {
				running := s.runCommand(settleTime + 5*incrementInterval/2)
				for _, prefix := range prefixes {
					s.editObjects(edit, s.listNames(prefix)...)
				}
				time.Sleep(checkInterval + settleTime)
				s.stopAndRestore(running)
			})
		}
	}
}

func TestBaseDoesNotSurviveTheLossOfTheIncrementAtItsPosition(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		s.options.BaseInterval = settleTime
		s.runCommand(settleTime + 2*baseDuration).kill()
		s.options.BaseInterval = longBaseInterval
		s.editObjects(deleteContent, slices.Concat(s.listNames("catalog/"), s.listNames("increments/")[5:])...)
		s.stopAndRestore(s.runCommand(settleTime))
	})
}

func TestGapCancelsTheBaseAndStartsANewChain(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		s.options.BaseInterval = baseDuration
		running := s.runCommand(settleTime + incrementInterval/2)
		beforeTime := time.Now().Add(-incrementInterval).UnixNano()
		s.cluster.releasedIndex.Store(getPresentCut().Index)
		time.Sleep(gapTimeout + settleTime)
		if point := s.stopAndRestore(running); point.base.position.chain != 2 {
			s.Fatalf("the restore uses base %s, expected one of chain 2", point.base.id)
		}
		_, err := s.restoreTo(s.memoryStore, beforeTime, beforeTime)
		s.requireNoError(err)
	})
}

var faultSeedCount = flag.Uint64("fault-seeds", 40, "number of seeds of TestSuccessMeansRestorableUnderRandomFaults")

// Whatever the store does, a command that succeeds leaves a location that restores all earlier entries.
func TestSuccessMeansRestorableUnderRandomFaults(t *testing.T) {
	for index := range 2 * *faultSeedCount {
		seed, isRollbackPossible := index/2, index%2 == 1
		t.Run(fmt.Sprintf("seed %d, isRollbackPossible %t", seed, isRollbackPossible), func(t *testing.T) {
			runHistorySimulation(t, func(s *simulation) {
				s.cluster.isRollbackPossible.Store(isRollbackPossible)
				var mutex sync.Mutex
				var isHealed atomic.Bool
				source := rand.New(rand.NewPCG(seed, 0))
				drawNumber := func(limit int) int {
					mutex.Lock()
					defer mutex.Unlock()
					return source.IntN(limit)
				}
				fault := func(operation, string) error {
					if draw := drawNumber(200); draw < 6 && !isHealed.Load() {
						return syscall.ECONNRESET
					} else if draw == 6 && !isHealed.Load() {
						time.Sleep(time.Duration(drawNumber(20)) * time.Second)
					}
					return nil
				}
				s.options.BaseInterval, s.options.Retention = 20*time.Second, 40*time.Second
				s.requireNoError(s.runCommand(settleTime).stop())
				commands := []*simulatedCommand{s.startCommand(fault), s.startCommand(fault)}
				for range 12 {
					time.Sleep(time.Duration(drawNumber(30000)) * time.Millisecond)
					index, stopTime := drawNumber(len(commands)), time.Now().UnixNano()
					if drawNumber(2) == 0 {
						commands[index].kill()
					} else if commands[index].stop() == nil {
						_, err := s.restoreTo(s.memoryStore, LatestTime, stopTime)
						s.requireNoError(err)
					}
					commands[index] = s.startCommand(fault)
				}
				isHealed.Store(true)
				commands = append(commands, s.runCommand(maxTakeoverTimeout+checkInterval))
				s.stopAndRestore(commands[2])
				retainedTime := time.Now().Add(-s.options.Retention).UnixNano()
				_, err := s.restoreTo(s.memoryStore, retainedTime, retainedTime)
				s.requireNoError(err)
				s.assertOneChain()
				s.assertVerifiedBasesAreIntact()
			})
		})
	}
}

func TestCommandStartsDuringAShortOutageOfItsBucket(t *testing.T) {
	// The client replaces an EOF by an error of its own.
	for _, outage := range []error{
		minio.ErrorResponse{StatusCode: http.StatusServiceUnavailable}, &url.Error{Op: "Get", Err: errors.New("connection closed")},
		minio.ErrorResponse{StatusCode: http.StatusBadRequest, Code: "ExpiredToken"}, errConnectionRefused, archive.ErrNoProgress,
	} {
		runSimulation(t, func(s *simulation) {
			running := s.startCommand(failCalls(operationList, outage, ""))
			time.Sleep(settleTime)
			running.store.setFault(nil)
			time.Sleep(settleTime)
			s.stopAndRestore(running)
		})
	}
}

func TestCommandReportsAWrongBucketAddressAndExitsWithinTheTimeout(t *testing.T) {
	for refusal, maxDuration := range map[error]time.Duration{errConnectionRefused: retryTimeout + retryInterval, &url.Error{Op: "Get", Err: http.ErrSchemeMismatch}: 0} {
		runSimulation(t, func(s *simulation) {
			var log strings.Builder
			ctx, interrupt := context.WithCancel(s.Context())
			s.options.Logger = slog.New(slog.NewTextHandler(&log, nil))
			run := func(ctx context.Context) error {
				return newFollower(s.options, s.cluster, s.cluster.ClusterIdentity, s.newClient(failCalls(operationList, refusal, ""))).run(ctx, ctx)
			}
			if interrupt(); run(ctx) == nil || maxDuration > 0 && !strings.Contains(log.String(), "connection refused") {
				s.Errorf("%v: the log of the first attempt is %q, expected the error", refusal, log.String())
			}
			startTime := time.Now()
			if err := run(s.Context()); err == nil || time.Since(startTime) > maxDuration {
				s.Errorf("%v: the command returned %v after %v, expected an error within %v", refusal, err, time.Since(startTime), maxDuration)
			}
		})
	}
}
