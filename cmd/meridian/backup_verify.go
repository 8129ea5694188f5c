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
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/base/clusterdir"
	"github.com/dovetailforge/meridian/internal/server/backup"
	"github.com/dovetailforge/meridian/internal/server/node"
)

// minTrialBytesPerSecond is the rate below which the temporary cluster's copy of the backup, or its audit, counts as hung.
const minTrialBytesPerSecond = 1 << 20

// backupVerifyFlags holds the flags of `meridian backup verify`.
type backupVerifyFlags struct {
	replay          replayFlags
	workDirectory   string
	isChecksumsOnly bool
}

func newBackupVerifyCommand() *cobra.Command {
	var flags backupVerifyFlags
	command := &cobra.Command{
		Use:   "verify LOCATION",
		Short: "Prove that a backup restores",
		Long: "Read every file of the backup, or every object of the continuous backup, at LOCATION, and the history that it needs from\n" +
			"the archive. Then restore it to a temporary cluster on this machine's loopback interface, and audit that.\n" +
			"This writes nothing to LOCATION or the archive, and may run beside `meridian backup --follow`.",
		Example: "  meridian backup verify /backups/2027-01-07\n" +
			"  meridian backup verify https://s3.example.com/ledger/backup --archive https://s3.example.com/ledger/archive --work-dir /scratch",
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return flags.verifyBackup(command, arguments[0])
		},
	}
	flags.replay.addFlags(command)
	command.Flags().StringVar(&flags.workDirectory, "work-dir", os.TempDir(), "directory in which the temporary cluster is created and deleted")
	command.Flags().BoolVar(&flags.isChecksumsOnly, "checksums-only", false, "only read LOCATION, which needs no disk space, and does not prove that the backup restores")
	for _, name := range []string{"until", "archive", "download-history", "work-dir"} {
		command.MarkFlagsMutuallyExclusive("checksums-only", name)
	}
	return command
}

func (f *backupVerifyFlags) verifyBackup(command *cobra.Command, location string) (err error) {
	isContinuous := backup.IsContinuous(location)
	if !isContinuous && (command.Flags().Changed("until") || command.Flags().Changed("download-history")) {
		return fmt.Errorf("%s has a single cut: --until and --download-history need a backup of `meridian backup --follow`", location)
	}
	if err := f.replay.openArchive(command.Context()); err != nil {
		return err
	}
	var directory string
	if !f.isChecksumsOnly {
		if directory, err = os.MkdirTemp(f.workDirectory, "meridian-verify-"); err != nil {
			return fmt.Errorf("--work-dir: %w", err)
		}
		defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	}
	var source *backup.Backup
	// damage is that of objects which the restore does not need.
	var damage error
	if isContinuous {
		if damage, err = verifyLocation(command, location); err == nil && !f.isChecksumsOnly {
			var skippedBases error
			source, skippedBases, err = f.replayLocation(command, location, filepath.Join(directory, "backup"))
			// verifyLocation does not read the objects that a base has in the archive.
			damage = cmp.Or(damage, skippedBases)
		}
	} else {
		source, err = verifyDirectory(command, location)
	}
	if err == nil && !f.isChecksumsOnly {
		if err = f.verifyArchive(command, source); err == nil {
			err = auditRestore(command, source, filepath.Join(directory, "cluster"))
		}
	}
	return errors.Join(damage, err)
}

func verifyDirectory(command *cobra.Command, directory string) (*backup.Backup, error) {
	source, err := backup.Open(directory)
	if err == nil {
		err = source.Verify(command.Context())
	}
	if err != nil {
		return nil, err
	}
	fmt.Fprintf(command.OutOrStdout(), "Verified %s.\n", describeBackup(source.Manifest))
	printCut(command, source.Manifest)
	printArchiveDependency(command, source)
	if locations := slices.Sorted(maps.Keys(source.SumDeferredBytes())); len(locations) > 0 {
		return nil, fmt.Errorf("%s is the --output of a restore, whose old history is in %s: verify the continuous backup instead", directory, strings.Join(locations, " and "))
	}
	return source, nil
}

