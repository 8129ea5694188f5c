package gateway_test

import (
	"crypto/tls"
	"errors"
	"io"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/api/wire"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/server/admission"
	"github.com/dovetailforge/meridian/internal/server/gateway"
	"github.com/dovetailforge/meridian/internal/server/gateway/gatewaytest"
)

const codeOK = meridianv1.Code_CODE_OK

var singleAttempt = client.RetryPolicy{MaxAttemptCount: 1}

// committingShards commits every command at once.
type committingShards struct{}

func (committingShards) Submit(calls []routing.Call) {
	for _, call := range calls {
		call.Sink.DeliverReply(call.Token, routing.StatusAnswered, nil)
	}
}

func startCluster(t testing.TB, options gateway.Options, configure ...func(*gateway.Gateway)) (*gatewaytest.Cluster, *gatewaytest.Node) {
	cluster := gatewaytest.NewCluster(t)
	return cluster, cluster.StartNode(options, configure...)
}

func issueCredentials(cluster *gatewaytest.Cluster, role meridianv1.Role) *client.Credentials {
	return cluster.IssueCredentials(&meridianv1.Credential{Role: role})
}

func mustSucceed[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newWalletRead(tag uint64) *meridianv1.Request {
	request := client.NewRead(nil, &meridianv1.AccountQuery{Account: 7, Wallets: true})
	request.Tag = tag
	return request
}

func newRenewal(location uint64) *meridianv1.Request {
	renewal := &meridianv1.RenewSession{Session: &meridianv1.Session{Location: location, Incarnation: 1}}
	return &meridianv1.Request{Body: &meridianv1.Request_RenewSession{RenewSession: renewal}}
}

func TestRolesLimitRequests(t *testing.T) {
	cluster, _ := startCluster(t, gateway.Options{Cluster: committingShards{}})
	callers := map[string]*client.Client{
		"reader":   cluster.Dial(client.Options{Credentials: issueCredentials(cluster, meridianv1.Role_ROLE_READER)}),
		"service":  cluster.Dial(client.Options{Credentials: issueCredentials(cluster, meridianv1.Role_ROLE_SERVICE)}),
		"operator": cluster.Dial(client.Options{}),
		"instance": cluster.Dial(client.Options{Credentials: cluster.IssueCredentials(&meridianv1.Credential{
			Role: meridianv1.Role_ROLE_INSTANCE, Locations: []*meridianv1.LocationRange{{First: 10, Last: 19}},
		})}),
	}
	newCheckout := func(location uint64) *meridianv1.Request {
		request := client.NewCheckout(7, &meridianv1.Checkout{AllItems: true})
		request.GetAction().Session = &meridianv1.Session{Location: location, Incarnation: 1}
		return request
	}
	newAction := func(action *meridianv1.Action) *meridianv1.Request {
		return client.NewAction(client.Party{Account: 7}, action)
	}
	imported := &meridianv1.ImportAccount{Wallets: []*meridianv1.Wallet{{Currency: 1, Balance: 1}}}
	for _, test := range []struct {
		request      *meridianv1.Request
		allowedRoles string
	}{
		{newWalletRead(0), "reader instance service operator"},
		{client.NewResolve(7, client.NewRequestID()), "instance service operator"},
		{gatewaytest.NewMint(7, 1), "service operator"},
		{newCheckout(19), "instance operator"},
		{newCheckout(20), "operator"},
		{newRenewal(10), "instance operator"},
		{newRenewal(9), "operator"},
		{&meridianv1.Request{Body: &meridianv1.Request_OpenSession{OpenSession: &meridianv1.OpenSession{Location: 20, RequestId: client.NewRequestID()}}}, "operator"},
		{&meridianv1.Request{Body: &meridianv1.Request_CloseSession{CloseSession: &meridianv1.CloseSession{Session: &meridianv1.Session{Location: 20, Incarnation: 1}}}}, "operator"},
		{newAction(&meridianv1.Action{Body: &meridianv1.Action_ImportAccount{ImportAccount: imported}}), "operator"},
		{newAction(&meridianv1.Action{Body: &meridianv1.Action_FreezeAccount{FreezeAccount: &meridianv1.FreezeAccount{Frozen: true}}}), "operator"},
		{newAction(&meridianv1.Action{Body: &meridianv1.Action_SetBookFees{SetBookFees: &meridianv1.SetBookFees{Commodity: 1}}}), "operator"},
		{newAction(&meridianv1.Action{Body: &meridianv1.Action_HaltBook{HaltBook: &meridianv1.HaltBook{Commodity: 1}}}), "operator"},
	} {
		for role, caller := range callers {
			expected := meridianv1.Code_CODE_PERMISSION_DENIED
			if strings.Contains(test.allowedRoles, role) {
				expected = codeOK
			}
			if _, err := caller.Call(t.Context(), test.request); client.GetCode(err) != expected {
				t.Errorf("%s sent %v: %v, expected %v", role, test.request, err, expected)
			}
		}
	}
	_, err := client.Dial(t.Context(), client.Options{Credentials: issueCredentials(cluster, meridianv1.Role_ROLE_JOIN)})
	if client.GetCode(err) != meridianv1.Code_CODE_PERMISSION_DENIED {
		t.Errorf("Dial with the join role: %v, expected CODE_PERMISSION_DENIED", err)
	}
}

func TestOnlyOperatorsAreNamedInCommands(t *testing.T) {
	cluster, node := startCluster(t, gateway.Options{})
	for role, expected := range map[meridianv1.Role]string{meridianv1.Role_ROLE_SERVICE: "", meridianv1.Role_ROLE_OPERATOR: "operator"} {
		gatewaytest.Submit(t, cluster.Dial(client.Options{Credentials: issueCredentials(cluster, role)}), gatewaytest.NewMint(7, 1))
		if operator := string(node.ReceiveCall().Command.Operator); operator != expected {
			t.Errorf("%v: operator %q, expected %q", role, operator, expected)
		}
	}
}

func TestStatusesBecomeCodesThatSayWhenToRetry(t *testing.T) {
	cluster, node := startCluster(t, gateway.Options{})
	ledger := cluster.Dial(client.Options{Retry: singleAttempt})
	for status, code := range map[routing.Status]meridianv1.Code{
		routing.StatusOverloaded: meridianv1.Code_CODE_OVERLOADED, routing.StatusNoQuorum: meridianv1.Code_CODE_NO_QUORUM,
		routing.StatusUnavailable: meridianv1.Code_CODE_UNAVAILABLE, routing.StatusDeadlineExceeded: meridianv1.Code_CODE_DEADLINE_EXCEEDED,
	} {
		results := gatewaytest.Submit(t, ledger, gatewaytest.NewMint(7, 1))
		node.ReceiveCall().Fail(status)
		if failure := results.Expect(t, client.OutcomeUnknown, code).Response().Error; failure.RetryAfterMs == 0 {
			t.Errorf("%v has no retry_after_ms", failure)
		}
	}
}

func TestBudgetsIsolateClassesAndConnections(t *testing.T) {
	budgets := admission.DefaultBudgets
	budgets[admission.PoolCheckout] = 2400
	cluster, node := startCluster(t, gateway.Options{Budgets: budgets})
	busy, other := cluster.Dial(client.Options{Retry: singleAttempt}), cluster.Dial(client.Options{Retry: singleAttempt})
	var admitted []*gatewaytest.Call
	expectAdmission := func(caller *client.Client, request *meridianv1.Request, class routing.Class) {
		gatewaytest.Submit(t, caller, request)
		if admitted = append(admitted, node.ReceiveCall()); admitted[len(admitted)-1].Class != class {
			t.Errorf("%v has class %d, expected %d", request, admitted[len(admitted)-1].Class, class)
		}
	}
	checkout := client.NewCheckout(7, &meridianv1.Checkout{AllItems: true})
	checkout.GetAction().Session = &meridianv1.Session{Location: 1, Incarnation: 1}
	expectAdmission(busy, newWalletRead(0), routing.ClassInteractive)
	expectAdmission(busy, checkout, routing.ClassCheckout)
	gatewaytest.Submit(t, busy, checkout).Expect(t, client.OutcomeUnknown, meridianv1.Code_CODE_OVERLOADED)
	expectAdmission(busy, newRenewal(1), routing.ClassSession)
	expectAdmission(other, checkout, routing.ClassCheckout)
	for _, call := range admitted {
		call.Answer(&meridianv1.Response{})
	}
	if stats := node.Gateway.Stats(); stats.Admission.UsedBytes != [admission.PoolCount]int64{} || stats.OverloadedCount != 1 {
		t.Errorf("stats %+v, expected nothing in flight and 1 refusal", stats)
	}
}

func openExchange(t *testing.T, cluster *gatewaytest.Cluster) meridianv1.Ledger_ExchangeClient {
	return openExchangeWithRole(t, cluster, meridianv1.Role_ROLE_READER)
}

func openExchangeWithRole(t *testing.T, cluster *gatewaytest.Cluster, role meridianv1.Role) meridianv1.Ledger_ExchangeClient {
	connection := mustSucceed(issueCredentials(cluster, role).DialGRPC(cluster.Nodes[0].Address))
	t.Cleanup(func() { _ = connection.Close() })
	return mustSucceed(meridianv1.NewLedgerClient(connection).Exchange(t.Context()))
}

func TestSlowRequestDelaysNeitherItsBatchNorTheEndOfInput(t *testing.T) {
	cluster, node := startCluster(t, gateway.Options{})
	stream := openExchange(t, cluster)
	if err := errors.Join(stream.Send(&meridianv1.RequestBatch{Requests: []*meridianv1.Request{newWalletRead(1), newWalletRead(2)}}), stream.CloseSend()); err != nil {
		t.Fatal(err)
	}
	slow, fast := node.ReceiveCall(), node.ReceiveCall()
	for index, call := range []*gatewaytest.Call{fast, slow} {
		call.Answer(&meridianv1.Response{})
		if batch := mustSucceed(stream.Recv()); len(batch.Responses) != 1 || batch.Responses[0].Tag != uint64(2-index) {
			t.Fatalf("batch %v, expected only tag %d", batch, 2-index)
		}
	}
	if _, err := stream.Recv(); !errors.Is(err, io.EOF) {
		t.Errorf("%v after the last response, expected EOF", err)
	}
}

func TestAnswersOfOneBatchShareOneWrite(t *testing.T) {
	cluster, node := startCluster(t, gateway.Options{MinLinger: time.Hour})
	stream := openExchange(t, cluster)
	if err := stream.Send(&meridianv1.RequestBatch{Requests: []*meridianv1.Request{newWalletRead(1), newWalletRead(2), {Tag: 3}}}); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		node.ReceiveCall().Answer(&meridianv1.Response{})
		time.Sleep(5 * time.Millisecond)
	}
	if batch := mustSucceed(stream.Recv()); len(batch.Responses) != 3 {
		t.Errorf("batch %v, expected 3 responses", batch)
	}
}

