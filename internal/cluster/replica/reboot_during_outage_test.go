package replica

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/verify/knownissue"
)

// Nodes 2 and 3 cannot tell this from the case in which node 3 has an old disk, and only node 1 has an acknowledged value.
func TestKnownIssueRebootDuringAnOutageWaitsForAnOperator(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	c.cutPower(c.nodes[0])
	c.writeValues(1)
	c.cutPower(c.nodes[2])
	c.startNodes(c.nodes[2])
	c.RunFor(2 * time.Second)
	var violation error
	if !c.RunUntil(func() bool { return findLeader(c.nodes) != nil }, time.Minute) {
		violation = errors.New("two of three replicas run with intact disks, but neither leads after a minute")
	}
	knownissue.ExpectFailure(t, violation)
}

// To nodes 2 and 3, this is a reboot during an outage.
func TestLimitConfirmedOldDiskLosesAnAcknowledgedValue(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	image := c.nodes[2].Disk().SaveImage()
	c.nodes[1].Kill()
	c.writeValues(1)
	c.cutPower(c.nodes[0], c.nodes[2])
	c.nodes[2].Disk().RestoreImage(image)
	c.startNodes(c.nodes[1:]...)
	c.expectNoLeader(5*time.Second, c.nodes...)
	c.nodes[2].host.ConfirmDisk()
	var violation error
	if values := c.waitForLeader(c.nodes...).machines[testGroup].getValues(); len(values) < len(c.acknowledged) {
		violation = fmt.Errorf("the leader has %d of %d acknowledged values", len(values), len(c.acknowledged))
	}
	knownissue.ExpectFailure(t, violation)
}

// Nodes 1 to 3 cannot tell this from the case in which they have old disks, and the group has moved to nodes 4 and 5.
func TestLimitPowerLossWithTwoDeadNodesWaitsForAnOperator(t *testing.T) {
	c := newTestCluster(t, 1, 5, 3)
	c.cutPower(c.nodes...)
	for _, n := range c.nodes {
		n.topology = fixedTopology{nodeCount: len(c.nodes), isActive: true}
	}
	c.startNodes(c.nodes[:3]...)
	var violation error
	if !c.RunUntil(func() bool { return findLeader(c.nodes) != nil }, time.Minute) {
		violation = errors.New("all voters run with intact disks, but none leads after a minute")
	}
	knownissue.ExpectFailure(t, violation)
}
