package batch

import (
	"encoding/json"
	"flag"
	"os"
	"slices"
	"strings"
	"testing"
)

// The seeds at which the fake worker reports a violation and crashes.
const failingSeed, crashingSeed = 7, 12

// TestMain makes the test binary a fake worker when Run starts it.
func TestMain(m *testing.M) {
	if len(os.Args) < 2 || os.Args[1] != WorkerCommand {
		os.Exit(m.Run())
	}
	flags := flag.NewFlagSet(WorkerCommand, flag.ExitOnError)
	flags.String("target", "", "")
	flags.Bool("check-replay", false, "")
	flags.String("awaited-violation", "", "")
	firstSeed, seedCount := flags.Uint64("first-seed", 0, ""), flags.Uint64("seed-count", 0, "")
	_ = flags.Parse(os.Args[2:])
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		outcome := Outcome{Seed: seed}
		switch seed {
		case crashingSeed:
			panic("planted crash")
		case failingSeed:
			outcome.Violation = "planted violation"
		}
		if json.NewEncoder(os.Stdout).Encode(outcome) != nil {
			os.Exit(1)
		}
	}
}

func TestRunReportsViolationsAndCrashesAndRunsEverySeed(t *testing.T) {
	executable, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	var failures []Outcome
	options := Options{Range: Range{FirstSeed: 1, SeedCount: 40}, Executable: executable, WorkerCount: 2}
	summary, err := Run(t.Context(), options, func(failure Outcome) bool {
		failures = append(failures, failure)
		return false
	})
	if err != nil || summary.SeedCount != 40 || len(failures) != 2 {
		t.Fatalf("%d seeds, failures %+v, error %v; expected 40 seeds and 2 failures", summary.SeedCount, failures, err)
	}
	slices.SortFunc(failures, func(first, second Outcome) int { return int(first.Seed) - int(second.Seed) })
	if failures[0].Seed != failingSeed || failures[1].Seed != crashingSeed || !strings.Contains(failures[1].Violation, "planted crash") {
		t.Fatalf("failures %+v, expected a violation at seed %d and a crash at seed %d", failures, failingSeed, crashingSeed)
	}
}
