package main

import (
	"os"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/dovetailforge/meridian/internal/base/memory/hugepage"
	"github.com/dovetailforge/meridian/internal/bench/bot"
)

const (
	// botGCPercent trades a bot process's memory for fewer collections, whose pauses count as latency.
	botGCPercent     = 400
	botHugePageBytes = 2 << 30
)

func newBotCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "bot",
		Short: "Run one process of a benchmark's load (started by bench)",
		Long: "Runs game instances and service clients on the Go SDK. `meridian bench` starts one bot process for\n" +
			"each CPU of the load, and sends it a JSON specification on standard input.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			debug.SetGCPercent(botGCPercent)
			heap := hugepage.Enable(botHugePageBytes)
			// A second thread would mostly wait for the process's one mutex, and costs wakeups.
			if os.Getenv("GOMAXPROCS") == "" {
				runtime.GOMAXPROCS(1)
			}
			return bot.Run(command.Context(), command.InOrStdin(), command.OutOrStdout(), heap.PopulateGoal)
		},
	}
}
