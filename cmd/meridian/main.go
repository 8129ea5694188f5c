// Command meridian runs, operates and measures a Meridian ledger.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal cancels the command's context. A second one ends the process.
	context.AfterFunc(ctx, stop)
	if err := newRootCommand().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "meridian:", err)
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "meridian",
		Short:         "A sharded, replicated ledger for a game's items and money",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w (see `%s --help`)", err, command.CommandPath())
	})
	// One line for each subcommand.
	root.AddCommand(newInitCommand())
	root.AddCommand(newNodeCommand())
	root.AddCommand(newDevCommand())
	root.AddCommand(newStatusCommand())
	root.AddCommand(newCredentialCommand())
	root.AddCommand(newSplitCommand())
	root.AddCommand(newImportCommand())
	root.AddCommand(newAuditCommand())
	root.AddCommand(newBackupCommand(), newRestoreCommand(), newSealCommand())
	root.AddCommand(newVerifyCommand())
	root.AddCommand(newBenchCommand())
	root.AddCommand(newExportCommand())
	root.AddCommand(newInspectCommand())
	root.AddCommand(newSupportCommands()...)
	root.AddCommand(newCompensateCommand())
	root.AddCommand(newConsoleCommand())
	root.AddCommand(newBotCommand())
	root.AddCommand(newDemoCommand())

	return root
}

// printJSON writes value to the command's standard output as indented JSON.
func printJSON(command *cobra.Command, value any) error {
	encoder := json.NewEncoder(command.OutOrStdout())
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}
