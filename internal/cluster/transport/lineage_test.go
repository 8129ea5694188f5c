package transport

import (
	"errors"
	"log/slog"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/lineage"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
)

// startWithLineage starts a node with history. isRefused is set once a peer has refused it.
func (n *testNetwork) startWithLineage(id platform.NodeID, history ...uint64) (node *testNode, isRefused *atomic.Bool) {
	runtime := platform.NewSystem(func(err error) { n.t.Error(err) })
	n.t.Cleanup(runtime.Stop)
	registry, err := lineage.Open(vfs.NewMem(), "/lineages", id, runtime, slog.New(slog.DiscardHandler))
	if err != nil {
		n.t.Fatal(err)
	}
	registry.Admit(id, history)
	node, isRefused = n.createNode(id), new(atomic.Bool)
	node.options.Lineages, node.options.OnSuperseded = registry, func(platform.NodeID) { isRefused.Store(true) }
	node.Start()
	return node, isRefused
}

// isOriginalAccepted has a copy of node 1 meet node 2, and reports whether node 3 then accepts the original.
func isOriginalAccepted(t *testing.T, havePeersMet bool) bool {
	network := newTestNetwork(t)
	copied, _ := network.startWithLineage(1, 11, 13)
	informed, _ := network.startWithLineage(2, 21)
	uninformed, _ := network.startWithLineage(3, 31)
	sendUntilReceived(t, copied, informed)
	copied.Close()
	if havePeersMet {
		sendUntilReceived(t, informed, uninformed)
	}
	original, isRefused := network.startWithLineage(1, 11)
	isAccepted := false
	waitUntil(t, "node 3 accepts or refuses the original", func() bool {
		original.Send(3, platform.ServiceRaft, []byte("vote"))
		isAccepted = len(uninformed.frames) > 0 && (<-uninformed.frames).source == 1
		return isAccepted || isRefused.Load()
	})
	return isAccepted
}

func TestPeerThatNeverMetTheCopyRefusesTheOriginal(t *testing.T) {
	if isOriginalAccepted(t, true) {
		t.Error("node 3 accepted the original")
	}
}

func TestPeerThatWasConnectedBeforeTheTakeoverRefusesTheOriginal(t *testing.T) {
	network := newTestNetwork(t)
	original, isRefused := network.startWithLineage(1, 11)
	chain := make([]*testNode, 3)
	for index := range chain {
		id := platform.NodeID(index + 2)
		chain[index], _ = network.startWithLineage(id, uint64(10*id+1))
	}
	sendAlongChain := func() {
		for index, receiver := range chain[1:] {
			chain[index].Send(receiver.options.NodeID, platform.ServiceRaft, []byte("append"))
			waitUntil(t, "a frame arrives", func() bool { return len(receiver.frames) > 0 })
			<-receiver.frames
		}
	}
	last := chain[len(chain)-1]
	sendAlongChain()
	original.Send(last.options.NodeID, platform.ServiceRaft, []byte("vote"))
	waitUntil(t, "the last node accepts the original", func() bool { return len(last.frames) > 0 })
	<-last.frames
	// This is what the first node of the chain does in its handshake with the copy.
	chain[0].options.Lineages.Admit(1, []uint64{11, 13})
	if sendAlongChain(); last.options.Lineages.GetCurrent(1) != 13 {
		t.Fatalf("the last node has lineage %d of node 1, expected the copy's, 13", last.options.Lineages.GetCurrent(1))
	}
	waitUntil(t, "the last node refuses the original", func() bool {
		original.Send(last.options.NodeID, platform.ServiceRaft, []byte("vote"))
		return isRefused.Load()
	})
}

func TestLimitPeerThatHasNotHeardOfTheCopyAcceptsTheOriginal(t *testing.T) {
	var violation error
	if isOriginalAccepted(t, false) {
		violation = errors.New("node 3 accepted the original")
	}
	knownissue.ExpectFailure(t, violation)
}

func TestRebootedOriginalIsRefusedOnlyWhileItsCopyAnswers(t *testing.T) {
	network := newTestNetwork(t)
	original, isRefused := network.startWithLineage(1, 11, 15)
	copied, _ := network.startWithLineage(1, 11, 13)
	peer, _ := network.startWithLineage(2, 21)
	sendUntilReceived(t, copied, peer)
	waitUntil(t, "node 2 accepts or refuses the original", func() bool {
		original.Send(2, platform.ServiceRaft, []byte("vote"))
		return isRefused.Load() || peer.options.Lineages.GetCurrent(1) != 13
	})
	if current := peer.options.Lineages.GetCurrent(1); current != 13 {
		t.Fatalf("the current lineage is %d, expected the copy's, 13", current)
	}
	original.Close()
	copied.Close()
	returned, _ := network.startWithLineage(1, 11, 15, 17)
	waitUntil(t, "node 2 accepts the original", func() bool {
		returned.Send(2, platform.ServiceRaft, []byte("vote"))
		return peer.options.Lineages.GetCurrent(1) == 17
	})
}

func TestRebootedOriginalThatEndsDuringTheProbeOfItsCopyDoesNotSupersedeIt(t *testing.T) {
	network := newTestNetwork(t)
	original, _ := network.startWithLineage(1, 11, 15)
	peer, _ := network.startWithLineage(2, 21)
	peer.options.Lineages.Admit(1, []uint64{11, 13})
	// The copy's address accepts the probe, and does not answer it.
	silent := listen(t)
	network.addresses.Store(platform.NodeID(1), silent.Addr().String())
	original.Send(2, platform.ServiceRaft, []byte("vote"))
	probe, err := silent.Accept()
	if err != nil {
		t.Fatal(err)
	}
	original.Close()
	probe.Close()
	// Close waits for the handshake.
	peer.Close()
	if current := peer.options.Lineages.GetCurrent(1); current != 13 {
		t.Fatalf("the current lineage is %d, expected the copy's, 13", current)
	}
}
