package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/base/clusterdir"
	"github.com/dovetailforge/meridian/internal/base/dial"
)

const connectTimeout = 2 * time.Second

var errNoNodeAnswers = errors.New("no node answers")

// connectionFlags says how a subcommand reaches a cluster. A flag overrides its environment variable.
type connectionFlags struct {
	addresses        []string
	credentialsPath  string
	clusterDirectory string
	// connectedCredentials is set once dialGRPC has reached a node. credentialsPath may be a pipe, which cannot be read again.
	connectedCredentials *client.Credentials
}

// addConnectionFlags adds the flags to command and its subcommands.
func addConnectionFlags(command *cobra.Command) *connectionFlags {
	flags, set := &connectionFlags{}, command.PersistentFlags()
	set.StringSliceVar(&flags.addresses, "address", nil, "HOST:PORT of one or more nodes, instead of those in the credentials file ($MERIDIAN_ADDRESS)")
	set.StringVar(&flags.credentialsPath, "credentials", "", "credentials file, instead of operator.json in the cluster directory ($MERIDIAN_CREDENTIALS)")
	set.StringVar(&flags.clusterDirectory, "cluster-dir", getDefaultClusterDirectory(), clusterDirectoryUsage)
	return flags
}

const clusterDirectoryUsage = "directory of the cluster's credentials ($MERIDIAN_CLUSTER_DIR)"

func getDefaultClusterDirectory() string {
	return cmp.Or(os.Getenv("MERIDIAN_CLUSTER_DIR"), clusterdir.DefaultPath)
}

// loadCredentials returns the credentials, with the addresses to use.
func (f *connectionFlags) loadCredentials() (*client.Credentials, error) {
	if f.connectedCredentials != nil {
		return new(*f.connectedCredentials), nil
	}
	path := cmp.Or(f.credentialsPath, os.Getenv("MERIDIAN_CREDENTIALS"), clusterdir.GetCredentialPath(f.clusterDirectory, "operator"))
	credentials, err := client.LoadCredentials(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w; give --credentials or --cluster-dir, or start a cluster with `meridian dev`", err)
	} else if err != nil {
		return nil, err
	}
	if addresses := cmp.Or(strings.Join(f.addresses, ","), os.Getenv("MERIDIAN_ADDRESS")); addresses != "" {
		credentials.Addresses = strings.Fields(strings.ReplaceAll(addresses, ",", " "))
	}
	if len(credentials.Addresses) == 0 {
		return nil, fmt.Errorf("credentials file %s has no addresses; give --address", path)
	}
	return credentials, nil
}

// dialLedger returns an SDK client, which the caller closes.
func (f *connectionFlags) dialLedger(ctx context.Context) (*client.Client, error) {
	credentials, err := f.loadCredentials()
	if err != nil {
		return nil, err
	}
	return client.Dial(ctx, client.Options{Credentials: credentials})
}

// dialGRPC returns a connection, which the caller closes, to the node that findLiveAddress chooses.
func (f *connectionFlags) dialGRPC(ctx context.Context) (*grpc.ClientConn, error) {
	credentials, err := f.loadCredentials()
	if err != nil {
		return nil, err
	}
	address, err := findLiveAddress(ctx, credentials)
	if err != nil {
		return nil, err
	}
	f.connectedCredentials = credentials
	return credentials.DialGRPC(address)
}

// findLiveAddress returns the address of the first node that is healthy, or else of the first that answers at all.
func findLiveAddress(ctx context.Context, credentials *client.Credentials) (string, error) {
	var fallbackAddress string
	var lastError error
	for _, address := range credentials.Addresses {
		isServing, err := checkNodeHealth(ctx, credentials, address)
		if isServing {
			return address, nil
		}
		if lastError = err; err == nil {
			fallbackAddress = cmp.Or(fallbackAddress, address)
		}
	}
	if target := findServingIPAddress(ctx, credentials); target != "" {
		return target, nil
	}
	if fallbackAddress == "" {
		return "", fmt.Errorf("%w at %s: %s", errNoNodeAnswers, strings.Join(credentials.Addresses, ", "), status.Convert(lastError).Message())
	}
	return fallbackAddress, nil
}

// findServingIPAddress concurrently checks the IP addresses of each host name that has several, since a dial of the name
// reaches only one. It returns the IP:port of a healthy node, or "" after at most connectTimeout.
func findServingIPAddress(ctx context.Context, credentials *client.Credentials) (servingTarget string) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	var checks sync.WaitGroup
	var selection sync.Once
	checkTarget := func(target string) {
		if isServing, _ := checkNodeHealth(ctx, credentials, target); isServing {
			selection.Do(func() { servingTarget = target })
			cancel()
		}
	}
	for _, address := range credentials.Addresses {
		checks.Go(func() {
			if targets, _ := dial.ResolveAddress(ctx, address); len(targets) > 1 {
				for _, target := range targets {
					checks.Go(func() { checkTarget(target) })
				}
			}
		})
	}
	checks.Wait()
	return servingTarget
}

// checkNodeHealth returns an error unless the node at address answers within connectTimeout.
func checkNodeHealth(ctx context.Context, credentials *client.Credentials, address string) (isServing bool, err error) {
	connection, err := credentials.DialGRPC(address)
	if err != nil {
		return false, err
	}
	defer connection.Close()
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	health, err := grpc_health_v1.NewHealthClient(connection).Check(ctx, &grpc_health_v1.HealthCheckRequest{})
	return health.GetStatus() == grpc_health_v1.HealthCheckResponse_SERVING, err
}

// callGRPC runs call on a new connection, and returns its error without gRPC's prefix.
func (f *connectionFlags) callGRPC(ctx context.Context, call func(*grpc.ClientConn) error) error {
	connection, err := f.dialGRPC(ctx)
	if err != nil {
		return err
	}
	defer connection.Close()
	if err := call(connection); err != nil {
		return errors.New(status.Convert(err).Message())
	}
	return nil
}

// printMessageJSON writes message to the command's standard output as indented JSON, with every field.
func printMessageJSON(command *cobra.Command, message proto.Message) error {
	encoded, err := encodeMessageJSON(message)
	if err != nil {
		return err
	}
	return printJSON(command, json.RawMessage(encoded))
}

func encodeMessageJSON(message proto.Message) ([]byte, error) {
	return protojson.MarshalOptions{UseProtoNames: true, EmitUnpopulated: true}.Marshal(message)
}
