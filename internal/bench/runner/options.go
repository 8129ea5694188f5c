// Package runner runs a workload against a cluster of real processes: it loads the world, starts the
// bots, injects the faults, verifies the record, audits the ledger and reports the figures.
package runner

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/bench/workload"
)

// minPartitionedCPUCount is the least number of CPUs that is divided between the ledger and the bots.
const minPartitionedCPUCount = 8

// Options configures a benchmark. Workload and Log are required.
type Options struct {
	Workload *workload.Workload
	Seed     uint64
	// Log receives progress messages.
	Log io.Writer
	// Binary is the meridian executable for nodes and bots. The default is the running one.
	Binary string
	// Directory and RecordDirectory receive temporary directories for the nodes' data and for the
	// bots' records. The defaults are the system's temporary directory, and /dev/shm if it has room.
	Directory, RecordDirectory string
	// Keep leaves those directories in place.
	Keep bool
	// ProfileDirectory, if not empty, receives profiles of the nodes and the bots.
	ProfileDirectory string
	// SkipVerification omits the record and the checker, but not the audit.
	SkipVerification bool
	// WithOperations adds a reader of the feed, the archive, a backup and the console's polling to the load.
	WithOperations bool
	// WithContinuousBackup adds a continuous backup to the load. WithOperations implies it.
	WithContinuousBackup bool
	// WithNotifications makes every instance subscribe.
	WithNotifications bool
	// WithCatalog publishes a catalog after the import.
	WithCatalog bool

	// LedgerCPUs and BotCPUs restrict the processes. By default the bots get a quarter of the machine.
	LedgerCPUs, BotCPUs []int
	BotProcessCount     int
	Protocol            client.Protocol
	ReplicaCount        int
	// MachineCount is that of localcluster.Options.
	MachineCount  int
	NodeArguments []string
	// RoundTrip is that of localcluster.Options.
	RoundTrip time.Duration
	// OnClusterStart, if set, runs when a local cluster is healthy, with its cluster directory.
	OnClusterStart func(clusterDirectory string)

	// Remote, if set, is a running cluster to use instead of a local one.
	Remote *Remote
}

// Remote describes a running cluster, and the workers that share its load.
type Remote struct {
	// ClusterDirectory holds the credentials. Addresses replaces the addresses in them.
	ClusterDirectory string
	Addresses        []string
	// SkipImport asserts that an earlier run has imported the world.
	SkipImport bool
	// With a WorkerCount above 1, the worker with the index 0 listens on CoordinatorAddress.
	WorkerIndex, WorkerCount int
	CoordinatorAddress       string
	// ClockError bounds the difference between the workers' clocks.
	ClockError time.Duration
}

func (o *Options) applyDefaults() (err error) {
	o.WithContinuousBackup = o.WithContinuousBackup || o.WithOperations
	if o.Binary == "" {
		if o.Binary, err = os.Executable(); err != nil {
			return err
		}
	}
	available := listAvailableCPUs()
	for _, cpu := range slices.Concat(o.LedgerCPUs, o.BotCPUs) {
		if !slices.Contains(available, cpu) {
			return fmt.Errorf("CPU %d is not available, expected one of %v", cpu, available)
		}
	}
	if o.Remote == nil && len(available) >= minPartitionedCPUCount {
		boundary := len(available) * 3 / 4
		// The interrupts of a disk with one queue usually go to the last CPU, where they would saturate a bot.
		if botCount := len(available) - boundary; o.LedgerCPUs == nil && o.BotCPUs == nil {
			o.BotCPUs, o.LedgerCPUs = available[:botCount], available[botCount:]
		}
		if o.LedgerCPUs == nil {
			o.LedgerCPUs = available[:boundary]
		}
		if o.BotCPUs == nil {
			o.BotCPUs = available[boundary:]
		}
	}
	defaultProcessCount := 1
	if o.Remote != nil {
		defaultProcessCount = runtime.NumCPU()
	}
	o.BotProcessCount = cmp.Or(o.BotProcessCount, len(o.BotCPUs), defaultProcessCount)
	o.ReplicaCount, o.Directory = cmp.Or(o.ReplicaCount, 3), cmp.Or(o.Directory, os.TempDir())
	return o.validate()
}

func (o *Options) validate() error {
	if o.BotProcessCount < 1 {
		return fmt.Errorf("the number of bot processes is %d, expected at least 1", o.BotProcessCount)
	}
	if o.Protocol != "" && o.Protocol != client.ProtocolFramed && o.Protocol != client.ProtocolGRPC {
		return fmt.Errorf("protocol is %q, expected %q or %q", o.Protocol, client.ProtocolFramed, client.ProtocolGRPC)
	}
	if o.RoundTrip < 0 || o.RoundTrip > 0 && o.Remote != nil {
		return fmt.Errorf("round trip is %v, expected a positive duration and a local cluster", o.RoundTrip)
	}
	if remote := o.Remote; remote != nil {
		if remote.WorkerIndex < 0 || remote.WorkerIndex >= remote.WorkerCount {
			return fmt.Errorf("worker index is %d, expected at least 0 and below the worker count %d", remote.WorkerIndex, remote.WorkerCount)
		}
		if remote.WorkerCount > 1 && remote.CoordinatorAddress == "" {
			return fmt.Errorf("worker count is %d, which needs a coordinator address", remote.WorkerCount)
		}
	}
	return o.Workload.Prepare()
}

// ParseCPUList parses a list such as "0-11,16". The empty list is nil.
func ParseCPUList(list string) (cpus []int, err error) {
	if list == "" {
		return nil, nil
	}
	for element := range strings.SplitSeq(list, ",") {
		firstText, lastText, isRange := strings.Cut(element, "-")
		if !isRange {
			lastText = firstText
		}
		first, firstError := strconv.ParseUint(firstText, 10, 12)
		last, lastError := strconv.ParseUint(lastText, 10, 12)
		if firstError != nil || lastError != nil || first > last {
			return nil, fmt.Errorf("CPU list %q has the element %q, expected a number or a range such as 0-7", list, element)
		}
		for cpu := first; cpu <= last; cpu++ {
			cpus = append(cpus, int(cpu))
		}
	}
	return cpus, nil
}

func (o *Options) logf(format string, arguments ...any) {
	fmt.Fprintf(o.Log, format+"\n", arguments...)
}
