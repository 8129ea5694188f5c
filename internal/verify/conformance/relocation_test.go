package conformance

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/api/wire"
	"github.com/dovetailforge/meridian/internal/server/auth"
)

func (d *driver) waitUntilOn(node *scriptedNode) {
	d.t.Helper()
	waitUntil(d.t, "a connection to "+node.address, func() bool { return d.getAddress() == node.address })
}

// announceStop also makes the node refuse new connections, as a stopping node does. A client whose dial of another node is slow dials
// this one too.
func (a *attempt) announceStop() {
	a.node.isDown.Store(true)
	sendBatch(a.stream, &meridianv1.ResponseBatch{IsStopping: true})
}

// commitOn requires that a new action goes to node.
func (c *scriptedCluster) commitOn(d *driver, node *scriptedNode) {
	c.t.Helper()
	call, received := d.submitRequest(newGrant(player)), c.receiveAttempt()
	if received.sendSuccess(); received.node != node {
		c.t.Fatalf("node %s got {%v}, expected node %s", received.node.address, received.Request, node.address)
	}
	call.expectCommit()
}

// connectToSeed returns a driver whose credentials have only the first node, and that has the advice of that node. Each node names itself first.
func (c *scriptedCluster) connectToSeed(tested sdk, options clientOptions) *driver {
	c.t.Helper()
	for index, node := range c.nodes {
		node.setAdvice(&meridianv1.NodeAdvice{Addresses: slices.Concat(c.credentials.Addresses[index:], c.credentials.Addresses[:index]), MoveWithinMs: 100})
	}
	c.credentials.Addresses = c.credentials.Addresses[:1]
	options.CredentialsPath, options.FailoverTimeoutMs = saveCredentials(c.t, c.credentials), cmp.Or(options.FailoverTimeoutMs, longTimeoutMs)
	d := connectDriver(c.t, tested, options)
	c.commitOn(d, c.nodes[0])
	return d
}

func TestMoveInterruptsNoCall(t *testing.T) {
	t.Parallel()
	for name, sendAway := range map[string]func(c *scriptedCluster, pending *attempt){
		"is_stopping": func(_ *scriptedCluster, pending *attempt) {
			pending.announceStop()
		},
		"should_leave": func(c *scriptedCluster, _ *attempt) {
			c.nodes[0].setAdvice(&meridianv1.NodeAdvice{Addresses: []string{c.nodes[1].address}, ShouldLeave: true, MoveWithinMs: 100})
		},
		"better node": func(c *scriptedCluster, _ *attempt) {
			c.nodes[0].setAdvice(&meridianv1.NodeAdvice{Addresses: []string{c.nodes[1].address, c.nodes[0].address}, MoveWithinMs: 100})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInParallel(t, func(t *testing.T, tested sdk) {
				c := startScriptedCluster(t, 2)
				d := c.connectToSeed(tested, clientOptions{})
				c.openSubscription(d)
				call, pending := d.submitRequest(newGrant(player)), c.receiveAttempt()
				sendAway(c, pending)
				subscribe := c.receiveSubscribe(100)
				if subscribe.sendResponse(&meridianv1.Response{Timestamp: 100}); subscribe.node != c.nodes[1] {
					t.Fatal("the subscription was resumed on the first node")
				}
				c.commitOn(d, c.nodes[1])
				connectionCount := c.nodes[0].connectionCount.Load()
				if pending.sendSuccess(); call.expectCommit().attemptCount != 1 {
					t.Error("the pending call was sent again")
				}
				waitUntil(t, "the end of each connection to the first node", func() bool { return c.nodes[0].closedCount.Load() >= connectionCount })
				if laterCount := c.nodes[0].connectionCount.Load() - connectionCount; laterCount > 0 {
					t.Errorf("%d connections to the first node after the move, expected none", laterCount)
				}
				if first, second := c.nodes[0].listFollowers()[0], c.nodes[1].listFollowers()[0]; !first.GetFollowCluster().EqualVT(second.GetFollowCluster()) {
					t.Errorf("requests {%v} and {%v}, expected one client_key", first.Request, second.Request)
				}
			})
		})
	}
}

func TestLargeTransferPostponesAMoveUnlessTheNodeStops(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		for _, isStopping := range []bool{false, true} {
			c := startScriptedCluster(t, 2)
			d := c.connectToSeed(tested, clientOptions{RequestTimeoutMs: longTimeoutMs})
			call := d.queueLargeRequest(1 << 20)
			d.runCommand(message{Name: "flush"})
			pending := c.receiveAttempt()
			if isStopping {
				pending.announceStop()
				d.waitUntilOn(c.nodes[1])
			} else {
				c.nodes[0].setAdvice(&meridianv1.NodeAdvice{Addresses: []string{c.nodes[1].address, c.nodes[0].address}, MoveWithinMs: 100})
				// No event shows that the client stays. A slow machine can only hide a move.
				time.Sleep(time.Second)
				c.commitOn(d, c.nodes[0])
			}
			pending.sendSuccess()
			call.expectCommit()
			d.waitUntilOn(c.nodes[1])
		}
	})
}

