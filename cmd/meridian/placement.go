package main

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// printedChangeCount is the number of finished changes of the placement that the status prints.
const printedChangeCount = 5

func newPlacementCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "placement",
		Short: "Pause or resume moves, order the leading sites, or change the replica count",
		Long:  "The cluster moves leaders and replicas, and splits and merges shards, by their measured load. `meridian status` explains each change.",
		Args:  cobra.NoArgs,
	}
	var splitsOnly bool
	pause := newPolicyCommand("pause", "Stop automatic splits and merges, and all moves that no failure, drain or replica count requires", cobra.NoArgs,
		func(policy *meridianv1.PlacementPolicy, _ []string) error {
			policy.Paused, policy.SplitsPaused = !splitsOnly, splitsOnly
			return nil
		})
	pause.Flags().BoolVar(&splitsOnly, "splits-only", false, "stop only automatic splits and merges")
	resume := newPolicyCommand("resume", "Move, split and merge by load again", cobra.NoArgs, func(policy *meridianv1.PlacementPolicy, _ []string) error {
		policy.Paused, policy.SplitsPaused = false, false
		return nil
	})
	leaderSites := newPolicyCommand("leader-sites [SITE...]", "Keep the leaders in the first healthy one of these sites, or with none in any site", cobra.ArbitraryArgs,
		func(policy *meridianv1.PlacementPolicy, arguments []string) error {
			policy.LeaderSites = strings.Fields(strings.ReplaceAll(strings.Join(arguments, " "), ",", " "))
			return nil
		})
	leaderSites.Example = "  meridian placement leader-sites frankfurt dublin"
	replicas := newPolicyCommand("replicas COUNT", "Change the replicas of each shard to 3 or 5", cobra.ExactArgs(1), func(policy *meridianv1.PlacementPolicy, arguments []string) error {
		count, err := strconv.ParseUint(arguments[0], 10, 32)
		if err != nil || count == 0 {
			return fmt.Errorf("replica count %q: expected 3 or 5", arguments[0])
		}
		policy.ReplicaCount = uint32(count)
		return nil
	})
	splitRate := newPolicyCommand("split-rate RATE", "Also split a shard that is not busy from this many commands a second on, or with 0 do not", cobra.ExactArgs(1),
		func(policy *meridianv1.PlacementPolicy, arguments []string) error {
			rate, err := strconv.ParseUint(arguments[0], 10, 32)
			if err != nil {
				return fmt.Errorf("split rate %q: expected a number of commands a second, or 0", arguments[0])
			}
			policy.SplitCommandRate = uint32(rate)
			return nil
		})
	mergeAfter := newPolicyCommand("merge-after DURATION", "Undo an automatic split once both shards have been cold for this long (default 25h)", cobra.ExactArgs(1),
		func(policy *meridianv1.PlacementPolicy, arguments []string) error {
			delay, err := time.ParseDuration(arguments[0])
			if err != nil || delay < time.Second {
				return fmt.Errorf("merge delay %q: expected a duration of at least 1s, such as 30m or 25h", arguments[0])
			}
			policy.MergeDelayMs = uint64(delay.Milliseconds())
			return nil
		})
	command.AddCommand(pause, resume, leaderSites, replicas, splitRate, mergeAfter)
	return command
}

// newPolicyCommand returns a command that reads the placement policy, applies change to it and stores it.
func newPolicyCommand(use, description string, checkArguments cobra.PositionalArgs, change func(policy *meridianv1.PlacementPolicy, arguments []string) error) *cobra.Command {
	command := &cobra.Command{Use: use, Short: description, Args: checkArguments}
	flags := addConnectionFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		status, err := fetchStatusWithRetries(command, flags)
		if err != nil {
			return err
		}
		if status.Policy == nil {
			status.Policy = &meridianv1.PlacementPolicy{}
		}
		if err := change(status.Policy, arguments); err != nil {
			return err
		}
		err = callUntilAvailable(command, flags, "change the placement policy", func(connection *grpc.ClientConn) error {
			_, err := meridianv1.NewAdminClient(connection).SetPlacementPolicy(command.Context(), &meridianv1.SetPlacementPolicyRequest{Policy: status.Policy})
			return err
		})
		if err == nil {
			fmt.Fprintf(command.OutOrStdout(), "%s `meridian status --wait 1h` waits for the moves.\n", describePolicy(status))
		}
		return err
	}
	return command
}

func describePolicy(status *meridianv1.ClusterStatus) string {
	policy, mode := status.Policy, "follows the load"
	if policy.GetPaused() {
		mode = "is paused"
	} else if policy.GetSplitsPaused() {
		mode = "follows the load, without automatic splits"
	}
	description := fmt.Sprintf("Placement %s. A shard has %d replicas.", mode, cmp.Or(policy.GetReplicaCount(), status.ReplicaCount))
	if sites := policy.GetLeaderSites(); len(sites) > 0 {
		description += fmt.Sprintf(" Leaders are in the first healthy site of %s.", strings.Join(sites, ", "))
	}
	if rate := policy.GetSplitCommandRate(); rate > 0 {
		description += fmt.Sprintf(" A shard splits from %d commands a second on.", rate)
	}
	if delayMs := policy.GetMergeDelayMs(); delayMs > 0 {
		description += fmt.Sprintf(" An automatic split is undone once both shards have been cold for %v.", time.Duration(delayMs)*time.Millisecond)
	}
	return description
}

// printPlacementChanges prints every change that is in progress, and the latest finished ones.
func printPlacementChanges(table io.Writer, status *meridianv1.ClusterStatus) {
	groups := slices.DeleteFunc(append(slices.Clone(status.Shards), status.TopologyGroup), func(group *meridianv1.GroupStatus) bool { return group.GetLastChange() == nil })
	if len(groups) == 0 {
		return
	}
	slices.SortStableFunc(groups, func(a, b *meridianv1.GroupStatus) int { return cmp.Compare(b.LastChange.Time, a.LastChange.Time) })
	fmt.Fprintln(table, "\nCHANGED (UTC)\tSHARD\tSTATE\tLATEST CHANGE")
	finishedCount := 0
	for _, group := range groups {
		name, state := fmt.Sprint(group.Id), "moving"
		if group == status.TopologyGroup {
			name = "topology"
		}
		if hasReachedPlacement(group) && group.MergesWith == 0 && (group == status.TopologyGroup || group.Leader == group.Placement[0]) {
			if finishedCount++; finishedCount > printedChangeCount {
				continue
			}
			state = "in place"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", time.Unix(0, group.LastChange.Time).UTC().Format(time.DateTime), name, state, group.LastChange.Description)
	}
}

func hasReachedPlacement(group *meridianv1.GroupStatus) bool {
	return len(group.Replicas) == len(group.Placement) && !slices.ContainsFunc(group.Replicas, func(replica *meridianv1.ReplicaStatus) bool {
		return !replica.Voter || !slices.Contains(group.Placement, replica.Node)
	})
}

// formatShardLoad returns the columns COMMANDS/S and BUSY.
func formatShardLoad(load *meridianv1.ShardLoad) string {
	if load == nil {
		return "-\t-"
	}
	return fmt.Sprintf("%.0f\t%.0f%%", load.CommandRate, 100*load.BusyFraction)
}