func openFramedStream(t *testing.T, cluster *gatewaytest.Cluster) (*wire.FramedStream, *tls.Conn) {
	credentials := issueCredentials(cluster, meridianv1.Role_ROLE_READER)
	config := mustSucceed(credentials.NewTLSConfig())
	config.NextProtos = []string{wire.FramedProtocol}
	connection := mustSucceed(tls.Dial("tcp", cluster.Nodes[0].Address, config))
	t.Cleanup(func() { _ = connection.Close() })
	stream := wire.NewFramedStream(connection, wire.MaxResponseBatchBytes)
	if greeting := exchangeFrames(t, stream, []byte(credentials.Token)); len(greeting) != 0 {
		t.Fatalf("greeting %v, expected an empty batch", greeting)
	}
	return stream, connection
}

func exchangeFrames(t *testing.T, stream wire.Stream, frame []byte) []*meridianv1.Response {
	var batch meridianv1.ResponseBatch
	if err := errors.Join(stream.Send(frame), batch.UnmarshalVT(mustSucceed(stream.Receive()))); err != nil {
		t.Fatal(err)
	}
	return batch.Responses
}

func TestBadRequestIsRefusedAloneAndBadBatchEndsTheStream(t *testing.T) {
	cluster, _ := startCluster(t, gateway.Options{Cluster: committingShards{}, MinLinger: time.Hour})
	stream, _ := openFramedStream(t, cluster)
	batch := wire.AppendElement(nil, wire.AppendVarintField(nil, 1, 1), []byte{3<<3 | 2, 100})
	batch = wire.AppendElement(batch, wire.AppendVarintField(nil, 1, 2), make([]byte, wire.MaxRequestBytes))
	batch = wire.AppendElement(batch, mustSucceed(newWalletRead(3).MarshalVT()), nil)
	responses := exchangeFrames(t, stream, batch)
	for index, code := range []meridianv1.Code{meridianv1.Code_CODE_INVALID_ARGUMENT, meridianv1.Code_CODE_LIMIT_EXCEEDED, codeOK} {
		if len(responses) != 3 || responses[index].Tag != uint64(index+1) || responses[index].Error.GetCode() != code {
			t.Fatalf("responses %v, expected %v for tag %d", responses, code, index+1)
		}
	}
	responses = exchangeFrames(t, stream, []byte{0xff})
	if len(responses) != 1 || responses[0].Tag != 0 || responses[0].Error.GetCode() != meridianv1.Code_CODE_INVALID_ARGUMENT {
		t.Fatalf("responses %v, expected CODE_INVALID_ARGUMENT with tag 0", responses)
	}
	if _, err := stream.Receive(); err == nil {
		t.Error("the stream is open after a malformed batch")
	}
}

