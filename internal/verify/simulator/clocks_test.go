//go:build !race

package simulator

import (
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// A node whose join got no reply never starts, but its clock counts. Two correct clocks of four are no majority, so
// after a restart the time must stay uncertain until the operator corrects the third.
func TestWrongClockBesideAnAbsentNodeNeedsTheOperator(t *testing.T) {
	t.Parallel()
	s := newStoredSimulation(t, 1)
	l, err := newLedgerSystem(t.Context(), s)
	requireNoError(t, err)
	s.system = l
	for _, n := range s.nodes {
		s.startNode(n)
	}
	s.waitUntil("the cluster is healthy after its start", s.isHealthy)
	l.startClients()
	join := &meridianv1.TopologyRequest{Body: &meridianv1.TopologyRequest_Join{Join: &meridianv1.NodeRecord{Location: l.drawLocation("absent"), JoinKey: 1}}}
	l.gateways[1].getAgent().SendRequest(0, join, time.Second, func(_ *meridianv1.TopologyResponse, err error) { requireNoError(t, err) })
	s.RunUntil(s.hasFailed, 2*time.Second)
	s.nodes[2].setClockOffset(-maxJumpOffset)
	for _, n := range s.nodes {
		n.Kill()
	}
	getUncertainty := func() time.Duration { return l.gateways[1].core.Clock().GetStatus().Uncertainty }
	if s.RunUntil(s.hasFailed, l.times.outageEndTime-s.Now()); !s.hasFailed() && getUncertainty() < maxJumpOffset {
		t.Fatalf("the uncertainty is %v, expected at least %v", getUncertainty(), maxJumpOffset)
	}
	if s.waitUntil("the time is exact", func() bool { return getUncertainty() == 0 }) {
		l.verify()
	}
	requireNoError(t, s.violation)
}
