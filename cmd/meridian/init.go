package main

import (
	"cmp"
	"fmt"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/dovetailforge/meridian/internal/base/clusterdir"
	"github.com/dovetailforge/meridian/internal/server/node"
)

const defaultJoinTokenLifetime = 24 * time.Hour

func getDefaultDataDirectory(clusterDirectory string) string {
	return filepath.Join(clusterDirectory, "node1")
}

func newInitCommand() *cobra.Command {
	var options node.InitOptions
	command := &cobra.Command{
		Use:   "init",
		Short: "Create a cluster: its credentials and its first node's data directory",
		Long: "Create a cluster. Run this once, on the machine of the first node. Then start that node, and let the\n" +
			"others join it. The shards are spread over all nodes as soon as --nodes of them are running.",
		Example: "  meridian init --nodes 6 --address ledger1:7400,ledger2:7400",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return createCluster(command, options, "")
		},
	}
	addInitFlags(command, &options)
	command.Flags().Uint32Var(&options.ShardCount, "shards", 0, "number of shards to start with; they split by themselves with the load and the data (default --nodes)")
	return command
}

// addInitFlags adds the flags that init and restore share.
func addInitFlags(command *cobra.Command, options *node.InitOptions) {
	flags := command.Flags()
	flags.StringVar(&options.ClusterDirectory, "cluster-dir", getDefaultClusterDirectory(), clusterDirectoryUsage)
	flags.StringVar(&options.DataDirectory, "data-dir", "", "data directory of the first node (default node1 in the cluster directory)")
	flags.StringSliceVar(&options.Addresses, "address", []string{clusterdir.DefaultClientAddress}, "client addresses to write into the credentials files")
	flags.Uint32Var(&options.NodeCount, "nodes", 0, "number of nodes over which to spread the shards (default --replicas)")
	flags.Uint32Var(&options.ReplicaCount, "replicas", 3, "replicas of each shard: 3 or 5")
	flags.DurationVar(&options.JoinTokenLifetime, "join-token-lifetime", defaultJoinTokenLifetime, "how long the join token is valid, or 0 for ever")
}

// createCluster prints the commands that start the nodes, each with nodeFlags appended.
func createCluster(command *cobra.Command, options node.InitOptions, nodeFlags string) error {
	if options.JoinTokenLifetime < 0 {
		return fmt.Errorf("--join-token-lifetime %v: expected 0 or more", options.JoinTokenLifetime)
	}
	options.DataDirectory = cmp.Or(options.DataDirectory, getDefaultDataDirectory(options.ClusterDirectory))
	if !command.Flags().Changed("nodes") {
		options.NodeCount = options.ReplicaCount
	}
	if !command.Flags().Changed("shards") && options.Restore == nil {
		options.ShardCount = options.NodeCount
	}
	clusterID, err := node.Init(options)
	if err != nil {
		return err
	}
	fmt.Fprintf(command.OutOrStdout(), `Created cluster %s with %d shards of %d replicas. Its credentials are in %s.

Start the first node here:
  meridian node --data-dir %s --listen HOST:7400 --rack RACK%[8]s
Start the other %[6]d nodes, in at least %[3]d racks, with a copy of the join token:
  meridian node --data-dir DIRECTORY --listen HOST:7400 --rack RACK --join FIRST_HOST:7400 --join-token %[7]s%[8]s
`, clusterID, options.ShardCount, options.ReplicaCount, options.ClusterDirectory, options.DataDirectory,
		options.NodeCount-1, clusterdir.GetJoinTokenPath(options.ClusterDirectory), nodeFlags)
	return nil
}
