package conformance

import (
	"bytes"
	"math"
	"slices"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

// durationChecks has a check for each row of the manual's table. A check asserts nothing that a stall of a process can change.
var durationChecks = map[string]durationCheck{
	"Request timeout":                  {measure: measureRequestTimeout},
	"Attempt timeout":                  {measure: measureAttemptTimeout},
	"Backoff":                          {measure: measureBackoff(7, 1<<6)},
	"Longest backoff":                  {measure: measureBackoff(9, 1)},
	"Backlog age":                      {measure: measureBacklogAge},
	"Time in the backlog":              {measure: measureTimeInBacklog},
	"Failover timeout":                 {measure: measureFailoverTimeout},
	"Ping delay":                       {measure: measurePingDelay},
	"Silence after a suspicion":        {measure: measureSilenceAfterSuspicion(0)},
	"Silence after a stable period":    {measure: measureSilenceAfterSuspicion(7500 * time.Millisecond)},
	"Silence after an outage":          {measure: measureSilenceAfterOutage},
	"Unreachable shards":               {measure: measureUnreachableShards},
	"TCP timeout":                      {measure: measureTCPTimeout},
	"Handshake timeout":                {measure: measureHandshakeTimeout},
	"Probe timeout":                    {measure: measureProbeTimeout},
	"Dial stagger":                     {measure: measureDialStagger},
	"Dial stagger in an outage":        {measure: measureOutageDialStagger},
	"Reconnection delay":               {measure: measureReconnectionDelay(5, 1<<5)},
	"Longest reconnection delay":       {measure: measureReconnectionDelay(7, 1)},
	"Departure delay":                  {measure: measureDepartureDelay},
	"Return delay":                     {measure: measureReturnDelay},
	"Return delay for an advised node": {measure: measureAdvisedReturnDelay},
	"Life of a former connection":      {measure: measureFormerConnectionLife},
	"Renewal interval":                 {measure: measureRenewalInterval},
	"Resubscription delay":             {measure: measureResubscriptionDelay},
	"Timeout of a routed attempt":      {measure: measureRoutedAttemptTimeout, needsRouting: true},
	"Suspension of a leader":           {measure: measureLeaderSuspension, needsRouting: true},
	"Suspension of routing":            {measure: measureBusySuspension, needsRouting: true},
}

func getAttemptTimeout(received *attempt) time.Duration {
	return time.Duration(received.TimeoutMs) * time.Millisecond
}

// timeOutAttempts returns the first count attempts of request, which each get code 203.
func (c *scriptedCluster) timeOutAttempts(d *driver, request *meridianv1.Request, count int) (attempts []*attempt) {
	d.submitRequest(request)
	for index := range count {
		attempts = append(attempts, c.receiveAttempt())
		attempts[index].sendError(codeTimeout)
	}
	return attempts
}

func newBookRead() *meridianv1.Request { return client.NewRead(&meridianv1.BookQuery{Commodity: 1}) }

// The timeout of the fourth attempt is the call's remaining time.
func measureRequestTimeout(t *testing.T, tested sdk) []sample {
	c := startScriptedCluster(t, 1)
	attempts := c.timeOutAttempts(c.connectDriver(tested, clientOptions{}), newBookRead(), 4)
	return []sample{{duration: attempts[3].receiveTime.Sub(attempts[0].receiveTime) + getAttemptTimeout(attempts[3])}}
}

func measureAttemptTimeout(t *testing.T, tested sdk) (samples []sample) {
	for request, growth := range map[*meridianv1.Request]float64{newBookRead(): 2, newGrant(player): 1} {
		c := startScriptedCluster(t, 1)
		for index, received := range c.timeOutAttempts(c.connectDriver(tested, clientOptions{}), setTimeout(request, time.Hour), 4) {
			samples = append(samples, sample{duration: getAttemptTimeout(received), factor: math.Pow(growth, float64(index))})
		}
	}
	return samples
}

func measureBackoff(refusalCount int, factor float64) func(*testing.T, sdk) []sample {
	return func(t *testing.T, tested sdk) []sample {
		c := startScriptedCluster(t, 1)
		c.connectDriver(tested, clientOptions{}).submitRequest(setTimeout(newGrant(player), time.Hour))
		var refusalTime time.Time
		for range refusalCount {
			received := c.receiveAttempt()
			refusalTime = time.Now()
			received.sendError(codeOverloaded)
		}
		return []sample{{duration: c.receiveAttempt().receiveTime.Sub(refusalTime), factor: factor}}
	}
}

func measureBacklogAge(t *testing.T, tested sdk) []sample {
	c := startScriptedCluster(t, 1)
	c.connectDriver(tested, clientOptions{}).submitRequest(setTimeout(newGrant(player), time.Hour))
	first := c.receiveAttempt()
	latest := first
	waitUntil(t, "a deferred retry", func() bool {
		time.Sleep(30 * time.Millisecond)
		c.nodes[0].closeConnections()
		latest = c.receiveAttempt()
		return latest.isDeferred
	})
	return []sample{{duration: latest.receiveTime.Sub(first.receiveTime)}}
}

// The deferred retries get no answer, so the other calls stay in the backlog.
func measureTimeInBacklog(t *testing.T, tested sdk) []sample {
	const callCount, timeout = 40, 12 * time.Second
	c := startScriptedCluster(t, 1)
	calls := c.connectDriver(tested, clientOptions{RequestTimeoutMs: int(timeout.Milliseconds())}).submitTick(newGrants(player, callCount)...)
	attempts, refusalTime := c.receiveAttempts(callCount), time.Now()
	for _, received := range attempts {
		received.sendError(codeNoQuorum)
	}
	measured := sample{unit: timeout - refusalTime.Sub(attempts[0].receiveTime)}
	waitUntil(t, "an ordinary retry or the timeout", func() bool {
		retries := c.collectAttempts(0)
		if index := slices.IndexFunc(retries, func(retry *attempt) bool { return !retry.isDeferred }); index >= 0 {
			measured.duration = retries[index].receiveTime.Sub(refusalTime)
		}
		return measured.duration > 0 || len(calls[callCount-1].reply) > 0
	})
	return []sample{measured}
}

// connectWithTimeout returns a driver that has committed a call, so its runtime has compiled that path. 0 is the SDK's default.
func (c *scriptedCluster) connectWithTimeout(tested sdk, failoverTimeout time.Duration) *driver {
	d := connectDriver(c.t, tested, clientOptions{
		CredentialsPath: saveCredentials(c.t, c.credentials), PreferredAddress: c.nodes[0].address,
		FailoverTimeoutMs: int(failoverTimeout.Milliseconds()), RequestTimeoutMs: longTimeoutMs,
	})
	c.answerUntilResult(d.submitRequest(newGrant(player)))
	return d
}

// answerUntilResult answers every attempt until call has committed.
func (c *scriptedCluster) answerUntilResult(call pendingReply) result {
	c.t.Helper()
	waitUntil(c.t, "a result", func() bool {
		for _, received := range c.collectAttempts(0) {
			received.sendSuccess()
		}
		return len(call.reply) > 0
	})
	return call.expectCommit()
}

// beginSilence returns the time at which a call starts to wait on the first node, which answers nothing.
func (c *scriptedCluster) beginSilence(d *driver) time.Time {
	c.nodes[0].isSilent.Store(true)
	startTime := time.Now()
	d.submitRequest(newGrant(player))
	return startTime
}

func measureFailoverTimeout(t *testing.T, tested sdk) []sample {
	c := startScriptedCluster(t, 1)
	return []sample{{duration: c.nodes[0].dialTimes.measureDelay(t, c.beginSilence(c.connectWithTimeout(tested, 0)))}}
}

// The second sample is that of a timeout that the node has announced.
func measurePingDelay(t *testing.T, tested sdk) []sample {
	const failoverTimeout, announcedTimeout = 1500 * time.Millisecond, 4500 * time.Millisecond
	var samples []sample
	for _, timeout := range []time.Duration{failoverTimeout, announcedTimeout} {
		c := startScriptedCluster(t, 1)
		d := c.connectWithTimeout(tested, failoverTimeout)
		if timeout == announcedTimeout {
			sendBatch(c.nodes[0].listFollowers()[0].stream, &meridianv1.ResponseBatch{MinFailoverTimeoutMs: uint32(timeout.Milliseconds())})
			c.answerUntilResult(d.submitRequest(newGrant(player)))
		}
		samples = append(samples, sample{duration: c.nodes[0].pingTimes.measureDelay(t, c.beginSilence(d)), unit: timeout})
	}
	return samples
}

// The client has no call during idleDuration, so no check of its connection can reset its timeouts.
func measureSilenceAfterSuspicion(idleDuration time.Duration) func(*testing.T, sdk) []sample {
	return func(t *testing.T, tested sdk) []sample {
		const failoverTimeout = 300 * time.Millisecond
		c := startScriptedCluster(t, 1)
		d, node := c.connectWithTimeout(tested, failoverTimeout), c.nodes[0]
		node.isSilent.Store(true)
		startTime := time.Now()
		call := d.submitRequest(newGrant(player))
		node.closeTimes.waitForEventAfter(t, startTime)
		c.answerUntilResult(call)
		time.Sleep(idleDuration)
		return []sample{{duration: node.dialTimes.measureDelay(t, c.beginSilence(d)), unit: failoverTimeout}}
	}
}

func measureSilenceAfterOutage(t *testing.T, tested sdk) []sample {
	const failoverTimeout = 200 * time.Millisecond
	c := startScriptedCluster(t, 1)
	d, node := c.connectWithTimeout(tested, failoverTimeout), c.nodes[0]
	node.isDown.Store(true)
	outageTime := time.Now()
	node.closeConnections()
	node.dialTimes.waitForEventAfter(t, node.dialTimes.waitForEventAfter(t, outageTime))
	node.isDown.Store(false)
	c.answerUntilResult(d.submitRequest(newGrant(player)))
	return []sample{{duration: node.dialTimes.measureDelay(t, c.beginSilence(d)), unit: failoverTimeout}}
}

func measureUnreachableShards(t *testing.T, tested sdk) []sample {
	const failoverTimeout = 500 * time.Millisecond
	c := startScriptedCluster(t, 2)
	c.connectDriver(tested, clientOptions{FailoverTimeoutMs: int(failoverTimeout.Milliseconds())}).submitRequest(newGrant(player))
	first, startTime := c.receiveAttempt(), time.Now()
	first.sendResponse(newLongRefusal(codeNoQuorum))
	return []sample{{duration: c.nodes[1].dialTimes.measureDelay(t, startTime), unit: failoverTimeout}}
}

// From the second round on, the refusing node is dialed when the unreachable one has timed out. The rounds are 40 to 60 ms apart.
func measureTCPTimeout(t *testing.T, tested sdk) []sample {
	refusing := startPausedNodes(t, 1, math.MaxInt)
	startDialing(t, tested, listenWithoutAccepting(t, "127.0.0.1:0"), refusing.addresses[0])
	return []sample{{duration: refusing.dialTimes.measureInterval(t, 1) - 50*time.Millisecond}}
}

func measureHandshakeTimeout(t *testing.T, tested sdk) []sample {
	paused := startPausedNodes(t, 1, 1)
	startDialing(t, tested, paused.addresses...)
	secondDialTime := paused.dialTimes.waitForEventAfter(t, paused.dialTimes.waitForEventAfter(t, time.Time{}))
	return []sample{{duration: paused.closeTimes.measureDelay(t, secondDialTime)}}
}

func measureProbeTimeout(t *testing.T, tested sdk) []sample {
	const failoverTimeout = time.Second
	c := startScriptedCluster(t, 2)
	c.nodes[1].isSilent.Store(true)
	c.credentials.Addresses = c.credentials.Addresses[:1]
	c.nodes[0].setAdvice(&meridianv1.NodeAdvice{Addresses: []string{c.nodes[1].address, c.nodes[0].address}, MoveWithinMs: 100})
	connectDriver(t, tested, clientOptions{CredentialsPath: saveCredentials(t, c.credentials), FailoverTimeoutMs: int(failoverTimeout.Milliseconds())})
	return []sample{{duration: c.nodes[1].closeTimes.measureDelay(t, c.nodes[1].pingTimes.waitForEventAfter(t, time.Time{})), unit: failoverTimeout}}
}

// The first interval would include the start of the runtime's sockets.
func measureDialStagger(t *testing.T, tested sdk) []sample {
	paused := startPausedNodes(t, 4, 0)
	startDialing(t, tested, paused.addresses...)
	return []sample{{duration: paused.dialTimes.measureInterval(t, 1), factor: 2}, {duration: paused.dialTimes.measureInterval(t, 2), factor: 4}}
}

func measureOutageDialStagger(t *testing.T, tested sdk) []sample {
	paused := startPausedNodes(t, 2, 1)
	startDialing(t, tested, paused.addresses...)
	return []sample{{duration: paused.dialTimes.measureInterval(t, 2)}}
}

func measureReconnectionDelay(roundIndex int, factor float64) func(*testing.T, sdk) []sample {
	return func(t *testing.T, tested sdk) []sample {
		refusing := startPausedNodes(t, 1, math.MaxInt)
		startDialing(t, tested, refusing.addresses...)
		return []sample{{duration: refusing.dialTimes.measureInterval(t, roundIndex), factor: factor}}
	}
}

// The delay is random, so one sample would not show a limit that is too long.
func measureDepartureDelay(t *testing.T, tested sdk) (samples []sample) {
	const moveCount = 12
	c := startScriptedCluster(t, 1)
	d, node := c.connectDriver(tested, clientOptions{}), c.nodes[0]
	for range moveCount {
		call, received, startTime := d.submitRequest(newGrant(player)), c.receiveAttempt(), time.Now()
		sendBatch(received.stream, &meridianv1.ResponseBatch{IsStopping: true, Responses: []*meridianv1.Response{{Tag: received.Tag}}})
		call.expectCommit()
		samples = append(samples, sample{duration: node.dialTimes.measureDelay(t, startTime)})
		node.closeTimes.waitForEventAfter(t, startTime)
	}
	return samples
}

// measureReturn returns the time from a failover to the next dial of the first node.
func (c *scriptedCluster) measureReturn() time.Duration {
	failureTime := time.Now()
	c.nodes[0].closeConnections()
	return c.nodes[0].dialTimes.measureDelay(c.t, failureTime)
}

func measureReturnDelay(t *testing.T, tested sdk) []sample {
	c := startScriptedCluster(t, 2)
	c.connectDriver(tested, clientOptions{})
	return []sample{{duration: c.measureReturn()}}
}

func measureAdvisedReturnDelay(t *testing.T, tested sdk) []sample {
	const window = 500 * time.Millisecond
	c := startScriptedCluster(t, 2)
	c.connectToSeed(tested, clientOptions{})
	c.nodes[1].setAdvice(&meridianv1.NodeAdvice{Addresses: []string{c.nodes[0].address, c.nodes[1].address}, MoveWithinMs: uint32(window.Milliseconds())})
	return []sample{{duration: c.measureReturn(), unit: window}}
}

// The former node answers pings, but not the call.
func measureFormerConnectionLife(t *testing.T, tested sdk) []sample {
	const failoverTimeout = 400 * time.Millisecond
	c := startScriptedCluster(t, 1)
	c.connectWithTimeout(tested, failoverTimeout).submitRequest(newGrant(player))
	pending, startTime := c.receiveAttempt(), time.Now()
	sendBatch(pending.stream, &meridianv1.ResponseBatch{IsStopping: true})
	return []sample{{duration: c.receiveAttempt().receiveTime.Sub(c.nodes[0].dialTimes.findEventAfter(startTime)), unit: failoverTimeout}}
}

// A renewal's timeout is that interval too.
func measureRenewalInterval(t *testing.T, tested sdk) []sample {
	const sessionTimeout = 4 * time.Second
	c := startScriptedCluster(t, 1)
	c.beginSession(c.connectDriver(tested, clientOptions{}), message{TimeoutMs: int(sessionTimeout.Milliseconds())}).expectSuccess()
	first := c.receiveAttempt()
	first.sendSuccess()
	second := c.receiveAttempt()
	return []sample{{duration: second.receiveTime.Sub(first.receiveTime), unit: sessionTimeout}, {duration: getAttemptTimeout(second), unit: sessionTimeout}}
}

func measureResubscriptionDelay(t *testing.T, tested sdk) []sample {
	c := startScriptedCluster(t, 1)
	subscribe, failureTime := c.openSubscription(c.connectDriver(tested, clientOptions{})), time.Now()
	subscribe.sendNotifications(&meridianv1.NotificationBatch{Error: &meridianv1.Error{Code: codeOverloaded}})
	return []sample{{duration: c.receiveSubscribe(100).receiveTime.Sub(failureTime)}}
}

func measureRoutedAttemptTimeout(t *testing.T, tested sdk) []sample {
	c := startRoutedCluster(t, tested, clientOptions{}, time.Millisecond)
	var routed, retry *attempt
	waitUntil(t, "the retry of a routed call", func() bool {
		if routed == nil {
			c.driver.submitRequest(newGrant(player))
		}
		switch received := c.receiveAttempt(); {
		case routed == nil && received.node == c.leader:
			routed = received
		case routed != nil && bytes.Equal(received.GetAction().RequestId, routed.GetAction().RequestId):
			retry = received
		default:
			received.sendSuccess()
		}
		return retry != nil
	})
	return []sample{{duration: retry.receiveTime.Sub(routed.receiveTime)}}
}

// The second suspension is twice as long.
func measureLeaderSuspension(t *testing.T, tested sdk) (samples []sample) {
	c := startRoutedCluster(t, tested, clientOptions{}, slowRoundTrip)
	call, routed := c.commitUntilOn(c.leader)
	for _, factor := range []float64{1, 2} {
		refusalTime := time.Now()
		routed.sendError(codeUnavailable)
		c.answerUntilResult(call)
		call, routed = c.commitUntilOn(c.leader)
		samples = append(samples, sample{duration: routed.receiveTime.Sub(refusalTime), factor: factor})
	}
	return samples
}

func measureBusySuspension(t *testing.T, tested sdk) []sample {
	c := startRoutedCluster(t, tested, clientOptions{}, slowRoundTrip)
	call, routed := c.commitUntilOn(c.leader)
	busyTime := time.Now()
	sendBatch(routed.stream, &meridianv1.ResponseBatch{IsBusy: true, Responses: []*meridianv1.Response{{Tag: routed.Tag}}})
	call.expectCommit()
	_, routed = c.commitUntilOn(c.leader)
	return []sample{{duration: routed.receiveTime.Sub(busyTime)}}
}
