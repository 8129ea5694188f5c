package backup

import (
	"io"
	"io/fs"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
)

// hiddenDamages make objects unusable without a change of their listing. Each returns the fault of the store's clients.
var hiddenDamages = map[string]func(s *simulation, names ...string) storeFault{
	"changed byte": func(s *simulation, names ...string) storeFault {
		s.editObjects(changeLastByte, names...)
		return nil
	},
	"unexpected EOF": func(_ *simulation, names ...string) storeFault {
		return failCalls(operationRead, io.ErrUnexpectedEOF, names...)
	},
	"access denied": func(_ *simulation, names ...string) storeFault {
		return failCalls(operationRead, minio.ErrorResponse{StatusCode: http.StatusForbidden, Code: "AccessDenied"}, names...)
	},
	"permission denied": func(_ *simulation, names ...string) storeFault {
		return failCalls(operationRead, fs.ErrPermission, names...)
	},
}

// runWithFourBases passes the part of each base to run, once for each of hiddenDamages. Later commands have a retention of 1 ms.
func runWithFourBases(t *testing.T, run func(s *simulation, parts []string, damage func(names ...string) storeFault)) {
	for name, damage := range hiddenDamages {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, func(s *simulation) {
				s.options.BaseInterval = settleTime
				s.requireNoError(s.runCommand(3*settleTime + 2*baseDuration).stop())
				s.assertObjectCount(basePartDirectory, 4)
				// No scrub ends within a test.
				s.options.BaseInterval, s.options.Retention, s.options.ScrubBytesPerSecond = longBaseInterval, time.Millisecond, 1
				run(s, s.listNames("base-parts/"), func(names ...string) storeFault { return damage(s, names...) })
			})
		})
	}
}

// forbidDeletion adds to fault that the deletion of any of names fails the test.
func (s *simulation) forbidDeletion(fault storeFault, names ...string) storeFault {
	return func(called operation, name string) error {
		if called == operationDelete && slices.Contains(names, name) {
			s.Errorf("%s was deleted", name)
		}
		if fault == nil {
			return nil
		}
		return fault(called, name)
	}
}

func TestRetentionDoesNotCountABaseWithAnUnusablePart(t *testing.T) {
	runWithFourBases(t, func(s *simulation, parts []string, damage func(names ...string) storeFault) {
		running := s.startCommand(s.forbidDeletion(damage(parts[2]), parts[1], parts[3]))
		time.Sleep(3 * retryTimeout)
		s.stopAndRestore(running)
		if actual, expected := s.listNames("base-parts/"), []string{parts[1], parts[3]}; !slices.Equal(actual, expected) {
			s.Errorf("the parts are %v, expected %v", actual, expected)
		}
	})
}

func TestRetentionKeepsTheOnlyIntactBases(t *testing.T) {
	runWithFourBases(t, func(s *simulation, parts []string, damage func(names ...string) storeFault) {
		fault := damage(parts[2:]...)
		running := s.startCommand(s.forbidDeletion(func(called operation, name string) error {
			if called == operationCreate && strings.HasPrefix(name, "base") {
				return io.ErrUnexpectedEOF
			} else if fault == nil {
				return nil
			}
			return fault(called, name)
		}, parts[:2]...))
		time.Sleep(5 * retryTimeout)
		stopTime := time.Now().UnixNano()
		s.requireNoError(running.stop())
		// A restore does not skip a base to which its access is denied.
		s.editObjects(deleteContent, parts[2:]...)
		_, err := s.restoreTo(s.memoryStore, LatestTime, stopTime)
		s.requireNoError(err)
	})
}

func TestRetentionReadsTheIncrementsAfterTheBasesThatItKeeps(t *testing.T) {
	for _, baseIndex := range []int{2, 3} {
		runWithFourBases(t, func(s *simulation, parts []string, damage func(names ...string) storeFault) {
			at, _ := parsePosition(parts[baseIndex])
			// The damage after the newest base starts another, which leaves base 3 as the earlier of those that are kept.
			running := s.startCommand(s.forbidDeletion(damage(position{at.chain, at.sequence + 3}.getIncrementName()), parts...))
			time.Sleep(3 * retryTimeout)
			s.stopAndRestore(running)

			// Two later bases with intact increments replace all others.
			s.options.BaseInterval = settleTime
			s.stopAndRestore(s.runCommand(2*settleTime + 2*baseDuration))
			if first := s.listNames("base-parts/")[0]; first <= parts[3] {
				s.Errorf("%s remains, expected only later parts than %s", first, parts[3])
			}
		})
	}
}

func TestDamagedIncrementDoesNotKeepALocationFull(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		s.options.BaseInterval = settleTime
		s.requireNoError(s.runCommand(2*settleTime + 2*baseDuration).stop())
		names := s.listNames("increments/")
		s.editObjects(changeLastByte, names[len(names)-2])
		s.options.BaseInterval, s.options.Retention = longBaseInterval, time.Millisecond
		running := s.startCommand(s.limitParts(3, "base-parts/"))
		time.Sleep(4 * retryTimeout)
		s.stopAndRestore(running)
	})
}
