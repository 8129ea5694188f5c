package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/server/backup"
	"github.com/dovetailforge/meridian/internal/storage/archive"
)

func newBackupCommand() *cobra.Command {
	options := backup.Options{BytesPerSecond: backup.DefaultBytesPerSecond}
	var asJSON, isContinuous bool
	follow := backup.FollowOptions{ScrubBytesPerSecond: backup.DefaultScrubBytesPerSecond}
	command := &cobra.Command{
		Use:   "backup LOCATION",
		Short: "Copy one consistent cut of the running cluster to a new directory, or back it up continuously",
		Long: "Copy the rows and the history of all shards, at one consistent cut, to the new directory LOCATION while the cluster\n" +
			"runs. This machine must reach every node. Cross-shard transactions pause for one round trip from here, at most 200 ms.\n\n" +
			"With --follow, also store the new log entries every second, and a base with the changed files every --base-interval,\n" +
			"until interrupted. LOCATION is then a directory or an S3 URL https://HOST/BUCKET[/PREFIX], and the command\n" +
			"continues the backup that it finds there.",
		Example: "  meridian backup /backups/2027-01-07\n  meridian backup --follow --retain 168h https://s3.example.com/ledger/backup",
		Args:    cobra.ExactArgs(1),
	}
	connection, flags := addConnectionFlags(command), command.Flags()
	flags.Var(sizeFlag{&options.BytesPerSecond, 0, 1 << 60}, "rate-limit", "most bytes of a backup or a base to transfer each second, or 0 for no limit")
	flags.BoolVar(&asJSON, "json", false, "print the backup's manifest")
	flags.BoolVar(&isContinuous, "follow", false, "keep a continuous backup, which can be restored to any time")
	flags.DurationVar(&follow.BaseInterval, "base-interval", backup.DefaultBaseInterval, "with --follow: time between two bases, which bounds the log that a restore replays")
	flags.DurationVar(&follow.Retention, "retain", 0, "with --follow: delete what only a restore to before this long ago needs (default keep all)")
	flags.Var(sizeFlag{&follow.ScrubBytesPerSecond, 1 << 20, 1 << 60}, "scrub-rate", "with --follow: most bytes of the stored objects to read again each second, to find damage")
	command.MarkFlagsMutuallyExclusive("follow", "json")
	command.AddCommand(newBackupVerifyCommand())
	command.RunE = func(command *cobra.Command, arguments []string) error {
		switch {
		case !isContinuous && (flags.Changed("base-interval") || flags.Changed("retain") || flags.Changed("scrub-rate") || archive.IsBucketURL(arguments[0])):
			return errors.New("--base-interval, --retain, --scrub-rate and an S3 URL need --follow")
		case follow.BaseInterval < time.Second:
			return fmt.Errorf("--base-interval %v: expected 1s or more", follow.BaseInterval)
		case follow.Retention < 0:
			return fmt.Errorf("--retain %v: expected 0 or more", follow.Retention)
		}
		credentials, err := connection.loadCredentials()
		if err != nil {
			return err
		}
		if isContinuous {
			if !flags.Changed("base-interval") {
				follow.BaseInterval = 0
			}
			follow.Location, follow.BaseBytesPerSecond = arguments[0], options.BytesPerSecond
			if follow.Logger, err = startLogger(command, "info", "text"); err != nil {
				return err
			}
			return backup.Follow(command.Context(), credentials, follow)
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
		printArchiveDependency(command, &backup.Backup{Directory: options.Directory, Manifest: manifest})
		return nil
	}
	return command
}

// recordBackup tells the cluster that a backup has every action up to completeTime, on this machine's clock.
func recordBackup(ctx context.Context, connection *connectionFlags, completeTime time.Time) error {
	return connection.callGRPC(ctx, func(node *grpc.ClientConn) error {
		_, err := meridianv1.NewAdminClient(node).RecordBackup(ctx, &meridianv1.RecordBackupRequest{AgeMs: uint64(max(0, time.Since(completeTime).Milliseconds()))})
		return err
	})
}

func describeBackup(manifest *meridianv1.BackupManifest) string {
	return fmt.Sprintf("%d shards (%s) of cluster %s", len(manifest.Shards), humanize.IBytes(uint64(backup.SumBackupBytes(manifest))), manifest.ClusterId)
}

// checkArchiveDependency is NeedsArchive, with its error as a warning.
func checkArchiveDependency(command *cobra.Command, checked *backup.Backup) (needsArchive bool) {
	needsArchive, err := checked.NeedsArchive(command.Context())
	if err != nil {
		fmt.Fprintln(command.ErrOrStderr(), "warning:", err)
	}
	return needsArchive
}

func printArchiveDependency(command *cobra.Command, described *backup.Backup) {
	if checkArchiveDependency(command, described) {
		fmt.Fprintln(command.OutOrStdout(), "A part of its old history is only in the nodes' redundant archive, which a restore needs too.")
	}
}

func printCut(command *cobra.Command, manifest *meridianv1.BackupManifest) {
	fmt.Fprintf(command.OutOrStdout(), "The backup has every action acknowledged before %s, and none sent after %s.\n",
		backup.FormatTime(manifest.CompleteTime), backup.FormatTime(manifest.EndTime))
	if len(manifest.UnavailableShards) == 0 {
		return
	}
	fmt.Fprintf(command.OutOrStdout(), "Shards %v were unavailable when the backup ended. Each shard ends before its first entry that depends on a missing one:\n",
		manifest.UnavailableShards)
	for _, shard := range manifest.Shards {
		fmt.Fprintf(command.OutOrStdout(), "  shard %d lacks the actions after %s\n", shard.Cut.Shard, backup.FormatTime(shard.Cut.Time))
	}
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
			return fmt.Errorf("the seal is not complete (`meridian status` shows whether it has reached any shard): %w", err)
		}
		fmt.Fprintf(command.OutOrStdout(), "Cluster %s is sealed.\n", clusterID)
		return nil
	}
	return command
}
