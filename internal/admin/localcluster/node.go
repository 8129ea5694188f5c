package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"google.golang.org/grpc"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/clusterdir"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
)

const (
	stopTimeout  = 30 * time.Second
	logTailBytes = 4000
)

// Node is one `meridian node` process and its data directory. Its methods are safe for concurrent use.
type Node struct {
	Name           string
	Machine        string
	Rack           string
	ClientAddress  string
	ProfileAddress string
	DataDirectory  string
	LogPath        string

	cluster *Cluster
	// listenAddress is ClientAddress, unless clientProxy listens there.
	listenAddress, peerAddress string
	proxy, clientProxy         *proxy
	syncDelay                  atomic.Int64

	mutex     sync.Mutex
	process   *process
	paused    bool
	isolated  bool
	arguments []string
}

// process is one run of a node.
type process struct {
	handle *os.Process
	exited chan struct{}
	// exitError is valid once exited is closed.
	exitError error
	// isExitExpected is set by Kill, Stop and AcknowledgeExit. Node.mutex guards it.
	isExitExpected bool
}

func (p *process) isRunning() bool {
	if p == nil {
		return false
	}
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

func newNode(cluster *Cluster, layout nodeLayout) (node *Node, err error) {
	directory := filepath.Join(cluster.options.Directory, layout.Name)
	node = &Node{
		Name: layout.Name, Machine: cmp.Or(layout.Machine, layout.Name), Rack: layout.Rack,
		ClientAddress: layout.ClientAddress, ProfileAddress: layout.ProfileAddress,
		DataDirectory: directory, LogPath: directory + ".log", cluster: cluster, listenAddress: layout.ClientAddress, peerAddress: layout.PeerAddress,
	}
	options := &cluster.options
	site := options.getSite(layout.Rack)
	if options.EnableProxies || options.RoundTrip > 0 || options.GetSiteRoundTrip != nil {
		getDelay := func(dialer string) time.Duration { return options.getDelay(cluster.findSite(dialer), site) }
		node.proxy, err = startProxy(proxyOptions{address: layout.ProxyAddress, target: layout.PeerAddress, getDelay: getDelay, links: &cluster.links})
	}
	if delay := options.getClientDelay(site); err == nil && delay > 0 {
		if node.listenAddress, err = ReserveFreeAddress(); err == nil {
			getDelay := func(string) time.Duration { return delay }
			node.clientProxy, err = startProxy(proxyOptions{address: layout.ClientAddress, target: node.listenAddress, getDelay: getDelay})
		}
	}
	return node, err
}

// Restart starts the process of a node that is not running. It does not wait until the node serves.
func (n *Node) Restart() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	command := exec.Command(n.cluster.getBinary(), n.buildArguments()...)
	if n.process.isRunning() {
		return fmt.Errorf("%s is already running with PID %d", n.Name, n.process.handle.Pid)
	}
	log, err := os.OpenFile(n.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	command.Stdout, command.Stderr = log, log
	command.Env = n.cluster.options.buildNodeEnvironment()
	started := &process{exited: make(chan struct{})}
	var getSyncDelay func() time.Duration
	if n.cluster.options.EnableSlowDisks {
		getSyncDelay = func() time.Duration { return time.Duration(n.syncDelay.Load()) }
	}
	err = startProcess(command, n.cluster.options.CPUs, getSyncDelay, func(exitError error) {
		started.exitError = exitError
		close(started.exited)
	})
	if err != nil {
		return fmt.Errorf("start %s: %w", n.Name, err)
	}
	started.handle = command.Process
	n.process, n.paused = started, false
	return nil
}

// buildNodeEnvironment returns the environment of a node's process. Nodes that share CPUs each get a
// GOMAXPROCS of 1.25 times their share, so that one node's collector cannot occupy every CPU and a busier
// node can still use idle ones (journal/measurements/performance.md). An inherited or configured value takes precedence.
func (o *Options) buildNodeEnvironment() []string {
	var defaults []string
	if cpuCount := len(o.CPUs); cpuCount > 0 && o.NodeCount > 1 {
		processorCount := math.Ceil(1.25 * float64(cpuCount) / float64(o.NodeCount))
		defaults = []string{fmt.Sprintf("GOMAXPROCS=%.0f", processorCount)}
	}
	return slices.Concat(defaults, os.Environ(), o.NodeEnvironment)
}

func (n *Node) buildArguments() []string {
	options := &n.cluster.options
	arguments := []string{
		"node", "--data-dir", n.DataDirectory, "--listen", n.listenAddress, "--advertise", n.ClientAddress, "--peer-listen", n.peerAddress,
		"--machine", n.Machine, "--rack", n.Rack,
		"--join", strings.Join(n.cluster.Addresses(), ","), "--join-token", clusterdir.GetJoinTokenPath(options.Directory),
	}
	if site := options.getSite(n.Rack); site != "" {
		arguments = append(arguments, "--site", site)
	}
	if n.proxy != nil {
		arguments = append(arguments, "--peer-advertise", n.proxy.getAddress())
	}
	if options.EnableProfiling {
		arguments = append(arguments, "--pprof-listen", n.ProfileAddress)
	}
	return slices.Concat(arguments, options.NodeArguments, n.arguments)
}

// SetArguments replaces the flags that only this node gets, from its next start.
func (n *Node) SetArguments(arguments ...string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.arguments = arguments
}

// PID returns the ID of the node's process, or 0 if it is not running.
func (n *Node) PID() int {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if !n.process.isRunning() {
		return 0
	}
	return n.process.handle.Pid
}

// Pause sends SIGSTOP.
func (n *Node) Pause() error { return n.setPaused(true, syscall.SIGSTOP) }

// Resume sends SIGCONT.
func (n *Node) Resume() error { return n.setPaused(false, syscall.SIGCONT) }

func (n *Node) setPaused(paused bool, signal syscall.Signal) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if !n.process.isRunning() {
		return fmt.Errorf("%s is not running", n.Name)
	}
	n.paused = paused
	return n.process.handle.Signal(signal)
}

