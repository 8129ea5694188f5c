package batch

import (
	"bytes"
	"testing"
	"weak"

	"github.com/dovetailforge/meridian/internal/verify/simulator"
)

func TestFinishedSimulationIsUnreachable(t *testing.T) {
	for seed := uint64(1); seed <= 3; seed++ {
		// Only the simulation refers to its trace.
		trace := new(bytes.Buffer)
		weakTrace := weak.Make(trace)
		if _, violation := simulator.Run(simulator.Options{Target: simulator.TargetLedger, Seed: seed, Trace: trace}); violation != nil {
			t.Fatalf("seed %d: %v", seed, violation)
		}
		if collectSimulation(); weakTrace.Value() != nil {
			t.Errorf("seed %d: the simulation is reachable after collectSimulation, expected it to be freed", seed)
		}
	}
}
