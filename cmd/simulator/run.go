package main

import (
	"fmt"
	"os"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"github.com/dovetailforge/meridian/internal/base/memory/hugepage"
	"github.com/dovetailforge/meridian/internal/verify/simulator/batch"
)

// workerHeapBytes covers the heap of nearly every seed.
const workerHeapBytes = 512 << 20

func newRunCommand() *cobra.Command {
	var options batch.Options
	var remainingFailureCount int
	command := &cobra.Command{
		Use:     "run",
		Short:   "Run a range of seeds in parallel",
		Example: "  simulator run --target ledger --first-seed 1 --seed-count 2000",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.Executable, err = os.Executable(); err != nil {
				return err
			}
			output, startTime := command.OutOrStdout(), time.Now()
			summary, err := batch.Run(command.Context(), options, func(failure batch.Outcome) bool {
				fmt.Fprintf(output, "seed %d: %s\n    go run ./cmd/simulator replay --target %s --seed %[1]d --trace\n", failure.Seed, failure.GetHeadline(), options.Target)
				remainingFailureCount--
				return remainingFailureCount <= 0
			})
			printCounts(output, summary.Counts)
			fmt.Fprintf(output, "%d seeds, %d failed: %d events, %v simulated, %v of CPU, %v elapsed\n", summary.SeedCount, summary.FailureCount,
				summary.EventCount, summary.SimulatedTime.Round(time.Second), summary.CPUTime.Round(time.Second), time.Since(startTime).Round(time.Second))
			if err == nil && summary.FailureCount > 0 {
				err = fmt.Errorf("%d of %d seeds failed", summary.FailureCount, summary.SeedCount)
			}
			return err
		},
	}
	addRangeFlags(command, &options.Range)
	command.Flags().IntVar(&options.WorkerCount, "workers", runtime.GOMAXPROCS(0), "number of worker processes")
	command.Flags().IntVar(&remainingFailureCount, "max-failures", 20, "number of failed seeds after which to stop")
	return command
}

func newWorkerCommand() *cobra.Command {
	var seeds batch.Range
	command := &cobra.Command{
		Use:    batch.WorkerCommand,
		Short:  "Run seeds for the run command, and print one JSON object for each",
		Hidden: true,
		RunE: func(command *cobra.Command, _ []string) error {
			hugepage.Enable(workerHeapBytes)
			return batch.RunWorker(seeds, command.OutOrStdout())
		},
	}
	addAwaitedViolationFlag(command, &seeds.AwaitedViolation)
	addRangeFlags(command, &seeds)
	return command
}

func addRangeFlags(command *cobra.Command, seeds *batch.Range) {
	addTargetFlag(command, &seeds.Target)
	command.Flags().Uint64Var(&seeds.FirstSeed, "first-seed", 1, "first seed to run")
	command.Flags().Uint64Var(&seeds.SeedCount, "seed-count", 1000, "number of seeds to run")
	command.Flags().BoolVar(&seeds.CheckReplay, "check-replay", false, "run each seed twice and compare the digests")
}
