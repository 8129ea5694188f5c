package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	pb "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/server/backup"
)

func newBackupCommand() *cobra.Command {
	options := backup.Options{BytesPerSecond: backup.DefaultBytesPerSecond}
	var asJSON bool
	command := &cobra.Command{
		Use:   "backup DIRECTORY",
		Short: "Copy one consistent cut of the running cluster to a new directory",
		Long: "Copy the rows and the history of all shards, at one consistent cut, while the cluster runs. This machine\n" +
			"must reach every node. Cross-shard transactions pause for one round trip from here, at most 200 ms.",
		Example: "  meridian backup /backups/2027-01-07",
		Args:    cobra.ExactArgs(1),
	}
	connection := addConnectionFlags(command)
	command.Flags().Var(sizeFlag{&options.BytesPerSecond, 0, 1 << 60}, "rate-limit", "most bytes to transfer each second, or 0 for no limit")
	command.Flags().BoolVar(&asJSON, "json", false, "print the backup's manifest")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		credentials, err := connection.loadCredentials()
		if err != nil {
			return err
		}
		cluster := backup.NewCluster(credentials)
		defer cluster.Close()
		options.Directory = arguments[0]
		manifest, err := cluster.BackUp(command.Context(), options)
		if err != nil {
			return err
		}
		if err := recordBackup(command.Context(), connection, time.Unix(0, manifest.CompleteTime)); err != nil {
			fmt.Fprintln(command.ErrOrStderr(), "warning: the backup is whole, but the cluster's metrics do not show it:", err)
		}
		if asJSON {
			return printMessageJSON(command, manifest)
		}
		fmt.Fprintf(command.OutOrStdout(), "Wrote %s to %s.\n", describeBackup(manifest), options.Directory)
		printCut(command, manifest)
		return nil
	}
	return command
}

// recordBackup tells the cluster that a backup has every action up to completeTime, on this machine's clock.
func recordBackup(ctx context.Context, connection *connectionFlags, completeTime time.Time) error {
	return connection.callGRPC(ctx, func(node *grpc.ClientConn) error {
		_, err := pb.NewAdminClient(node).RecordBackup(ctx, &pb.RecordBackupRequest{AgeMs: uint64(max(0, time.Since(completeTime).Milliseconds()))})
		return err
	})
}

func describeBackup(manifest *pb.BackupManifest) string {
	var sizeBytes int64
	for _, shard := range manifest.Shards {
		for _, file := range shard.Files {
			sizeBytes += file.SizeBytes
		}
	}
	return fmt.Sprintf("%d shards (%s) of cluster %s", len(manifest.Shards), humanize.IBytes(uint64(sizeBytes)), manifest.ClusterId)
}

func printCut(command *cobra.Command, manifest *pb.BackupManifest) {
	formatTime := func(timestamp int64) string {
		return time.Unix(0, timestamp).UTC().Format("2006-01-02T15:04:05.000000Z")
	}
	fmt.Fprintf(command.OutOrStdout(), "The backup has every action acknowledged before %s, and none sent after %s.\n",
		formatTime(manifest.CompleteTime), formatTime(manifest.EndTime))
}

func newSealCommand() *cobra.Command {
	var clusterID string
	command := &cobra.Command{
		Use:   "seal --cluster-id ID",
		Short: "Stop a cluster from committing actions, for ever",
		Long: "Make every shard refuse actions and sessions, so that a restored copy can take the cluster's place.\n" +
			"Reads, the history, the audit and backups go on working. Sealing cannot be undone.",
		Args: cobra.NoArgs,
	}
	connection := addConnectionFlags(command)
	command.Flags().StringVar(&clusterID, "cluster-id", "", "ID of the cluster, as confirmation")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if clusterID == "" {
			return errors.New("sealing cannot be undone; confirm with --cluster-id, which `meridian status` prints")
		}
		credentials, err := connection.loadCredentials()
		if err != nil {
			return err
		}
		cluster := backup.NewCluster(credentials)
		defer cluster.Close()
		if err := cluster.Seal(command.Context(), clusterID); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Cluster %s is sealed.\n", clusterID)
		return nil
	}
	return command
}
