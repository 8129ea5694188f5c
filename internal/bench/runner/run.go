package runner

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/base/tracing"
	"github.com/dovetailforge/meridian/internal/bench/bot"
	"github.com/dovetailforge/meridian/internal/bench/workload"
)

// startDelay lets the start time reach every bot process before it passes.
const startDelay = 500 * time.Millisecond

// run is one run of a workload, as one worker sees it.
type run struct {
	*Options
	workers     *workers
	world       *workload.World
	directories directories
	target      *target
	// ledger is the benchmark's own connection, with the operator's credential. It is not recorded.
	ledger *client.Client
	// fail ends the run.
	fail context.CancelCauseFunc
	// isSearchStep is set if a run that misses the workload's limits need not be completed or verified.
	isSearchStep bool

	botMutex sync.Mutex
	bots     []*botProcess

	importTime            time.Duration
	startTime             time.Time
	faults                []*injectedFault
	ledgerUsage, botUsage usageMeter
	counters              counterMeter
	events                eventMeter
	stages                stageMeter
	// roundTrips holds the network's round trips during the run.
	roundTrips histogram
	// progress has the Windows of the calls that have ended so far, if isSearchStep.
	progress summary
	// rssBytes holds the ledger's memory at each second.
	rssBytes []int64
	// operations is nil without Options.WithOperations.
	operations *OperationsReport
	// continuousBackup is nil without Options.WithContinuousBackup.
	continuousBackup *continuousBackup
}

// Run runs the workload once. A violation is in the report, not in the error.
func Run(ctx context.Context, options Options) (*Report, error) {
	return runWithWorkers(ctx, &options, func(ctx context.Context, peers *workers) (*Report, error) {
		return (&run{Options: &options, workers: peers}).execute(ctx)
	})
}

func runWithWorkers(ctx context.Context, options *Options, body func(context.Context, *workers) (*Report, error)) (*Report, error) {
	if err := options.applyDefaults(); err != nil {
		return nil, err
	}
	if options.ProfileDirectory != "" {
		if err := os.MkdirAll(options.ProfileDirectory, 0o700); err != nil {
			return nil, err
		}
	}
	peers, ctx, err := openWorkers(ctx, options.Remote)
	if err != nil {
		return nil, err
	}
	report, err := body(ctx, peers)
	peers.close(err)
	return report, err
}

// execute creates the run's resources, runs it and releases them.
func (r *run) execute(ctx context.Context) (report *Report, err error) {
	ctx, r.fail = context.WithCancelCause(ctx)
	defer func() {
		// The first failure explains those that follow from it.
		if cause := context.Cause(ctx); err != nil && cause != nil {
			err = cause
		}
		r.fail(nil)
		err = errors.Join(err, r.release(err != nil))
	}()
	r.world = workload.NewWorld(r.Workload)
	if actionCount, _ := r.Workload.CountCalls(); r.workers.index == 0 {
		r.stages.divisor, r.stages.traces = bot.ComputeTraceDivisor(actionCount), map[tracing.Key]*locatedTrace{}
	}
	if r.directories, err = createDirectories(r.Options); err != nil {
		return nil, err
	}
	r.workers.setUploadDirectory(r.directories.collected)
	if r.target, err = openTarget(ctx, r.Options, r.directories.data); err != nil {
		return nil, err
	}
	go r.watchNodes(ctx)
	if r.ledger, err = client.Dial(ctx, client.Options{Credentials: r.target.operator}); err != nil {
		return nil, err
	}
	for _, phase := range []func(context.Context) error{
		r.compareWorkloads, r.loadWorld, r.publishCatalog, r.startContinuousBackup, r.startBots, r.applyLoad, r.target.waitUntilRecovered, r.stopContinuousBackup,
	} {
		if err := phase(ctx); err != nil {
			return nil, err
		}
	}
	return r.evaluate(ctx)
}

func (r *run) release(hasFailed bool) (err error) {
	for _, process := range r.listBots() {
		process.kill()
	}
	if r.continuousBackup != nil {
		// An error is reported by stopContinuousBackup, or follows from an earlier one.
		_ = r.continuousBackup.stop()
	}
	if r.ledger != nil {
		r.ledger.Close()
	}
	if r.target != nil {
		// A node that exited by itself has been reported already.
		if closeError := r.target.close(r.Keep); !hasFailed {
			err = closeError
		}
	}
	if r.Keep {
		r.logf("Kept %s %s %s %s %s", r.directories.data, r.directories.records, r.directories.collected, r.directories.backup, r.directories.continuousBackup)
		return err
	}
	return errors.Join(err, r.directories.remove())
}

