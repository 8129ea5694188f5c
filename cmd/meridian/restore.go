package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/base/clusterdir"
	"github.com/dovetailforge/meridian/internal/server/backup"
	"github.com/dovetailforge/meridian/internal/server/node"
	"github.com/dovetailforge/meridian/internal/storage/history"
)

// replayProgressInterval is the time between two lines on a replay's progress.
const replayProgressInterval = 10 * time.Second

// restoreFlags holds the flags of `meridian restore`.
type restoreFlags struct {
	init               node.InitOptions
	oldCredentialsPath string
	isOldClusterDead   bool
	// The remaining fields apply only to a continuous backup.
	replay          replayFlags
	outputDirectory string
}

func newRestoreCommand() *cobra.Command {
	var flags restoreFlags
	command := &cobra.Command{
		Use:   "restore LOCATION",
		Short: "Create a new cluster from a backup",
		Long: "Create a cluster as `meridian init` does, with a new ID and new credentials, whose shards start from the\n" +
			"backup at LOCATION and revoke all its sessions. Every initial node needs the backup at that same path.\n" +
			"A continuous backup is first replayed into an ordinary one in --output, which the nodes need instead.\n" +
			"So that the economy cannot exist twice, the old cluster must be sealed or dead.",
		Example: "  meridian restore /backups/2027-01-07 --old-credentials old/operator.json --nodes 6\n" +
			"  meridian restore /backups/continuous --until 2027-01-07T18:30:00Z --output /shared/restore --old-cluster-dead",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			prepare := flags.openBackup
			if backup.IsContinuous(arguments[0]) {
				prepare = flags.replayBackup
			}
			source, err := prepare(command, arguments[0])
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Restoring %s.\n", describeBackup(source.Manifest))
			printCut(command, source.Manifest)
			if source.MayHaveUndecidedActions() {
				fmt.Fprintln(command.ErrOrStderr(), "warning: an earlier release took this backup, and did not record whether actions were undecided at the seal. "+
					"The restore aborts those of sessions. If the old cluster still runs, upgrade it and take another backup.")
			}
			options, needsArchive := flags.init, checkArchiveDependency(command, source)
			credentials, withheld := source.ListCredentials(time.Now())
			options.Restore, options.ShardCount, options.OldCredentials = source.GetSource(needsArchive), uint32(len(source.Manifest.Shards)), credentials
			var nodeFlags string
			if needsArchive {
				nodeFlags = " --archive ARCHIVE --archive-redundant"
			}
			if err := createCluster(command, options, nodeFlags); err != nil {
				return err
			}
			if nodeFlags != "" {
				fmt.Fprintln(command.OutOrStdout(), "ARCHIVE is the old nodes' --archive. It holds history that the backup does not.")
			}
			printDeferredHistory(command, source, flags.replay.download.ArchiveLocation)
			for _, credential := range withheld {
				fmt.Fprintf(command.ErrOrStderr(), "warning: credential %q (ID %d) is restored as revoked: the old cluster's last rotation had not reissued it, and may have "+
					"locked it out. If its holder needs access, run `meridian credential create`.\n", credential.Name, credential.Id)
			}
			directory := clusterdir.GetRestoredCredentialDirectory(options.ClusterDirectory)
			if files, _ := os.ReadDir(directory); len(files) > 0 {
				fmt.Fprintf(command.OutOrStdout(), "Give the holders of the old cluster's %d other credentials their new files from %s.\n", len(files), directory)
			}
			return nil
		},
	}
	addInitFlags(command, &flags.init)
	set := command.Flags()
	set.StringVar(&flags.oldCredentialsPath, "old-credentials", "", "operator credentials of the old cluster, to check that it is sealed")
	set.BoolVar(&flags.isOldClusterDead, "old-cluster-dead", false, "confirm that no node of the old cluster will ever run again")
	flags.replay.addFlags(command)
	set.StringVar(&flags.outputDirectory, "output", "", "new directory into which a continuous backup is replayed (default backup in the cluster directory)")
	command.MarkFlagsMutuallyExclusive("old-credentials", "old-cluster-dead")
	return command
}

// openBackup returns the verified backup in directory.
func (f *restoreFlags) openBackup(command *cobra.Command, directory string) (*backup.Backup, error) {
	source, err := backup.Open(directory)
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc([]string{"until", "download-history"}, command.Flags().Changed) || f.outputDirectory != "" || f.replay.download.ArchiveLocation != "" {
		return nil, fmt.Errorf("%s has a single cut: --until, --output, --download-history and --archive need a backup of `meridian backup --follow`", directory)
	}
	if err := f.preventFork(command.Context(), backup.GetIdentity(source.Manifest), source.IsSealed()); err != nil {
		return nil, err
	}
	return source, source.Verify(command.Context())
}

