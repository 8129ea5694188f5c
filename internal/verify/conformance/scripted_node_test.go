package conformance

import (
	"crypto/tls"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/api/wire"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/server/auth"
	"github.com/dovetailforge/meridian/internal/server/gateway/gatewaytest"
)

const (
	maxAttemptCount = 10_000
	// longTimeoutMs keeps a client from suspecting its node, and a session from renewing often.
	longTimeoutMs = 1_000_000_000
	// scriptedEpoch is the current_epoch of each error.
	scriptedEpoch = 5
)

var player = client.Party{Account: 7}

// scriptedCluster is a set of nodes that speak the framed protocol, and leave each call for the test to answer.
type scriptedCluster struct {
	t           *testing.T
	authority   *auth.Authority
	credentials *client.Credentials
	nodes       []*scriptedNode
	attempts    chan *attempt
	// token is the one that the nodes accept.
	token atomic.Value
	// routes answers GetRoutes, of which routeRequestCount is the number.
	routes            atomic.Pointer[meridianv1.Routes]
	routeRequestCount atomic.Int64
}

type scriptedNode struct {
	cluster  *scriptedCluster
	listener net.Listener
	address  string
	// isSilent makes the node ignore pings. refusesToken makes it answer a token with code 102.
	isSilent, refusesToken atomic.Bool
	// isDown makes the node close each new connection. readMutex keeps it from reading further batches.
	// greetingMutex keeps it from accepting a token.
	isDown                                                 atomic.Bool
	readMutex, greetingMutex                               sync.RWMutex
	pingCount, connectionCount, greetingCount, closedCount atomic.Int64
	// These get the time of each new connection, of each ping, answered or not, and of the end of each connection.
	dialTimes, pingTimes, closeTimes eventTimes

	// config is that of the node's next connection.
	config atomic.Pointer[tls.Config]

	mutex   sync.Mutex
	sockets []net.Conn
	// advice answers FollowCluster. followers has each of those requests.
	advice    *meridianv1.NodeAdvice
	followers []*attempt
}

// attempt is a request as a node received it.
type attempt struct {
	*meridianv1.Request
	node       *scriptedNode
	stream     wire.Stream
	connection *tls.Conn
	batch      *meridianv1.RequestBatch
	isDeferred bool
	// connectionTime is when the node decided to serve the connection.
	connectionTime, receiveTime time.Time
}

func startScriptedCluster(t *testing.T, nodeCount int) *scriptedCluster {
	authority, err := auth.NewAuthority()
	requireNoError(t, err)
	c := &scriptedCluster{t: t, authority: authority, attempts: make(chan *attempt, maxAttemptCount)}
	c.credentials = &client.Credentials{ClusterID: authority.ClusterID(), CACertificate: authority.CertificatePEM(), Token: "token"}
	c.token.Store(c.credentials.Token)
	for range nodeCount {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		requireNoError(t, err)
		c.addNode(listener)
	}
	return c
}

func (c *scriptedCluster) addNode(listener net.Listener) *scriptedNode {
	node := &scriptedNode{cluster: c, listener: listener, address: listener.Addr().String()}
	c.nodes, c.credentials.Addresses = append(c.nodes, node), append(c.credentials.Addresses, node.address)
	c.t.Cleanup(node.stopServing)
	node.setAuthority(c.authority)
	go node.acceptConnections()
	return node
}

// connectDriver returns a driver on the first node, which by default it never suspects.
func (c *scriptedCluster) connectDriver(tested sdk, options clientOptions) *driver {
	c.t.Helper()
	options.CredentialsPath, options.PreferredAddress = saveCredentials(c.t, c.credentials), c.nodes[0].address
	if options.FailoverTimeoutMs == 0 {
		options.FailoverTimeoutMs = longTimeoutMs
	}
	return connectToPreferredNode(c.t, tested, options)
}

