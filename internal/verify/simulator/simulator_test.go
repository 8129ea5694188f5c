package simulator

import (
	"io"
	"reflect"
	"strings"
	"testing"
)

func BenchmarkLedgerSeed(b *testing.B) {
	for seed := uint64(1); b.Loop(); seed++ {
		if _, violation := Run(Options{Target: TargetLedger, Seed: seed}); violation != nil {
			b.Fatalf("seed %d: %v", seed, violation)
		}
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	for _, target := range []Target{TargetReplica, TargetLedger, TargetFork} {
		t.Run(string(target), func(t *testing.T) {
			t.Parallel()
			digests := map[uint64]bool{}
			for seed := uint64(1001); seed <= 1003; seed++ {
				expected, _ := Run(Options{Target: target, Seed: seed})
				// Tracing must not change a run, or a failure could not be examined.
				actual, _ := Run(Options{Target: target, Seed: seed, Trace: io.Discard})
				if !reflect.DeepEqual(actual, expected) {
					t.Errorf("seed %d: replay %+v, expected %+v", seed, actual, expected)
				}
				if digests[expected.Digest] {
					t.Errorf("seed %d has the digest %016x of an earlier seed", seed, expected.Digest)
				}
				digests[expected.Digest] = true
			}
		})
	}
}

func TestUnknownTargetIsRefused(t *testing.T) {
	if _, err := Run(Options{Target: "ledgers"}); err == nil || !strings.Contains(err.Error(), `"ledgers"`) {
		t.Fatalf("error %v, expected one that names the target", err)
	}
}
