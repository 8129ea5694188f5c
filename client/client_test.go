package client_test

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/google/uuid"
	"google.golang.org/protobuf/encoding/protodelim"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/server/gateway"
	"github.com/dovetailforge/meridian/internal/server/gateway/gatewaytest"
)

const codeOK = meridianv1.Code_CODE_OK

func startCluster(t *testing.T, nodeCount int) *gatewaytest.Cluster {
	cluster := gatewaytest.NewCluster(t)
	for range nodeCount {
		cluster.StartNode(gateway.Options{})
	}
	return cluster
}

func runWithEachProtocol(t *testing.T, test func(t *testing.T, protocol client.Protocol, loop *client.EventLoop)) {
	for _, protocol := range []client.Protocol{client.ProtocolFramed, client.ProtocolGRPC} {
		t.Run(string(protocol), func(t *testing.T) { test(t, protocol, nil) })
	}
	t.Run("event loop", func(t *testing.T) { test(t, client.ProtocolFramed, startEventLoop(t)) })
}

func startEventLoop(t *testing.T) *client.EventLoop {
	loop, err := client.NewEventLoop()
	if runtime.GOOS != "linux" && errors.Is(err, errors.ErrUnsupported) {
		t.Skip(err)
	} else if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(loop.Close)
	return loop
}

func TestPendingCallSurvivesTheEndOfItsEventLoop(t *testing.T) {
	cluster, loop := startCluster(t, 1), startEventLoop(t)
	results := gatewaytest.Submit(t, cluster.Dial(client.Options{EventLoop: loop}), gatewaytest.NewMint(7, 1))
	cluster.Nodes[0].ReceiveCall()
	loop.Close()
	cluster.Nodes[0].ReceiveCall().Answer(&meridianv1.Response{})
	results.Expect(t, client.OutcomeCommitted, codeOK)
}

func TestResponsesAreMatchedInAnyOrder(t *testing.T) {
	runWithEachProtocol(t, func(t *testing.T, protocol client.Protocol, loop *client.EventLoop) {
		const callCount = 3000
		cluster := startCluster(t, 1)
		ledger := cluster.Dial(client.Options{Protocol: protocol, EventLoop: loop, ManualFlush: true})
		var results []gatewaytest.Results
		for index := range callCount {
			results = append(results, gatewaytest.Submit(t, ledger, gatewaytest.NewMint(uint64(index+1), 1)))
		}
		ledger.Flush()
		var calls []*gatewaytest.Call
		for range callCount {
			calls = append(calls, cluster.Nodes[0].ReceiveCall())
		}
		for index := callCount - 1; index >= 0; index-- {
			calls[index].Answer(&meridianv1.Response{Timestamp: int64(calls[index].Command.Actor)})
		}
		for index, result := range results {
			if timestamp := result.Expect(t, client.OutcomeCommitted, codeOK).Response().Timestamp; timestamp != int64(index+1) {
				t.Fatalf("call %d received the response of call %d", index+1, timestamp)
			}
		}
	})
}

func TestRetryKeepsTheRequestIDAndHonorsRetryAfter(t *testing.T) {
	const retryAfter = 80 * time.Millisecond
	cluster := startCluster(t, 1)
	request := gatewaytest.NewMint(7, 1)
	results := gatewaytest.Submit(t, cluster.Dial(client.Options{}), request)
	if id := uuid.UUID(request.GetAction().RequestId); id.Version() != 7 || id.Variant() != uuid.RFC4122 {
		t.Fatalf("request ID %v, expected a UUIDv7", id)
	}
	first := cluster.Nodes[0].ReceiveCall()
	refusalTime := time.Now()
	first.Answer(&meridianv1.Response{Error: &meridianv1.Error{Code: meridianv1.Code_CODE_OVERLOADED, RetryAfterMs: uint32(retryAfter.Milliseconds())}})
	second := cluster.Nodes[0].ReceiveCall()
	if delay := time.Since(refusalTime); delay < retryAfter {
		t.Errorf("retried after %v, expected at least %v", delay, retryAfter)
	}
	if !bytes.Equal(first.Payload, second.Payload) {
		t.Errorf("retried command %x, expected %x", second.Payload, first.Payload)
	}
	second.Answer(&meridianv1.Response{})
	if attemptCount := results.Expect(t, client.OutcomeCommitted, codeOK).AttemptCount; attemptCount != 2 {
		t.Errorf("attempt count %d, expected 2", attemptCount)
	}
}