func connectToPreferredNode(t *testing.T, tested sdk, options clientOptions) (d *driver) {
	t.Helper()
	// If its handshake is slow, that of another node finishes first.
	waitUntil(t, "a connection to the preferred address", func() bool {
		d = connectDriver(t, tested, options)
		isPreferred := d.getAddress() == options.PreferredAddress
		if !isPreferred {
			d.runCommand(message{Name: "close"})
		}
		return isPreferred
	})
	return d
}

// setAuthority gives the node's later connections a certificate of authority.
func (n *scriptedNode) setAuthority(authority *auth.Authority) {
	identity, err := authority.IssueNodeIdentity(1)
	requireNoError(n.cluster.t, err)
	config := identity.NewGatewayConfig()
	config.NextProtos = []string{wire.FramedProtocolWithUploadReports, wire.FramedProtocol}
	auth.AllowTLS12(config)
	n.config.Store(config)
}

// setAdvice sends advice, with the node's own address, to the present and the later followers.
func (n *scriptedNode) setAdvice(advice *meridianv1.NodeAdvice) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.advice = advice.CloneVT()
	n.advice.OwnAddress = n.address
	for _, follower := range n.followers {
		follower.sendResponse(&meridianv1.Response{NodeAdvice: n.advice})
	}
}

// addFollower refuses the request without advice, as an earlier release does.
func (n *scriptedNode) addFollower(follower *attempt) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.followers = append(n.followers, follower); n.advice == nil {
		follower.sendError(meridianv1.Code_CODE_INVALID_ARGUMENT)
	} else {
		follower.sendResponse(&meridianv1.Response{NodeAdvice: n.advice})
	}
}

func (n *scriptedNode) listFollowers() []*attempt {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return slices.Clone(n.followers)
}

func (n *scriptedNode) acceptConnections() {
	for {
		socket, err := n.listener.Accept()
		if err != nil {
			return
		}
		n.dialTimes.addEvent()
		n.mutex.Lock()
		n.sockets = append(n.sockets, socket)
		n.mutex.Unlock()
		go n.serveConnection(tls.Server(socket, n.config.Load()))
	}
}

func (n *scriptedNode) serveConnection(connection *tls.Conn) {
	defer n.closedCount.Add(1)
	defer n.closeTimes.addEvent()
	defer connection.Close()
	if n.connectionCount.Add(1); n.isDown.Load() {
		return
	}
	stream, connectionTime := wire.NewFramedStream(connection, wire.MaxRequestBatchBytes), time.Now()
	token, err := stream.Receive()
	if err != nil || wire.GetProtocol(connection.ConnectionState()) != wire.FramedProtocolWithUploadReports {
		return
	}
	if n.refusesToken.Load() || string(token) != n.cluster.token.Load() {
		sendResponse(stream, &meridianv1.Response{Error: &meridianv1.Error{Code: meridianv1.Code_CODE_UNAUTHENTICATED, Message: "the token is revoked"}})
		return
	}
	n.greetingCount.Add(1)
	n.greetingMutex.RLock()
	err = stream.Send(nil)
	n.greetingMutex.RUnlock()
	for err == nil {
		var encoded []byte
		if encoded, err = stream.Receive(); err == nil && len(encoded) == 0 {
			n.pingTimes.addEvent()
		}
		n.readMutex.RLock()
		if len(encoded) > 0 {
			n.handleBatch(stream, connection, connectionTime, decodeProto[meridianv1.RequestBatch](encoded))
		} else if err == nil && !n.isSilent.Load() {
			n.pingCount.Add(1)
			err = stream.Send(nil)
		}
		n.readMutex.RUnlock()
	}
}

func (n *scriptedNode) handleBatch(stream wire.Stream, connection *tls.Conn, connectionTime time.Time, batch *meridianv1.RequestBatch) {
	for index, request := range slices.Concat(batch.Requests, batch.DeferredRequests) {
		switch received := (&attempt{request, n, stream, connection, batch, index >= len(batch.Requests), connectionTime, time.Now()}); {
		case request.GetGetRoutes() != nil:
			received.sendResponse(&meridianv1.Response{Routes: n.cluster.routes.Load()})
			n.cluster.routeRequestCount.Add(1)
		case request.GetFollowCluster() != nil:
			n.addFollower(received)
		default:
			n.cluster.attempts <- received
		}
	}
}

