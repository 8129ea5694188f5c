package main

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

const statusPollInterval = 250 * time.Millisecond

func newNodeAdminCommands() []*cobra.Command {
	return []*cobra.Command{
		newNodeStateCommand("drain", "Move a node's replicas to other nodes, and wait until it has none", meridianv1.NodeState_NODE_STATE_DRAINING),
		newNodeStateCommand("activate", "Let a drained node receive replicas again", meridianv1.NodeState_NODE_STATE_ACTIVE),
		newNodeStateCommand("remove", "Drain a node, live or dead, and remove it from the cluster for good", meridianv1.NodeState_NODE_STATE_REMOVING),
		newConfirmDiskCommand(),
		newAcceptClockStepCommand(),
		newJoinTokenCommand(),
	}
}

// newNodeIDCommand returns a command whose one argument is a node ID.
func newNodeIDCommand(name, description string, run func(command *cobra.Command, flags *connectionFlags, connection *grpc.ClientConn, node uint32) error) *cobra.Command {
	command := &cobra.Command{Use: name + " NODE_ID", Short: description, Args: cobra.ExactArgs(1)}
	flags := addConnectionFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		node, err := strconv.ParseUint(arguments[0], 10, 32)
		if err != nil {
			return fmt.Errorf("node ID %q: expected a number from `meridian status`", arguments[0])
		}
		return flags.callGRPC(command.Context(), func(connection *grpc.ClientConn) error { return run(command, flags, connection, uint32(node)) })
	}
	return command
}

func newNodeStateCommand(name, description string, state meridianv1.NodeState) *cobra.Command {
	noWait := state == meridianv1.NodeState_NODE_STATE_ACTIVE
	command := newNodeIDCommand(name, description, func(command *cobra.Command, flags *connectionFlags, connection *grpc.ClientConn, node uint32) error {
		response, err := meridianv1.NewAdminClient(connection).SetNodeState(command.Context(), &meridianv1.SetNodeStateRequest{Node: node, State: state})
		if err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Node %d is %s.\n", node, formatEnum(state, "NODE_STATE_"))
		if noWait {
			return nil
		}
		var printedWarnings []string
		err = waitForStatus(command, flags, func(status *meridianv1.ClusterStatus) bool {
			if isNodeEmpty(status, node, response.TopologyVersion) {
				return true
			}
			for _, warning := range status.Warnings {
				if !slices.Contains(printedWarnings, warning) {
					printedWarnings = append(printedWarnings, warning)
					fmt.Fprintf(command.ErrOrStderr(), "Warning: %s.\n", warning)
				}
			}
			return false
		})
		if err == nil {
			fmt.Fprintf(command.OutOrStdout(), "Node %d holds no replica and may be stopped.\n", node)
		}
		return err
	})
	if !noWait {
		command.Flags().BoolVar(&noWait, "no-wait", false, "return before the replicas have moved")
	}
	return command
}

// isNodeEmpty reports whether node is gone, or is drained and neither is nor will be in any group, as of minTopologyVersion or later.
// The members of a group without a leader are unknown, since its running replicas may have missed a move.
func isNodeEmpty(status *meridianv1.ClusterStatus, node uint32, minTopologyVersion uint64) bool {
	if status.TopologyVersion < minTopologyVersion {
		return false
	}
	index := slices.IndexFunc(status.Nodes, func(candidate *meridianv1.NodeStatus) bool { return candidate.Id == node })
	return index < 0 || status.Nodes[index].State == meridianv1.NodeState_NODE_STATE_DRAINING &&
		!slices.ContainsFunc(append(status.Shards, status.TopologyGroup), func(group *meridianv1.GroupStatus) bool {
			return group.Leader == 0 || slices.Contains(group.Placement, node) ||
				slices.ContainsFunc(group.Replicas, func(replica *meridianv1.ReplicaStatus) bool { return replica.Node == node })
		})
}

func waitForStatus(command *cobra.Command, flags *connectionFlags, condition func(*meridianv1.ClusterStatus) bool) error {
	for {
		status, err := fetchStatusWithRetries(command, flags)
		if err != nil || condition(status) {
			return err
		}
		time.Sleep(statusPollInterval)
	}
}

func newConfirmDiskCommand() *cobra.Command {
	command := newNodeIDCommand("confirm-disk", "Declare that a node's disk is not an old image", func(command *cobra.Command, _ *connectionFlags, connection *grpc.ClientConn, node uint32) error {
		_, err := meridianv1.NewAdminClient(connection).ConfirmDisk(command.Context(), &meridianv1.ConfirmDiskRequest{Node: node})
		if err == nil {
			fmt.Fprintf(command.OutOrStdout(), "The replicas of node %d vote again.\n", node)
		}
		return err
	})
	command.Long = "Declare that a node's disk was not restored from an image since it last ran, so that its suspect replicas,\n" +
		"and those that have stopped for a second history, vote again. Use it only when `meridian status` asks for it.\nA wrong declaration can lose committed actions."
	return command
}

func newJoinTokenCommand() *cobra.Command {
	command := &cobra.Command{Use: "join-token", Short: "Print a new token with which nodes can join", Args: cobra.NoArgs}
	flags := addConnectionFlags(command)
	lifetime := command.Flags().Duration("lifetime", defaultJoinTokenLifetime, "how long the token is valid")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *lifetime < time.Second || lifetime.Seconds() > math.MaxUint32 {
			return fmt.Errorf("--lifetime %v: expected 1 to %d seconds", *lifetime, uint32(math.MaxUint32))
		}
		return flags.callGRPC(command.Context(), func(connection *grpc.ClientConn) error {
			request := &meridianv1.CreateJoinTokenRequest{LifetimeSeconds: uint32(lifetime.Seconds())}
			response, err := meridianv1.NewAdminClient(connection).CreateJoinToken(command.Context(), request)
			if err == nil {
				fmt.Fprintln(command.OutOrStdout(), response.Token)
			}
			return err
		})
	}
	return command
}
