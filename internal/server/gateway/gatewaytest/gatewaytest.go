// Package gatewaytest runs real gateways on loopback, in front of shards that a test scripts.
package gatewaytest

import (
	"context"
	"log/slog"
	"net"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/movequeue"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/quotashare"
	"github.com/dovetailforge/meridian/internal/server/auth"
	"github.com/dovetailforge/meridian/internal/server/gateway"
	"github.com/dovetailforge/meridian/internal/server/steering"
)

// Timeout limits every wait of a test. It is far above any expected delay.
const Timeout = 30 * time.Second

// Cluster is a set of gateways with one authority.
type Cluster struct {
	Authority *auth.Authority
	Verifier  *auth.Verifier
	Nodes     []*Node
	// SlotMap has one shard, unless a test replaces it before the first StartNode.
	SlotMap *command.SlotMap
	// Listen and Connect use TCP on loopback, unless a test replaces them before the first StartNode.
	Listen  func() (net.Listener, error)
	Connect func(ctx context.Context, address string) (net.Conn, error)
	// ConfigureNode and ConfigureClient complete the options of each StartNode and each Dial.
	ConfigureNode   func(*gateway.Options)
	ConfigureClient func(*client.Options)
	moves           moveQueues
	t               testing.TB
}

// Node is one gateway. Unless Options.Cluster was set, its calls arrive on Calls and wait for the test.
type Node struct {
	Gateway *gateway.Gateway
	Address string
	Calls   chan Call
	cluster *Cluster
	runtime platform.Runtime
	t       testing.TB
}

// Call is a command that awaits its reply.
type Call struct {
	routing.Call
	Command command.Command
}

// Answer replies with response.
func (c *Call) Answer(response *meridianv1.Response) {
	encoded, _ := response.MarshalVT()
	c.Sink.DeliverReply(c.Token, routing.StatusAnswered, encoded)
}

// Reject replies with an error of code that names the command's actor.
func (c *Call) Reject(code meridianv1.Code) {
	c.Answer(&meridianv1.Response{Error: &meridianv1.Error{Code: code, Account: c.Command.Actor}})
}

// Fail replies with a status that carries no answer.
func (c *Call) Fail(status routing.Status) { c.Sink.DeliverReply(c.Token, status, nil) }

// NewCluster returns a cluster without nodes.
func NewCluster(t testing.TB) *Cluster {
	authority, err := auth.NewAuthority()
	if err != nil {
		t.Fatal(err)
	}
	return &Cluster{
		Authority: authority, Verifier: auth.NewVerifier(authority), SlotMap: command.NewSlotMap(1), t: t,
		Listen: func() (net.Listener, error) { return net.Listen("tcp", "127.0.0.1:0") },
		Connect: func(ctx context.Context, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		},
		ConfigureNode: func(*gateway.Options) {}, ConfigureClient: func(*client.Options) {},
	}
}

// StartNode completes options, passes the gateway to each configure function, and serves until the test ends.
func (c *Cluster) StartNode(options gateway.Options, configure ...func(*gateway.Gateway)) *Node {
	return c.StartAdvisingNode(options, nil, configure...)
}

// StartAdvisingNode is StartNode for a node that answers FollowCluster from listGateways, unless that is nil.
func (c *Cluster) StartAdvisingNode(options gateway.Options, listGateways func() []steering.Gateway, configure ...func(*gateway.Gateway)) *Node {
	identity, err := c.Authority.IssueNodeIdentity(platform.NodeID(len(c.Nodes) + 1))
	if err != nil {
		c.t.Fatal(err)
	}
	listener, err := c.Listen()
	if err != nil {
		c.t.Fatal(err)
	}
	node := &Node{Address: listener.Addr().String(), Calls: make(chan Call, 4096), cluster: c, t: c.t}
	if listGateways != nil {
		options.Adviser = steering.NewAdviser(node.Address, listGateways)
	}
	if options.Cluster == nil {
		options.Cluster = node
	}
	if c.ConfigureNode(&options); options.Runtime == nil {
		options.Runtime = platform.NewSystem(nil)
	}
	node.runtime, options.GetSlotMap = options.Runtime, func() *command.SlotMap { return c.SlotMap }
	options.Verifier, options.TLS = c.Verifier, identity.NewGatewayConfig()
	options.Logger = slog.New(slog.DiscardHandler)
	node.Gateway = gateway.New(options)
	for _, function := range configure {
		function(node.Gateway)
	}
	served := make(chan error, 1)
	go func() { served <- node.Gateway.Serve(listener) }()
	c.t.Cleanup(func() {
		node.Gateway.Close()
		if err := <-served; err != nil {
			c.t.Errorf("Serve: %v", err)
		}
	})
	c.Nodes = append(c.Nodes, node)
	return node
}

