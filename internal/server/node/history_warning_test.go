package node

import (
	"strings"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

func TestOnlyANodeWithFewDaysOfHistoryLeftGetsAWarning(t *testing.T) {
	var nodes []*meridianv1.NodeStatus
	for index, daysLeft := range []float32{0, 10.2, minHistoryDaysLeft} {
		nodes = append(nodes, &meridianv1.NodeStatus{Id: uint32(index + 1), Usage: &meridianv1.NodeUsage{HistoryDaysLeft: daysLeft}})
	}
	const expected = "the history fills the disk of node 2 within 11 day(s)"
	if warnings := listUsageWarnings(nodes); len(warnings) != 1 || !strings.HasPrefix(warnings[0], expected) {
		t.Errorf("the warnings are %q, expected only %q", warnings, expected)
	}
}
