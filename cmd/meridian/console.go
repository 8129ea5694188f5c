package main

import (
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
		Long:  "Print a link to the web console. The link holds the credential's token, by default the reader's.",
		Args:  cobra.NoArgs,
	}
	connection := addConnectionFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		link, err := getConsoleLink(*connection)
		if err == nil {
			fmt.Fprintln(command.OutOrStdout(), link)
		}
		return err
	}
	return command
}

// printConsoleLink prints the console's link for the local cluster in clusterDirectory.
func printConsoleLink(output io.Writer, clusterDirectory string) {
	link, err := getConsoleLink(connectionFlags{clusterDirectory: clusterDirectory})
	if err != nil {
		link = "no link: " + err.Error()
	}
	fmt.Fprintln(output, "Console:", link)
}

// getConsoleLink never uses the operator's token unless the flag names it, because browsers keep links.
func getConsoleLink(connection connectionFlags) (string, error) {
	if connection.credentialsPath == "" {
		connection.credentialsPath = clusterdir.GetCredentialPath(connection.clusterDirectory, "reader")
	}
	credentials, err := connection.loadCredentials()
	if err != nil {
		return "", err
	}
	return console.FormatLink(credentials.Addresses[0], credentials.Token), nil
}