func TestLargeBatchIsAnsweredCompletelyDespiteBackpressure(t *testing.T) {
	const requestCount = 200_000
	cluster, _ := startCluster(t, gateway.Options{})
	stream, _ := openFramedStream(t, cluster)
	var batch []byte
	for tag := range uint64(requestCount) {
		batch = wire.AppendElement(batch, wire.AppendVarintField(nil, 1, tag+1), nil)
	}
	for responseCount := len(exchangeFrames(t, stream, batch)); responseCount < requestCount; {
		for responses := (wire.Scanner{Remaining: mustSucceed(stream.Receive())}); responses.Scan(); {
			responseCount++
		}
	}
	if responses := exchangeFrames(t, stream, nil); len(responses) != 0 {
		t.Errorf("%d responses to an empty batch, expected none", len(responses))
	}
}

func TestFramedStreamEndsOnlyAfterItsLastLargeResponse(t *testing.T) {
	const requestCount = 40
	cluster, node := startCluster(t, gateway.Options{})
	stream, connection := openFramedStream(t, cluster)
	var batch []byte
	for tag := range uint64(requestCount) {
		batch = wire.AppendElement(batch, mustSucceed(newWalletRead(tag+1).MarshalVT()), nil)
	}
	if err := errors.Join(stream.Send(batch), connection.CloseWrite()); err != nil {
		t.Fatal(err)
	}
	message := strings.Repeat("x", 400<<10)
	for range requestCount {
		node.ReceiveCall().Answer(&meridianv1.Response{Error: &meridianv1.Error{Message: message}})
	}
	var received meridianv1.ResponseBatch
	frame, err := stream.Receive()
	for err == nil && received.UnmarshalVT(frame) == nil {
		frame, err = stream.Receive()
	}
	if !errors.Is(err, io.EOF) || len(received.Responses) != requestCount {
		t.Fatalf("%v after %d responses, expected EOF after %d", err, len(received.Responses), requestCount)
	}
	for index, response := range received.Responses {
		if response.Tag != uint64(index+1) || response.Error.Message != message {
			t.Errorf("response %d has tag %d and %d bytes, expected tag %d and %d", index, response.Tag, len(response.Error.Message), index+1, len(message))
		}
	}
}