func TestCallOfAFormerConnectionIsRepeatedIfThatFails(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*scriptedNode){
		"closed": (*scriptedNode).stopServing,
		"silent": func(node *scriptedNode) { node.isSilent.Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			runInParallel(t, func(t *testing.T, tested sdk) {
				c := startScriptedCluster(t, 2)
				// The connection's longest life, of 20 timeouts, exceeds that of the test.
				d := c.connectToSeed(tested, clientOptions{FailoverTimeoutMs: 4000})
				call, pending := d.submitRequest(newGrant(player)), c.receiveAttempt()
				pending.announceStop()
				d.waitUntilOn(c.nodes[1])
				injectFault(c.nodes[0])
				c.receiveRetry(pending, c.nodes[1]).sendSuccess()
				call.expectCommit()
			})
		})
	}
}

func TestClientOfAStoppingNodeDialsAnotherFirst(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		runUnlessStalled(t, func(t *testing.T) error {
			c := startScriptedCluster(t, 2)
			c.connectToSeed(tested, clientOptions{FailoverTimeoutMs: 4000}).submitRequest(newGrant(player))
			stream := c.receiveAttempt().stream
			stoppingCount, otherCount := c.nodes[0].connectionCount.Load(), c.nodes[1].connectionCount.Load()
			sendBatch(stream, &meridianv1.ResponseBatch{IsStopping: true})
			waitUntil(t, "a new connection", func() bool {
				return c.nodes[0].connectionCount.Load()+c.nodes[1].connectionCount.Load() > stoppingCount+otherCount
			})
			if c.nodes[1].connectionCount.Load() == otherCount {
				return errors.New("the first new connection is to the stopping node, expected the other")
			}
			return nil
		})
	})
}

func TestClientStaysUnlessTheAdvisedNodeNamesItself(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		c := startScriptedCluster(t, 2)
		d := c.connectToSeed(tested, clientOptions{})
		c.nodes[1].setAdvice(&meridianv1.NodeAdvice{Addresses: []string{c.nodes[0].address, c.nodes[1].address}, MoveWithinMs: 100})
		c.nodes[0].setAdvice(&meridianv1.NodeAdvice{Addresses: []string{c.nodes[1].address, c.nodes[0].address}, MoveWithinMs: 100})
		waitUntil(t, "a closed connection to the advised node", func() bool { return c.nodes[1].closedCount.Load() > 0 })
		if c.commitOn(d, c.nodes[0]); len(c.nodes[1].listFollowers()) == 0 || c.nodes[0].connectionCount.Load() != 1 {
			t.Errorf("%d requests for the advice of the second node and %d connections to the first, expected some and 1",
				len(c.nodes[1].listFollowers()), c.nodes[0].connectionCount.Load())
		}
	})
}

func TestFailoverUsesAdvisedAddressesUnlessRoutingIsDisabled(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		c := startScriptedCluster(t, 2)
		d := c.connectToSeed(tested, clientOptions{})
		c.nodes[0].stopServing()
		d.waitUntilOn(c.nodes[1])

		c = startScriptedCluster(t, 2)
		c.connectToSeed(tested, clientOptions{DisableRouting: true})
		c.nodes[0].isDown.Store(true)
		c.nodes[0].closeConnections()
		waitUntil(t, "rounds of dials", func() bool { return c.nodes[0].connectionCount.Load() > 4 })
		if count := c.nodes[1].connectionCount.Load(); count > 0 {
			t.Errorf("%d connections to an address that is not configured, expected none", count)
		}
	})
}

func TestCallOutlastsAStaleAddress(t *testing.T) {
	t.Parallel()
	for name, getForeignAuthority := range map[string]func(c *scriptedCluster) *auth.Authority{
		"another cluster": func(c *scriptedCluster) *auth.Authority { return startScriptedCluster(c.t, 0).authority },
		"another formation": func(c *scriptedCluster) *auth.Authority {
			copied := *c.authority
			copied.FormationID = "second"
			return &copied
		},
	} {
		t.Run(name, func(t *testing.T) {
			runInParallel(t, func(t *testing.T, tested sdk) {
				c := startScriptedCluster(t, 1)
				node := c.nodes[0]
				c.authority.FormationID = "first"
				node.setAuthority(c.authority)
				call, first := c.connectDriver(tested, clientOptions{}).submitRequest(newGrant(player)), c.receiveAttempt()
				node.setAuthority(getForeignAuthority(c))
				node.closeConnections()
				if waitUntil(t, "refused certificates", func() bool { return node.closedCount.Load() > 3 }); len(c.attempts) > 0 {
					t.Fatal("the foreign node got a request")
				}
				node.setAuthority(c.authority)
				c.receiveRetry(first, node).sendSuccess()
				call.expectCommit()
			})
		})
	}
}

