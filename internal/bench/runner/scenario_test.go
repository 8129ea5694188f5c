package runner

import (
	"errors"
	"math"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
	"github.com/dovetailforge/meridian/internal/bench/workload"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// newSmallOptions returns the options of a run that fits on two cores and uses no CPU sets.
func newSmallOptions(t *testing.T, name string, duration time.Duration) Options {
	t.Helper()
	w := loadWorkload(t, name)
	w.Scale(0.004)
	w.World.StoredItems, w.Cluster.Shards = 0, 6
	w.SetDuration(duration)
	directory := t.TempDir()
	return Options{
		Workload: w, Seed: uint64(rand.Uint32()), Log: t.Output(), Binary: clustertest.GetBinary(t),
		Directory: directory, RecordDirectory: directory,
		LedgerCPUs: listAvailableCPUs(), BotCPUs: listAvailableCPUs(), BotProcessCount: 2,
	}
}

func assertCorrect(t *testing.T, report *Report) {
	t.Helper()
	if !report.Verified || report.CheckedCount == 0 || report.ViolationCount != 0 || report.UnknownCount != 0 || report.CommittedPerSecond == 0 {
		t.Errorf("seed %d: verified %t, %d checked, %d unknown, %g committed/s, violations %q; expected a verified run with commits and nothing else",
			report.Seed, report.Verified, report.CheckedCount, report.UnknownCount, report.CommittedPerSecond, report.Violations)
	}
	for _, p99Ms := range [][]float64{report.Timeline.P99Ms, report.Timeline.ReadP99Ms} {
		for second, lowerBound := range p99Ms {
			if waitMs := report.Timeline.LongestWaitMs[second]; waitMs < lowerBound {
				t.Errorf("second %d has a longest wait of %g ms, expected at least its p99 of %g ms", second, waitMs, lowerBound)
			}
		}
	}
}

// assertStagesTimed fails if a stage that every action passes has lost its event.
func assertStagesTimed(t *testing.T, report *Report) {
	if report.Stages == nil {
		t.Fatalf("the report has no stages: %s", report.StagesError)
	}
	for _, name := range []string{"caller", "request", "gateway", "forwarding", "proposer", "sync", "execution", "result", "linger", "response"} {
		if stages := report.Stages; stages.Median[name]+stages.Slowest[name] <= 0 {
			t.Errorf("stage %s took no time in %+v", name, stages)
		}
	}
}

func assertThrottleDelayedCalls(t *testing.T, report *Report) {
	for _, fault := range report.Faults {
		if fault.DegradationReport == nil || fault.HealthyP99Ms == 0 {
			t.Errorf("%s has the degradation %+v, expected a healthy p99", fault.Type, fault.DegradationReport)
		}
	}
	if throttle := report.Faults[0]; throttle.LongestWaitSeconds < 0.04 {
		t.Errorf("longest wait %g s during %s, expected at least half a pause of 0.08 s", throttle.LongestWaitSeconds, throttle.Type)
	}
}

func assertPeakMix(t *testing.T, report *Report) {
	offeredCount := report.OfferedPerSecond * report.DurationSeconds
	for name, percent := range loadWorkload(t, "peak").Streams["peak"].Mix {
		actual, expected := float64(report.ByAction[name].OfferedCount), offeredCount*percent/100
		if name == workload.LoginOrLogout.String() {
			actual = float64(report.ByAction["login"].OfferedCount + report.ByAction["logout"].OfferedCount)
		}
		if math.Abs(actual-expected) > 6*math.Sqrt(expected) {
			t.Errorf("%g %s actions, expected about %.0f", actual, name, expected)
		}
	}
	if float64(report.RejectedCount) > 0.02*offeredCount {
		t.Errorf("%d of %g actions were rejected, expected under 2%%: %v", report.RejectedCount, offeredCount, report.ErrorCounts)
	}
	for name, count := range report.ErrorCounts {
		if strings.HasSuffix(name, "PRECONDITION_FAILED") {
			t.Errorf("%d times %s, expected the bots' versions and holders to equal the ledger's", count, name)
		}
	}
}

func assertCallsCompeted(t *testing.T, report *Report) {
	for _, kind := range []workload.Kind{workload.Drain, workload.PayTwo, workload.AmendOrder} {
		if report.ByAction[kind.String()].OfferedCount == 0 {
			t.Errorf("no %v was offered", kind)
		}
	}
	if counts := report.ErrorCounts; counts["jump CODE_LEASE_HELD"]+counts["take_from_wreck CODE_ITEM_NOT_OWNED"] == 0 {
		t.Errorf("errors %v, expected some of rivals that lost a race", counts)
	}
}

func assertPlayersReclaimed(t *testing.T, report *Report) {
	for _, fault := range report.Faults {
		if fault.Nodes == nil && (fault.PlayerCount == 0 || fault.ReclaimedPlayerCount != fault.PlayerCount) {
			t.Errorf("%s: %d of %d players reconnected, expected all", fault.Type, fault.ReclaimedPlayerCount, fault.PlayerCount)
		}
	}
}

func assertStaleActionsFenced(t *testing.T, report *Report) {
	assertPlayersReclaimed(t, report)
	for _, fault := range report.Faults {
		if fault.StaleAttemptCount == 0 || fault.StaleCommitCount != 0 {
			t.Errorf("%s: %d stale attempts and %d stale commits, expected some and none", fault.Type, fault.StaleAttemptCount, fault.StaleCommitCount)
		}
	}
}

func assertSellsSettled(t *testing.T, report *Report) {
	if *report.HotBookMatchedFraction < 0.5 {
		t.Errorf("%g of the sells matched, expected at least half", *report.HotBookMatchedFraction)
	}
}

func assertSomeShardsLostQuorum(t *testing.T, report *Report) {
	if count := len(report.Faults[0].NoQuorumSeconds); count == 0 || count == report.ShardCount {
		t.Errorf("%d of %d shards lost their majority, expected some but not all", count, report.ShardCount)
	}
}

func assertWaitsReported(t *testing.T, report *Report) {
	for _, fault := range report.Faults {
		if fault.LongestWaitSeconds == 0 || len(fault.NoQuorumSeconds) > 0 {
			t.Errorf("%s: longest wait %g s and %d shards without a majority, expected a wait and none", fault.Type, fault.LongestWaitSeconds, len(fault.NoQuorumSeconds))
		}
	}
	if slowDisk := report.Faults[len(report.Faults)-1]; slowDisk.LongestWaitSeconds < 0.2 {
		t.Errorf("longest wait %g s during %s, expected at least one delayed sync of 0.2 s", slowDisk.LongestWaitSeconds, slowDisk.Type)
	}
}

// assertNothingTimedOut bounds waits by the default timeout of a session, which a renewal that waited as long would lose.
// In an overload, calls may be refused, but sessions have a budget of their own.
func assertNothingTimedOut(t *testing.T, w *workload.Workload, report *Report) {
	t.Helper()
	if report.LostSessionCount != 0 {
		t.Errorf("seed %d: %d lost sessions, expected none", report.Seed, report.LostSessionCount)
	}
	if w.Name == "overload" {
		return
	}
	if report.UnansweredCount != 0 {
		t.Errorf("seed %d: %d unanswered actions, expected none: %v", report.Seed, report.UnansweredCount, report.ErrorCounts)
	}
	var faultDuration time.Duration
	for _, fault := range w.Faults {
		faultDuration = max(faultDuration, fault.Duration)
	}
	maxWaitMs := float64(faultDuration.Milliseconds() + command.DefaultSessionTimeoutMilliseconds)
	if waitMs := slices.Max(report.Timeline.LongestWaitMs); waitMs > maxWaitMs {
		t.Errorf("seed %d: a call waited %g ms, expected at most %g ms with faults of up to %v", report.Seed, waitMs, maxWaitMs, faultDuration)
	}
}

// TestScenarios checks correctness, and that no call or session times out. It asserts nothing else about speed.
func TestScenarios(t *testing.T) {
	for _, scenario := range []struct {
		name     string
		duration time.Duration
		assert   func(*testing.T, *Report)
	}{
		{"peak", 4 * time.Second, assertPeakMix},
		{"market-crash", 3 * time.Second, assertSellsSettled},
		{"hot-book", 2 * time.Second, assertSellsSettled},
		{"hot-wallet", 2 * time.Second, nil},
		{"contended", 6 * time.Second, assertCallsCompeted},
		{"transfers", 2 * time.Second, nil},
		{"overload", 3 * time.Second, nil},
		{"frozen-instance", 10 * time.Second, assertStaleActionsFenced},
		{"rack-loss", 6 * time.Second, assertPlayersReclaimed},
		{"machine-loss", 15 * time.Second, nil},
		{"gray-failures", 20 * time.Second, assertWaitsReported},
		{"slow-node", 12 * time.Second, assertThrottleDelayedCalls},
		{"quorum-loss", 8 * time.Second, assertSomeShardsLostQuorum},
		{"cluster-restart", 5 * time.Second, nil},
		{"rolling-restart", 12 * time.Second, nil},
	} {
		t.Run(scenario.name, func(t *testing.T) {
			t.Parallel()
			options := newSmallOptions(t, scenario.name, scenario.duration)
			if runtime.GOOS != "linux" && options.Workload.HasFault(workload.SlowDisk) {
				t.Skip("a slow disk needs Linux")
			}
			report, err := Run(t.Context(), options)
			if err != nil {
				t.Fatalf("seed %d: %v", options.Seed, err)
			}
			assertCorrect(t, report)
			assertNothingTimedOut(t, options.Workload, report)
			if scenario.assert != nil {
				scenario.assert(t, report)
			}
			if entries, err := os.ReadDir(options.Directory); err != nil || len(entries) != 0 {
				t.Errorf("the run left %v with error %v, expected nothing", entries, err)
			}
		})
	}
}

func TestOperationsRunBesideTheLoad(t *testing.T) {
	options := newSmallOptions(t, "peak", 3*time.Second)
	options.WithOperations = true
	report, err := Run(t.Context(), options)
	if err != nil {
		t.Fatalf("seed %d: %v", options.Seed, err)
	}
	assertCorrect(t, report)
	if operations := report.Operations; operations.FeedRecordCount == 0 || operations.FeedLagMaxMs == 0 || operations.BackupBytes == 0 {
		t.Errorf("the operations are %+v, expected feed records with a lag, and a backup", operations)
	}
	if continuous := report.ContinuousBackup; continuous.IncrementBytes == 0 || continuous.MaxLossSeconds == 0 {
		t.Errorf("the continuous backup is %+v, expected increments and a loss", continuous)
	}
	if entries, err := os.ReadDir(options.Directory); err != nil || len(entries) != 0 {
		t.Errorf("the run left %v with error %v, expected nothing", entries, err)
	}
}

// The checker compares every instance's notifications with the history.
func TestNotificationsAreCompleteAfterMachineLoss(t *testing.T) {
	t.Parallel()
	options := newSmallOptions(t, "machine-loss", 15*time.Second)
	options.WithNotifications = true
	report, err := Run(t.Context(), options)
	if err != nil {
		t.Fatalf("seed %d: %v", options.Seed, err)
	}
	if assertCorrect(t, report); report.NotificationCount == 0 || report.NotificationP99Ms == 0 {
		t.Errorf("the notifications are %+v, expected some with a delay", report.NotificationReport)
	}
}

// runWorkers returns the report of each worker, which is given the first addressCount nodes. A rate of 0 keeps that of the small workload.
func runWorkers(t *testing.T, workerCount, addressCount int, duration time.Duration, rate float64) []*Report {
	cluster := clustertest.Start(t, localcluster.Options{})
	coordinatorAddress, err := localcluster.ReserveFreeAddress()
	if err != nil {
		t.Fatal(err)
	}
	reports, errs := make([]*Report, workerCount), make([]error, workerCount)
	var running sync.WaitGroup
	for index := range workerCount {
		options := newSmallOptions(t, "peak-uniform", duration)
		if rate != 0 {
			options.Workload.Rate = rate
		}
		options.Remote = &Remote{
			ClusterDirectory: cluster.Directory(), Addresses: cluster.Addresses()[:addressCount],
			WorkerIndex: index, WorkerCount: workerCount, CoordinatorAddress: coordinatorAddress,
		}
		running.Go(func() { reports[index], errs[index] = Run(t.Context(), options) })
	}
	running.Wait()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
	return reports
}

// At this rate, worker 0 samples about 20 actions.
func TestStagesAreTimedWithSeveralWorkers(t *testing.T) {
	assertStagesTimed(t, runWorkers(t, 2, 3, 4*time.Second, 1500)[0])
}

func TestStagesAreReadFromNodesWhoseAddressIsNotGiven(t *testing.T) {
	report := runWorkers(t, 1, 1, 4*time.Second, 1500)[0]
	if assertStagesTimed(t, report); len(report.Stages.Nodes) < 2 {
		t.Errorf("the stages are those of the nodes %+v, expected several", report.Stages.Nodes)
	}
}

func TestWorkersShareOneRun(t *testing.T) {
	for _, report := range runWorkers(t, 3, 3, 2*time.Second, 0) {
		assertCorrect(t, report)
		if math.Abs(report.OfferedPerSecond-240) > 12 {
			t.Errorf("%g actions/s were offered, expected the 240 of all workers", report.OfferedPerSecond)
		}
	}
}

// With a delay between the nodes, the bots send their calls straight to the leaders, and have to leave those that fail.
func TestRoutedCallsSurviveTheLossOfLeaders(t *testing.T) {
	t.Parallel()
	options := newSmallOptions(t, "machine-loss", 15*time.Second)
	options.RoundTrip = 4 * time.Millisecond
	report, err := Run(t.Context(), options)
	if err != nil {
		t.Fatalf("seed %d: %v", options.Seed, err)
	}
	assertCorrect(t, report)
	if loot := report.ByAction["loot"]; report.PacketsPerAction == 0 || loot.P50RoundTrips < 2 {
		t.Errorf("%g packets an action and %g round trips for loot, expected some and at least 2", report.PacketsPerAction, loot.P50RoundTrips)
	}
}