// Kill sends SIGKILL and waits for the exit. It does nothing if the node is not running.
func (n *Node) Kill() error {
	if ending := n.signalExit(syscall.SIGKILL); ending != nil {
		<-ending.exited
	}
	return nil
}

// Stop sends SIGTERM and waits for the exit. It returns an error unless the node exits cleanly.
func (n *Node) Stop() error {
	ending := n.signalExit(syscall.SIGTERM, syscall.SIGCONT)
	if ending == nil {
		return n.checkProcess()
	}
	select {
	case <-ending.exited:
		var exitError *exec.ExitError
		// A process that has not installed its signal handler yet is ended by the signal itself.
		if ending.exitError == nil || errors.As(ending.exitError, &exitError) && exitError.Sys().(syscall.WaitStatus).Signal() == syscall.SIGTERM {
			return nil
		}
		return n.describeExit(ending.exitError)
	case <-time.After(stopTimeout):
		// SIGQUIT writes the stacks of all goroutines to the log.
		n.signalExit(syscall.SIGQUIT)
		<-ending.exited
		return fmt.Errorf("%s did not exit within %v of SIGTERM; see %s", n.Name, stopTimeout, n.LogPath)
	}
}

// AcknowledgeExit keeps Cluster.CheckProcesses from reporting the node's last process, which has exited by itself.
func (n *Node) AcknowledgeExit() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.process.isExitExpected = true
}

// signalExit sends signals to the running process and returns it, or returns nil if there is none.
func (n *Node) signalExit(signals ...syscall.Signal) *process {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if !n.process.isRunning() {
		return nil
	}
	n.process.isExitExpected = true
	for _, signal := range signals {
		// Signal fails only if the process has just exited.
		_ = n.process.handle.Signal(signal)
	}
	return n.process
}

// Wipe deletes the data directory of a node that is not running. After Restart, the node joins
// under a new node ID.
func (n *Node) Wipe() error {
	if err := n.DeletePosition(); err != nil {
		return err
	}
	return os.RemoveAll(n.DataDirectory)
}

// DeletePosition deletes, as a reboot does, the log position that a stopped node keeps in shared memory.
func (n *Node) DeletePosition() error {
	if pid := n.PID(); pid != 0 {
		return fmt.Errorf("%s is running with PID %d", n.Name, pid)
	}
	return replica.DeleteSharedPositions(n.DataDirectory)
}

