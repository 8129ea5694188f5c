package replica

import (
	"errors"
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
