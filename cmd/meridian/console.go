package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"

	"github.com/spf13/cobra"

	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/base/clusterdir"
	"github.com/dovetailforge/meridian/internal/base/dial"
	"github.com/dovetailforge/meridian/internal/server/console"
)

func newConsoleCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "console",
		Short: "Print a link to the web console",
		Long:  "Print a link to the web console on a node that answers. The link signs in once, within an hour, by default as the reader.",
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

// getConsoleLink never uses the operator's token unless the flag names it, because the browser stores the token.
// If it gets no sign-in code, it writes the cause to warningOutput and links to the sign-in form.
func getConsoleLink(ctx context.Context, connection connectionFlags, warningOutput io.Writer) (string, error) {
	if connection.credentialsPath == "" {
		connection.credentialsPath = clusterdir.GetCredentialPath(connection.clusterDirectory, "reader")
	}
	credentials, err := connection.loadCredentials()
	if err != nil {
		return "", err
	}
	address, err := findLiveAddress(ctx, credentials)
	var code string
	if err == nil {
		code, err = createSignInCode(ctx, credentials, address)
	}
	if err != nil {
		fmt.Fprintln(warningOutput, "warning: the page will ask for a token:", err)
		return "https://" + cmp.Or(address, credentials.Addresses[0]) + console.Path, nil
	}
	return console.FormatLink(address, credentials.ClusterID, code), nil
}

func createSignInCode(ctx context.Context, credentials *client.Credentials, address string) (string, error) {
	config, err := credentials.NewTLSConfig()
	if err != nil {
		return "", err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+address+console.CreateCodePath, nil)
	if err != nil {
		return "", err
	}
	request.Header.Set("Authorization", "Bearer "+credentials.Token)
	transport := &http.Transport{DialContext: dial.Dialer{}.DialContext, TLSClientConfig: config, DisableKeepAlives: true}
	response, err := (&http.Client{Transport: transport, Timeout: statusTimeout}).Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return "", fmt.Errorf("the node at %s answered the request for a sign-in code with %s", address, response.Status)
	}
	var message console.CodeMessage
	err = json.NewDecoder(response.Body).Decode(&message)
	return message.Code, err
}
