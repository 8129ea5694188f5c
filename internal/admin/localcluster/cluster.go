// Package localcluster runs a cluster of `meridian node` processes on the loopback interface, and
// injects faults into it. `meridian dev`, the benchmarks and the tests use it.
package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/base/clusterdir"
)

const (
	lockFileName = "lock"

	statusPollInterval = 25 * time.Millisecond
	joinPollInterval   = 5 * time.Millisecond
	statusTimeout      = 5 * time.Second
	startTimeout       = 2 * time.Minute
)

// Options configures a cluster. The counts apply only if Directory does not hold a cluster yet.
type Options struct {
	// Binary is the path of the meridian executable. The default is the running executable.
	Binary string
	// Directory holds the nodes' data and logs, and is a cluster directory (see package clusterdir).
	Directory string
	// NodeCount defaults to ReplicaCount, ReplicaCount to 3, and ShardCount to NodeCount.
	NodeCount, ReplicaCount, ShardCount int
	// MachineCount defaults to NodeCount, and RackCount to ReplicaCount. The node with index i declares
	// machine i modulo MachineCount, and the machine with index j is in rack j modulo RackCount.
	MachineCount, RackCount int
	// FirstClientPort, if not 0, gives the nodes consecutive client ports, and the next ones as peer ports, instead of their stored or random ones.
	FirstClientPort int
	// CPUs, if not empty, is the set of processors that all nodes share. It needs Linux.
	CPUs []int
	// NodeArguments are added to each `meridian node` command, for example "--memory-limit=1GiB".
	NodeArguments []string
	// RestoreArguments, if not nil, creates a new cluster with `meridian restore` instead of `meridian init`.
	RestoreArguments []string
	// NodeEnvironment holds NAME=VALUE entries that are added to each node's environment.
	NodeEnvironment []string
	// EnableProfiling starts a pprof listener on each node's ProfileAddress.
	EnableProfiling bool
	// EnableProxies sends all traffic between nodes through TCP proxies, which Node.Isolate and SetPacketLoss need.
	EnableProxies bool
	// EnableSlowDisks passes every sync of the nodes through this process, which Node.SetSyncDelay needs. It needs Linux.
	EnableSlowDisks bool
	// RoundTrip, if not 0, is added to every connection to a node, from other nodes and from clients.
	RoundTrip time.Duration
	// Sites, if not empty, are taken in turn by the racks, and lead in this order. The clients are in the first.
	Sites []string
	// GetSiteRoundTrip, if set, returns what is added to RoundTrip between two sites, or within one.
	GetSiteRoundTrip func(first, second string) time.Duration
}

// Cluster is a set of node processes. Its methods are safe for concurrent use.
type Cluster struct {
	options     Options
	releaseLock func() error
	links       linkTable
	// binary replaces options.Binary, unless it is nil.
	binary atomic.Pointer[string]

	mutex  sync.Mutex
	layout layout
	nodes  []*Node
}

// Start creates the cluster in options.Directory, or restarts the one that is there, and waits until
// it is healthy. The processes end when Stop is called or, on Linux, when the calling process ends.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	if err := options.applyDefaults(); err != nil {
		return nil, err
	}
	cluster := &Cluster{options: options, releaseLock: func() error { return nil }}
	if err := cluster.startNodes(ctx); err != nil {
		return nil, errors.Join(err, cluster.Stop())
	}
	return cluster, nil
}

func (o *Options) applyDefaults() (err error) {
	o.ReplicaCount = cmp.Or(o.ReplicaCount, 3)
	o.NodeCount = cmp.Or(o.NodeCount, o.ReplicaCount)
	o.ShardCount = cmp.Or(o.ShardCount, o.NodeCount)
	o.RackCount = cmp.Or(o.RackCount, max(o.ReplicaCount, len(o.Sites)))
	o.MachineCount = cmp.Or(o.MachineCount, o.NodeCount)
	if o.MachineCount < min(o.ReplicaCount, o.NodeCount) {
		return fmt.Errorf("machine count %d is below replica count %d", o.MachineCount, o.ReplicaCount)
	}
	if o.RackCount < o.ReplicaCount {
		return fmt.Errorf("rack count %d is below replica count %d", o.RackCount, o.ReplicaCount)
	}
	if o.Directory == "" {
		return errors.New("the cluster's directory is empty, expected a path")
	}
	if o.Directory, err = filepath.Abs(o.Directory); err == nil && o.Binary == "" {
		o.Binary, err = os.Executable()
	}
	return err
}