func TestManualFlushStillRetriesWithoutAnotherFlush(t *testing.T) {
	cluster := startCluster(t, 1)
	ledger := cluster.Dial(client.Options{ManualFlush: true})
	results := gatewaytest.Submit(t, ledger, gatewaytest.NewMint(7, 1))
	ledger.Flush()
	for _, status := range []routing.Status{routing.StatusUnavailable, routing.StatusOverloaded} {
		cluster.Nodes[0].ReceiveCall().Fail(status)
	}
	cluster.Nodes[0].ReceiveCall().Answer(&meridianv1.Response{})
	results.Expect(t, client.OutcomeCommitted, codeOK)
}

func TestOutcomeIsRejectedOnlyIfNoCopyCanCommit(t *testing.T) {
	const rejected, unknown = client.OutcomeRejected, client.OutcomeUnknown
	cluster := startCluster(t, 1)
	ledger := cluster.Dial(client.Options{Retry: client.RetryPolicy{MaxAttemptCount: 2}})
	for _, test := range []struct {
		name                              string
		hasCallerID, isRetried, isResolve bool
		code                              meridianv1.Code
		expected                          client.Outcome
	}{
		{name: "guard", hasCallerID: true, isRetried: true, code: meridianv1.Code_CODE_INSUFFICIENT_FUNDS, expected: rejected},
		{name: "unavailable", isRetried: true, code: meridianv1.Code_CODE_UNAVAILABLE, expected: unknown},
		{name: "stale lease with a new ID", isRetried: true, code: meridianv1.Code_CODE_STALE_LEASE, expected: rejected},
		{name: "stale lease with a reused ID", hasCallerID: true, code: meridianv1.Code_CODE_STALE_LEASE, expected: unknown},
		{name: "quota on the only attempt", code: meridianv1.Code_CODE_QUOTA_EXCEEDED, expected: rejected},
		{name: "quota on a retry", isRetried: true, code: meridianv1.Code_CODE_QUOTA_EXCEEDED, expected: unknown},
		{name: "permission with a reused ID", hasCallerID: true, code: meridianv1.Code_CODE_PERMISSION_DENIED, expected: unknown},
		{name: "invalid body on the only attempt", code: meridianv1.Code_CODE_INVALID_ARGUMENT, expected: rejected},
		{name: "invalid body on a retry", isRetried: true, code: meridianv1.Code_CODE_INVALID_ARGUMENT, expected: unknown},
		{name: "invalid body with a reused ID", hasCallerID: true, code: meridianv1.Code_CODE_INVALID_ARGUMENT, expected: unknown},
		{name: "limit with a reused ID", hasCallerID: true, code: meridianv1.Code_CODE_LIMIT_EXCEEDED, expected: unknown},
		{name: "conflict", hasCallerID: true, code: meridianv1.Code_CODE_REQUEST_ID_CONFLICT, expected: unknown},
		{name: "resolve closes the ID", isResolve: true, code: meridianv1.Code_CODE_REQUEST_CLOSED, expected: rejected},
		{name: "resolve is refused", isResolve: true, code: meridianv1.Code_CODE_PERMISSION_DENIED, expected: unknown},
	} {
		t.Run(test.name, func(t *testing.T) {
			request := gatewaytest.NewMint(7, 1)
			if test.hasCallerID {
				request.GetAction().RequestId = client.NewRequestID()
			}
			if test.isResolve {
				request = client.NewResolve(7, client.NewRequestID())
			}
			results := gatewaytest.Submit(t, ledger, request)
			if test.isRetried {
				cluster.Nodes[0].ReceiveCall().Fail(routing.StatusUnavailable)
			}
			cluster.Nodes[0].ReceiveCall().Reject(test.code)
			results.Expect(t, test.expected, test.code)
		})
	}
}

