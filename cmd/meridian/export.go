package main

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/export"
	"github.com/dovetailforge/meridian/internal/admin/tables"
	"github.com/dovetailforge/meridian/internal/server/gateway"
)

func newExportCommand() *cobra.Command {
	var outputPath, formatName string
	var resume, follow, isState bool
	request := &meridianv1.FeedRequest{}
	command := &cobra.Command{
		Use:   "export",
		Short: "Write the history in commit order, or the state, as JSON Lines or Parquet",
		Example: "  meridian export | jq 'select(.kind == \"kill\")'\n" +
			"  meridian export --since \"2027-01-31 18:00\" --until \"2027-01-31 18:30\"\n" +
			"  meridian export --output history.jsonl --resume --follow\n" +
			"  meridian export --state --format parquet --output state",
		Args: cobra.NoArgs,
	}
	connection := addConnectionFlags(command)
	command.Flags().StringVar(&outputPath, "output", "", "file to create, instead of writing to standard output; with --state or Parquet, a directory")
	command.Flags().BoolVar(&isState, "state", false, "write every wallet, item, order and claim at one cut, instead of the history")
	command.Flags().StringVar(&formatName, "format", string(tables.FormatJSONLines), "jsonl or parquet")
	command.Flags().BoolVar(&resume, "resume", false, "if the output file exists, continue after its last complete line")
	command.Flags().BoolVar(&follow, "follow", false, "go on with new transactions until interrupted")
	command.Flags().BoolVar(&request.SkipImports, "skip-imports", false, "omit the transactions of imports")
	command.Flags().Uint64Var(&request.CredentialId, "credential-id", 0, "write only the transactions that this credential sent; meridian credential list shows the IDs")
	command.Flags().Var(timeFlag{&request.StartTimestamp}, "since", "omit the transactions before this time, "+timeFlagUsage)
	command.Flags().Var(timeFlag{&request.EndTimestamp}, "until", "omit the transactions from this time on; with --follow, end when it has passed")
	command.RunE = func(command *cobra.Command, _ []string) error {
		format := tables.Format(strings.ToLower(formatName))
		if format != tables.FormatJSONLines && format != tables.FormatParquet {
			return fmt.Errorf("--format %q: expected jsonl or parquet", formatName)
		}
		if isState || format == tables.FormatParquet {
			if err := validateTableFlags(command, isState, request.EndTimestamp != 0, outputPath); err != nil {
				return err
			}
		}
		if isState {
			return exportState(command, connection, outputPath, format)
		}
		if resume && outputPath == "" {
			return errors.New("--resume needs --output")
		}
		if request.EndTimestamp != 0 && request.EndTimestamp <= request.StartTimestamp {
			return fmt.Errorf("--until is %v, expected a time after --since %v", timeFlag{&request.EndTimestamp}, timeFlag{&request.StartTimestamp})
		}
		if request.CredentialId != 0 {
			if err := requireVersion6(command, connection, gateway.CredentialFilterField); err != nil {
				return err
			}
		}
		credentials, err := connection.loadCredentials()
		if err != nil {
			return err
		}
		ledger, err := client.Dial(command.Context(), client.Options{Credentials: credentials, OnFeedRetry: func(err error) {
			fmt.Fprintf(command.ErrOrStderr(), "the feed is interrupted, and is tried again: %v\n", err)
		}})
		if err != nil {
			return err
		}
		defer ledger.Close()
		request.StopAtPresent = !follow
		if format == tables.FormatParquet {
			return exportHistoryTables(command, ledger, request, outputPath)
		}
		return exportHistoryLines(command, ledger, request, outputPath, resume)
	}
	return command
}

func exportHistoryLines(command *cobra.Command, ledger *client.Client, request *meridianv1.FeedRequest, outputPath string, resume bool) (err error) {
	// An interrupt is the normal end of --follow.
	ignoreInterrupt := func(err error) error {
		if !request.StopAtPresent && command.Context().Err() != nil {
			return nil
		}
		return err
	}
	output := command.OutOrStdout()
	if outputPath != "" {
		var resumeSource *export.Source
		if resume {
			resumeSource = &export.Source{Feed: ledger.Feed, Request: request}
		}
		var file *export.File
		if file, err = export.OpenFile(command.Context(), outputPath, resumeSource); err != nil {
			return ignoreInterrupt(err)
		}
		defer func() { err = errors.Join(err, file.Close()) }()
		output, request.After = file, file.LastPosition
	}
	var recordCount int
	err = ledger.Feed(command.Context(), request, func(batch *meridianv1.FeedBatch) error {
		recordCount += len(batch.Records)
		return export.WriteRecords(output, batch.Records)
	})
	if ignoreInterrupt(err) != nil {
		return err
	}
	fmt.Fprintf(command.ErrOrStderr(), "exported %d transactions\n", recordCount)
	return nil
}
