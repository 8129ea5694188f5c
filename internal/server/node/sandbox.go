package node

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/clusterclock"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/cluster/topology"
)

const (
	sandboxMemoryLimitBytes = 1 << 30
	// sandboxTickInterval shortens the start, which waits for several ticks of the topology.
	sandboxTickInterval = 20 * time.Millisecond
	// maxSandboxYear keeps timestamps, which are Unix nanoseconds, far from their overflow in 2262.
	maxSandboxYear = 2200
)

var (
	errSandboxData = errors.New("the data directory belongs to a sandbox, whose data is never used again")
	errSandboxJoin = status.Error(codes.FailedPrecondition, "this is a sandbox, which has only one node")
)

// SandboxOptions configures RunSandbox.
type SandboxOptions struct {
	Release string
	// Directory becomes the cluster directory. It must be empty.
	Directory string
	// ClientAddress and PeerAddress are free addresses.
	ClientAddress, PeerAddress string
	ShardCount                 uint32
	// AllowsTLS12 is that of Config.
	AllowsTLS12 bool
	Logger      *slog.Logger
	// Restore is that of InitOptions.
	Restore *meridianv1.RestoreSource
	// MemoryLimitBytes, if it is not 0, replaces sandboxMemoryLimitBytes.
	MemoryLimitBytes int64
}

// RunSandbox is Run for a new cluster of one node with one replica, whose clock the Sandbox service advances. A sole voter
// cannot tell that its disk is old, so no later process opens the data. See journal/design/sandbox.md.
func RunSandbox(ctx context.Context, options SandboxOptions) error {
	dataDirectory := filepath.Join(options.Directory, "node")
	clusterID, err := Init(InitOptions{
		DataDirectory: dataDirectory, ClusterDirectory: options.Directory, Addresses: []string{options.ClientAddress},
		NodeCount: 1, ReplicaCount: 1, ShardCount: options.ShardCount, Restore: options.Restore, isSandbox: true,
	})
	if err != nil {
		return err
	}
	if positions, err := replica.OpenSharedPositionStore(dataDirectory, clusterID, firstNodeID); err == nil {
		defer os.Remove(positions.Path)
		_ = positions.Close()
	}
	return Run(ctx, Config{
		Release: options.Release, DataDirectory: dataDirectory, ListenAddress: options.ClientAddress, PeerListenAddress: options.PeerAddress,
		Machine: "sandbox", MemoryLimitBytes: cmp.Or(options.MemoryLimitBytes, sandboxMemoryLimitBytes), DeadNodeTimeout: topology.DefaultDeadNodeTimeout,
		AcceptsClockSteps: true, AllowsTLS12: options.AllowsTLS12, Logger: options.Logger, isSandbox: true,
	})
}

type sandboxService struct {
	meridianv1.UnimplementedSandboxServer
	system *platform.System
	clock  *clusterclock.Clock
	mutex  sync.Mutex
}

func (s *sandboxService) AdvanceClock(_ context.Context, request *meridianv1.AdvanceClockRequest) (*meridianv1.AdvanceClockResponse, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maxDurationMs := time.Date(maxSandboxYear, 1, 1, 0, 0, 0, 0, time.UTC).Sub(time.Unix(0, s.system.WallTime())).Milliseconds()
	if request.DurationMs > uint64(max(0, maxDurationMs)) {
		return nil, status.Errorf(codes.InvalidArgument, "duration_ms %d: expected at most %d, which reaches the year %d", request.DurationMs, maxDurationMs, maxSandboxYear)
	}
	s.clock.StepOnlyClock(func() { s.system.AdvanceWallTime(time.Duration(request.DurationMs) * time.Millisecond) })
	return &meridianv1.AdvanceClockResponse{Timestamp: s.clock.WallTime()}, nil
}