func TestTimeoutCancellationAndCloseLeaveTheOutcomeUnknown(t *testing.T) {
	cluster := startCluster(t, 1)
	ledger, node := cluster.Dial(client.Options{}), cluster.Nodes[0]
	ctx, cancel := context.WithCancel(t.Context())
	errs := make(chan error, 1)
	go func() {
		_, err := ledger.Call(ctx, gatewaytest.NewMint(7, 1))
		errs <- err
	}()
	cancelled := node.ReceiveCall()
	cancel()
	if err := gatewaytest.Receive(t, errs); !errors.Is(err, client.ErrOutcomeUnknown) {
		t.Fatalf("cancelled call: %v, expected an unknown outcome", err)
	}

	// The next call reuses the table index, and must not receive the late answer.
	results := gatewaytest.Submit(t, ledger, gatewaytest.NewMint(8, 1))
	next := node.ReceiveCall()
	cancelled.Answer(&meridianv1.Response{})
	next.Reject(meridianv1.Code_CODE_OVERFLOW)
	results.Expect(t, client.OutcomeRejected, meridianv1.Code_CODE_OVERFLOW)

	request := gatewaytest.NewMint(7, 1)
	request.TimeoutMs = 20
	gatewaytest.Submit(t, ledger, request).Expect(t, client.OutcomeUnknown, meridianv1.Code_CODE_DEADLINE_EXCEEDED)

	results = gatewaytest.Submit(t, ledger, gatewaytest.NewMint(7, 1))
	ledger.Close()
	results.Expect(t, client.OutcomeUnknown, meridianv1.Code_CODE_UNAVAILABLE)
	if err := ledger.Submit(gatewaytest.NewMint(7, 1), results); !errors.Is(err, client.ErrClosed) {
		t.Errorf("Submit after Close: %v, expected ErrClosed", err)
	}
}

func TestFullQueueRefusesActionsButNotSessionCalls(t *testing.T) {
	ledger := startCluster(t, 1).Dial(client.Options{MaxPendingCount: 1})
	results := gatewaytest.Submit(t, ledger, gatewaytest.NewMint(7, 1))
	if err := ledger.Submit(gatewaytest.NewMint(7, 1), results); !errors.Is(err, client.ErrQueueFull) {
		t.Errorf("second Submit: %v, expected ErrQueueFull", err)
	}
	renewal := &meridianv1.RenewSession{Session: &meridianv1.Session{Location: 1, Incarnation: 1}}
	gatewaytest.Submit(t, ledger, &meridianv1.Request{Body: &meridianv1.Request_RenewSession{RenewSession: renewal}})
}

func TestFailoverResendsPendingCalls(t *testing.T) {
	for name, injectFault := range map[string]func(*gatewaytest.Node, *gatewaytest.Call, *atomic.Int64){
		"closed": func(node *gatewaytest.Node, _ *gatewaytest.Call, _ *atomic.Int64) { node.Gateway.Close() },
		"cut off": func(_ *gatewaytest.Node, _ *gatewaytest.Call, silence *atomic.Int64) {
			silence.Store(int64(time.Second))
		},
		"partitioned": func(_ *gatewaytest.Node, call *gatewaytest.Call, _ *atomic.Int64) { call.Fail(routing.StatusNoQuorum) },
	} {
		t.Run(name, func(t *testing.T) {
			simulateEachProtocol(t, 0, func(t *testing.T, cluster *gatewaytest.Cluster, options client.Options) {
				var peerSilence atomic.Int64
				faulty := cluster.StartNode(gateway.Options{GetPeerSilence: func() time.Duration { return time.Duration(peerSilence.Load()) }})
				healthy := cluster.StartNode(gateway.Options{})
				options.FailoverTimeout = 400 * time.Millisecond
				ledger := cluster.Dial(options)
				results := gatewaytest.Submit(t, ledger, gatewaytest.NewMint(7, 1))
				first := faulty.ReceiveCall()
				injectFault(faulty, first, &peerSilence)
				second := healthy.ReceiveCall()
				if second.Command.RequestID != first.Command.RequestID {
					t.Fatalf("request ID %x after failover, expected %x", second.Command.RequestID, first.Command.RequestID)
				}
				second.Answer(&meridianv1.Response{})
				results.Expect(t, client.OutcomeCommitted, codeOK)
			})
		})
	}
}

