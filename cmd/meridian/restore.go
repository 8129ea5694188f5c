package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/server/backup"
	"github.com/dovetailforge/meridian/internal/server/node"
)

func newRestoreCommand() *cobra.Command {
	var options node.InitOptions
	var oldCredentialsPath string
	var isOldClusterDead bool
	command := &cobra.Command{
		Use:   "restore DIRECTORY",
		Short: "Create a new cluster from a backup",
		Long: "Create a cluster as `meridian init` does, with a new ID and new credentials, whose shards start from the\n" +
			"backup in DIRECTORY and revoke all its sessions. Every initial node needs the backup at that same path.\n" +
			"So that the economy cannot exist twice, the old cluster must be sealed or dead.",
		Example: "  meridian restore /backups/2027-01-07 --old-credentials old/operator.json --nodes 6",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			source, err := backup.Open(arguments[0])
			if err == nil && !isOldClusterDead && !source.IsSealed() {
				err = verifyOldClusterSealed(command.Context(), oldCredentialsPath, source.Manifest.ClusterId)
			}
			if err == nil {
				err = source.Verify(command.Context())
			}
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Restoring %s.\n", describeBackup(source.Manifest))
			printCut(command, source.Manifest)
			options.Restore, options.ShardCount = source.GetSource(), uint32(len(source.Manifest.Shards))
			return createCluster(command, options)
		},
	}
	addInitFlags(command, &options)
	command.Flags().StringVar(&oldCredentialsPath, "old-credentials", "", "operator credentials of the old cluster, to check that it is sealed")
	command.Flags().BoolVar(&isOldClusterDead, "old-cluster-dead", false, "confirm that no node of the old cluster will ever run again")
	command.MarkFlagsMutuallyExclusive("old-credentials", "old-cluster-dead")
	return command
}

func verifyOldClusterSealed(ctx context.Context, credentialsPath, clusterID string) error {
	if credentialsPath == "" {
		return errors.New("the old cluster may still commit actions: run `meridian seal` on it and give --old-credentials, or give --old-cluster-dead")
	}
	credentials, err := client.LoadCredentials(credentialsPath)
	if err != nil {
		return err
	}
	cluster := backup.NewCluster(credentials)
	defer cluster.Close()
	if err := cluster.VerifySealed(ctx, clusterID); err != nil {
		return fmt.Errorf("the old cluster is not known to be sealed: %w", err)
	}
	return nil
}