func (c *Cluster) startNodes(ctx context.Context) (err error) {
	if c.layout, err = readLayout(c.options.Directory); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	isNew := len(c.layout.Nodes) == 0
	if isNew {
		if err := c.initialize(ctx); err != nil {
			return err
		}
	}
	// A second run would replace the addresses in the credentials, and take the first run's nodes for its own.
	lock, err := vfs.Default.Lock(filepath.Join(c.options.Directory, lockFileName))
	if err != nil {
		return fmt.Errorf("lock %s, whose cluster may be running already: %w", c.options.Directory, err)
	}
	c.releaseLock = sync.OnceValue(lock.Close)
	c.layout.reserveAddresses()
	for index := range c.layout.Nodes {
		if c.options.FirstClientPort != 0 {
			c.layout.Nodes[index].ClientAddress = formatLoopbackAddress(c.options.FirstClientPort + index)
			c.layout.Nodes[index].PeerAddress = formatLoopbackAddress(c.options.FirstClientPort + len(c.layout.Nodes) + index)
		}
	}
	if err := c.saveLayout(); err != nil {
		return err
	}
	for _, nodeLayout := range c.layout.Nodes {
		node, err := newNode(c, nodeLayout)
		if err != nil {
			return err
		}
		c.nodes = append(c.nodes, node)
	}
	for index, node := range c.nodes {
		if err = node.Restart(); err == nil && isNew {
			err = c.waitForNewNode(ctx, index)
		}
		if err != nil {
			return err
		}
	}
	_, err = c.WaitUntil(ctx, func(status *meridianv1.ClusterStatus) bool { return isHealthy(status) && (status.Settled || !isNew) })
	if err == nil && isNew && len(c.options.Sites) > 0 {
		return c.orderLeaderSites(ctx)
	}
	return err
}

// waitForNewNode gives every new cluster the same node IDs and placement. IDs follow the order of the joins,
// and the topology group takes the nodes that report first, which need not be those that joined first.
func (c *Cluster) waitForNewNode(ctx context.Context, index int) error {
	err := c.nodes[index].waitUntilJoined(ctx)
	if err == nil && index+1 == c.options.ReplicaCount && index+1 < len(c.nodes) {
		_, err = c.WaitUntil(ctx, func(status *meridianv1.ClusterStatus) bool {
			return len(status.TopologyGroup.GetPlacement()) == c.options.ReplicaCount
		})
	}
	return err
}

// initialize chooses the layout and runs `meridian init` for the first node.
func (c *Cluster) initialize(ctx context.Context) error {
	options := &c.options
	for index := range options.NodeCount {
		machineIndex := index % options.MachineCount
		if err := c.layout.addNode(machineIndex, formatRackName(machineIndex%options.RackCount)); err != nil {
			return err
		}
	}
	arguments := []string{"init", "--shards", strconv.Itoa(options.ShardCount)}
	if options.RestoreArguments != nil {
		arguments = append([]string{"restore"}, options.RestoreArguments...)
	}
	output, err := exec.CommandContext(ctx, options.Binary, append(arguments,
		"--cluster-dir", options.Directory,
		"--data-dir", filepath.Join(options.Directory, "node1"),
		"--join-token-lifetime", "0",
		"--nodes", strconv.Itoa(options.NodeCount),
		"--replicas", strconv.Itoa(options.ReplicaCount))...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("%s %s: %w: %s", options.Binary, arguments[0], err, strings.TrimSpace(string(output)))
	}
	return nil
}

func (c *Cluster) saveLayout() error {
	var addresses []string
	for _, node := range c.layout.Nodes {
		addresses = append(addresses, node.ClientAddress)
	}
	for _, role := range clusterdir.Roles {
		credentials, err := c.LoadCredentials(role)
		if err != nil {
			return err
		}
		credentials.Addresses = addresses
		if err := credentials.Save(c.CredentialPath(role)); err != nil {
			return err
		}
	}
	return c.layout.write(c.options.Directory)
}

// AddNode starts one more node in rack. It does not wait for the node to join.
func (c *Cluster) AddNode(rack string) (*Node, error) {
	node, err := c.registerNode(rack)
	if err != nil {
		return nil, err
	}
	return node, node.Restart()
}

func (c *Cluster) registerNode(rack string) (*Node, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := c.layout.addNode(len(c.nodes), rack); err != nil {
		return nil, err
	}
	node, err := newNode(c, c.layout.Nodes[len(c.nodes)])
	if err != nil {
		return nil, err
	}
	c.nodes = append(c.nodes, node)
	return node, c.saveLayout()
}

// Directory returns the cluster directory, which any subcommand accepts as --cluster-dir.
func (c *Cluster) Directory() string { return c.options.Directory }

