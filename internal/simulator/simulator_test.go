package simulator

import (
	"fmt"
	"testing"
)

// quickSeedCounts is the number of seeds of each target that `go test` runs.
var quickSeedCounts = map[Target]uint64{TargetReplica: 100, TargetLedger: 40}

func TestQuickSeeds(t *testing.T) {
	for target, seedCount := range quickSeedCounts {
		for seed := uint64(1); seed <= seedCount; seed++ {
			t.Run(fmt.Sprintf("%s/%d", target, seed), func(t *testing.T) {
				t.Parallel()
				if _, violation := Run(Options{Target: target, Seed: seed}); violation != nil {
					t.Fatalf("%v\nreproduce with: go run ./cmd/simulator replay --target %s --seed %d --trace", violation, target, seed)
				}
			})
		}
	}
}

func BenchmarkLedgerSeed(b *testing.B) {
	for seed := uint64(1); b.Loop(); seed++ {
		if _, violation := Run(Options{Target: TargetLedger, Seed: seed}); violation != nil {
			b.Fatalf("seed %d: %v", seed, violation)
		}
	}
}
