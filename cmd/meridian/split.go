package main

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/topology"
)

func newSplitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "split",
		Short: "Split shards while they serve",
		Long: "Move the upper half of a shard's slots to a new shard on the same nodes. The cluster then spreads\n" +
			"the replicas over its nodes by itself. It also splits busy shards by itself, so use this only to prepare\n" +
			"for a load that has not begun. `meridian merge` undoes it.",
		Example: "  meridian split --shard 2\n  meridian split --to 24",
		Args:    cobra.NoArgs,
	}
	flags := addConnectionFlags(command)
	shardID := command.Flags().Uint32("shard", 0, "split this shard once")
	shardCount := command.Flags().Int("to", 0, "split the shards with the most slots until there are this many")
	command.MarkFlagsMutuallyExclusive("shard", "to")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *shardID == 0 && *shardCount == 0 {
			return errors.New("give --shard or --to")
		}
		if *shardCount < 0 || *shardCount > topology.MaxShardCount {
			return fmt.Errorf("--to %d: expected 1 to %d", *shardCount, topology.MaxShardCount)
		}
		return splitShards(command, flags, *shardID, *shardCount)
	}
	return command
}

func splitShards(command *cobra.Command, flags *connectionFlags, shardID uint32, shardCount int) error {
	status, err := fetchStatusWithRetries(command, flags)
	if err != nil {
		return err
	}
	if shardID != 0 {
		index, err := findShardIndex(status, shardID)
		if err != nil {
			return err
		}
		return splitShard(command, flags, status.Shards[index])
	}
	if shardCount < len(status.Shards) {
		return fmt.Errorf("--to %d: the cluster already has %d shards", shardCount, len(status.Shards))
	}
	for len(status.Shards) < shardCount {
		// A shard whose replicas are being moved has to wait, so another of the widest may go first.
		widest := slices.MaxFunc(status.Shards, func(a, b *meridianv1.GroupStatus) int { return rankForSplit(a) - rankForSplit(b) })
		if err := splitShard(command, flags, widest); err != nil {
			return err
		}
		if status, err = fetchStatusWithRetries(command, flags); err != nil {
			return err
		}
	}
	return nil
}

// findShardIndex returns the index in status.Shards of the value of --shard.
func findShardIndex(status *meridianv1.ClusterStatus, shardID uint32) (int, error) {
	var ids []uint32
	for index, shard := range status.Shards {
		if ids = append(ids, shard.Id); shard.Id == shardID {
			return index, nil
		}
	}
	if slices.Sort(ids); int(ids[len(ids)-1]) == len(ids) {
		return 0, fmt.Errorf("--shard %d: expected 1 to %d", shardID, len(ids))
	}
	return 0, fmt.Errorf("--shard %d: expected one of %v", shardID, ids)
}

// rankForSplit is greater for a shard with more slots and, among about equal ones, for one that is not moving.
func rankForSplit(shard *meridianv1.GroupStatus) int {
	return int(shard.LastSlot-shard.FirstSlot) - 2*(len(shard.Replicas)-len(shard.Placement))
}

// splitShard repeats the request while the shard is not ready for it.
func splitShard(command *cobra.Command, flags *connectionFlags, shard *meridianv1.GroupStatus) error {
	request := &meridianv1.SplitShardRequest{Shard: shard.Id, LastSlot: shard.LastSlot}
	return callUntilAvailable(command, flags, fmt.Sprint("split shard ", shard.Id), func(connection *grpc.ClientConn) error {
		response, err := meridianv1.NewAdminClient(connection).SplitShard(command.Context(), request)
		if err == nil {
			fmt.Fprintf(command.OutOrStdout(), "Split shard %d; the new shard is %d.\n", shard.Id, response.NewShard)
		}
		return err
	})
}