// verifyLocation returns an error if the latest time cannot be restored.
func verifyLocation(command *cobra.Command, location string) (damage, _ error) {
	verifiedBytes, restorableTime, err := backup.VerifyLocation(command.Context(), location, func(found error) { damage = errors.Join(damage, found) })
	if err != nil {
		return damage, err
	}
	fmt.Fprintf(command.OutOrStdout(), "Verified %s.\n", humanize.IBytes(uint64(verifiedBytes)))
	if restorableTime == 0 {
		return damage, errors.New("no intact base and increments lead to the last increment")
	}
	fmt.Fprintf(command.OutOrStdout(), "The backup has every action acknowledged before %s.\n", backup.FormatTime(restorableTime))
	return damage, nil
}

func (f *backupVerifyFlags) replayLocation(command *cobra.Command, location, directory string) (_ *backup.Backup, skippedBases, _ error) {
	point, err := f.replay.findPoint(command, location)
	if err != nil {
		return nil, nil, err
	}
	f.replay.download.IsTrial = true
	source, err := f.replay.replayPoint(command, point, directory)
	if err != nil {
		return nil, nil, err
	}
	fmt.Fprintf(command.OutOrStdout(), "Replayed %s up to %s.\n", describeBackup(source.Manifest), backup.FormatTime(source.Manifest.CompleteTime))
	return source, point.DescribeSkippedBases(), nil
}

func (f *backupVerifyFlags) verifyArchive(command *cobra.Command, source *backup.Backup) error {
	if f.replay.download.Archive == nil {
		needsArchive, err := source.NeedsArchive(command.Context())
		if needsArchive {
			return errors.New("a part of the history is only in the archive of the backup's cluster: give the nodes' --archive")
		}
		return err
	}
	verifiedBytes, err := source.VerifyArchive(command.Context(), f.replay.download.Archive)
	if err != nil {
		return fmt.Errorf("--archive: %w", err)
	}
	fmt.Fprintf(command.OutOrStdout(), "Verified %s of old history in the archive.\n", humanize.IBytes(uint64(verifiedBytes)))
	return nil
}

// auditRestore runs a sandbox from source in directory, and audits it. That gets no archive, to which it would write.
func auditRestore(command *cobra.Command, source *backup.Backup, directory string) (err error) {
	options := node.SandboxOptions{
		Release: getRelease(), Directory: directory, Restore: source.GetSource(false), ShardCount: uint32(len(source.Manifest.Shards)),
		MemoryLimitBytes: int64(node.FindDefaultMemoryLimit()),
	}
	if options.Logger, err = startLogger(command, "error", "text"); err != nil {
		return err
	}
	for _, address := range []*string{&options.ClientAddress, &options.PeerAddress} {
		if *address, err = localcluster.ReserveFreeAddress(); err != nil {
			return err
		}
	}
	ctx, stop := context.WithCancel(command.Context())
	defer stop()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return node.RunSandbox(ctx, options) })
	var report *meridianv1.AuditReport
	group.Go(func() (err error) {
		defer stop()
		timeout := sandboxStartTimeout + time.Duration(backup.SumBackupBytes(source.Manifest)/minTrialBytesPerSecond)*time.Second
		if err = waitForSandbox(ctx, directory, timeout); err == nil {
			// The audit of an inconsistent cut waits for transactions that are never decided.
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			// The environment may name another cluster.
			report, err = runAudit(ctx, &connectionFlags{addresses: []string{options.ClientAddress}, credentialsPath: clusterdir.GetCredentialPath(directory, "operator")})
		}
		return err
	})
	if err := group.Wait(); err != nil {
		return fmt.Errorf("run a cluster from the backup: %w", err)
	} else if !report.Passed {
		return fmt.Errorf("the audit of the restored cluster failed with %d violations: %s", report.ViolationCount, strings.Join(report.Violations, "; "))
	}
	fmt.Fprintf(command.OutOrStdout(), "The backup restores: a cluster started from it, and its %d accounts and %d items passed the audit.\n", report.AccountCount, report.ItemCount)
	return nil
}