func TestCallLeavesNodeThatIsCatchingUp(t *testing.T) {
	runSimulation(t, func(t *testing.T, cluster *gatewaytest.Cluster) {
		cluster.StartNode(gateway.Options{IsCatchingUp: func() bool { return true }})
		current := cluster.StartNode(gateway.Options{})
		results := gatewaytest.Submit(t, cluster.Dial(client.Options{FailoverTimeout: 400 * time.Millisecond}), gatewaytest.NewMint(7, 1))
		current.ReceiveCall().Answer(&meridianv1.Response{})
		results.Expect(t, client.OutcomeCommitted, codeOK)
	})
}

func TestEveryCallInTheBacklogIsRetried(t *testing.T) {
	t.Parallel()
	const callCount = 20
	cluster := startCluster(t, 1)
	ledger := cluster.Dial(client.Options{})
	var results []gatewaytest.Results
	var calls []*gatewaytest.Call
	for index := range callCount {
		results = append(results, gatewaytest.Submit(t, ledger, gatewaytest.NewMint(uint64(index+1), 1)))
		calls = append(calls, cluster.Nodes[0].ReceiveCall())
	}
	for _, call := range calls {
		call.Fail(routing.StatusNoQuorum)
	}
	for range callCount {
		cluster.Nodes[0].ReceiveCall().Answer(&meridianv1.Response{})
	}
	for _, result := range results {
		result.Expect(t, client.OutcomeCommitted, codeOK)
	}
}

func TestSlowShardCausesNoFailover(t *testing.T) {
	simulateEachProtocol(t, 2, func(t *testing.T, cluster *gatewaytest.Cluster, options client.Options) {
		options.FailoverTimeout = 600 * time.Millisecond
		results := gatewaytest.Submit(t, cluster.Dial(options), gatewaytest.NewMint(7, 1))
		call := cluster.Nodes[0].ReceiveCall()
		time.Sleep(3 * options.FailoverTimeout)
		call.Answer(&meridianv1.Response{})
		if attemptCount := results.Expect(t, client.OutcomeCommitted, codeOK).AttemptCount; attemptCount != 1 {
			t.Errorf("attempt count %d, expected 1", attemptCount)
		}
	})
}

func TestDialSkipsNodesThatArePausedOrNotReady(t *testing.T) {
	paused, err := net.Listen("tcp", "127.0.0.1:0") // The kernel accepts connections, and nobody reads them.
	if err != nil {
		t.Fatal(err)
	}
	defer paused.Close()
	cluster := gatewaytest.NewCluster(t)
	cluster.StartNode(gateway.Options{IsReady: func() bool { return false }})
	healthy := cluster.StartNode(gateway.Options{})
	credentials := cluster.IssueCredentials(&meridianv1.Credential{Role: meridianv1.Role_ROLE_READER})
	for _, preferred := range []string{paused.Addr().String(), cluster.Nodes[0].Address} {
		ledger, err := client.Dial(t.Context(), client.Options{Credentials: credentials, PreferredAddress: preferred})
		if err != nil {
			t.Fatal(err)
		}
		if address := ledger.Address(); address != healthy.Address {
			t.Errorf("connected to %s, expected %s", address, healthy.Address)
		}
		ledger.Close()
	}
}

