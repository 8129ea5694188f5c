package transport

import (
	"strings"
	"testing"

	"github.com/dovetailforge/meridian/internal/base/clusterversion"
	"github.com/dovetailforge/meridian/internal/base/platform"
)

func TestOutdatedBinaryIsToldAndRefused(t *testing.T) {
	for _, dialer := range []platform.NodeID{1, 2} {
		network, errs := newTestNetwork(t), make(chan error, 16)
		current, outdated := network.createNode(1), network.createNode(2)
		current.options.ClusterVersion = new(clusterversion.Gate)
		current.options.ClusterVersion.Raise(0, clusterversion.Latest+1)
		outdated.options.OnOutdated = func(err error) { errs <- err }
		current.Start()
		outdated.Start()
		[]*testNode{current, outdated}[dialer-1].Send(3-dialer, platform.ServiceRaft, []byte("refused"))
		if err := receive(t, errs); !strings.Contains(err.Error(), "but the cluster requires version") {
			t.Errorf("with node %d as the dialer, the error is %v, expected the required version", dialer, err)
		}
		if frameCount := len(current.frames) + len(outdated.frames); frameCount != 0 {
			t.Errorf("with node %d as the dialer, %d frames arrived, expected none", dialer, frameCount)
		}
	}
}

func TestNodeOfThisReleaseIsNotTakenForAnEarlierOne(t *testing.T) {
	network := newTestNetwork(t)
	prober, other := network.createNode(1), network.startNode(2)
	if IsEarlierReleaseRunning(t.Context(), prober.options, 2, other.options.Address) {
		t.Error("IsEarlierReleaseRunning returned true, expected false")
	}
}

func TestNextVersionReplacesConnections(t *testing.T) {
	if !clusterversion.HasSynthetic {
		t.Skip("needs the build tag nextversion")
	}
	network := newTestNetwork(t)
	sender, receiver := network.createNode(1), network.startNode(2)
	sender.options.ClusterVersion = new(clusterversion.Gate)
	sender.Start()
	hasOnlyVersion := func(expected clusterversion.Version) bool {
		sender.Send(2, platform.ServiceRaft, []byte("frame"))
		receive(t, receiver.frames)
		connections := receiver.listConnections()
		return len(connections) == 1 && connections[0].version == expected
	}
	waitUntil(t, "the connection has the old version", func() bool { return hasOnlyVersion(clusterversion.Oldest) })
	sender.options.ClusterVersion.Raise(clusterversion.Latest, clusterversion.Latest)
	waitUntil(t, "the connection has the new version", func() bool { return hasOnlyVersion(clusterversion.Latest) })
}
