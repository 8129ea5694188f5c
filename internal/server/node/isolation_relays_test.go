package node

import (
	"fmt"
	"log/slog"
	"slices"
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
	if isIsolated, _ := runCut(t, listMachine(0), 3, maxIsolationDelay); !isIsolated {
		t.Errorf("node 1 is not isolated %v after its machine was cut off, expected about 300 ms", maxIsolationDelay)
	}
}

func TestNodeOfALargeMachineIsNotIsolatedByTheLossOfAnother(t *testing.T) {
	if _, wasIsolated := runCut(t, listMachine(1), 3, maxIsolationDelay); wasIsolated {
		t.Error("node 1 is isolated although it reaches two machines of three")
	}
}

// The node sees the same as if that rack had been lost, and the hosts that it has not tried were reachable.
func TestKnownIssueNodeThatUsesOneOtherRackNoticesIsolationLate(t *testing.T) {
	var violation error
	if isIsolated, _ := runCut(t, listMachine(0), 2, maxIsolationDelay); !isIsolated {
		violation = fmt.Errorf("node 1 is not isolated %v after its machine was cut off, expected about 300 ms", maxIsolationDelay)
	}
	knownissue.ExpectFailure(t, violation)
}

// Node 1 uses no other node outside its rack.
func TestNodeIsNeverIsolatedByTheLossOfTwoNodesOfOtherRacks(t *testing.T) {
	if _, wasIsolated := runCut(t, []platform.NodeID{machineNodeCount + 1, 2*machineNodeCount + 1}, 3, 15*time.Second); wasIsolated {
		t.Error("node 1 was isolated although all shards but one have their replicas")
	}
}

// The lost racks have the nodes that node 1 uses, and those that follow it by their IDs. One shard has no replica in them.
func TestNodeIsNeverIsolatedByTheLossOfTwoRacksOfFive(t *testing.T) {
	lost := slices.Concat(listMachine(1)[:machineNodeCount-1], listMachine(2)[:1])
	getRack := func(node platform.NodeID) string {
		switch {
		case node <= machineNodeCount:
			return "own"
		case slices.Contains(lost, node):
			return fmt.Sprint("lost", min(1, (node-machineNodeCount)/(machineNodeCount/2)))
		default:
			return fmt.Sprint("intact", node%2)
		}
	}
	if _, wasIsolated := runCutOfRacks(t, lost, getRack, 15*time.Second); wasIsolated {
		t.Error("node 1 was isolated although three racks and a shard with all its replicas remain")
	}
}

const machineNodeCount, maxIsolationDelay = 24, 500 * time.Millisecond

func listMachine(index platform.NodeID) (nodes []platform.NodeID) {
	for offset := range platform.NodeID(machineNodeCount) {
		nodes = append(nodes, index*machineNodeCount+offset+1)
	}
	return nodes
}

// runCut cuts off nodes of three machines, the first of which is alone in its rack. It reports whether node 1 counts
// itself as isolated after duration, and whether it did at any time before.
func runCut(t *testing.T, nodes []platform.NodeID, rackCount platform.NodeID, duration time.Duration) (isIsolated, wasIsolated bool) {
	return runCutOfRacks(t, nodes, func(node platform.NodeID) string { return fmt.Sprint(min((node-1)/machineNodeCount, rackCount-1)) }, duration)
}

func runCutOfRacks(t *testing.T, nodes []platform.NodeID, getRack func(platform.NodeID) string, duration time.Duration) (isIsolated, wasIsolated bool) {
	simulated, networks := environment.New(1), map[platform.NodeID]*detour.Network{}
	var members []platform.NodeID
	var shards []*meridianv1.GroupRecord
	for id := platform.NodeID(1); id <= 3*machineNodeCount; id++ {
		members = append(members, id)
	}
	for _, id := range members {
		process := simulated.AddNode(id).Start()
		network := detour.NewNetwork(id, process, process, slog.New(slog.DiscardHandler))
		network.GetRack = getRack
		network.SetMembers(members)
		network.Handle(platform.ServiceCall, func(source platform.NodeID, frame []byte) { network.Send(source, platform.ServiceReply, frame) })
		networks[id] = network
	}
	for id := uint32(1); id <= machineNodeCount; id++ {
		shards = append(shards, &meridianv1.GroupRecord{Placement: []uint32{id, id + machineNodeCount, id + 2*machineNodeCount}})
	}
	runCalls := func(duration time.Duration) {
		for endTime := simulated.Now() + duration; simulated.Now() < endTime; simulated.RunFor(25 * time.Millisecond) {
			wasIsolated = wasIsolated || networks[1].HasUnreachablePeer() && lacksEveryMajority(shards, networks[1])
			for _, id := range members[1:] {
				if id <= machineNodeCount || id%machineNodeCount == 1 {
					networks[1].Send(id, platform.ServiceCall, []byte{0})
				}
			}
		}
	}
	runCalls(time.Second)
	simulated.Partition(nodes...)
	if runCalls(duration); !networks[1].HasUnreachablePeer() {
		t.Fatal("node 1 has not noticed the cut")
	}
	isIsolated = lacksEveryMajority(shards, networks[1])
	return isIsolated, wasIsolated || isIsolated
}
