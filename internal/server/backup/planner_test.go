package backup

import (
	"io"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

// newTestCatalog has one base with each of states. Base N has the time 10 × N, and is followed by one verified increment.
func newTestCatalog(states ...recordState) *catalog {
	c := &catalog{Runs: []record{{First: position{1, 1}, Last: position{1, 1}, State: stateVerified}}}
	for index, state := range states {
		at := c.getLast()
		c.addBase(record{BaseID: at.String() + "-TEST", First: at, Last: at, EndTime: 10 * int64(index+1), State: state})
		c.addIncrement(record{First: at.getNext(), Last: at.getNext(), EndTime: 10*int64(index+1) + 1, State: stateVerified})
	}
	return c
}

func TestRetentionPlan(t *testing.T) {
	const verified, damaged, unreadable, cold = stateVerified, stateDamaged, stateUnreadable, stateCold
	noFault, failedUpload, fullLocation := planInput{}, planInput{hasUploadFailed: true}, planInput{hasUploadFailed: true, isLocationFull: true}
	for name, test := range map[string]struct {
		states     []recordState
		oldestTime int64
		faults     planInput
		// expectedBases and expectedFirstRun have the sequences of what remains.
		expectedBases    []uint64
		expectedFirstRun uint64
	}{
		"two bases stay":                        {[]recordState{verified, verified, verified, damaged}, 100, noFault, []uint64{2, 3, 4}, 3},
		"the period's first base stays":         {[]recordState{verified, verified, verified, verified}, 25, noFault, []uint64{2, 3, 4}, 3},
		"a damaged base is not counted":         {[]recordState{verified, damaged, verified}, 25, noFault, []uint64{1, 2, 3}, 2},
		"an unreadable base is not counted":     {[]recordState{verified, unreadable, verified}, 25, noFault, []uint64{1, 2, 3}, 2},
		"an unusable base expires":              {[]recordState{verified, unreadable, verified}, 30, noFault, []uint64{1, 3}, 2},
		"a cold base counts before a verified":  {[]recordState{cold, cold, cold, verified}, 25, noFault, []uint64{2, 3, 4}, 3},
		"a cold base does not count alone":      {[]recordState{cold, cold, cold}, 100, noFault, []uint64{1, 2, 3}, 1},
		"a running base is not counted":         {[]recordState{verified, verified, stateUploading}, 100, noFault, []uint64{1, 2, 3}, 2},
		"a damaged base yields its space":       {[]recordState{verified, unreadable, damaged}, 0, fullLocation, []uint64{1, 2}, 1},
		"a failed upload frees no damaged base": {[]recordState{verified, unreadable, damaged}, 0, failedUpload, []uint64{1, 2, 3}, 1},
		"a full location alone frees it":        {[]recordState{verified, unreadable, damaged}, 0, planInput{isLocationFull: true}, []uint64{1, 2}, 1},
		"the only base stays although damaged":  {[]recordState{damaged}, 100, fullLocation, []uint64{1}, 1},
	} {
		c := newTestCatalog(test.states...)
		input := test.faults
		input.clusterTime, input.retention = test.oldestTime+1, 1
		_, obsoleteNames := planExpiry(c, input)
		c.removeRecords(obsoleteNames...)
		isExpected := func(base record, sequence uint64) bool { return base.First.sequence == sequence }
		if !slices.EqualFunc(c.Bases, test.expectedBases, isExpected) || c.Runs[0].First.sequence != test.expectedFirstRun {
			t.Errorf("%s: %v and %v remain, expected the bases %v and the increments from %d", name, c.Bases, c.Runs, test.expectedBases, test.expectedFirstRun)
		}
	}
}

func TestOnlyAFailedUploadExpiresBasesDespiteALostRun(t *testing.T) {
	for _, input := range []planInput{{}, {isLocationFull: true}, {hasUploadFailed: true}} {
		c := newTestCatalog(stateVerified, stateVerified, stateVerified)
		c.Runs[len(c.Runs)-1].State, input.clusterTime, input.retention = stateDamaged, 100, 1
		if _, obsoleteNames := planExpiry(c, input); (len(obsoleteNames) > 0) != input.hasUploadFailed {
			t.Errorf("with hasUploadFailed = %t and isLocationFull = %t, %v are obsolete", input.hasUploadFailed, input.isLocationFull, obsoleteNames)
		}
	}
}

func TestBaseIsDueUnlessTheNewestLeadsToTheLastIncrement(t *testing.T) {
	for name, test := range map[string]struct {
		edit  func(c *catalog)
		isDue bool
	}{
		"intact":              {func(*catalog) {}, false},
		"earlier run damaged": {func(c *catalog) { c.Runs[1].State = stateDamaged }, false},
		"last run unverified": {func(c *catalog) { c.Runs[2].State = stateUnverified }, false},
		"last run damaged":    {func(c *catalog) { c.Runs[2].State = stateDamaged }, true},
		"newest base damaged": {func(c *catalog) { c.Bases[1].State = stateDamaged }, true},
		"no base":             {func(c *catalog) { c.Bases = nil }, true},
		"hole":                {func(c *catalog) { c.Runs[2].First, c.Runs[2].Last = position{1, 4}, position{1, 4} }, true},
		"new chain":           {func(c *catalog) { c.addIncrement(record{First: position{2, 0}, Last: position{2, 0}}) }, true},
	} {
		c := newTestCatalog(stateVerified, stateVerified)
		if test.edit(c); isBaseDue(c, planInput{baseInterval: time.Hour}) != test.isDue {
			t.Errorf("%s: expected isBaseDue = %t", name, test.isDue)
		}
	}
}

func TestRetentionChecksTheBasesThatItKeeps(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		s.options.BaseInterval = settleTime
		s.requireNoError(s.runCommand(3*settleTime + 2*baseDuration).stop())
		parts := s.listNames("base-parts/")
		s.editObjects(deleteContent, parts[2])
		s.options.BaseInterval, s.options.Retention = longBaseInterval, time.Millisecond
		s.stopAndRestore(s.runCommand(settleTime))
		if actual, expected := s.listNames("base-parts/"), []string{parts[1], parts[3]}; !slices.Equal(actual, expected) {
			s.Fatalf("the parts are %v, expected %v", actual, expected)
		}
	})
}

