package lineage

import (
	"fmt"
	"log/slog"
	"maps"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/detour"
	"github.com/dovetailforge/meridian/internal/verify/simulator/environment"
)

// Node 1 has a copy. Node 2 reaches both only through node 3, which refuses neither.
func TestDetourDoesNotPassTheFence(t *testing.T) {
	cluster, logger := environment.New(1), slog.New(slog.DiscardHandler)
	original := cluster.AddNode(1)
	copied, received := original.AddCopy(), map[string]bool{}
	startNode := func(name string, machine *environment.Node, history []uint64, destinations ...platform.NodeID) *Registry {
		process := machine.Start()
		registry, err := Open(vfs.NewMem(), "/lineages", machine.ID(), process, logger)
		if err != nil {
			t.Fatal(err)
		}
		registry.Admit(machine.ID(), history)
		network := detour.NewNetwork(machine.ID(), process, process, logger)
		network.Fence = registry
		network.SetMembers([]platform.NodeID{1, 2, 3})
		network.Handle(platform.ServiceRaft, func(_ platform.NodeID, frame []byte) { received[fmt.Sprintf("%s to %s", frame, name)] = true })
		for index := range 1000 {
			cluster.Schedule(time.Duration(index)*10*time.Millisecond, func() {
				for _, destination := range destinations {
					network.Send(destination, platform.ServiceRaft, []byte(name))
				}
			})
		}
		return registry
	}
	startNode("original", original, []uint64{11}, 2)
	startNode("copy", copied, []uint64{11, 13}, 2)
	peer, changeCount := startNode("peer", cluster.AddNode(2), []uint64{21}, 1), 0
	startNode("relay", cluster.AddNode(3), []uint64{31})
	peer.Admit(1, []uint64{11})
	peer.OnChange = func(platform.NodeID) { changeCount++ }
	for _, address := range []platform.NodeID{original.Address(), copied.Address()} {
		cluster.BlockLink(address, 2)
		cluster.BlockLink(2, address)
	}
	cluster.RunFor(5 * time.Second)
	clear(received)
	cluster.RunFor(5 * time.Second)
	if expected := map[string]bool{"copy to peer": true, "peer to copy": true}; !maps.Equal(received, expected) {
		t.Errorf("frames %v, expected %v", received, expected)
	}
	if current := peer.GetCurrent(1); current != 13 || changeCount != 1 {
		t.Errorf("the peer knows lineage %d after %d changes, expected 13 after 1", current, changeCount)
	}
}
