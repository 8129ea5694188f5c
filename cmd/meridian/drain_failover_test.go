package main

import (
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

func TestDrainContinuesOnAnotherNode(t *testing.T) {
	runWhileFirstNodeDies(t, 5, "node", "drain", "2")
}

func TestStatusFromBeforeADrainDoesNotEndIt(t *testing.T) {
	// A stale node may not know of the drained one yet.
	status := &meridianv1.ClusterStatus{TopologyVersion: 7}
	if isNodeEmpty(status, 4, 8) || !isNodeEmpty(status, 4, 7) {
		t.Fatal("expected a status of version 7 without node 4 to end a drain of version 7, but not one of version 8")
	}
}
