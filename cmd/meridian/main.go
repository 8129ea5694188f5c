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

	"github.com/dovetailforge/meridian/internal/admin/decimalflag"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal cancels the command's context. A second one ends the process.
	context.AfterFunc(ctx, stop)
	root := newRootCommand()
	err := root.ExecuteContext(ctx)
	if err != nil {
		fmt.Fprintln(root.ErrOrStderr(), "meridian:", err)
	}
	if flushLog(root); err != nil {
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "meridian",
		Short:         "A sharded, replicated ledger for a game's items and money",
		Version:       formatVersion(),
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.SetFlagErrorFunc(func(command *cobra.Command, err error) error {
		return fmt.Errorf("%w (see `%s --help`)", err, command.CommandPath())
	})
	for _, group := range []struct {
		title    string
		commands []*cobra.Command
	}{
		{"On this machine:", []*cobra.Command{newDemoCommand(), newDevCommand(), newSandboxCommand()}},
		{"Operations:", []*cobra.Command{
			newInitCommand(), newNodeCommand(), newStatusCommand(), newConsoleCommand(), newCredentialCommand(), newPlacementCommand(), newSplitCommand(),
			newMergeCommand(),
			newFinalizeUpgradeCommand(), newAuthorityCommand(),
		}},
		{"Data:", []*cobra.Command{
			newCatalogCommand(), newImportCommand(), newExportCommand(), newAuditCommand(), newBackupCommand(), newSealCommand(), newRestoreCommand(),
		}},
		{"Support:", append(newSupportCommands(),
			newRevokeLeaseCommand(), newInspectCommand(), newNotificationsCommand(), newCompensateCommand(), newConfiscateCommand(), newRegisterTicketsCommand(),
			newCorrectionCommand())},
		{"Benchmarks:", []*cobra.Command{newBenchCommand(), newBotCommand(), newVerifyCommand()}},
	} {
		root.AddGroup(&cobra.Group{ID: group.title, Title: group.title})
		for _, command := range group.commands {
			command.GroupID = group.title
			root.AddCommand(command)
		}
	}
	decimalflag.WrapFlags(root)
	return root
}

// printHelp runs a command that only groups others. Cobra checks the arguments only of a command that runs.
func printHelp(command *cobra.Command, _ []string) error { return command.Help() }

// printJSON writes value to the command's standard output as indented JSON.
func printJSON(command *cobra.Command, value any) error {
	encoder := json.NewEncoder(command.OutOrStdout())
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}
