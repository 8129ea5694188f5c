// Command simulator runs Meridian's deterministic simulations, and checks that they catch planted bugs.
package main

import (
	"context"
	"os"
	"os/signal"

	"github.com/spf13/cobra"

	"github.com/dovetailforge/meridian/internal/admin/decimalflag"
)

func main() {
	root := &cobra.Command{Use: "simulator", Short: "Run deterministic simulations of a Meridian cluster", SilenceUsage: true}
	root.AddCommand(newRunCommand(), newReplayCommand(), newMutateCommand(), newWorkerCommand())
	decimalflag.WrapFlags(root)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}
