package main

import (
	"context"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/dovetailforge/meridian/internal/base/clusterdir"
	"github.com/dovetailforge/meridian/internal/server/console"
)

func newConsoleCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "console",
		Short: "Print a link to the web console",
		Long:  "Print a link to the web console on a node that answers. The link holds the credential's token, by default the reader's.",
		Args:  cobra.NoArgs,
	}
	connection := addConnectionFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		link, err := getConsoleLink(command.Context(), *connection, command.ErrOrStderr())
		if err == nil {
			fmt.Fprintln(command.OutOrStdout(), link)
		}
		return err
	}
	return command
}

// printConsoleLink prints the console's link for the local cluster in clusterDirectory.
func printConsoleLink(ctx context.Context, output io.Writer, clusterDirectory string) {
	link, err := getConsoleLink(ctx, connectionFlags{clusterDirectory: clusterDirectory}, output)
	if err != nil {
		link = "no link: " + err.Error()
	}
	fmt.Fprintln(output, "Console:", link)
}

// getConsoleLink never uses the operator's token unless the flag names it, because browsers keep links.
// If no node answers, it writes that to warningOutput and links to the first address.
func getConsoleLink(ctx context.Context, connection connectionFlags, warningOutput io.Writer) (string, error) {
	if connection.credentialsPath == "" {
		connection.credentialsPath = clusterdir.GetCredentialPath(connection.clusterDirectory, "reader")
	}
	credentials, err := connection.loadCredentials()
	if err != nil {
		return "", err
	}
	address, err := findLiveAddress(ctx, credentials)
	if err != nil {
		fmt.Fprintln(warningOutput, "warning:", err)
		address = credentials.Addresses[0]
	}
	return console.FormatLink(address, credentials.ClusterID, credentials.Token), nil
}
