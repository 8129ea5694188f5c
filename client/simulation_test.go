package client_test

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/base/dial/dialtest"
	"github.com/dovetailforge/meridian/internal/base/eventloop"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/server/gateway"
	"github.com/dovetailforge/meridian/internal/server/gateway/gatewaytest"
)

// simulatedRuntime has the clock of a testing/synctest bubble.
type simulatedRuntime struct {
	platform.Runtime
	startTime time.Time
}

func (r simulatedRuntime) MonotonicTime() time.Duration { return time.Since(r.startTime) }

// runSimulation runs test in a testing/synctest bubble, with a cluster that has no nodes yet. The clock advances only while
// every goroutine waits, so the order of timeouts and transfers does not depend on the speed of the machine.
func runSimulation(t *testing.T, test func(t *testing.T, cluster *gatewaytest.Cluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		// The clock stops when the last cleanup returns, and the goroutines that sleep must have ended by then.
		t.Cleanup(func() { time.Sleep(time.Minute) })
		network, cluster := &dialtest.Network{}, gatewaytest.NewCluster(t)
		cluster.Listen, cluster.Connect = network.Listen, network.Connect
		cluster.ConfigureClient = func(options *client.Options) { options.SetConnect(network.Connect) }
		cluster.ConfigureNode = func(options *gateway.Options) {
			options.Runtime = simulatedRuntime{platform.NewSystem(nil), time.Now()}
			options.NewEventLoop = func(_ time.Duration, afterReads func()) (*eventloop.Loop, error) {
				return eventloop.NewSimulated(dialtest.PollInterval, afterReads)
			}
		}
		test(t, cluster)
	})
}

// simulateEachProtocol is runWithEachProtocol in a simulation of nodeCount nodes. options has the protocol and the event loop.
func simulateEachProtocol(t *testing.T, nodeCount int, test func(t *testing.T, cluster *gatewaytest.Cluster, options client.Options)) {
	t.Parallel()
	const eventLoopName = "event loop"
	for name, protocol := range map[string]client.Protocol{"framed": client.ProtocolFramed, "grpc": client.ProtocolGRPC, eventLoopName: client.ProtocolFramed} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, func(t *testing.T, cluster *gatewaytest.Cluster) {
				options := client.Options{Protocol: protocol}
				if name == eventLoopName {
					options.EventLoop = startSimulatedEventLoop(t)
				}
				for range nodeCount {
					cluster.StartNode(gateway.Options{})
				}
				test(t, cluster, options)
			})
		})
	}
}

func startSimulatedEventLoop(t *testing.T) *client.EventLoop {
	loop, err := client.NewSimulatedEventLoop(dialtest.PollInterval)
	if errors.Is(err, errors.ErrUnsupported) {
		t.Skip(err)
	} else if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(loop.Close)
	return loop
}
