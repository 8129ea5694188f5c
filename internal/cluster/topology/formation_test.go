package topology

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
)

func TestFormationNeedsRunningProcessesInDistinctRacks(t *testing.T) {
	formation := newTestFormation(t, newTestSettings(4, 1, 3))
	addJoin := func(index int, expectedComplete bool) (release func()) {
		t.Helper()
		release, err := formation.AddJoin(newTestJoin(index, 3))
		if _, isComplete := formation.BuildState(); err != nil || isComplete != expectedComplete {
			t.Fatalf("join %d: error %v and isComplete %t, expected %t", index, err, isComplete, expectedComplete)
		}
		return release
	}
	addJoin(1, false)()
	addJoin(3, false)
	addJoin(2, false)
	if status := formation.BuildStatus(); len(status.Nodes) != 3 || status.Available || status.FormationId != "" || !strings.Contains(fmt.Sprint(status.Warnings), "now they are in 2") {
		t.Fatalf("status %v, expected 3 nodes of an unformed cluster in 2 racks", status)
	}
	// A repeated join keeps its position, and counts until its last call has ended.
	release := addJoin(1, true)
	addJoin(1, true)
	release()
	state, isComplete := formation.BuildState()
	var voters []string
	for _, voter := range state.FindGroup(topologyGroupID).InitialVoters {
		voters = append(voters, fmt.Sprint(voter.Node, " ", state.FindNode(voter.Node).Location.Machine, " ", voter.Incarnation))
	}
	if expected := []string{"1 machine0 2001", "2 machine1 2003", "4 machine2 2005"}; !isComplete || !slices.Equal(voters, expected) || state.GetFormationID() != "formation" {
		t.Fatalf("formation %q has the voters %q, expected %q", state.GetFormationID(), voters, expected)
	}
	if voter, other := state.FindInitialVoter(1002), state.FindInitialVoter(1003); voter != 4 || other != 0 {
		t.Fatalf("the join keys lead to the voters %d and %d, expected 4 and 0", voter, other)
	}
}

func TestFormationRefusesConflictingJoins(t *testing.T) {
	formation := newTestFormation(t, newTestSettings(3, 1, 3))
	release, _ := formation.AddJoin(newTestJoin(1, 3))
	corrected := newTestJoin(1, 3)
	corrected.JoinKey, corrected.Location.Rack = 7, "rack2"
	otherRack := newTestJoin(2, 3)
	otherRack.Location.Machine = "machine1"
	for request, expected := range map[*meridianv1.JoinRequest]error{corrected: ErrUnavailable, otherRack: ErrRefused, {JoinKey: 8}: ErrRefused} {
		if _, err := formation.AddJoin(request); !errors.Is(err, expected) {
			t.Errorf("join %v: error %v, expected %v", request, err, expected)
		}
	}
	// Nothing remains of a process that has ended.
	release()
	if _, err := formation.AddJoin(corrected); err != nil {
		t.Fatal(err)
	}
}

func TestNewClusterReplacesADiskThatIsLostAtAnyTime(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		for lost := uint32(1); lost <= 3; lost++ {
			for delay := time.Duration(0); delay < 1500*time.Millisecond; delay += 50 * time.Millisecond {
				c := startFormingCluster(t, replicaCount, 1, replicaCount)
				c.RunFor(delay)
				c.cutPower(lost)
				c.RunFor(3 * time.Second)
				response, err := c.sendRequest(0, newJoinRequest(c.nodes[lost].location, 1))
				if err != nil {
					t.Fatalf("%d replicas, node %d lost after %v: %v", replicaCount, lost, delay, err)
				}
				c.addNode(response.CreatedId, c.nodes[lost].location, c.findAgent().State())
				c.waitUntilSettled(20 * time.Second)
			}
		}
	}
}

// rebootNode restarts the node as one whose disk may be an image.
func (c *testCluster) rebootNode(id uint32, changeDisk func()) {
	c.cutPower(id)
	changeDisk()
	c.startNode(id)
}

func (c *testCluster) rebootAllNodes() {
	for id := range uint32(len(c.nodes)) {
		c.rebootNode(id+1, func() {})
	}
}

func TestFormationKeepsTheFirstReplicaThroughRestarts(t *testing.T) {
	for name, restartNodes := range map[string]func(*testCluster){
		"kill": func(c *testCluster) {
			c.nodes[1].Kill()
			c.startNode(1)
		},
		"reboot":        func(c *testCluster) { c.rebootNode(1, func() {}) },
		"reboot of all": (*testCluster).rebootAllNodes,
		"kill, and reboot of node 2": func(c *testCluster) {
			c.nodes[1].Kill()
			c.rebootNode(2, func() {})
			c.startNode(1)
		},
	} {
		for _, replicaCount := range []int{3, 5} {
			for delay := time.Duration(0); delay < 1500*time.Millisecond; delay += 37 * time.Millisecond {
				t.Run(fmt.Sprintf("%s, %d replicas, after %v", name, replicaCount, delay), func(t *testing.T) {
					c := startFormingCluster(t, replicaCount, 1, replicaCount)
					c.RunFor(delay)
					restartNodes(c)
					c.waitUntilSettled(20 * time.Second)
					if groups := c.nodes[1].agent.host.Status().Groups; groups[len(groups)-1].Replica != replica.InitialID(1) {
						t.Fatalf("node 1 has the replicas %+v, expected the initial one of the topology group", groups)
					}
				})
			}
		}
	}
}