func (r *run) compareWorkloads(ctx context.Context) error {
	encoded, err := json.Marshal(r.Workload)
	if err != nil {
		return err
	}
	digests, err := exchangeValues(ctx, r.workers, fmt.Sprintf("%d %x", r.workers.count, sha256.Sum256(encoded)))
	if err == nil && len(slices.Compact(digests)) != 1 {
		err = errors.New("the workers differ in their workload, rate, duration, scale or worker count")
	}
	if err != nil {
		return err
	}
	return r.checkClocks(ctx)
}

func (r *run) loadWorld(ctx context.Context) error {
	if r.Remote != nil && r.Remote.SkipImport {
		return nil
	}
	startTime := time.Now()
	if err := r.importWorld(ctx); err != nil {
		return fmt.Errorf("import: %w", err)
	}
	_, err := exchangeValues(ctx, r.workers, "imported")
	r.importTime = time.Since(startTime)
	return err
}

// startBots starts this worker's processes, waits until every player is online, and sets the start time.
func (r *run) startBots(ctx context.Context) error {
	setupTime := time.Now()
	for _, load := range planProcesses(r.world, r.workers.index, r.workers.count, r.BotProcessCount) {
		if _, err := r.startBot(load, nil); err != nil {
			return err
		}
	}
	for _, process := range r.listBots() {
		if err := waitForEvent(ctx, process.online); err != nil {
			return err
		}
	}
	r.logf("%d bot processes brought their players online in %.1f s", len(r.listBots()), time.Since(setupTime).Seconds())
	if _, err := exchangeValues(ctx, r.workers, "online"); err != nil {
		return err
	}
	startTimes, err := exchangeValues(ctx, r.workers, time.Now().Add(startDelay))
	if err != nil {
		return err
	}
	r.startTime = startTimes[0]
	r.logf("Running %s for %v from %s with seed %d", r.Workload.Name, r.Workload.Duration, r.startTime.Format("15:04:05.000"), r.Seed)
	for _, process := range r.listBots() {
		if err := process.send(bot.Instruction{StartTime: r.startTime}); err != nil {
			return err
		}
	}
	return nil
}

// applyLoad injects the faults while the bots run, and waits until every bot has ended.
func (r *run) applyLoad(ctx context.Context) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return r.monitor(groupContext) })
	if r.workers.index == 0 {
		stopStageMeter, err := r.startStageMeter(ctx)
		if err != nil {
			return err
		}
		defer stopStageMeter()
		group.Go(func() error { return r.meterStatus(groupContext) })
		group.Go(func() error { return r.meterRoundTrips(groupContext) })
	}
	if r.ProfileDirectory != "" && r.target.local != nil {
		for _, node := range r.target.local.Nodes() {
			group.Go(func() error { r.profileNode(groupContext, node); return nil })
		}
	}
	if r.WithOperations && r.workers.index == 0 {
		group.Go(func() error { return r.runOperations(groupContext) })
	}
	processes := r.listBots()
	for index, scheduled := range r.Workload.Faults {
		fault, inject := &injectedFault{Fault: scheduled}, r.injectNodeFault
		fault.victims = slices.DeleteFunc(slices.Clone(processes), func(process *botProcess) bool { return process.faultIndex != index })
		if len(fault.victims) > 0 {
			inject = r.injectInstanceFault
		} else if r.target.local == nil {
			if scheduled.IsNodeFault() && r.workers.index == 0 {
				r.logf("The cluster is remote: inject %s (%s) yourself at %s, for %v", scheduled.Type, scheduled.Target,
					r.startTime.Add(scheduled.At).Format("15:04:05.000"), scheduled.Duration)
			}
			continue
		}
		r.faults = append(r.faults, fault)
		group.Go(func() error {
			if err := inject(groupContext, fault); err != nil {
				return fmt.Errorf("%s at %v: %w", fault.Type, fault.At, err)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for _, process := range r.listBots() {
		if err := waitForEvent(ctx, process.exited); err != nil {
			return err
		}
	}
	return nil
}
