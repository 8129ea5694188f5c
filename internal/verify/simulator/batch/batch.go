// Package batch runs ranges of simulator seeds in worker processes. Separate processes contain what a
// seed cannot recover from: a panic on one of Pebble's goroutines, a deadlock or an endless loop.
package batch

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"time"

	"github.com/dovetailforge/meridian/internal/verify/simulator"
)

const (
	// WorkerCommand is the subcommand of Options.Executable that calls RunWorker.
	WorkerCommand = "worker"

	maxSeedsPerWorker = 200
	// seedTimeout is the real time after which a seed counts as hung.
	seedTimeout = 2 * time.Minute
)

// Range is a range of seeds of one target.
type Range struct {
	Target               simulator.Target
	FirstSeed, SeedCount uint64
	// CheckReplay runs each seed twice. Different digests are a violation.
	CheckReplay bool
	// AwaitedViolation is that of simulator.Options.
	AwaitedViolation string
}

// Options configures Run.
type Options struct {
	Range
	// Executable is the path of the simulator command.
	Executable  string
	WorkerCount int
}

// Outcome is the result of one seed. Violation is empty if it passed.
type Outcome struct {
	simulator.Result
	Seed      uint64
	Violation string
}

// GetHeadline returns the first line of the violation.
func (o Outcome) GetHeadline() string {
	headline, _, _ := strings.Cut(o.Violation, "\n")
	return headline
}

// Summary adds up the outcomes of a run.
type Summary struct {
	SeedCount, FailureCount int
	EventCount              uint64
	SimulatedTime, CPUTime  time.Duration
	Counts                  map[string]int
}

// RunWorker runs seeds in this process, and writes each Outcome to output as JSON.
func RunWorker(seeds Range, output io.Writer) error {
	for seed := seeds.FirstSeed; seed < seeds.FirstSeed+seeds.SeedCount; seed++ {
		watchdog := time.AfterFunc(seedTimeout, func() { panic(fmt.Sprintf("seed %d still runs after %v", seed, seedTimeout)) })
		outcome := runSeed(simulator.Options{Target: seeds.Target, Seed: seed, AwaitedViolation: seeds.AwaitedViolation}, seeds.CheckReplay)
		watchdog.Stop()
		collectSimulation()
		if err := json.NewEncoder(output).Encode(outcome); err != nil {
			return err
		}
	}
	return nil
}

// collectSimulation frees a finished simulation. An object in a sync.Pool, also in one of a library, can refer to it
// and survives one collection. Simulations that count as live would raise the heap goal from one cycle to the next.
func collectSimulation() {
	runtime.GC()
	runtime.GC()
}

func runSeed(options simulator.Options, checkReplay bool) Outcome {
	result, violation := simulator.Run(options)
	if violation == nil && checkReplay {
		if replayed, _ := simulator.Run(options); replayed.Digest != result.Digest {
			violation = fmt.Errorf("replay has digest %016x, expected %016x", replayed.Digest, result.Digest)
		}
	}
	outcome := Outcome{Result: result, Seed: options.Seed}
	if violation != nil {
		outcome.Violation = violation.Error()
	}
	return outcome
}

type runner struct {
	options   Options
	onFailure func(Outcome) (shouldStop bool)
	stop      context.CancelFunc

	mutex    sync.Mutex
	nextSeed uint64
	summary  Summary
}

// Run runs the seeds of options, and calls onFailure, never concurrently, for each that fails.
func Run(ctx context.Context, options Options, onFailure func(Outcome) (shouldStop bool)) (Summary, error) {
	if options.WorkerCount < 1 {
		return Summary{}, fmt.Errorf("worker count %d, expected at least 1", options.WorkerCount)
	}
	workerContext, stop := context.WithCancel(ctx)
	defer stop()
	r := &runner{options: options, onFailure: onFailure, stop: stop, nextSeed: options.FirstSeed, summary: Summary{Counts: map[string]int{}}}
	workerErrors := make([]error, options.WorkerCount)
	var workers sync.WaitGroup
	for index := range workerErrors {
		workers.Go(func() {
			seeds := r.claimSeeds()
			for seeds.SeedCount > 0 && workerContext.Err() == nil && workerErrors[index] == nil {
				if workerErrors[index] = r.runProcess(workerContext, &seeds); seeds.SeedCount == 0 {
					seeds = r.claimSeeds()
				}
			}
		})
	}
	workers.Wait()
	return r.summary, errors.Join(append(workerErrors, ctx.Err())...)
}

func (r *runner) claimSeeds() Range {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	remainingCount := r.options.FirstSeed + r.options.SeedCount - r.nextSeed
	seeds := r.options.Range
	seeds.FirstSeed, seeds.SeedCount = r.nextSeed, min(remainingCount, maxSeedsPerWorker, 1+remainingCount/uint64(2*r.options.WorkerCount))
	r.nextSeed += seeds.SeedCount
	return seeds
}

// runProcess runs one worker process, and removes the seeds that it completed or crashed in from seeds.
func (r *runner) runProcess(ctx context.Context, seeds *Range) error {
	worker := exec.CommandContext(ctx, r.options.Executable, WorkerCommand, "--target", string(seeds.Target),
		"--first-seed", fmt.Sprint(seeds.FirstSeed), "--seed-count", fmt.Sprint(seeds.SeedCount), fmt.Sprint("--check-replay=", seeds.CheckReplay),
		"--awaited-violation="+seeds.AwaitedViolation)
	var errorOutput bytes.Buffer
	// The heap shrinks after each seed. Pages that the kernel took back at once would cost a fault in the next.
	worker.Env, worker.Stderr = append(os.Environ(), "GOMAXPROCS=1", "GOGC=400", "GODEBUG=madvdontneed=0"), &errorOutput
	output, err := worker.StdoutPipe()
	if err == nil {
		err = worker.Start()
	}
	if err != nil {
		if ctx.Err() != nil {
			return nil
		}
		return fmt.Errorf("start %s: %w", r.options.Executable, err)
	}
	for decoder := json.NewDecoder(output); ; {
		var outcome Outcome
		if decoder.Decode(&outcome) != nil {
			break
		}
		r.recordOutcome(outcome, seeds)
	}
	if err := worker.Wait(); seeds.SeedCount > 0 && ctx.Err() == nil {
		r.recordOutcome(Outcome{Seed: seeds.FirstSeed, Violation: fmt.Sprintf("worker ended (%v): %s", err, &errorOutput)}, seeds)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.summary.CPUTime += worker.ProcessState.UserTime() + worker.ProcessState.SystemTime()
	return nil
}

func (r *runner) recordOutcome(outcome Outcome, seeds *Range) {
	seeds.FirstSeed, seeds.SeedCount = seeds.FirstSeed+1, seeds.SeedCount-1
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.summary.SeedCount++
	r.summary.EventCount += outcome.EventCount
	r.summary.SimulatedTime += outcome.SimulatedTime
	for name, count := range outcome.Counts {
		r.summary.Counts[name] += count
	}
	if outcome.Violation != "" {
		r.summary.FailureCount++
		if r.onFailure(outcome) {
			r.stop()
		}
	}
}