func TestDialRefusesAnotherCluster(t *testing.T) {
	cluster, other := startCluster(t, 1), startCluster(t, 1)
	foreign := other.IssueCredentials(&meridianv1.Credential{Role: meridianv1.Role_ROLE_READER})
	for expectedText, modify := range map[string]func(*client.Credentials){
		"was not issued by cluster": func(credentials *client.Credentials) { credentials.Token = foreign.Token },
		"x509":                      func(credentials *client.Credentials) { credentials.Addresses = foreign.Addresses },
		foreign.ClusterID:           func(credentials *client.Credentials) { credentials.ClusterID = foreign.ClusterID },
	} {
		credentials := cluster.IssueCredentials(&meridianv1.Credential{Role: meridianv1.Role_ROLE_READER})
		modify(credentials)
		for _, protocol := range []client.Protocol{client.ProtocolFramed, client.ProtocolGRPC} {
			_, err := client.Dial(t.Context(), client.Options{Credentials: credentials, Protocol: protocol})
			if err == nil || errors.Is(err, context.DeadlineExceeded) || !strings.Contains(err.Error(), expectedText) {
				t.Errorf("Dial over %s: %v, expected an immediate error with %q", protocol, err, expectedText)
			}
		}
	}
}

func TestRevocationLeavesSentCallsUnknownAndRejectsNewOnes(t *testing.T) {
	runWithEachProtocol(t, func(t *testing.T, protocol client.Protocol, loop *client.EventLoop) {
		cluster := startCluster(t, 1)
		credential := &meridianv1.Credential{Role: meridianv1.Role_ROLE_SERVICE}
		ledger := cluster.Dial(client.Options{Protocol: protocol, EventLoop: loop, Credentials: cluster.IssueCredentials(credential)})
		results := gatewaytest.Submit(t, ledger, gatewaytest.NewMint(7, 1))
		cluster.Nodes[0].ReceiveCall()
		cluster.Verifier.Revoke(credential.Id)
		results.Expect(t, client.OutcomeUnknown, meridianv1.Code_CODE_UNAUTHENTICATED)
		gatewaytest.Submit(t, ledger, gatewaytest.NewMint(7, 1)).Expect(t, client.OutcomeRejected, meridianv1.Code_CODE_UNAUTHENTICATED)
	})
}

func readEvents(t *testing.T, path string) (events []*meridianv1.ClientEvent) {
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for reader := bufio.NewReader(bytes.NewReader(content)); ; {
		event := &meridianv1.ClientEvent{}
		if err := protodelim.UnmarshalFrom(reader, event); errors.Is(err, io.EOF) {
			return events
		} else if err != nil {
			t.Fatal(err)
		}
		events = append(events, event)
	}
}

func TestRecorderWritesTheRequestBeforeItIsSent(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "record"))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	cluster, request := startCluster(t, 1), gatewaytest.NewMint(7, 1)
	results := gatewaytest.Submit(t, cluster.Dial(client.Options{Recorder: client.NewRecorder(file)}), request)
	first := cluster.Nodes[0].ReceiveCall()
	if events := readEvents(t, file.Name()); len(events) != 1 || !events[0].Request.EqualVT(request) {
		t.Fatalf("events %v on arrival of the request, expected only %v", events, request)
	}
	first.Fail(routing.StatusUnavailable)
	cluster.Nodes[0].ReceiveCall().Answer(&meridianv1.Response{Timestamp: 5})
	results.Expect(t, client.OutcomeCommitted, codeOK)
	events := readEvents(t, file.Name())
	if len(events) != 2 || events[1].CallId != events[0].CallId || events[1].AttemptCount != 2 ||
		events[1].Response.GetTimestamp() != 5 || events[1].Time < events[0].Time {
		t.Fatalf("events %v, expected a request and its response after 2 attempts", events)
	}
}

func TestLoadCredentialsAcceptsCRLFAndByteOrderMark(t *testing.T) {
	saved := startCluster(t, 1).IssueCredentials(&meridianv1.Credential{Role: meridianv1.Role_ROLE_READER})
	path := filepath.Join(t.TempDir(), "reader.json")
	if err := saved.Save(path); err != nil {
		t.Fatal(err)
	}
	content, _ := os.ReadFile(path)
	if err := os.WriteFile(path, append([]byte("\ufeff"), bytes.ReplaceAll(content, []byte("\n"), []byte("\r\n"))...), 0o600); err != nil {
		t.Fatal(err)
	}
	if loaded, err := client.LoadCredentials(path); err != nil || loaded.Token != saved.Token {
		t.Fatalf("loaded %+v, %v, expected %+v", loaded, err, saved)
	}
}
