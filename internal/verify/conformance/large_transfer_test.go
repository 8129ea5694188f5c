package conformance

import (
	"context"
	"encoding/binary"
	"sync"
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
	_ = a.stream.Send(a.encodeLargeSuccess(byteCount))
}

func (a *attempt) encodeLargeSuccess(byteCount int) []byte {
	batch := encodeProto(&meridianv1.ResponseBatch{Responses: []*meridianv1.Response{{Tag: a.Tag}}})
	return protowire.AppendBytes(protowire.AppendTag(batch, 1000, protowire.BytesType), make([]byte, byteCount))
}

func (a *attempt) encodeLargeFrame(byteCount int) []byte {
	payload := a.encodeLargeSuccess(byteCount)
	return append(binary.BigEndian.AppendUint32(nil, uint32(len(payload))), payload...)
}

// beginSuccess writes about byteCount bytes of a response, and then one byte at a time until finish writes the rest. Nothing else
// may be sent on the connection meanwhile.
func (a *attempt) beginSuccess(byteCount int) (finish func()) {
	const withheldBytes, byteDelay = 8 << 10, 50 * time.Millisecond
	frame := a.encodeLargeFrame(byteCount + withheldBytes)
	_, err := a.connection.Write(frame[:byteCount])
	ctx, cancel := context.WithCancel(a.node.cluster.t.Context())
	var writer sync.WaitGroup
	writer.Go(func() {
		for ; err == nil && ctx.Err() == nil && byteCount < len(frame)-1; byteCount++ {
			_, err = a.connection.Write(frame[byteCount:][:1])
			time.Sleep(byteDelay)
		}
	})
	return func() {
		cancel()
		writer.Wait()
		_, _ = a.connection.Write(frame[byteCount:])
	}
}

// openSessionOnDownNodes returns a driver with a session. All nodes refuse new connections, so the client cannot move yet.
func (c *scriptedCluster) openSessionOnDownNodes(tested sdk) *driver {
	d := c.connectDriver(tested, clientOptions{RequestTimeoutMs: longTimeoutMs})
	c.setAllDown()
	c.beginSession(d, message{TimeoutMs: 1000}).expectSuccess()
	return d
}

// submitBehindFailingRenewals returns callCount actions of such a driver, and their attempts. Its renewals get no answer.
func (c *scriptedCluster) submitBehindFailingRenewals(tested sdk, callCount int) (calls []pendingReply, attempts []*attempt) {
	calls = c.openSessionOnDownNodes(tested).submitTick(newGrants(player, callCount)...)
	waitUntil(c.t, "the actions", func() bool {
		if received := c.receiveAttempt(); received.GetAction() != nil {
			attempts = append(attempts, received)
		}
		return len(attempts) == callCount
	})
	return calls, attempts
}

// answerUntilCommit answers every attempt on the second node until call has committed.
func (c *scriptedCluster) answerUntilCommit(call pendingReply) {
	c.t.Helper()
	waitUntil(c.t, "a result from the second node", func() bool {
		for _, received := range c.collectAttempts(0) {
			if received.node == c.nodes[1] {
				received.sendSuccess()
			}
		}
		return len(call.reply) > 0
	})
	call.expectCommit()
}

func TestSmallPartialFrameDoesNotPreventNodeChange(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		c := startScriptedCluster(t, 2)
		calls, attempts := c.submitBehindFailingRenewals(tested, 1)
		attempts[0].beginSuccess(16 << 10)
		c.nodes[1].isDown.Store(false)
		c.answerUntilCommit(calls[0])
	})
}

func TestSecondLargeResponseDoesNotPreventNodeChange(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		// It exceeds the buffers of both sockets, so the client has received most of it when the write returns.
		const byteCount = 24 << 20
		c := startScriptedCluster(t, 2)
		calls, attempts := c.submitBehindFailingRenewals(tested, 2)
		finishFirst := attempts[0].beginSuccess(byteCount)
		c.nodes[1].isDown.Store(false)
		waitUntil(t, "an attempt on the second node", func() bool { return c.receiveAttempt().node == c.nodes[1] })
		finishFirst()
		attempts[1].beginSuccess(byteCount)
		if count := calls[0].expectCommit().attemptCount; count != 1 {
			t.Errorf("%d attempts of the first action, expected 1", count)
		}
		c.answerUntilCommit(calls[1])
	})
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
