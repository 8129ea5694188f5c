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
)

var player = client.Party{Account: 7}

// scriptedCluster is a set of nodes that speak the framed protocol, and leave each call for the test to answer.
type scriptedCluster struct {
	t           *testing.T
	credentials *client.Credentials
	nodes       []*scriptedNode
	attempts    chan *attempt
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
	isDown                     atomic.Bool
	readMutex                  sync.RWMutex
	pingCount, connectionCount atomic.Int64

	mutex   sync.Mutex
	sockets []net.Conn
}

// attempt is a request as a node received it.
type attempt struct {
	*meridianv1.Request
	node        *scriptedNode
	stream      wire.Stream
	batch       *meridianv1.RequestBatch
	isDeferred  bool
	receiveTime time.Time
}

func startScriptedCluster(t *testing.T, nodeCount int) *scriptedCluster {
	authority, err := auth.NewAuthority()
	requireNoError(t, err)
	identity, err := authority.IssueNodeIdentity(1)
	requireNoError(t, err)
	config := identity.NewGatewayConfig()
	config.NextProtos = []string{wire.FramedProtocol}
	c := &scriptedCluster{t: t, attempts: make(chan *attempt, maxAttemptCount)}
	c.credentials = &client.Credentials{ClusterID: authority.ClusterID(), CACertificate: authority.CertificatePEM(), Token: "token"}
	for range nodeCount {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		requireNoError(t, err)
		node := &scriptedNode{cluster: c, listener: listener, address: listener.Addr().String()}
		c.nodes, c.credentials.Addresses = append(c.nodes, node), append(c.credentials.Addresses, node.address)
		t.Cleanup(node.stopServing)
		go node.acceptConnections(config)
	}
	return c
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
		return d.getAddress() == options.PreferredAddress
	})
	return d
}

func (n *scriptedNode) acceptConnections(config *tls.Config) {
	for {
		socket, err := n.listener.Accept()
		if err != nil {
			return
		}
		n.mutex.Lock()
		n.sockets = append(n.sockets, socket)
		n.mutex.Unlock()
		go n.serveConnection(tls.Server(socket, config))
	}
}

func (n *scriptedNode) serveConnection(connection *tls.Conn) {
	defer connection.Close()
	if n.connectionCount.Add(1); n.isDown.Load() {
		return
	}
	stream := wire.NewFramedStream(connection, wire.MaxRequestBatchBytes)
	token, err := stream.Receive()
	if err != nil || connection.ConnectionState().NegotiatedProtocol != wire.FramedProtocol {
		return
	}
	if n.refusesToken.Load() || string(token) != "token" {
		sendResponse(stream, &meridianv1.Response{Error: &meridianv1.Error{Code: meridianv1.Code_CODE_UNAUTHENTICATED, Message: "the token is revoked"}})
		return
	}
	for err = stream.Send(nil); err == nil; {
		var encoded []byte
		encoded, err = stream.Receive()
		n.readMutex.RLock()
		if len(encoded) > 0 {
			n.handleBatch(stream, decodeProto[meridianv1.RequestBatch](encoded))
		} else if err == nil && !n.isSilent.Load() {
			n.pingCount.Add(1)
			err = stream.Send(nil)
		}
		n.readMutex.RUnlock()
	}
}

func (n *scriptedNode) handleBatch(stream wire.Stream, batch *meridianv1.RequestBatch) {
	for index, request := range slices.Concat(batch.Requests, batch.DeferredRequests) {
		if request.GetGetRoutes() != nil {
			sendResponse(stream, &meridianv1.Response{Tag: request.Tag, Routes: n.cluster.routes.Load()})
			n.cluster.routeRequestCount.Add(1)
		} else {
			n.cluster.attempts <- &attempt{request, n, stream, batch, index >= len(batch.Requests), time.Now()}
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
	a.sendResponse(&meridianv1.Response{Error: &meridianv1.Error{Code: code, Account: a.GetAction().GetActor()}})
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

// beginSession answers the OpenSession of command.
func (c *scriptedCluster) beginSession(d *driver, command message) pendingReply {
	c.t.Helper()
	command.Name, command.Account = "open_session", scriptedSession.Location
	opening, received := d.sendCommand(command), c.receiveAttempt()
	if open := received.GetOpenSession(); open.GetLocation() != command.Account || int(open.TimeoutMs) != command.TimeoutMs || len(open.RequestId) != 16 {
		c.t.Fatalf("request {%v}, expected the OpenSession of %+v", received.Request, command)
	}
	received.sendResponse(&meridianv1.Response{Session: &meridianv1.SessionResult{Session: scriptedSession, TimeoutMs: uint32(command.TimeoutMs)}})
	return opening
}