// echoingShards answers each command, from another goroutine, with its actor as the timestamp.
type echoingShards struct{}

func (echoingShards) Submit(calls []routing.Call) {
	for _, call := range calls {
		answered := gatewaytest.Call{Call: call}
		if answered.Command.Decode(call.Payload) == nil {
			go answered.Answer(&meridianv1.Response{Timestamp: int64(answered.Command.Actor)})
		}
	}
}

// With one event loop and this many connections, the loop polls and submits the calls of several together.
func TestEachOfManyConnectionsGetsItsOwnAnswers(t *testing.T) {
	const clientCount, callCount = 100, 60
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(3))
	cluster, node := startCluster(t, gateway.Options{Cluster: echoingShards{}})
	var clients [clientCount]*client.Client
	for index := range clients {
		clients[index] = cluster.Dial(client.Options{})
	}
	var callers sync.WaitGroup
	for callerIndex := range 3 * clientCount {
		callers.Go(func() {
			for callIndex := range callCount {
				account := 1 + callerIndex*callCount + callIndex
				response, err := clients[callerIndex%clientCount].Call(t.Context(), gatewaytest.NewMint(uint64(account), 1))
				if err != nil || response.Timestamp != int64(account) {
					t.Errorf("response %v, %v, expected timestamp %d", response, err, account)
				}
			}
		})
	}
	callers.Wait()
	if stats := node.Gateway.Stats(); stats.Admission.UsedBytes != [admission.PoolCount]int64{} {
		t.Errorf("%v bytes in flight, expected none", stats.Admission.UsedBytes)
	}
}