// Isolate silently stops all traffic between this node and the others. Clients still reach it.
// It needs Options.EnableProxies.
func (n *Node) Isolate() error { return n.setIsolated(true) }

// Reconnect ends the isolation.
func (n *Node) Reconnect() error { return n.setIsolated(false) }

func (n *Node) setIsolated(isolated bool) error {
	self, all, lossFraction := []*Node{n}, n.cluster.Nodes(), 0.0
	if isolated {
		lossFraction = 1
	}
	n.mutex.Lock()
	n.isolated = isolated
	n.mutex.Unlock()
	return cmp.Or(n.cluster.SetPacketLoss(self, all, lossFraction), n.cluster.SetPacketLoss(all, self, lossFraction))
}

// SetSyncDelay adds delay to each system call by which the node makes data durable. It needs Options.EnableSlowDisks.
func (n *Node) SetSyncDelay(delay time.Duration) error {
	if !n.cluster.options.EnableSlowDisks {
		return fmt.Errorf("cannot delay the syncs of %s: Options.EnableSlowDisks is false", n.Name)
	}
	n.syncDelay.Store(int64(delay))
	return nil
}

func (n *Node) isReachable() bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.process.isRunning() && !n.paused && !n.isolated
}

// GetStatus returns the cluster's status as this node reports it.
func (n *Node) GetStatus(ctx context.Context) (status *meridianv1.ClusterStatus, err error) {
	err = n.callGRPC(ctx, func(ctx context.Context, connection *grpc.ClientConn) (err error) {
		status, err = meridianv1.NewClusterClient(connection).GetStatus(ctx, &meridianv1.GetStatusRequest{})
		return err
	})
	return status, err
}

// callGRPC runs call with a new connection of the reader role.
func (n *Node) callGRPC(ctx context.Context, call func(context.Context, *grpc.ClientConn) error) error {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	credentials, err := n.cluster.LoadCredentials("reader")
	if err != nil {
		return err
	}
	connection, err := credentials.DialGRPC(n.ClientAddress)
	if err != nil {
		return err
	}
	defer connection.Close()
	return call(ctx, connection)
}

// waitUntilJoined returns once the node has an identity, or the first node lists it among those that wait for the formation.
func (n *Node) waitUntilJoined(ctx context.Context) error {
	for {
		if _, err := os.Stat(filepath.Join(n.DataDirectory, clusterdir.IdentityFileName)); err == nil {
			return nil
		}
		if status, err := n.cluster.Nodes()[0].GetStatus(ctx); err == nil && status.FormationId == "" &&
			slices.ContainsFunc(status.Nodes, func(node *meridianv1.NodeStatus) bool { return node.Location.GetClientAddress() == n.ClientAddress }) {
			return nil
		}
		if err := n.cluster.CheckProcesses(); err != nil {
			return err
		}
		if err := ctx.Err(); err != nil {
			return fmt.Errorf("wait for %s to join: %w; see %s", n.Name, err, n.LogPath)
		}
		time.Sleep(joinPollInterval)
	}
}

func (n *Node) checkProcess() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.process == nil || n.process.isRunning() || n.process.isExitExpected {
		return nil
	}
	return n.describeExit(n.process.exitError)
}

func (n *Node) describeExit(exitError error) error {
	if exitError == nil {
		exitError = errors.New("exit status 0")
	}
	log, readError := os.ReadFile(n.LogPath)
	return errors.Join(fmt.Errorf("%s exited: %w; from %s:\n%s", n.Name, exitError, n.LogPath, extractExitCause(log)), readError)
}

// crashPattern matches the line with which the Go runtime starts a dump of goroutines.
var crashPattern = regexp.MustCompile(`(?m)^(panic|fatal error|SIG[A-Z]+): `)

// extractExitCause returns the start of the last crash in log, or else the end of log.
func extractExitCause(log []byte) string {
	start := max(0, len(log)-logTailBytes)
	if crashes := crashPattern.FindAllIndex(log, -1); crashes != nil {
		start = crashes[len(crashes)-1][0]
	}
	return strings.TrimSpace(string(log[start:min(len(log), start+logTailBytes)]))
}
