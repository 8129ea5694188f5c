package replica

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/base/platform"
)

func TestTransitionTable(t *testing.T) {
	// The columns are the events in their order. A dash is a transition that panics.
	const expected = `
closed:              opening, empty, -, -, -, -, stopped
opening:             -, running, deferred, awaiting peer, awaiting checkpoint, -, stopped
awaiting peer:       -, -, -, -, awaiting checkpoint, -, stopped
awaiting checkpoint: -, failed, -, -, -, -, stopped
empty:               -, -, -, -, failed, closed, stopped
running:             -, -, -, -, failed, closed, stopped
failed:              -, -, -, -, -, closed, stopped
deferred:            -, -, -, -, -, closed, stopped
stopped:             -, -, -, -, -, -, -
`
	host := newEmptyTestCluster(t, 1, 1).nodes[0].host
	tryTransition := func(from phase, e event) (result string) {
		g := &group{host: host, lifecycle: lifecycle{phase: from}}
		if from.hasMachine() {
			g.applier = &applier{group: g, queue: host.runtime.NewQueue("apply")}
		}
		defer func() {
			if recover() != nil {
				result = "-"
			}
		}()
		if g.transition(e, nil); g.applier != nil && !g.phase.hasMachine() {
			t.Errorf("event %q in phase %q left a machine in phase %q", e, from, g.phase)
		}
		return g.phase.String()
	}
	actual := "\n"
	for from := range phaseCount {
		var results []string
		for e := range eventCount {
			results = append(results, tryTransition(from, e))
		}
		actual += fmt.Sprintf("%-20s %s\n", from.String()+":", strings.Join(results, ", "))
	}
	if actual != expected {
		t.Fatalf("transitions:%s\nexpected:%s", actual, expected)
	}
}

// expectPhases runs the simulation until the replica on n has passed through exactly the phases expected. A phase that
// begins and ends within one task is not seen.
func (c *testCluster) expectPhases(n *testNode, expected ...phase) {
	c.t.Helper()
	var actual []phase
	c.RunUntil(func() bool {
		g := n.host.groupsByID[testGroup]
		if g == nil {
			return false
		}
		if g.phase.runsRaft() != (g.raft != nil) || g.phase.hasMachine() != (g.applier != nil) || g.phase.hasLostMachine() && g.damage == nil {
			c.t.Fatalf("phase %q has Raft %t, a machine %t and damage %v", g.phase, g.raft != nil, g.applier != nil, g.damage)
		}
		actual = slices.Compact(append(actual, g.phase))
		return len(actual) == len(expected)
	}, 20*time.Second)
	if !slices.Equal(actual, expected) {
		c.t.Fatalf("node %d passed through the phases %q, expected %q", n.ID(), actual, expected)
	}
}

// Each script starts a change on node 3, or on node 4, and lists the phases that follow.
func TestPhaseScripts(t *testing.T) {
	restart := func(c *testCluster, changeNode func(*testNode)) *testNode {
		c.writeValues(300)
		c.RunFor(time.Second)
		changeNode(c.nodes[2])
		c.startNodes(c.nodes[2])
		return c.nodes[2]
	}
	for name, script := range map[string]struct {
		start    func(*testCluster) *testNode
		expected []phase
	}{
		"restart": {
			func(c *testCluster) *testNode { return restart(c, func(n *testNode) { n.Kill() }) },
			[]phase{phaseClosed, phaseOpening, phaseRunning},
		},
		"new member": {
			func(c *testCluster) *testNode {
				c.nodes[0].host.SetPlacement(testGroup, []platform.NodeID{1, 2, 4})
				return c.nodes[3]
			},
			[]phase{phaseClosed, phaseEmpty, phaseClosed, phaseOpening, phaseRunning},
		},
		"corruption": {
			func(c *testCluster) *testNode { c.nodes[2].reportCorruption(); return c.nodes[2] },
			[]phase{phaseRunning, phaseFailed, phaseClosed, phaseOpening, phaseRunning},
		},
		"latent damage": {
			func(c *testCluster) *testNode { c.nodes[2].reportLatentDamage(); return c.nodes[2] },
			[]phase{phaseRunning, phaseClosed, phaseOpening, phaseRunning},
		},
		"failed open": {
			func(c *testCluster) *testNode {
				return restart(c, func(n *testNode) { n.Kill(); c.flipCheckpointBit(n) })
			},
			[]phase{phaseClosed, phaseOpening, phaseFailed, phaseClosed, phaseOpening, phaseRunning},
		},
		"failed open after an upgrade": {
			func(c *testCluster) *testNode {
				return restart(c, func(n *testNode) { c.eraseCheckpointMetadata(n); n.Kill(); c.flipCheckpointBit(n) })
			},
			[]phase{phaseClosed, phaseOpening, phaseAwaitingCheckpoint, phaseFailed, phaseClosed, phaseOpening, phaseRunning},
		},
		"open without space": {
			func(c *testCluster) *testNode {
				n := restart(c, func(n *testNode) { n.Kill(); n.isWaitingForSpace = true })
				n.StallQueues("apply", 2*blockedOpenTimeout)
				return n
			},
			[]phase{phaseClosed, phaseOpening, phaseDeferred, phaseOpening, phaseRunning},
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t, 1, 4, 3)
			c.expectPhases(script.start(c), script.expected...)
		})
	}
}

func TestPhasesOfAReplicaWithoutItsInitialState(t *testing.T) {
	c := newClusterWithoutThirdState(t, 3)
	c.Partition(3)
	c.startNodes(c.nodes[2])
	c.expectPhases(c.nodes[2], phaseClosed, phaseOpening, phaseAwaitingPeer)
	c.Heal()
	c.expectPhases(c.nodes[2], phaseAwaitingPeer, phaseFailed, phaseClosed, phaseOpening, phaseRunning)
}
