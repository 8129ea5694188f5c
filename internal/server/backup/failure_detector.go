package backup

import (
	"context"
	"errors"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	"github.com/dovetailforge/meridian/internal/base/monotonic"
)

const (
	// minSilenceTimeout is how long a node that has stopped answering delays the increments of the other shards, once.
	minSilenceTimeout = 500 * time.Millisecond
	// probeInterval is the time between two health checks of a node that has calls in progress.
	probeInterval = 100 * time.Millisecond
	// A node is not silent before latencyMultiplier times its peak latency, so that the calls on a slow link complete.
	latencyMultiplier = 3
	// Each answer lowers the peak latency by one part in latencyDecayDivisor.
	latencyDecayDivisor = 8
)

var errNodeSilent = errors.New("the node does not answer health checks")

// failureDetector tells a node that answers nothing, such as a paused one, from one whose calls are slow. It is safe for concurrent use.
type failureDetector struct {
	client grpc_health_v1.HealthClient

	mutex        sync.Mutex
	isProbing    bool
	probeEndTime time.Time
	// silenceStartTime is the start of the first of the consecutive probes without an answer, or zero.
	silenceStartTime time.Time
	peakLatency      time.Duration
}

func newFailureDetector(connection grpc.ClientConnInterface) *failureDetector {
	return &failureDetector{client: grpc_health_v1.NewHealthClient(connection)}
}

// newCallContext returns a context that ends after timeout, or once the node has been silent for silenceTimeout, which
// may be the case already. A nil detector applies only timeout.
func (d *failureDetector) newCallContext(ctx context.Context, timeout, silenceTimeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	if d == nil {
		return ctx, cancel
	}
	ctx, cancelWithCause := context.WithCancelCause(ctx)
	go func() {
		defer cancelWithCause(errNodeSilent)
		for d.startProbe(); !d.isSilent(silenceTimeout) && monotonic.Sleep(ctx, probeInterval) == nil; {
			d.startProbe()
		}
	}()
	return ctx, cancel
}

func (d *failureDetector) isSilent(silenceTimeout time.Duration) bool {
	if d == nil {
		return false
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return !d.silenceStartTime.IsZero() && time.Since(d.silenceStartTime) >= max(silenceTimeout, latencyMultiplier*d.peakLatency)
}

// startProbe sends a health check, unless one is in progress or has just ended.
func (d *failureDetector) startProbe() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	idleTime := time.Since(d.probeEndTime)
	if d.isProbing || idleTime < probeInterval/2 {
		return
	}
	// The node may have recovered while it was not probed.
	if d.silenceStartTime.IsZero() || idleTime > callTimeout {
		d.silenceStartTime = time.Now()
	}
	d.isProbing = true
	go d.runProbe()
}

// runProbe outlasts the call that started it, to measure the latency of a late answer.
func (d *failureDetector) runProbe() {
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	startTime := time.Now()
	_, err := d.client.Check(ctx, &grpc_health_v1.HealthCheckRequest{})
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isProbing, d.probeEndTime = false, time.Now()
	if code := status.Code(err); code != codes.DeadlineExceeded && code != codes.Unavailable {
		d.silenceStartTime, d.peakLatency = time.Time{}, max(time.Since(startTime), d.peakLatency-d.peakLatency/latencyDecayDivisor)
	}
}