// replayBackup returns the backup that it makes from the continuous one at location.
func (f *restoreFlags) replayBackup(command *cobra.Command, location string) (*backup.Backup, error) {
	ctx := command.Context()
	point, err := f.replay.findPoint(command, location)
	if err == nil {
		err = f.preventFork(ctx, point.ClusterIdentity, point.IsSealed)
	}
	if err != nil {
		return nil, err
	}
	// The replay may take long, so a directory that cannot be used is reported before it.
	f.init.DataDirectory = cmp.Or(f.init.DataDirectory, getDefaultDataDirectory(f.init.ClusterDirectory))
	if err := f.replay.openArchive(ctx); err != nil {
		return nil, err
	}
	if err := node.PrepareInitDirectories(f.init); err != nil {
		return nil, err
	}
	source, err := f.replay.replayPoint(command, point, cmp.Or(f.outputDirectory, filepath.Join(f.init.ClusterDirectory, "backup")))
	if err == nil {
		fmt.Fprintf(command.OutOrStdout(), "Replayed the backup into %s, which every initial node needs at that path.\n", source.Directory)
	}
	return source, err
}

// replayFlags holds the flags that `meridian restore` and `meridian backup verify` share.
type replayFlags struct {
	untilTime int64
	download  backup.DownloadOptions
}

func (f *replayFlags) addFlags(command *cobra.Command) {
	set := command.Flags()
	f.download.HistoryBytes = backup.DefaultDownloadedHistoryBytes
	set.Var(timeFlag{&f.untilTime}, "until", "restore a continuous backup to this time instead of the latest, "+timeFlagUsage)
	set.StringVar(&f.download.ArchiveLocation, "archive", "", "the nodes' --archive, if the backup is of nodes with --archive-redundant")
	set.Var(sizeFlag{&f.download.HistoryBytes, 0, 1 << 60}, "download-history",
		"how much of each shard's newest history to download from a continuous backup, or 0 for all; the nodes fetch the rest while they serve")
}

func (f *replayFlags) findPoint(command *cobra.Command, location string) (*backup.RestorePoint, error) {
	if !command.Flags().Changed("until") {
		f.untilTime = backup.LatestTime
	}
	return backup.FindRestorePoint(command.Context(), location, f.untilTime)
}

func (f *replayFlags) openArchive(ctx context.Context) (err error) {
	if f.download.ArchiveLocation == "" {
		return nil
	}
	if f.download.Archive, err = backup.OpenRestoreStore(ctx, f.download.ArchiveLocation); err == nil {
		f.download.ArchiveLocation, err = backup.ResolveLocation(f.download.ArchiveLocation)
	}
	if err != nil {
		return fmt.Errorf("--archive: %w", err)
	}
	return nil
}

// replayPoint writes the backup at point to directory. It follows openArchive.
func (f *replayFlags) replayPoint(command *cobra.Command, point *backup.RestorePoint, directory string) (*backup.Backup, error) {
	reportTime := time.Now()
	source, err := point.Replay(command.Context(), backup.ReplayOptions{
		Directory: directory, ResidentBytes: int64(node.FindDefaultMemoryLimit() / 2), DownloadOptions: f.download,
		OnProgress: func(reachedTime int64) {
			if time.Since(reportTime) >= replayProgressInterval {
				fmt.Fprintf(command.ErrOrStderr(), "Replaying %s.\n", backup.FormatTime(reachedTime))
				reportTime = time.Now()
			}
		},
	})
	for _, warning := range point.Warnings {
		fmt.Fprintln(command.ErrOrStderr(), "warning:", warning)
	}
	if errors.Is(err, history.ErrArchiveUnavailable) && f.download.Archive == nil {
		return nil, fmt.Errorf("the replay needs archived history: give the nodes' --archive: %w", err)
	} else if err != nil {
		return nil, fmt.Errorf("replay the backup: %w", err)
	}
	return source, nil
}

func printDeferredHistory(command *cobra.Command, source *backup.Backup, archiveLocation string) {
	bytesByLocation := source.SumDeferredBytes()
	for _, location := range slices.Sorted(maps.Keys(bytesByLocation)) {
		advice := "Keep it until `meridian status` no longer says so."
		if location == archiveLocation {
			advice = "Keep it afterwards too: it is the restored cluster's redundant archive."
		}
		fmt.Fprintf(command.OutOrStdout(), "Every initial node must be able to read %s, from which they fetch %s of old history while they serve.\n%s\n",
			location, humanize.IBytes(uint64(bytesByLocation[location])), advice)
	}
}

// preventFork returns an error unless the old cluster commits no more actions.
func (f *restoreFlags) preventFork(ctx context.Context, old backup.ClusterIdentity, isBackupSealed bool) error {
	if f.isOldClusterDead || isBackupSealed {
		return nil
	}
	return verifyOldClusterSealed(ctx, f.oldCredentialsPath, old)
}

func verifyOldClusterSealed(ctx context.Context, credentialsPath string, old backup.ClusterIdentity) error {
	if credentialsPath == "" {
		return errors.New("the old cluster may still commit actions: run `meridian seal` on it and give --old-credentials, or give --old-cluster-dead")
	}
	credentials, err := client.LoadCredentials(credentialsPath)
	if err != nil {
		return err
	}
	cluster := backup.NewCluster(credentials)
	defer cluster.Close()
	if err := cluster.VerifySealed(ctx, old); err != nil {
		return fmt.Errorf("the old cluster is not known to be sealed: %w", err)
	}
	return nil
}
