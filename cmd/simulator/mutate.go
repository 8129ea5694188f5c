package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/dovetailforge/meridian/internal/verify/simulator/batch"
	"github.com/dovetailforge/meridian/internal/verify/simulator/mutation"
)

const maxViolationRunes = 200

func newMutateCommand() *cobra.Command {
	options := batch.Options{Range: batch.Range{FirstSeed: 1}}
	command := &cobra.Command{
		Use:     "mutate [NAME...]",
		Short:   "Plant each bug in turn, and run seeds until a check catches it",
		Long:    "Plant each bug in turn, and run seeds until a check catches it. Run it in the root of the repository.",
		Example: "  go run ./cmd/simulator mutate acknowledge-before-fsync",
		RunE: func(command *cobra.Command, names []string) error {
			mutations, err := selectMutations(names)
			if err != nil {
				return err
			}
			missedCount := 0
			for _, planted := range mutations {
				isCaught, err := runMutation(command.Context(), planted, options, command.OutOrStdout())
				if err != nil {
					return err
				}
				if !isCaught {
					missedCount++
				}
			}
			if missedCount > 0 {
				return fmt.Errorf("%d of %d planted bugs were not caught", missedCount, len(mutations))
			}
			return nil
		},
	}
	command.Flags().Uint64Var(&options.SeedCount, "seed-count", 5000, "number of seeds after which a bug counts as not caught")
	command.Flags().IntVar(&options.WorkerCount, "workers", runtime.GOMAXPROCS(0), "number of worker processes")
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

func runMutation(ctx context.Context, planted mutation.Mutation, options batch.Options, output io.Writer) (isCaught bool, err error) {
	moduleDirectory, err := os.Getwd()
	if err != nil {
		return false, err
	}
	outputDirectory, err := os.MkdirTemp("", "meridian-mutation-")
	if err != nil {
		return false, err
	}
	defer os.RemoveAll(outputDirectory)
	if options.Executable, err = planted.BuildSimulator(ctx, moduleDirectory, outputDirectory); err != nil {
		return false, err
	}
	options.Target, options.AwaitedViolation = planted.Target, planted.ExpectedViolation
	summary, err := batch.Run(ctx, options, func(failure batch.Outcome) bool {
		if !isCaught && strings.Contains(failure.GetHeadline(), planted.ExpectedViolation) {
			isCaught = true
			fmt.Fprintf(output, "%s: caught by %s seed %d\n    %.*s\n", planted.Name, planted.Target, failure.Seed, maxViolationRunes, failure.GetHeadline())
		}
		return isCaught
	})
	if isCaught {
		fmt.Fprintf(output, "    %d of %d seeds failed\n", summary.FailureCount, summary.SeedCount)
	} else {
		fmt.Fprintf(output, "%s: NOT CAUGHT in %d seeds; %d failed in another way\n", planted.Name, summary.SeedCount, summary.FailureCount)
	}
	return isCaught, err
}
