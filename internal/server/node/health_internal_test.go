package node

import (
	"slices"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

func TestStatusNamesSlowNodeAndItsSignal(t *testing.T) {
	slowness := &meridianv1.Slowness{Signal: "sync time", DelayUs: 61_133, PeerDelayUs: 1_114}
	warnings := listUsageWarnings([]*meridianv1.NodeStatus{
		{Id: 3, Usage: &meridianv1.NodeUsage{MatchesPeers: true}},
		{Id: 4, Location: &meridianv1.NodeLocation{Machine: "m4"}, Usage: &meridianv1.NodeUsage{Slowness: slowness}},
	})
	expected := []string{"node 4 is slow, so leaders and clients avoid it: its sync time was 61.1ms, against 1.1ms on most of its peers; check machine m4"}
	if !slices.Equal(warnings, expected) {
		t.Errorf("the warnings are %q, expected %q", warnings, expected)
	}
}