func TestUnknownFieldsAreIgnored(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		c := startScriptedCluster(t, 1)
		call, received := c.connectDriver(tested, clientOptions{}).submitRequest(newGrant(player)), c.receiveAttempt()
		fields := protowire.AppendString(protowire.AppendTag(wire.AppendVarintField(nil, 1000, 1<<63), 1001, protowire.BytesType), "\xff")
		fields = protowire.AppendFixed32(protowire.AppendTag(fields, 1002, protowire.Fixed32Type), 1)
		fields = protowire.AppendFixed64(protowire.AppendTag(fields, 1003, protowire.Fixed64Type), 1)
		response := encodeProto(&meridianv1.Response{Tag: received.Tag, Timestamp: 12})
		requireNoError(t, received.stream.Send(wire.AppendElement(fields, fields, response)))
		if result := call.expectCommit(); result.Timestamp != 12 || result.attemptCount != 1 {
			t.Errorf("response {%v} after %d attempts, expected the timestamp 12 after 1", result.Response, result.attemptCount)
		}
	})
}

// Behind a load balancer, each advised address may cost a timeout.
func TestRoundOfDialsHasOneAdvisedAddressUntilSuchAnAddressIsReached(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		const roundCount = 4
		c := startScriptedCluster(t, 1)
		seed, advised := c.nodes[0], startPausedNodes(t, 6, math.MaxInt)
		seed.address = startPausedNodes(t, 1, math.MaxInt).addresses[0]
		seed.setAdvice(&meridianv1.NodeAdvice{Addresses: append([]string{seed.address}, advised.addresses...), MoveWithinMs: 100})
		c.commitOn(connectDriver(t, tested, clientOptions{CredentialsPath: saveCredentials(t, c.credentials), FailoverTimeoutMs: longTimeoutMs}), seed)
		seed.isDown.Store(true)
		seed.closeConnections()
		waitUntil(t, "rounds of dials", func() bool { return seed.connectionCount.Load() > roundCount })
		// The first round starts with the advised address.
		if advisedCount, seedCount := advised.dialTimes.countEvents(), int(seed.connectionCount.Load()); advisedCount == 0 || advisedCount > seedCount {
			t.Errorf("%d dials of advised addresses and %d of the configured one, expected one of each in a round", advisedCount, seedCount)
		}
	})
}

// Nodes that all advertise the address of a load balancer repeat it in their advice.
func TestOutageIsSurvivedIfTheAdviceHasNoOtherAddress(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ isAlias, hasSession bool }{
		"repeated": {}, "repeated with a session": {hasSession: true}, "alias": {isAlias: true}, "alias with a session": {isAlias: true, hasSession: true},
	} {
		t.Run(name, func(t *testing.T) {
			runInParallel(t, func(t *testing.T, tested sdk) {
				const failoverTimeout = 200 * time.Millisecond
				c := startScriptedCluster(t, 1)
				node, dialed := c.nodes[0], c.nodes[0].address
				if test.isAlias {
					node.address = startPausedNodes(t, 1, math.MaxInt).addresses[0]
				}
				node.setAdvice(&meridianv1.NodeAdvice{Addresses: []string{node.address, dialed}, MoveWithinMs: 100})
				d := connectDriver(t, tested, clientOptions{CredentialsPath: saveCredentials(t, c.credentials), FailoverTimeoutMs: int(failoverTimeout.Milliseconds())})
				if test.hasSession {
					opening := d.sendCommand(message{Name: "open_session", Account: scriptedSession.Location, TimeoutMs: 400})
					waitUntil(t, "a session", func() bool {
						for _, received := range c.collectAttempts(0) {
							received.sendResponse(&meridianv1.Response{Session: &meridianv1.SessionResult{Session: scriptedSession}})
						}
						return len(opening.reply) > 0
					})
					opening.expectSuccess()
				}
				call := d.submitRequest(setTimeout(newGrant(player), time.Hour))
				for endTime := time.Now().Add(12 * failoverTimeout); time.Now().Before(endTime); {
					for _, received := range c.collectAttempts(10 * time.Millisecond) {
						received.sendError(codeNoQuorum)
					}
				}
				c.answerUntilResult(call)
			})
		})
	}
}
