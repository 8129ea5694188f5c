package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strconv"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/base/clusterdir"
	"github.com/dovetailforge/meridian/internal/server/node"
)

const (
	defaultSandboxShardCount = 2
	sandboxPollInterval      = 5 * time.Millisecond
	sandboxStartTimeout      = time.Minute
)

// sandboxInfo is the line that a sandbox prints when it is ready.
type sandboxInfo struct {
	Address          string `json:"address"`
	ClusterDirectory string `json:"cluster_dir"`
}

func newSandboxCommand() *cobra.Command {
	options := node.SandboxOptions{Release: getRelease()}
	command := &cobra.Command{
		Use:   "sandbox",
		Short: "Run an empty one-node ledger with a controllable clock, for a game's tests",
		Long: "Run an empty ledger of one node until SIGINT or SIGTERM, and then delete its data. When it is ready, it prints one\n" +
			"line of JSON with its address and its cluster_dir, which has a credentials file for each role.",
		Example: "  meridian sandbox\n  meridian sandbox advance-clock 24h --cluster-dir DIRECTORY",
		Args:    cobra.NoArgs,
	}
	flags := command.Flags()
	port := flags.Uint16("port", 0, "client port (default any free port)")
	stopsWithInput := flags.Bool("stop-with-stdin", false, "also stop when standard input ends, so that a test that crashes leaves no process")
	flags.Uint32Var(&options.ShardCount, "shards", defaultSandboxShardCount, "number of shards")
	flags.BoolVar(&options.AllowsTLS12, "allow-tls12", false, allowTLS12Usage)
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if options.Logger, err = startLogger(command, "warn", "text"); err != nil {
			return err
		}
		if options.PeerAddress, err = localcluster.ReserveFreeAddress(); err != nil {
			return err
		}
		if options.ClientAddress = net.JoinHostPort("127.0.0.1", strconv.Itoa(int(*port))); *port == 0 {
			if options.ClientAddress, err = localcluster.ReserveFreeAddress(); err != nil {
				return err
			}
		}
		ctx, cancel := context.WithCancel(command.Context())
		defer cancel()
		if *stopsWithInput {
			go func() {
				_, _ = io.Copy(io.Discard, command.InOrStdin())
				cancel()
			}()
		}
		return runSandbox(ctx, options, command.OutOrStdout())
	}
	command.AddCommand(newAdvanceClockCommand())
	return command
}

func runSandbox(ctx context.Context, options node.SandboxOptions, output io.Writer) (err error) {
	if options.Directory, err = os.MkdirTemp("", "meridian-sandbox-"); err != nil {
		return err
	}
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return node.RunSandbox(groupContext, options) })
	group.Go(func() error {
		if err := waitForSandbox(groupContext, options.Directory, sandboxStartTimeout); err != nil || groupContext.Err() != nil {
			return err
		}
		return json.NewEncoder(output).Encode(sandboxInfo{Address: options.ClientAddress, ClusterDirectory: options.Directory})
	})
	return errors.Join(group.Wait(), os.RemoveAll(options.Directory))
}

// waitForSandbox returns nil once all shards have a leader, or ctx has ended.
func waitForSandbox(ctx context.Context, directory string, timeout time.Duration) (err error) {
	for deadline := time.Now().Add(timeout); ctx.Err() == nil; time.Sleep(sandboxPollInterval) {
		if err = checkSandbox(ctx, directory); err == nil {
			break
		} else if time.Now().After(deadline) {
			return fmt.Errorf("the sandbox is not ready after %v: %w", timeout, err)
		}
	}
	return nil
}

func checkSandbox(ctx context.Context, directory string) error {
	credentials, err := client.LoadCredentials(clusterdir.GetCredentialPath(directory, "reader"))
	if err != nil {
		return err
	}
	connection, err := credentials.DialGRPC(credentials.Addresses[0])
	if err != nil {
		return err
	}
	defer connection.Close()
	reported, err := meridianv1.NewClusterClient(connection).GetStatus(ctx, &meridianv1.GetStatusRequest{})
	if err == nil && !reported.Available {
		err = errors.New("a shard has no leader")
	}
	return err
}

func newAdvanceClockCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "advance-clock DURATION",
		Short:   "Move a sandbox's time forward, and print the new time",
		Example: "  meridian sandbox advance-clock 24h --cluster-dir DIRECTORY",
		Args:    cobra.ExactArgs(1),
	}
	flags := addConnectionFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		duration, err := time.ParseDuration(arguments[0])
		if err != nil || duration < 0 {
			return fmt.Errorf("duration %q: expected 0 or more, such as 90s or 24h", arguments[0])
		}
		return flags.callGRPC(command.Context(), func(connection *grpc.ClientConn) error {
			response, err := meridianv1.NewSandboxClient(connection).AdvanceClock(command.Context(), &meridianv1.AdvanceClockRequest{DurationMs: uint64(duration.Milliseconds())})
			if status.Code(err) == codes.Unimplemented {
				return errors.New("this cluster is not a sandbox, so its time follows its machines' clocks")
			} else if err == nil {
				fmt.Fprintln(command.OutOrStdout(), time.Unix(0, response.Timestamp).UTC().Format(time.RFC3339Nano))
			}
			return err
		})
	}
	return command
}