// Nodes returns all nodes, running or not, in the order of their creation.
func (c *Cluster) Nodes() []*Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.nodes)
}

// Addresses returns the client address of every node.
func (c *Cluster) Addresses() []string {
	var addresses []string
	for _, node := range c.Nodes() {
		addresses = append(addresses, node.ClientAddress)
	}
	return addresses
}

// CredentialPath returns the file of the credential for role: "operator", "service", "reader", or
// "instance", which is valid for all locations.
func (c *Cluster) CredentialPath(role string) string {
	return clusterdir.GetCredentialPath(c.options.Directory, role)
}

// LoadCredentials reads the file at CredentialPath, which lists the addresses of all nodes.
func (c *Cluster) LoadCredentials(role string) (*client.Credentials, error) {
	return client.LoadCredentials(c.CredentialPath(role))
}

// FindNode returns the node that has the ID nodeID in status, or nil.
func (c *Cluster) FindNode(status *meridianv1.ClusterStatus, nodeID uint32) *Node {
	for _, nodeStatus := range status.Nodes {
		for _, node := range c.Nodes() {
			if nodeStatus.Id == nodeID && nodeStatus.Location.GetClientAddress() == node.ClientAddress {
				return node
			}
		}
	}
	return nil
}

// WaitUntilHealthy waits until every shard has a leader and tolerates as many failures as it can.
func (c *Cluster) WaitUntilHealthy(ctx context.Context) (*meridianv1.ClusterStatus, error) {
	return c.WaitUntil(ctx, isHealthy)
}

// WaitUntilSettled waits until the cluster is healthy, and no replica or leader is on its way to another node.
func (c *Cluster) WaitUntilSettled(ctx context.Context) (*meridianv1.ClusterStatus, error) {
	return c.WaitUntil(ctx, func(status *meridianv1.ClusterStatus) bool { return isHealthy(status) && status.Settled })
}

func isHealthy(status *meridianv1.ClusterStatus) bool {
	expected := int32(status.ReplicaCount / 2)
	return status.Available && status.FailuresTolerated >= expected && status.TopologyGroup.GetFailuresTolerated() >= expected
}

// WaitUntil returns the first status that meets condition. It fails if a node exits by itself.
func (c *Cluster) WaitUntil(ctx context.Context, condition func(*meridianv1.ClusterStatus) bool) (*meridianv1.ClusterStatus, error) {
	for {
		status, err := c.GetStatus(ctx)
		if err == nil && condition(status) {
			return status, nil
		}
		if err := c.CheckProcesses(); err != nil {
			return nil, err
		}
		select {
		case <-ctx.Done():
			return nil, errors.Join(fmt.Errorf("wait for the cluster in %s: %w; last status: %v", c.options.Directory, ctx.Err(), status), err)
		case <-time.After(statusPollInterval):
		}
	}
}

// GetStatus asks the nodes that are running and reachable, in turn, for the cluster's status.
func (c *Cluster) GetStatus(ctx context.Context) (status *meridianv1.ClusterStatus, err error) {
	err = errors.New("no node is running")
	for _, node := range c.Nodes() {
		if !node.isReachable() {
			continue
		}
		if status, err = node.GetStatus(ctx); err == nil {
			break
		}
	}
	return status, err
}

// CheckProcesses returns an error, with the end of its log, for each node that exited by itself.
func (c *Cluster) CheckProcesses() error {
	var errs []error
	for _, node := range c.Nodes() {
		errs = append(errs, node.checkProcess())
	}
	return errors.Join(errs...)
}

// Destroy kills all nodes and deletes the cluster's directory and their files in shared memory.
func (c *Cluster) Destroy() error {
	errs := []error{c.CheckProcesses()}
	for _, node := range c.Nodes() {
		errs = append(errs, node.Kill(), node.Wipe())
	}
	c.closeProxies()
	return errors.Join(append(errs, c.releaseLock(), os.RemoveAll(c.options.Directory))...)
}

func (c *Cluster) closeProxies() {
	for _, node := range c.Nodes() {
		for _, proxy := range []*proxy{node.proxy, node.clientProxy} {
			if proxy != nil {
				proxy.close()
			}
		}
	}
}

// Stop stops all nodes and keeps their data. It reports the nodes that did not exit cleanly.
func (c *Cluster) Stop() error {
	nodes := c.Nodes()
	errs := make([]error, len(nodes))
	var stopping sync.WaitGroup
	for index, node := range nodes {
		stopping.Go(func() { errs[index] = node.Stop() })
	}
	stopping.Wait()
	c.closeProxies()
	return errors.Join(append(errs, c.releaseLock())...)
}
