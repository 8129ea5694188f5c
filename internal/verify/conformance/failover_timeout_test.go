package conformance

import (
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

func TestAnnouncedFailoverTimeoutDelaysTheFailover(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		const minTimeout = 3 * time.Second
		c := startScriptedCluster(t, 2)
		d := c.connectDriver(tested, clientOptions{FailoverTimeoutMs: 1000})
		call, first := d.submitRequest(newGrant(player)), c.receiveAttempt()
		startTime := time.Now()
		sendBatch(first.stream, &meridianv1.ResponseBatch{
			Responses: []*meridianv1.Response{{Tag: first.Tag}}, MinFailoverTimeoutMs: uint32(minTimeout.Milliseconds()),
		})
		call.expectCommit()
		first.node.isSilent.Store(true)
		call = d.submitRequest(newGrant(player))
		retries := c.failOverToSecondNode(c.receiveAttempt(), func(*attempt) {})
		if delay := retries[0].receiveTime.Sub(startTime); delay < minTimeout {
			t.Errorf("the client left its node after %v, expected at least the announced %v", delay, minTimeout)
		}
		retries[len(retries)-1].sendSuccess()
		call.expectCommit()
	})
}