func TestRetentionBoundsALocationWithColdStorage(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		s.options.BaseInterval, s.options.Retention = time.Minute, 5*time.Minute
		running := s.runCommand(time.Minute)
		for range 15 {
			oldNames := slices.Concat(s.listNames("base"), s.listNames("increments/"))
			time.Sleep(time.Minute)
			running.store.setFault(failCalls(operationRead, errColdStorage, oldNames...))
		}
		running.store.setFault(nil)
		time.Sleep(settleTime)
		s.stopAndRestore(running)
		if names := s.listNames("bases/"); len(names) > 10 {
			s.Errorf("the bases are %v, expected at most 10", names)
		}
		retainedTime := time.Now().Add(-s.options.Retention).UnixNano()
		_, err := s.restoreTo(s.memoryStore, retainedTime, retainedTime)
		s.requireNoError(err)
	})
}

// limitParts refuses the writes with refusedPrefix while the location has maxPartCount parts.
func (s *simulation) limitParts(maxPartCount int, refusedPrefix string) storeFault {
	return func(called operation, name string) error {
		if called == operationCreate && strings.HasPrefix(name, refusedPrefix) && len(s.listNames("base-parts/")) >= maxPartCount {
			return syscall.EDQUOT
		}
		return nil
	}
}

func TestPartsOfAnEarlierCommandAreDeletedForLaterBases(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		s.runCommand(baseDuration / 2).kill()
		s.assertObjectCount(basePartDirectory, 1)
		// Not even the catalog can be written until the part is deleted.
		running := s.startCommand(s.limitParts(1, ""))
		time.Sleep(incrementInterval / 10)
		running.store.setFault(s.limitParts(1, "base-parts/"))
		time.Sleep(settleTime)
		s.stopAndRestore(running)
		s.assertObjectCount(basePartDirectory, 1)
	})
}

func TestFailedBaseLeavesNoObject(t *testing.T) {
	for _, failed := range []operation{operationCreate, operationRead} {
		for _, prefix := range []string{"bases/", "base-parts/"} {
			runSimulation(t, func(s *simulation) {
				quota, fault := s.limitParts(1, "base-parts/"), failCalls(failed, io.ErrUnexpectedEOF, prefix)
				running := s.startCommand(fault)
				time.Sleep(3 * retryTimeout)
				running.store.setFault(failCalls(operationDelete, io.ErrUnexpectedEOF, ""))
				time.Sleep(incrementInterval)
				running.store.setFault(quota)
				time.Sleep(3 * retryTimeout)
				s.stopAndRestore(running)
				s.assertObjectCount(baseDirectory, 1)
				s.assertObjectCount(basePartDirectory, 1)
			})
		}
	}
}

func TestBaseSurvivesLostReplies(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		running, startTime := s.startCommand(failCalls(operationReply, io.ErrUnexpectedEOF, "base")), time.Now()
		time.Sleep(settleTime)
		if point := s.stopAndRestore(running); point.base.getTime() > startTime.Add(incrementInterval).UnixNano() {
			s.Fatalf("the restore uses base %s, expected the first", point.base.id)
		}
	})
}

func TestDamagedBaseIsDeletedIfNoFurtherOneFits(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		s.options.BaseInterval, s.options.Retention = settleTime, time.Hour
		s.requireNoError(s.runCommand(settleTime + 2*baseDuration).stop())
		damagedName := s.getLastName(basePartDirectory)
		s.editObjects(changeLastByte, damagedName)
		s.options.BaseInterval = longBaseInterval
		running := s.startCommand(s.limitParts(2, "base-parts/"))
		time.Sleep(4 * retryTimeout)
		if point := s.stopAndRestore(running); point.base.listParts()[0].Name <= damagedName {
			s.Fatalf("the restore uses base %s, expected one after %s", point.base.id, damagedName)
		}
	})
}

func TestRunsEndAtTheLimitsOfAListing(t *testing.T) {
	runSimulation(t, func(s *simulation) {
		s.stopAndRestore(s.runCommand((maxRunLength + 10) * incrementInterval))
		s.assertObjectCount(baseDirectory, 1)
		s.assertObjectCount(catalogDirectory, retainedCatalogCount)
		c, err := repository{s.memoryStore}.readNewestCatalog(ClusterIdentity{})
		if s.requireNoError(err); len(c.Runs) != 3 || c.Runs[2].First.sequence != maxRunLength || c.Runs[1].EndTime >= c.Runs[2].StartTime {
			s.Fatalf("the runs are %v, expected 3, the last from sequence %d and with later times", c.Runs, maxRunLength)
		}
	})
}
