package node

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/detour"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
	"github.com/dovetailforge/meridian/internal/verify/simulator/environment"
)

// With relays, a node has links mostly to the nodes of its own machine, and has never tried most hosts of the other shards.
func TestNodeOfALargeMachineNoticesItsIsolation(t *testing.T) {
	if !isIsolatedAfterCut(t, 0, 3) {
		t.Errorf("node 1 is not isolated %v after its machine was cut off, expected about 300 ms", maxIsolationDelay)
	}
}

func TestNodeOfALargeMachineIsNotIsolatedByTheLossOfAnother(t *testing.T) {
	if isIsolatedAfterCut(t, 1, 3) {
		t.Error("node 1 is isolated although it reaches two machines of three")
	}
}

// The node sees the same as if that rack had been lost, and the hosts that it has not tried were reachable.
func TestKnownIssueNodeThatUsesOneOtherRackNoticesIsolationLate(t *testing.T) {
	var violation error
	if !isIsolatedAfterCut(t, 0, 2) {
		violation = fmt.Errorf("node 1 is not isolated %v after its machine was cut off, expected about 300 ms", maxIsolationDelay)
	}
	knownissue.ExpectFailure(t, violation)
}

const maxIsolationDelay = 500 * time.Millisecond

// isIsolatedAfterCut cuts off one of three machines, the first of which is alone in its rack, and returns the verdict of node 1 on the first.
func isIsolatedAfterCut(t *testing.T, machineIndex int, rackCount platform.NodeID) bool {
	const machineNodeCount = 24
	simulated, networks := environment.New(1), map[platform.NodeID]*detour.Network{}
	var members []platform.NodeID
	var shards []*meridianv1.GroupRecord
	for id := platform.NodeID(1); id <= 3*machineNodeCount; id++ {
		members = append(members, id)
	}
	for _, id := range members {
		process := simulated.AddNode(id).Start()
		network := detour.NewNetwork(id, process, process, slog.New(slog.DiscardHandler))
		network.GetRack = func(node platform.NodeID) string { return fmt.Sprint(min((node-1)/machineNodeCount, rackCount-1)) }
		network.SetMembers(members)
		network.Handle(platform.ServiceCall, func(source platform.NodeID, frame []byte) { network.Send(source, platform.ServiceReply, frame) })
		networks[id] = network
	}
	for id := uint32(1); id <= machineNodeCount; id++ {
		shards = append(shards, &meridianv1.GroupRecord{Placement: []uint32{id, id + machineNodeCount, id + 2*machineNodeCount}})
	}
	runCalls := func(duration time.Duration) {
		for endTime := simulated.Now() + duration; simulated.Now() < endTime; simulated.RunFor(25 * time.Millisecond) {
			for _, id := range members[1:] {
				if id <= machineNodeCount || id%machineNodeCount == 1 {
					networks[1].Send(id, platform.ServiceCall, []byte{0})
				}
			}
		}
	}
	runCalls(time.Second)
	simulated.Partition(members[machineIndex*machineNodeCount:][:machineNodeCount]...)
	if runCalls(maxIsolationDelay); !networks[1].HasUnreachablePeer() {
		t.Fatal("node 1 has not noticed the cut")
	}
	return lacksEveryMajority(shards, networks[1])
}
