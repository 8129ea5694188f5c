package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

const finalizeTimeout = 30 * time.Second

func newFinalizeUpgradeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "finalize-upgrade",
		Short: "Switch to the new cluster version once every node runs the new binary",
		Long: "Switch the cluster to the version of its nodes' new binary. Until then the nodes write only the old formats,\n" +
			"and each can return to the old binary. Afterwards none can. Every node must be up and run the new binary.",
		Args: cobra.NoArgs,
	}
	flags := addConnectionFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		status, err := fetchStatusWithRetries(command, flags)
		if err != nil {
			return err
		}
		active := status.ActiveVersion
		if active == 0 {
			return errors.New("the cluster runs a release without rolling upgrades: stop all nodes, and start them with the new binary")
		}
		version := max(active, status.RequiredVersion)
		for _, node := range status.Nodes {
			version = max(version, node.Binary.GetLatestVersion())
		}
		if version == active {
			fmt.Fprintf(command.OutOrStdout(), "The cluster is at version %d, and no node supports a later one.\n", version)
			return nil
		}
		return flags.callGRPC(command.Context(), func(connection *grpc.ClientConn) error {
			ctx, cancel := context.WithTimeout(command.Context(), finalizeTimeout)
			defer cancel()
			_, err := meridianv1.NewAdminClient(connection).FinalizeUpgrade(ctx, &meridianv1.FinalizeUpgradeRequest{Version: version})
			if grpcstatus.Code(err) == codes.DeadlineExceeded {
				return fmt.Errorf("cluster version %d is not active after %v: `meridian status` names the nodes that it waits for", version, finalizeTimeout)
			} else if err == nil {
				fmt.Fprintf(command.OutOrStdout(), "The cluster is at version %d. No older binary can run in it.\n", version)
			}
			return err
		})
	}
	return command
}