func (n *scriptedNode) closeConnections() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, socket := range n.sockets {
		socket.Close()
	}
}

func (n *scriptedNode) stopServing() {
	n.listener.Close()
	n.closeConnections()
}

// sendBatch ignores a closed connection, as a node does.
func sendBatch(stream wire.Stream, batch *meridianv1.ResponseBatch) {
	_ = stream.Send(encodeProto(batch))
}

func sendResponse(stream wire.Stream, response *meridianv1.Response) {
	sendBatch(stream, &meridianv1.ResponseBatch{Responses: []*meridianv1.Response{response}})
}

func (a *attempt) sendResponse(response *meridianv1.Response) {
	response.Tag = a.Tag
	sendResponse(a.stream, response)
}

func (a *attempt) sendSuccess() { a.sendResponse(&meridianv1.Response{}) }

func (a *attempt) sendError(code meridianv1.Code) {
	a.sendResponse(&meridianv1.Response{Error: &meridianv1.Error{Code: code, Account: a.GetAction().GetActor(), CurrentEpoch: scriptedEpoch}})
}

func (c *scriptedCluster) receiveAttempt() *attempt {
	c.t.Helper()
	return gatewaytest.Receive(c.t, c.attempts)
}

func (c *scriptedCluster) receiveAttempts(count int) (attempts []*attempt) {
	c.t.Helper()
	for range count {
		attempts = append(attempts, c.receiveAttempt())
	}
	return attempts
}

// receiveRetry requires that the next attempt repeats first, on node.
func (c *scriptedCluster) receiveRetry(first *attempt, node *scriptedNode) *attempt {
	c.t.Helper()
	retry := c.receiveAttempt()
	if retry.node != node || !retry.GetAction().EqualVT(first.GetAction()) {
		c.t.Fatalf("node %s got {%v}, expected that node %s gets {%v}", retry.node.address, retry.Request, node.address, first.Request)
	}
	return retry
}

// collectAttempts returns those that arrive within duration.
func (c *scriptedCluster) collectAttempts(duration time.Duration) []*attempt {
	time.Sleep(duration)
	return c.receiveAttempts(len(c.attempts))
}

var scriptedSession = &meridianv1.Session{Location: 9, Incarnation: 3}

// sendOpen returns the reply to open_session, and the request that it causes first.
func (c *scriptedCluster) sendOpen(d *driver, command message) (pendingReply, *attempt) {
	c.t.Helper()
	command.Name, command.Account = "open_session", scriptedSession.Location
	return d.sendCommand(command), c.receiveAttempt()
}

// acceptOpen requires that the attempt is the OpenSession of command.
func (a *attempt) acceptOpen(command message, unconfirmedShards ...uint32) {
	t, open := a.node.cluster.t, a.GetOpenSession()
	t.Helper()
	if open.GetLocation() != scriptedSession.Location || int(open.TimeoutMs) != command.TimeoutMs || len(open.RequestId) != 16 ||
		open.AcceptPartialFence != command.AcceptsPartialFence {
		t.Fatalf("request {%v}, expected the OpenSession of %+v", a.Request, command)
	}
	a.sendResponse(&meridianv1.Response{Session: &meridianv1.SessionResult{Session: scriptedSession, TimeoutMs: open.TimeoutMs, UnconfirmedShards: unconfirmedShards}})
}

// beginSession answers the OpenSession of command.
func (c *scriptedCluster) beginSession(d *driver, command message) pendingReply {
	c.t.Helper()
	opening, received := c.sendOpen(d, command)
	received.acceptOpen(command)
	return opening
}
