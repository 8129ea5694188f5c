package main

import (
	"encoding/json"
	"time"

	"github.com/spf13/cobra"

	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/hostproxy"
)

func newProxyCommand() *cobra.Command {
	var flushInterval time.Duration
	command := &cobra.Command{
		Use:   "proxy",
		Short: "Route the calls of this host's instances",
		Long:  "Reads a credentials file from standard input, and prints the one with which instances reach the proxy, without a token.",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			var credentials client.Credentials
			if err := json.NewDecoder(command.InOrStdin()).Decode(&credentials); err != nil {
				return err
			}
			proxy, err := hostproxy.Listen(credentials, flushInterval)
			if err != nil {
				return err
			}
			if err := printJSON(command, proxy.LocalCredentials); err != nil {
				return err
			}
			return proxy.Serve(command.Context())
		},
	}
	command.Flags().DurationVar(&flushInterval, "flush-interval", 2*time.Millisecond, "time between two batches to a leader")
	return command
}
