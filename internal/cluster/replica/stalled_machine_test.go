package replica

import (
	"log/slog"
	"strings"
	"testing"
	"time"
)

func TestFollowerLogsThatItsMachineHangs(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	var output strings.Builder
	for _, n := range c.nodes {
		n.host.groupsByID[testGroup].logger = slog.New(slog.NewTextHandler(&output, nil))
	}
	c.RunFor(2 * stalledMachineTimeout)
	c.nodes[2].StallQueues("apply", 3*stalledMachineTimeout)
	c.writeValues(1)
	if c.RunFor(stalledMachineTimeout - time.Second); output.Len() > 0 {
		t.Fatalf("log %q before the timeout, expected none", output.String())
	}
	c.RunFor(3 * stalledMachineTimeout)
	for _, text := range []string{"applies no entries", "applies entries again"} {
		if count := strings.Count(output.String(), text); count != 1 {
			t.Errorf("%d lines with %q, expected 1: %s", count, text, output.String())
		}
	}
}
