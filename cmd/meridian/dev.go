package main

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/dovetailforge/meridian/internal/admin/localcluster"
)

const (
	defaultDevPort       = 7400
	processCheckInterval = 250 * time.Millisecond
)

func newDevCommand() *cobra.Command {
	var options localcluster.Options
	command := &cobra.Command{
		Use:   "dev [-- NODE_FLAGS]",
		Short: "Run a cluster of node processes on this machine",
		Long: "Run a cluster of node processes on the loopback interface until Ctrl-C. Its data stays in the cluster\n" +
			"directory, and the next start continues from it; the counts apply only to a new cluster.",
		Example: "  meridian dev\n  meridian dev --nodes 6 --shards 12 -- --memory-limit 1GiB",
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(arguments) > 0 && command.ArgsLenAtDash() != 0 {
				return fmt.Errorf("unexpected argument %q: flags for the nodes go after --", arguments[0])
			}
			// The monotonic clocks of all nodes stand still while the machine sleeps.
			options.NodeArguments = append([]string{"--accept-clock-steps"}, arguments...)
			cluster, err := localcluster.Start(command.Context(), options)
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "The cluster is ready at %s.\nCredentials, data and logs are in %s.\nTry `meridian status` in another terminal. Stop with Ctrl-C.\n",
				strings.Join(cluster.Addresses(), ", "), cluster.Directory())
			printConsoleLink(command.Context(), command.OutOrStdout(), cluster.Directory())
			return errors.Join(watchCluster(command, cluster), cluster.Stop())
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Directory, "cluster-dir", getDefaultClusterDirectory(), clusterDirectoryUsage)
	flags.IntVar(&options.NodeCount, "nodes", 0, "number of nodes (default --replicas)")
	flags.IntVar(&options.ShardCount, "shards", 0, "number of shards (default --nodes)")
	flags.IntVar(&options.ReplicaCount, "replicas", 3, "replicas of each shard: 3 or 5")
	flags.IntVar(&options.FirstClientPort, "port", defaultDevPort, "first of the consecutive ports, two for each node and those for clients first, or 0 for any free ports")
	return command
}

// watchCluster reports each node that exits, until the command is interrupted or no node is left.
func watchCluster(command *cobra.Command, cluster *localcluster.Cluster) error {
	exited := map[*localcluster.Node]bool{}
	for len(exited) < len(cluster.Nodes()) {
		select {
		case <-command.Context().Done():
			return nil
		case <-time.After(processCheckInterval):
		}
		for _, node := range cluster.Nodes() {
			if node.PID() == 0 && !exited[node] {
				exited[node] = true
				fmt.Fprintf(command.ErrOrStderr(), "%s has exited; see %s.\n", node.Name, node.LogPath)
			}
		}
	}
	return errors.New("all nodes have exited")
}
