package main

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

func newMergeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "merge",
		Short: "Merge neighbouring shards while they serve",
		Long: "Replace a shard and the one with the next slots by a new shard. Their replicas first move to the same nodes, which\n" +
			"need free space for a copy of the second shard's rows. Both shards then pause briefly. A merge goes on if the\n" +
			"command is interrupted. The cluster undoes only its own splits by itself.",
		Example: "  meridian merge --shard 2\n  meridian merge --to 12\n  meridian merge --cancel",
		Args:    cobra.NoArgs,
	}
	flags := addConnectionFlags(command)
	shardID := command.Flags().Uint32("shard", 0, "merge this shard with the one that has the next slots")
	shardCount := command.Flags().Int("to", 0, "merge the neighbours with the fewest slots until there are this many shards")
	cancel := command.Flags().Bool("cancel", false, "cancel the merge that waits for its replicas")
	command.MarkFlagsMutuallyExclusive("shard", "to", "cancel")
	command.RunE = func(command *cobra.Command, _ []string) error {
		switch {
		case command.Flags().Changed("to") && *shardCount < 1:
			return fmt.Errorf("--to %d: expected at least 1", *shardCount)
		case *shardID == 0 && *shardCount == 0 && !*cancel:
			return errors.New("give --shard, --to or --cancel")
		}
		status, err := fetchStatusWithRetries(command, flags)
		switch {
		case err != nil:
			return err
		case *cancel:
			return cancelMerge(command, flags, status)
		case *shardID != 0:
			return mergeWithNextShard(command, flags, status, *shardID)
		}
		return mergeToCount(command, flags, status, *shardCount)
	}
	return command
}

func findMergingIndex(status *meridianv1.ClusterStatus) int {
	return slices.IndexFunc(status.Shards, func(shard *meridianv1.GroupStatus) bool { return shard.MergesWith != 0 })
}

func cancelMerge(command *cobra.Command, flags *connectionFlags, status *meridianv1.ClusterStatus) error {
	index := findMergingIndex(status)
	if index < 0 {
		return errors.New("no merge is in progress")
	}
	return requestMerge(command, flags, status.TopologyVersion, &meridianv1.MergeShardsRequest{LowerShard: status.Shards[index].MergesWith, UpperShard: status.Shards[index].Id, Cancel: true})
}

func mergeWithNextShard(command *cobra.Command, flags *connectionFlags, status *meridianv1.ClusterStatus, shardID uint32) error {
	index, err := findShardIndex(status, shardID)
	switch {
	case err != nil:
		return err
	case len(status.Shards) == 1:
		return fmt.Errorf("--shard %d: it is the only shard", shardID)
	case index == len(status.Shards)-1:
		return fmt.Errorf("--shard %d: it has the last slots; give its lower neighbour, %d", shardID, status.Shards[index-1].Id)
	}
	return requestMerge(command, flags, status.TopologyVersion, &meridianv1.MergeShardsRequest{LowerShard: shardID, UpperShard: status.Shards[index+1].Id})
}

func mergeToCount(command *cobra.Command, flags *connectionFlags, status *meridianv1.ClusterStatus, shardCount int) (err error) {
	if shardCount > len(status.Shards) {
		return fmt.Errorf("--to %d: the cluster has only %d shards", shardCount, len(status.Shards))
	}
	for err == nil && len(status.Shards) > shardCount {
		// A merge in progress counts, as after an interruption of this command.
		upperIndex := findMergingIndex(status)
		if upperIndex < 0 {
			upperIndex = findNarrowestPair(status.Shards)
		}
		lowerID, upperID := status.Shards[upperIndex-1].Id, status.Shards[upperIndex].Id
		mergeError := mergeWithNextShard(command, flags, status, lowerID)
		status, err = fetchStatusWithRetries(command, flags)
		// A concurrent split may have put a shard between the two. The next iteration then chooses again.
		if mergeError != nil && (err != nil || areNeighbours(status.Shards, lowerID, upperID)) {
			return mergeError
		}
	}
	return err
}

func areNeighbours(shards []*meridianv1.GroupStatus, lowerID, upperID uint32) bool {
	upperIndex := slices.IndexFunc(shards, func(shard *meridianv1.GroupStatus) bool { return shard.Id == upperID })
	return upperIndex > 0 && shards[upperIndex-1].Id == lowerID
}

// findNarrowestPair returns the index of the upper one of the two neighbours with the fewest slots.
func findNarrowestPair(shards []*meridianv1.GroupStatus) int {
	countSlots := func(upperIndex int) uint32 { return shards[upperIndex].LastSlot - shards[upperIndex-1].FirstSlot }
	bestIndex := 1
	for index := 2; index < len(shards); index++ {
		// Even shards differ by a slot, and are merged from the left so that none is left alone.
		if countSlots(index)+1 < countSlots(bestIndex) {
			bestIndex = index
		}
	}
	return bestIndex
}

// requestMerge takes the topologyVersion from which request was chosen. A retry does not undo a later cancellation.
func requestMerge(command *cobra.Command, flags *connectionFlags, topologyVersion uint64, request *meridianv1.MergeShardsRequest) error {
	shards := fmt.Sprintf("shards %d and %d", request.LowerShard, request.UpperShard)
	if !request.Cancel {
		fmt.Fprintf(command.ErrOrStderr(), "Merging %s; `meridian status` shows what that waits for.\n", shards)
	}
	return callUntilAvailable(command, flags, "merge "+shards, func(connection *grpc.ClientConn) error {
		response, err := meridianv1.NewAdminClient(connection).MergeShards(command.Context(), request)
		request.SinceVersion = topologyVersion
		if err == nil && request.Cancel {
			fmt.Fprintf(command.OutOrStdout(), "Cancelled the merge of %s.\n", shards)
		} else if err == nil {
			fmt.Fprintf(command.OutOrStdout(), "Merged %s; the new shard is %d.\n", shards, response.NewShard)
		}
		return err
	})
}