// Submit implements routing.Submitter. It grants every share of a mint quota, and passes reservations to the shards' move queues.
func (n *Node) Submit(calls []routing.Call) {
	for _, call := range calls {
		if movequeue.IsRequest(call.Payload) {
			n.submitReservation(call)
			continue
		}
		decoded := Call{Call: call}
		if err := decoded.Command.Decode(call.Payload); err != nil {
			n.t.Errorf("decode command: %v", err)
		}
		if decoded.Command.Type != command.TypeSetQuotaShare {
			n.Calls <- decoded
		} else if request, err := quotashare.DecodeRequest(decoded.Command.Payload); err == nil {
			decoded.Answer(&meridianv1.Response{QuotaShare: request.Share[:]})
		}
	}
}

// ReceiveCall waits for the node's next call.
func (n *Node) ReceiveCall() *Call { return new(Receive(n.t, n.Calls)) }

// Receive waits for a value from channel, and fails the test after Timeout.
func Receive[T any](t testing.TB, channel <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-channel:
	case <-time.After(Timeout):
		t.Fatalf("no %T within %v", value, Timeout)
	}
	return value
}

// IssueCredentials returns a credentials file for all nodes. The name defaults to that of the role.
func (c *Cluster) IssueCredentials(credential *meridianv1.Credential) *client.Credentials {
	if credential.Name == "" {
		credential.Name = auth.FormatRole(credential.Role)
	}
	var addresses []string
	for _, node := range c.Nodes {
		addresses = append(addresses, node.Address)
	}
	credentials, err := c.Authority.IssueCredentials(credential, addresses)
	if err != nil {
		c.t.Fatal(err)
	}
	return credentials
}

// Dial returns a client that is closed when the test ends. By default it has the operator role, is
// connected to the first node, and never suspects that node.
func (c *Cluster) Dial(options client.Options) *client.Client {
	if options.Credentials == nil {
		options.Credentials = c.IssueCredentials(&meridianv1.Credential{Role: meridianv1.Role_ROLE_OPERATOR})
	}
	if options.FailoverTimeout == 0 {
		options.FailoverTimeout = time.Hour
	}
	options.PreferredAddress = c.Nodes[0].Address
	c.ConfigureClient(&options)
	ctx, cancel := context.WithTimeout(context.Background(), Timeout)
	defer cancel()
	for {
		connected, err := client.Dial(ctx, options)
		if err != nil {
			c.t.Fatal(err)
		}
		if connected.Address() == options.PreferredAddress {
			c.t.Cleanup(connected.Close)
			return connected
		}
		connected.Close() // The handshake was slow, and that of another node finished first.
	}
}

// Results is a client.Handler that passes results to the test.
type Results chan client.Result

// HandleResult implements client.Handler.
func (r Results) HandleResult(result client.Result) { r <- result.Clone() }

// Expect waits for the next result, and fails the test unless it has outcome and code.
func (r Results) Expect(t testing.TB, outcome client.Outcome, code meridianv1.Code) client.Result {
	t.Helper()
	result := Receive(t, r)
	if result.Outcome != outcome || result.Code != code {
		t.Fatalf("result %v %v (%v), expected %v %v", result.Outcome, result.Code, result.Err(), outcome, code)
	}
	return result
}

// Submitter is a client.Client or a client.Session.
type Submitter interface {
	Submit(request *meridianv1.Request, handler client.Handler) error
}

// Submit submits request, and returns the channel of its result.
func Submit(t testing.TB, submitter Submitter, request *meridianv1.Request) Results {
	t.Helper()
	results := make(Results, 1)
	if err := submitter.Submit(request, results); err != nil {
		t.Fatal(err)
	}
	return results
}

// NewMint returns a service's action that mints amount of currency 1 for account.
func NewMint(account uint64, amount int64) *meridianv1.Request {
	return client.NewTransaction(client.Party{Account: account}, "grant").MintMoney(account, 1, amount).Request()
}
