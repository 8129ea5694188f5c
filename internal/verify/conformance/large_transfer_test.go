package conformance

import (
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

// startSlowLink puts a proxy in front of the first node.
func (c *scriptedCluster) startSlowLink() *proxy {
	link := startProxy(c.t, c.nodes[0].address)
	c.credentials.Addresses[0], c.nodes[0].address = link.address, link.address
	return link
}

// sendLargeSuccess answers with byteCount bytes, which pass link at no more than 1.6 MB/s.
func (a *attempt) sendLargeSuccess(link *proxy, byteCount int) {
	link.chunkDelay.Store(int64(20 * time.Millisecond))
	batch := encodeProto(&meridianv1.ResponseBatch{Responses: []*meridianv1.Response{{Tag: a.Tag}}})
	_ = a.stream.Send(protowire.AppendBytes(protowire.AppendTag(batch, 1000, protowire.BytesType), make([]byte, byteCount)))
}

func TestSlowLargeResponseCausesNoFailover(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		c := startScriptedCluster(t, 2)
		link := c.startSlowLink()
		call := c.connectDriver(tested, clientOptions{FailoverTimeoutMs: 1000}).submitRequest(newGrant(player))
		// The response takes over three failover timeouts, and the answers to pings wait behind it.
		c.receiveAttempt().sendLargeSuccess(link, 5<<20)
		if count := call.expectCommit().attemptCount; count != 1 {
			t.Errorf("%d attempts, expected 1", count)
		}
	})
}

func TestRenewalsBehindALargeResponseUseASecondConnection(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		c := startScriptedCluster(t, 2)
		link := c.startSlowLink()
		d := c.connectDriver(tested, clientOptions{})
		c.beginSession(d, message{TimeoutMs: 8000}).expectSuccess()
		call, large := d.submitRequest(setTimeout(newGrant(player), time.Minute)), c.receiveAttempt()
		for large.GetAction() == nil {
			large.sendSuccess()
			large = c.receiveAttempt()
		}
		// The response would take 20 s.
		go large.sendLargeSuccess(link, 32<<20)
		for renewalCount := 0; renewalCount < 2; {
			if received := c.receiveAttempt(); received.GetRenewSession() == nil {
				t.Fatalf("request {%v}, expected only renewals", received.Request)
			} else if received.stream != large.stream {
				received.sendSuccess()
				renewalCount++
			}
		}
		link.chunkDelay.Store(0)
		if count := call.expectCommit().attemptCount; count != 1 {
			t.Errorf("%d attempts, expected 1", count)
		}
	})
}
