package main

import (
	"cmp"
	"context"
	"fmt"
	"log"
	"os"
	"path"
	"runtime"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/dovetailforge/meridian/internal/verify/simulator/batch"
	"github.com/dovetailforge/meridian/internal/verify/simulator/mutation"
)

const (
	maxViolationRunes = 200
	// The first pass gives each bug these seeds and workers. They catch most bugs in less time than its build takes.
	firstPassSeedCount, firstPassWorkerCount = 30, 2
)

func newMutateCommand() *cobra.Command {
	options := batch.Options{Range: batch.Range{FirstSeed: 1}}
	var usesTests bool
	command := &cobra.Command{
		Use:     "mutate [NAME...]",
		Short:   "Plant each bug, and run seeds until a check catches it",
		Long:    "Plant each bug, and run seeds until a check catches it. Run it in the root of the repository.",
		Example: "  go run ./cmd/simulator mutate acknowledge-before-fsync",
		RunE: func(command *cobra.Command, names []string) error {
			mutations, err := selectMutations(names)
			if err != nil {
				return err
			}
			output := log.New(command.OutOrStdout(), "", 0)
			var simulated []mutation.Mutation
			for _, planted := range mutations {
				if planted.Test == "" || !usesTests && planted.Target != "" {
					simulated = append(simulated, planted)
				} else if err := runMutationTest(command.Context(), planted, output); err != nil {
					return err
				}
			}
			return runMutations(command.Context(), simulated, options, output)
		},
	}
	command.Flags().Uint64Var(&options.SeedCount, "seed-count", 30_000, "number of seeds after which a bug counts as not caught")
	command.Flags().IntVar(&options.WorkerCount, "workers", runtime.GOMAXPROCS(0), "number of worker processes")
	command.Flags().BoolVar(&usesTests, "use-tests", false, "run the Go test that an entry names instead of seeds")
	return command
}

// selectMutations returns the mutations with the given names, or all of them if there are no names.
func selectMutations(names []string) ([]mutation.Mutation, error) {
	all, err := mutation.List()
	if err != nil || len(names) == 0 {
		return all, err
	}
	var selected []mutation.Mutation
	for _, name := range names {
		index := slices.IndexFunc(all, func(candidate mutation.Mutation) bool { return candidate.Name == name })
		if index < 0 {
			return nil, fmt.Errorf("no mutation is named %q; see internal/verify/simulator/mutation/mutations.yaml", name)
		}
		selected = append(selected, all[index])
	}
	return selected, nil
}

func runMutationTest(ctx context.Context, planted mutation.Mutation, output *log.Logger) error {
	moduleDirectory, outputDirectory, err := prepareDirectories()
	if err != nil {
		return err
	}
	defer os.RemoveAll(outputDirectory)
	if err := planted.ExpectTestFailure(ctx, moduleDirectory, outputDirectory, "./"+cmp.Or(planted.TestPackage, path.Dir(planted.File))); err != nil {
		return err
	}
	output.Printf("%s: caught by %s", planted.Name, planted.Test)
	return nil
}

// prepareDirectories returns the working directory and a new temporary one, which the caller must remove.
func prepareDirectories() (moduleDirectory, outputDirectory string, err error) {
	if moduleDirectory, err = os.Getwd(); err == nil {
		outputDirectory, err = os.MkdirTemp("", "meridian-mutation-")
	}
	return moduleDirectory, outputDirectory, err
}

// runMutations runs a few seeds for several bugs at a time, and then all seeds for each bug that remains.
func runMutations(ctx context.Context, mutations []mutation.Mutation, options batch.Options, output *log.Logger) error {
	firstPass, isCaught := options, make([]bool, len(mutations))
	firstPass.SeedCount, firstPass.WorkerCount = min(options.SeedCount, firstPassSeedCount), min(options.WorkerCount, firstPassWorkerCount)
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(max(1, options.WorkerCount/firstPassWorkerCount))
	for index, planted := range mutations {
		group.Go(func() (err error) {
			isCaught[index], _, err = runMutation(groupContext, planted, firstPass, output)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	missedCount := 0
	for index, planted := range mutations {
		if isCaught[index] {
			continue
		}
		isCaughtLater, summary, err := runMutation(ctx, planted, options, output)
		if err != nil {
			return err
		}
		if !isCaughtLater {
			missedCount++
			output.Printf("%s: NOT CAUGHT in %d seeds; %d failed in another way", planted.Name, summary.SeedCount, summary.FailureCount)
		}
	}
	if missedCount > 0 {
		return fmt.Errorf("%d of %d planted bugs were not caught", missedCount, len(mutations))
	}
	return nil
}

func runMutation(ctx context.Context, planted mutation.Mutation, options batch.Options, output *log.Logger) (isCaught bool, summary batch.Summary, err error) {
	moduleDirectory, outputDirectory, err := prepareDirectories()
	if err != nil {
		return false, summary, err
	}
	defer os.RemoveAll(outputDirectory)
	if options.Executable, err = planted.BuildSimulator(ctx, moduleDirectory, outputDirectory); err != nil {
		return false, summary, err
	}
	options.Target, options.AwaitedViolation = planted.Target, planted.ExpectedViolation
	var caught batch.Outcome
	summary, err = batch.Run(ctx, options, func(failure batch.Outcome) bool {
		if !isCaught && strings.Contains(failure.GetHeadline(), planted.ExpectedViolation) {
			isCaught, caught = true, failure
		}
		return isCaught
	})
	if isCaught {
		output.Printf("%s: caught by %s seed %d\n    %.*s\n    %d of %d seeds failed",
			planted.Name, planted.Target, caught.Seed, maxViolationRunes, caught.GetHeadline(), summary.FailureCount, summary.SeedCount)
	}
	return isCaught, summary, err
}
