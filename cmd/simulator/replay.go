package main

import (
	"bufio"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"github.com/dovetailforge/meridian/internal/verify/simulator"
)

func newReplayCommand() *cobra.Command {
	options := simulator.Options{}
	var isTraced bool
	command := &cobra.Command{
		Use:     "replay",
		Short:   "Run one seed in this process",
		Example: "  simulator replay --target ledger --seed 42 --trace",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			output := bufio.NewWriter(command.OutOrStdout())
			defer output.Flush()
			if isTraced {
				options.Trace = output
			}
			result, violation := simulator.Run(options)
			printCounts(output, result.Counts)
			fmt.Fprintf(output, "seed %d: %d events in %v of simulated time, digest %016x\n", options.Seed, result.EventCount, result.SimulatedTime, result.Digest)
			return violation
		},
	}
	addTargetFlag(command, &options.Target)
	addAwaitedViolationFlag(command, &options.AwaitedViolation)
	command.Flags().Uint64Var(&options.Seed, "seed", 0, "seed to run")
	command.Flags().BoolVar(&isTraced, "trace", false, "print the faults, the requests and the nodes' logs")
	return command
}

func addTargetFlag(command *cobra.Command, target *simulator.Target) {
	command.Flags().StringVar((*string)(target), "target", string(simulator.TargetLedger), "code to simulate: ledger, replica or fork")
}

func addAwaitedViolationFlag(command *cobra.Command, text *string) {
	command.Flags().StringVar(text, "awaited-violation", "", "continue after each violation of durability that does not contain this text")
}

func printCounts(output io.Writer, counts map[string]int) {
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(output, "%12d  %s\n", counts[name], name)
	}
}
