package main

import (
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/dovetailforge/meridian/internal/verify/checker"
)

func newVerifyCommand() *cobra.Command {
	var options checker.Options
	var isJSON bool
	command := &cobra.Command{
		Use:   "verify [RECORD_FILE_OR_DIRECTORY...]",
		Short: "Check client records against the ledger's history and promises",
		Long: "Replays the whole history on an independent model, and checks every recorded result, rejection and\n" +
			"read against it. Without records, it checks the history alone. It changes nothing, and exits with\n" +
			"status 1 if a promise is broken.",
		Example: "  meridian verify --complete records/\n  meridian verify --clock-error 20ms machine1.record machine2.record",
	}
	connection := addConnectionFlags(command)
	command.Flags().DurationVar(&options.ClockError, "clock-error", 0, "largest difference between the clocks of the recording machines")
	command.Flags().DurationVar(&options.NodeClockError, "node-clock-error", 0, "largest difference between those clocks and the clocks of a majority of the nodes")
	command.Flags().BoolVar(&options.NeverUpgraded, "never-upgraded", false, "no earlier release ever ran this cluster, so their rules excuse no transaction")
	command.Flags().BoolVar(&options.CompleteRecords, "complete", false, "the records hold every action but imports, so any other transaction is a violation")
	command.Flags().BoolVar(&isJSON, "json", false, "print the report as JSON")
	command.RunE = func(command *cobra.Command, paths []string) (err error) {
		if options.RecordPaths, err = listRecordFiles(paths); err != nil {
			return err
		}
		if options.Client, err = connection.dialLedger(command.Context()); err != nil {
			return err
		}
		defer options.Client.Close()
		options.OnPhase = func(description string) { fmt.Fprintln(command.ErrOrStderr(), description) }
		report, err := checker.Verify(command.Context(), options)
		if err != nil {
			return err
		}
		if !isJSON {
			printVerification(command.OutOrStdout(), report)
		} else if err := printJSON(command, report); err != nil {
			return err
		}
		if report.ViolationCount > 0 {
			return fmt.Errorf("verification failed with %d violations", report.ViolationCount)
		}
		return nil
	}
	return command
}

// listRecordFiles replaces each directory among paths by its *.record files.
func listRecordFiles(paths []string) (files []string, err error) {
	for _, path := range paths {
		info, err := os.Stat(path)
		if err != nil {
			return nil, err
		}
		if !info.IsDir() {
			files = append(files, path)
			continue
		}
		entries, err := os.ReadDir(path)
		if err != nil {
			return nil, err
		}
		previousCount := len(files)
		for _, entry := range entries {
			if filepath.Ext(entry.Name()) == ".record" {
				files = append(files, filepath.Join(path, entry.Name()))
			}
		}
		if len(files) == previousCount {
			return nil, fmt.Errorf("directory %s has no *.record files", path)
		}
	}
	return files, nil
}

func printVerification(output io.Writer, report *checker.Report) {
	for _, violation := range report.Violations {
		fmt.Fprintf(output, "%v\n\n", violation)
	}
	fmt.Fprintf(output, "transactions      %d (%d compared with their request, %d in no record)\n",
		report.TransactionCount, report.ExecutedCount, report.UnrecordedCount)
	if report.BeforeUpgradeCount > 0 {
		fmt.Fprintf(output, "before upgrade    %d (the first release's rules also pass; see --never-upgraded)\n", report.BeforeUpgradeCount)
	}
	fmt.Fprintf(output, "reads             %d\nrejections        %d\nnotifications     %d\n", report.ReadCount, report.RejectionCount, report.NotificationCount)
	fmt.Fprintf(output, "unknown outcomes  %d (%d committed)\n", report.UnknownCount, report.UnknownCommittedCount)
	fmt.Fprintf(output, "violations        %d\n", report.ViolationCount)
}
