package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// statusTimeout is above the time that a node of the largest cluster takes to poll the others.
const statusTimeout = 30 * time.Second

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "status",
		Short:   "Show the nodes, the shards and how many more failures they tolerate",
		Example: "  meridian status\n  meridian status --wait 2m --json",
		Args:    cobra.NoArgs,
	}
	flags := addConnectionFlags(command)
	asJSON := command.Flags().Bool("json", false, "print one JSON object")
	wait := command.Flags().Duration("wait", 0, "first wait up to this long for the cluster to be available and settled, and fail if it is not")
	command.RunE = func(command *cobra.Command, _ []string) error {
		deadline := time.Now().Add(*wait)
		status, err := fetchStatus(command.Context(), flags)
		for !status.GetSettled() && time.Now().Before(deadline) && command.Context().Err() == nil {
			time.Sleep(statusPollInterval)
			status, err = fetchStatus(command.Context(), flags)
		}
		switch {
		case err != nil:
		case *asJSON:
			err = printMessageJSON(command, status)
		default:
			err = printStatus(command.OutOrStdout(), status)
		}
		if err == nil && *wait > 0 && !status.Settled {
			return fmt.Errorf("the cluster has not settled within --wait %v", *wait)
		}
		return err
	}
	return command
}

func fetchStatus(ctx context.Context, flags *connectionFlags) (status *meridianv1.ClusterStatus, err error) {
	err = flags.callGRPC(ctx, func(connection *grpc.ClientConn) (err error) {
		ctx, cancel := context.WithTimeout(ctx, statusTimeout)
		defer cancel()
		status, err = meridianv1.NewClusterClient(connection).GetStatus(ctx, &meridianv1.GetStatusRequest{})
		return err
	})
	return status, err
}

// fetchStatusWithRetries continues on another node if the one that it asks fails.
func fetchStatusWithRetries(command *cobra.Command, flags *connectionFlags) (status *meridianv1.ClusterStatus, err error) {
	err = callUntilAvailable(command, flags, "read the status", func(connection *grpc.ClientConn) (err error) {
		status, err = meridianv1.NewClusterClient(connection).GetStatus(command.Context(), &meridianv1.GetStatusRequest{})
		return err
	})
	return status, err
}

// formatBinary returns the newest cluster version that binary supports, and its release.
func formatBinary(binary *meridianv1.NodeBinary) string {
	if binary == nil {
		return "-"
	}
	return strings.TrimSpace(fmt.Sprintf("%d %s", binary.LatestVersion, binary.Release))
}

// findFirstNodeToFill returns the live node with the fewest days of history left, or nil if none has an estimate.
func findFirstNodeToFill(nodes []*meridianv1.NodeStatus) (first *meridianv1.NodeStatus) {
	for _, node := range nodes {
		if daysLeft := node.Usage.GetHistoryDaysLeft(); node.Live && daysLeft > 0 && (first == nil || daysLeft < first.Usage.HistoryDaysLeft) {
			first = node
		}
	}
	return first
}

func printStatus(output io.Writer, status *meridianv1.ClusterStatus) error {
	summary := fmt.Sprintf("available; every shard tolerates %d more failure(s)", status.FailuresTolerated)
	if !status.Available {
		summary = "NOT fully available"
	} else if status.FailuresTolerated < 0 {
		summary = "available, but a shard lacks a majority of healthy replicas; stop no node"
	}
	if len(status.UnsealedShards) > 0 {
		summary = "only partly sealed, and may still commit actions. For reads it is " + summary
	} else if status.Sealed {
		summary = "SEALED and commits no more actions. For reads it is " + summary
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "Cluster %s is %s.\n", status.ClusterId, summary)
	if status.ActiveVersion != 0 {
		fmt.Fprintf(table, "It is at cluster version %d.\n", status.ActiveVersion)
	}
	if status.Policy != nil {
		fmt.Fprintln(table, describePolicy(status))
	}
	if node := findFirstNodeToFill(status.Nodes); node != nil {
		fmt.Fprintf(table, "The history stays on the nodes, and fills the disk of node %d in about %.1f days.\n", node.Id, node.Usage.HistoryDaysLeft)
	}
	fmt.Fprintln(table, "\nNODE\tSTATE\tADDRESS\tMACHINE\tRACK\tSITE\tREPLICAS\tLEADERS\tCORES\tCONNECTIONS\tMEMORY\tFREE DISK\tSYNC\tBINARY")
	for _, node := range status.Nodes {
		state, usage := formatEnum(node.State, "NODE_STATE_"), "-\t-\t-\t-\t-"
		if node.Live {
			usage = fmt.Sprintf("%.1f/%d\t%d\t%s\t%s\t%.1f ms", node.Usage.GetBusyCores(), node.Usage.GetCoreCount(), node.Usage.GetConnectionCount(),
				humanize.IBytes(node.Usage.GetRssBytes()), humanize.IBytes(node.Usage.GetDiskAvailableBytes()), float64(node.Usage.GetSyncLatencyUs())/1000)
		} else {
			state += ", DOWN"
		}
		fmt.Fprintf(table, "%d\t%s\t%s\t%s\t%s\t%s\t%d\t%d\t%s\t%s\n", node.Id, state, node.Location.GetClientAddress(),
			node.Location.GetMachine(), node.Location.GetRack(), cmp.Or(node.Location.GetSite(), "-"), node.ReplicaCount, node.LeaderCount, usage, formatBinary(node.Binary))
	}
	fmt.Fprintln(table, "\nSHARD\tSLOTS\tCOMMANDS/S\tBUSY\tLEADER\tTERM\tCOMMIT\tLAG\tTOLERATES\tREPLICAS")
	for _, shard := range status.Shards {
		fmt.Fprintf(table, "%d\t%d-%d\t%s\t%s\n", shard.Id, shard.FirstSlot, shard.LastSlot, formatShardLoad(shard.Load), formatGroup(shard))
	}
	fmt.Fprintf(table, "topology\t-\t-\t-\t%s\n", formatGroup(status.TopologyGroup))
	printPlacementChanges(table, status)
	for _, warning := range status.Warnings {
		fmt.Fprintf(table, "\nWarning: %s.\n", warning)
	}
	return table.Flush()
}

// formatGroup returns the columns from LEADER on. The lag is that of the voter that is furthest behind.
func formatGroup(group *meridianv1.GroupStatus) string {
	leader, tolerated := "none", "no majority"
	if group.Leader != 0 {
		leader = fmt.Sprint(group.Leader)
	}
	if group.Stalled {
		leader += " (stalled)"
	}
	if group.FailuresTolerated >= 0 {
		tolerated = fmt.Sprint(group.FailuresTolerated)
	}
	var lagEntries uint64
	var replicas []string
	for _, replica := range group.Replicas {
		text := fmt.Sprint(replica.Node)
		if replica.Voter {
			lagEntries = max(lagEntries, replica.LagEntries)
		} else {
			text += " learner"
		}
		if replica.Health != meridianv1.ReplicaHealth_REPLICA_HEALTH_OK {
			text += " (" + formatEnum(replica.Health, "REPLICA_HEALTH_") + ")"
		}
		replicas = append(replicas, text)
	}
	return fmt.Sprintf("%s\t%d\t%d\t%d\t%s\t%s", leader, group.Term, group.CommitIndex, lagEntries, tolerated, strings.Join(replicas, ", "))
}

// formatEnum returns the name of a protobuf enum value as lowercase words, without prefix.
func formatEnum(value fmt.Stringer, prefix string) string {
	return strings.ToLower(strings.ReplaceAll(strings.TrimPrefix(value.String(), prefix), "_", " "))
}
