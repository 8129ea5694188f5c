package runner

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"time"

	"google.golang.org/grpc"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/base/clusterdir"
	"github.com/dovetailforge/meridian/internal/bench/workload"
	"github.com/dovetailforge/meridian/internal/server/node"
)

const (
	statusTimeout   = 3 * time.Second
	recoveryTimeout = 2 * time.Minute
)

// target is the cluster under test.
type target struct {
	// local is nil if the benchmark did not start the cluster.
	local                       *localcluster.Cluster
	operator, service, instance *client.Credentials
	// connections has one element for each address. Each connects on first use.
	connections []*grpc.ClientConn
}

// openTarget connects to options.Remote, or else starts a cluster in directory.
func openTarget(ctx context.Context, options *Options, directory string) (*target, error) {
	t := &target{}
	if remote := options.Remote; remote != nil {
		return t, t.connect(remote.ClusterDirectory, remote.Addresses)
	}
	size := options.Workload.Cluster
	options.logf("Starting %d nodes with %d shards of %d replicas", size.Nodes, size.Shards, options.ReplicaCount)
	var err error
	nodeArguments := buildMemoryArguments(options)
	if options.WithOperations {
		argument, err := createArchive(directory)
		if err != nil {
			return t, err
		}
		nodeArguments = append(nodeArguments, argument)
	}
	var getSiteRoundTrip func(first, second string) time.Duration
	if len(size.RoundTrips) > 0 {
		getSiteRoundTrip = size.GetRoundTrip
	}
	t.local, err = localcluster.Start(ctx, localcluster.Options{
		Binary: options.Binary, Directory: directory, NodeCount: size.Nodes, MachineCount: options.MachineCount, ShardCount: size.Shards,
		ReplicaCount: options.ReplicaCount, CPUs: options.LedgerCPUs, NodeArguments: append(nodeArguments, options.NodeArguments...),
		Sites: size.Sites, GetSiteRoundTrip: getSiteRoundTrip,
		RoundTrip: options.RoundTrip, EnableProfiling: options.ProfileDirectory != "", EnableSlowDisks: options.Workload.HasFault(workload.SlowDisk),
		EnableProxies: options.Workload.HasFault(workload.IsolateNodes, workload.CutOutbound, workload.CutInbound, workload.LosePackets),
	})
	if err != nil {
		return t, err
	}
	if options.OnClusterStart != nil {
		options.OnClusterStart(directory)
	}
	return t, t.connect(directory, t.local.Addresses())
}

// buildMemoryArguments returns the --memory-limit of a local node, if the workload needs more than the least default of a large machine.
func buildMemoryArguments(options *Options) []string {
	size := options.Workload.Cluster
	limitMiB := int64(size.MemoryGiB * 1024 * float64(options.ReplicaCount) / float64(size.Nodes))
	if limitMiB<<20 <= node.DefaultMemoryLimitBytes {
		return nil
	}
	options.logf("Each node needs %d MiB for the online players", limitMiB)
	return []string{fmt.Sprintf("--memory-limit=%dMiB", limitMiB)}
}

func loadCredentials(clusterDirectory, role string, addresses []string) (*client.Credentials, error) {
	credentials, err := client.LoadCredentials(clusterdir.GetCredentialPath(clusterDirectory, role))
	if err == nil {
		credentials.Addresses = addresses
	}
	return credentials, err
}

func (t *target) connect(clusterDirectory string, addresses []string) (err error) {
	for role, credentials := range map[string]**client.Credentials{"operator": &t.operator, "service": &t.service, "instance": &t.instance} {
		if *credentials, err = loadCredentials(clusterDirectory, role, addresses); err != nil {
			return err
		}
	}
	for _, address := range addresses {
		connection, err := t.operator.DialGRPC(address)
		if err != nil {
			return err
		}
		t.connections = append(t.connections, connection)
	}
	return nil
}

// callAnyNode runs call on each node in turn until it succeeds.
func (t *target) callAnyNode(call func(*grpc.ClientConn) error) (err error) {
	for _, connection := range t.connections {
		if err = call(connection); err == nil {
			break
		}
	}
	return err
}

// getStatus returns the cluster's status. For a local cluster, it waits until a node reports one.
func (t *target) getStatus(ctx context.Context) (status *meridianv1.ClusterStatus, err error) {
	if t.local != nil {
		ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
		defer cancel()
		return t.local.WaitUntil(ctx, func(status *meridianv1.ClusterStatus) bool { return len(status.Shards) > 0 })
	}
	err = t.callAnyNode(func(connection *grpc.ClientConn) (err error) {
		ctx, cancel := context.WithTimeout(ctx, statusTimeout)
		defer cancel()
		status, err = meridianv1.NewClusterClient(connection).GetStatus(ctx, &meridianv1.GetStatusRequest{})
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("get the cluster's status: %w", err)
	}
	return status, nil
}

// listNodeAddresses returns the client address of every node. The credentials of a remote cluster may name only some.
func (t *target) listNodeAddresses(ctx context.Context) (addresses []string, err error) {
	if t.local != nil {
		return t.operator.Addresses, nil
	}
	status, err := t.getStatus(ctx)
	for _, node := range status.GetNodes() {
		if address := node.GetLocation().GetClientAddress(); address != "" && !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	return addresses, err
}

// waitUntilRecovered waits until a local cluster is healthy after the faults.
func (t *target) waitUntilRecovered(ctx context.Context) error {
	if t.local == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	_, err := t.local.WaitUntilHealthy(ctx)
	return err
}

// checkProcesses returns an error if a local node has exited by itself.
func (t *target) checkProcesses() error {
	if t.local == nil {
		return nil
	}
	return t.local.CheckProcesses()
}

// readUsage returns the usage of each node that is running, or nil if no node reports it.
func (t *target) readUsage(ctx context.Context) map[int]processUsage {
	if t.local != nil && runtime.GOOS == "linux" {
		var pids []int
		for _, process := range t.local.Nodes() {
			pids = append(pids, process.PID())
		}
		return readUsageByPID(pids)
	}
	status, err := t.getStatus(ctx)
	if err != nil {
		return nil // The counters are totals, so the next reading makes up for this one.
	}
	reading := map[int]processUsage{}
	for _, node := range status.Nodes {
		if node.Live && node.Usage != nil {
			reading[int(node.Id)] = processUsage{time.Duration(node.Usage.CpuNsTotal), int64(node.Usage.RssBytes)}
		}
	}
	return reading
}

// close ends a local cluster. Unless its data is to be kept, it does not wait for a clean shutdown.
func (t *target) close(keepData bool) error {
	var errs []error
	for _, connection := range t.connections {
		errs = append(errs, connection.Close())
	}
	switch {
	case t.local == nil:
	case keepData:
		errs = append(errs, t.local.Stop())
	default:
		errs = append(errs, t.local.Destroy())
	}
	return errors.Join(errs...)
}
