package main

import (
	"fmt"
	"math/rand/v2"

	"github.com/spf13/cobra"

	"github.com/dovetailforge/meridian/internal/bench/runner"
	"github.com/dovetailforge/meridian/internal/bench/workload"
)

func newDemoCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "demo",
		Short: "Play a small game on three nodes through a crash and a stale lease, then audit it",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			demo, err := workload.Load("demo")
			if err != nil {
				return err
			}
			output := command.OutOrStdout()
			report, err := runner.Run(command.Context(), runner.Options{
				Workload: demo, Seed: uint64(rand.Uint32()), Log: output,
				OnClusterStart: func(directory string) { printConsoleLink(command.Context(), output, directory) },
			})
			if err != nil {
				return err
			}
			fmt.Fprintln(output)
			if err := report.PrintSummary(output); err != nil {
				return err
			}
			return report.Err()
		},
	}
}
