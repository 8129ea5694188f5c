package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/dovetailforge/meridian/internal/base/clusterdir"
	"github.com/dovetailforge/meridian/internal/cluster/topology"
	"github.com/dovetailforge/meridian/internal/server/auth"
	"github.com/dovetailforge/meridian/internal/server/node"
	"github.com/dovetailforge/meridian/internal/storage/scrub"
)

const allowTLS12Usage = "also accept TLS 1.2 from clients, which Mono and Unity need"

func newNodeCommand() *cobra.Command {
	config := node.Config{Release: getRelease()}
	var joinToken, memoryLimit, scrubRate, logLevel, logFormat string
	command := &cobra.Command{
		Use:   "node",
		Short: "Run a node, or drain, remove or repair one",
		Long: "Run a node until SIGINT or SIGTERM. With an empty data directory it joins the cluster at --join.\n" +
			"Later starts need no token, and --join only to find nodes that have restarted at new addresses too.",
		Example: "  meridian node --data-dir /var/lib/meridian --listen :7400 --rack b --join ledger1:7400 --join-token join-token",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			limitBytes, err := humanize.ParseBytes(memoryLimit)
			if err != nil {
				return fmt.Errorf("--memory-limit %q: expected a size such as 4GiB", memoryLimit)
			}
			if config.MemoryLimitBytes = int64(limitBytes); !command.Flags().Changed("memory-limit") {
				config.MemoryCeilingBytes = int64(node.FindDefaultMemoryCeiling())
			}
			// An empty variable would otherwise put the node in a rack of its own for good.
			if _, err := os.Stat(filepath.Join(config.DataDirectory, clusterdir.IdentityFileName)); err != nil && command.Flags().Changed("rack") && config.Rack == "" {
				return errors.New("--rack is empty: expected the name of a rack or zone, or omit the flag to use the machine's name")
			}
			if config.DeadNodeTimeout < time.Second {
				return fmt.Errorf("--dead-node-timeout %v: expected at least 1s", config.DeadNodeTimeout)
			}
			scrubBytes, err := humanize.ParseBytes(scrubRate)
			if err != nil {
				return fmt.Errorf("--scrub-rate %q: expected a size such as 4MiB", scrubRate)
			}
			if config.Scrub.BytesPerSecond = int64(scrubBytes); config.Scrub.Interval <= 0 {
				return fmt.Errorf("--scrub-interval %v: expected a positive duration", config.Scrub.Interval)
			}
			if config.Logger, err = startLogger(command, logLevel, logFormat); err != nil {
				return err
			}
			config.ReadJoinToken = func() (string, error) { return readJoinToken(cmp.Or(joinToken, os.Getenv("MERIDIAN_JOIN_TOKEN"))) }
			return node.Run(command.Context(), config)
		},
	}
	flags := command.Flags()
	flags.StringVar(&config.DataDirectory, "data-dir", getDefaultDataDirectory(getDefaultClusterDirectory()), "the node's data directory")
	flags.StringVar(&config.ListenAddress, "listen", clusterdir.DefaultClientAddress, "HOST:PORT at which to serve clients")
	flags.StringVar(&config.PeerListenAddress, "peer-listen", "", "HOST:PORT at which to serve other nodes (default the port after --listen)")
	flags.StringVar(&config.AdvertisedAddress, "advertise", "", "HOST:PORT at which clients reach --listen (default its host, or this machine's name)")
	flags.StringVar(&config.AdvertisedPeerAddress, "peer-advertise", "", "HOST:PORT at which nodes reach --peer-listen (default its host, or that of --advertise)")
	flags.StringSliceVar(&config.CertificateHosts, "certificate-host", nil, "further names or IP addresses for the node's certificate, such as a load balancer's")
	flags.StringVar(&config.Machine, "machine", "", "name of this machine (default its host name)")
	flags.StringVar(&config.Rack, "rack", "", "name of this machine's rack or zone (default --machine)")
	flags.StringVar(&config.Site, "site", "", "name of this rack's data center or region (default the one that the node last declared)")
	flags.StringSliceVar(&config.Seeds, "join", nil, "client addresses of one or more nodes of the cluster")
	flags.StringVar(&joinToken, "join-token", "", "join token, or a file that holds it ($MERIDIAN_JOIN_TOKEN)")
	flags.StringVar(&memoryLimit, "memory-limit", humanize.IBytes(node.FindDefaultMemoryLimit()), "memory that the process aims to stay within; without the flag, online players may take up to half of its cgroup or machine")
	flags.DurationVar(&config.DeadNodeTimeout, "dead-node-timeout", topology.DefaultDeadNodeTimeout, "silence after which a node's replicas are rebuilt elsewhere")
	flags.DurationVar(&config.RoundInterval, "round-interval", 0, "length of a round at full load, equal on all nodes (default from the cores and the cluster's size)")
	flags.StringVar(&scrubRate, "scrub-rate", humanize.IBytes(scrub.DefaultBytesPerSecond), "bytes of stored files to verify each second, or 0 for none")
	flags.DurationVar(&config.Scrub.Interval, "scrub-interval", scrub.DefaultInterval, "pause before each pass over the stored files")
	flags.BoolVar(&config.AcceptsClockSteps, "accept-clock-steps", false, "follow every step of the system clocks without an operator, as on a development machine that sleeps")
	flags.BoolVar(&config.AllowsTLS12, "allow-tls12", false, allowTLS12Usage)
	flags.StringVar(&config.ProfileAddress, "pprof-listen", "", "loopback HOST:PORT at which to serve /debug/pprof/")
	flags.StringVar(&logLevel, "log-level", "info", "debug, info, warn or error")
	flags.StringVar(&logFormat, "log-format", "text", "text or json")
	addArchiveFlags(command, &config.Archive)
	command.AddCommand(newNodeAdminCommands()...)
	return command
}

// readJoinToken returns value if it is a token, and otherwise the content of the file that it names.
func readJoinToken(value string) (string, error) {
	if value == "" || strings.HasPrefix(value, auth.JoinTokenPrefix) {
		return value, nil
	}
	content, err := os.ReadFile(value)
	if err != nil {
		return "", fmt.Errorf("--join-token is neither a token nor a file: %w", err)
	}
	return strings.TrimPrefix(string(content), "\ufeff"), nil
}
