package main

import (
	"strings"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

func TestStatusSummaryHasNoNegativeFailureCount(t *testing.T) {
	var output strings.Builder
	if err := printStatus(&output, &meridianv1.ClusterStatus{Available: true, FailuresTolerated: -1, TopologyGroup: &meridianv1.GroupStatus{}}); err != nil {
		t.Fatal(err)
	}
	if summary, _, _ := strings.Cut(output.String(), "\n"); !strings.Contains(summary, "stop no node") {
		t.Fatalf("summary %q, expected a warning to stop no node", summary)
	}
}
