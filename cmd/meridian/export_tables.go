package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/tables"
)

const maxStateAttemptCount = 5

// exportState starts again, at a new cut, when a shard has lost its checkpoint or the node has failed.
func exportState(command *cobra.Command, flags *connectionFlags, path string, format tables.Format) error {
	attemptCount := 0
	return callUntilAvailable(command, flags, "export the state, which starts again", func(connection *grpc.ClientConn) error {
		err := exportStateOnce(command, connection, path, format)
		if attemptCount++; err != nil && attemptCount == maxStateAttemptCount {
			return status.Error(codes.Aborted, status.Convert(err).Message())
		}
		return err
	})
}

func exportStateOnce(command *cobra.Command, connection *grpc.ClientConn, path string, format tables.Format) error {
	directory, err := tables.CreateDirectory(path, format)
	if err != nil {
		return err
	}
	defer directory.Discard()
	stream, err := meridianv1.NewAuditorClient(connection).ScanState(command.Context(), &meridianv1.ScanStateRequest{})
	if err != nil {
		return err
	}
	timestamp, rowCount, err := tables.WriteState(directory, stream.Recv)
	if err == nil {
		err = directory.Commit()
	}
	if err == nil {
		// The cut of a cluster that has never had a transaction is 0.
		fmt.Fprintf(command.ErrOrStderr(), "exported %d rows at timestamp %d; the history continues with --since %d\n", rowCount, timestamp, max(timestamp+1, minTimestamp))
	}
	return err
}

func exportHistoryTables(command *cobra.Command, ledger *client.Client, request *meridianv1.FeedRequest, path string) error {
	directory, err := tables.CreateDirectory(path, tables.FormatParquet)
	if err != nil {
		return err
	}
	defer directory.Discard()
	history, recordCount := tables.AddHistory(directory), 0
	err = ledger.Feed(command.Context(), request, func(batch *meridianv1.FeedBatch) error {
		recordCount += len(batch.Records)
		return history.WriteRecords(batch.Records)
	})
	if err == nil {
		err = directory.Commit()
	}
	if err == nil {
		fmt.Fprintf(command.ErrOrStderr(), "exported %d transactions\n", recordCount)
	}
	return err
}

// validateTableFlags checks the flags of an export into a directory.
func validateTableFlags(command *cobra.Command, isState, hasEnd bool, outputPath string) error {
	refused := []string{"resume"}
	if isState {
		refused = append(refused, "follow", "since", "until", "skip-imports", "credential-id")
	} else if !hasEnd {
		refused = append(refused, "follow")
	}
	for _, name := range refused {
		if command.Flags().Changed(name) {
			return fmt.Errorf("--%s does not apply to this export: the state is that of the present, and a Parquet file needs an end", name)
		}
	}
	if outputPath == "" {
		return errors.New("--state and --format parquet need --output, the directory to create")
	}
	return nil
}
