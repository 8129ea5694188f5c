// Package overload runs the production packages admission and retry in the simulator's environment, between models of
// game servers, of links with a bandwidth and of a cluster with a capacity. Its tests state what admission promises.
package overload

import (
	"math"
	"slices"
	"time"

	"github.com/dovetailforge/meridian/internal/server/admission"
	"github.com/dovetailforge/meridian/internal/verify/simulator/environment"
)

// gatewayCount nodes of one processor each share the cluster.
const gatewayCount = 2

// Simulation is one run. Tests change the exported fields of Cluster and of each Group while it runs.
type Simulation struct {
	*environment.Environment
	Cluster    Cluster
	gateways   [gatewayCount]*gateway
	groupCount int
}

// NewSimulation returns an idle cluster that serves capacity requests a second.
func NewSimulation(seed uint64, capacity float64, baseLatency time.Duration) *Simulation {
	return NewRestartedSimulation(seed, capacity, baseLatency, 0)
}

// NewRestartedSimulation is NewSimulation with gateways that have admission.Options.RecoveryTime.
func NewRestartedSimulation(seed uint64, capacity float64, baseLatency, recoveryTime time.Duration) *Simulation {
	s := &Simulation{Environment: environment.New(seed)}
	s.Cluster = Cluster{environment: s.Environment, Capacity: capacity, BaseLatency: baseLatency}
	for index := range s.gateways {
		s.gateways[index] = &gateway{simulation: s, controller: admission.NewController(admission.Options{
			GetTime: s.Now, ProcessorCount: 1, Seed: s.Random().Uint64(), RecoveryTime: recoveryTime,
		})}
	}
	return s
}

// GetMaxResponseBytes returns the most bytes of responses that a gateway has held, by the model's own count.
func (s *Simulation) GetMaxResponseBytes() (maxBytes int) {
	for _, node := range s.gateways {
		maxBytes = max(maxBytes, node.maxOutputBytes)
	}
	return maxBytes
}

// Latencies is a sample.
type Latencies []time.Duration

// GetPercentile returns 0 for an empty sample.
func (l Latencies) GetPercentile(percent int) time.Duration {
	if len(l) == 0 {
		return 0
	}
	slices.Sort(l)
	return l[(len(l)-1)*percent/100]
}

// server is a first-in, first-out resource: a processor, or one direction of a link.
type server struct{ idleTime time.Duration }

// addWork returns the delay from now until unitCount more units have been served at unitsPerSecond, of which 0 is unlimited.
func (s *server) addWork(now time.Duration, unitCount, unitsPerSecond float64) time.Duration {
	if unitsPerSecond == 0 {
		return 0
	}
	s.idleTime = max(s.idleTime, now) + time.Duration(math.Round(unitCount/unitsPerSecond*float64(time.Second)))
	return s.idleTime - now
}
