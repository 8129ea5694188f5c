package conformance

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
	"github.com/dovetailforge/meridian/internal/server/gateway/gatewaytest"
)

const (
	goDriverArgument = "--go-driver"
	// maxEventCount is more events than any test leaves unread.
	maxEventCount = 10_000

	committed, rejected, unknown = "committed", "rejected", "unknown"

	codeOK          = meridianv1.Code_CODE_OK
	codeUnavailable = meridianv1.Code_CODE_UNAVAILABLE
	codeOverloaded  = meridianv1.Code_CODE_OVERLOADED
	codeNoQuorum    = meridianv1.Code_CODE_NO_QUORUM
	codeTimeout     = meridianv1.Code_CODE_DEADLINE_EXCEEDED
	codeStaleLease  = meridianv1.Code_CODE_STALE_LEASE
	codeRevoked     = meridianv1.Code_CODE_SESSION_REVOKED
	codeClosed      = meridianv1.Code_CODE_REQUEST_CLOSED
)

func TestMain(m *testing.M) {
	if len(os.Args) != 2 || os.Args[1] != goDriverArgument {
		clustertest.Main(m)
	} else if err := runGoDriver(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// sdk describes the programs of one build of an SDK.
type sdk struct {
	name string
	// command starts the driver. exampleCommand and testCommand, the tests of what only this SDK has, may be nil.
	command, exampleCommand, testCommand []string
	// hasRouting is set if the SDK has that optional feature.
	hasRouting, needsTLS12 bool
	// maxDurationMs is the longest duration that its options accept.
	maxDurationMs int
}

// listSDKs starts with the Go SDK.
func listSDKs() []sdk {
	sdks := []sdk{{name: "go", command: []string{os.Args[0], goDriverArgument}, hasRouting: true, maxDurationMs: math.MaxInt64 / int(time.Millisecond)}}
	directory := os.Getenv("MERIDIAN_SDK_BUILD")
	if directory == "" {
		return sdks
	}
	makeCommand := func(path string, runtime ...string) []string { return append(runtime, filepath.Join(directory, path)) }
	newCSharpSDK := func(runtime string) sdk {
		return sdk{
			name: "csharp-" + runtime, needsTLS12: runtime == "mono", maxDurationMs: math.MaxInt32,
			command: makeCommand("csharp/Driver.dll", runtime), exampleCommand: makeCommand("csharp-example/GameServer.dll", runtime),
			testCommand: append(makeCommand("csharp/Driver.dll", runtime), "--test"),
		}
	}
	return append(sdks, newCSharpSDK("dotnet"), newCSharpSDK("mono"), sdk{
		name: "cpp", hasRouting: true, maxDurationMs: math.MaxUint32,
		command: makeCommand("cpp/meridian-driver"), exampleCommand: makeCommand("cpp-example/meridian-gameserver"),
		testCommand: makeCommand("cpp/meridian-client-test"),
	})
}

// runInParallel runs test for each SDK, beside other tests.
func runInParallel(t *testing.T, test func(t *testing.T, tested sdk)) {
	t.Parallel()
	runInSequence(t, func(t *testing.T, tested sdk) {
		t.Parallel()
		test(t, tested)
	})
}

func runInSequence(t *testing.T, test func(t *testing.T, tested sdk)) {
	for _, tested := range listSDKs() {
		t.Run(tested.name, func(t *testing.T) { test(t, tested) })
	}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(gatewaytest.Timeout); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout after %v, expected %s", gatewaytest.Timeout, description)
		}
	}
}

// driver is the process of one SDK.
type driver struct {
	t       *testing.T
	process *os.Process
	input   *json.Encoder
	events  chan message

	mutex sync.Mutex
	// replies has a channel for each command, at its ID minus 1.
	replies []chan message
}

// startDriver fails the test unless the driver exits cleanly at its end, which a sanitizer's report prevents.
func startDriver(t *testing.T, tested sdk) *driver {
	command, errorOutput := exec.Command(tested.command[0], tested.command[1:]...), &bytes.Buffer{}
	command.Stderr = errorOutput
	input, err := command.StdinPipe()
	requireNoError(t, err)
	output, err := command.StdoutPipe()
	requireNoError(t, err)
	requireNoError(t, command.Start())
	d := &driver{t: t, process: command.Process, input: json.NewEncoder(input), events: make(chan message, maxEventCount)}
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		d.readMessages(json.NewDecoder(output))
	}()
	t.Cleanup(func() {
		input.Close()
		defer time.AfterFunc(gatewaytest.Timeout, func() { _ = d.process.Kill() }).Stop()
		<-ended
		if err := command.Wait(); err != nil || errorOutput.Len() > 0 {
			t.Errorf("driver %s: %v\n%s", tested.name, err, errorOutput)
		}
	})
	return d
}

func connectDriver(t *testing.T, tested sdk, options clientOptions) *driver {
	t.Helper()
	d := startDriver(t, tested)
	d.runCommand(message{Name: "connect", Options: &options})
	monitorDriver(t, d)
	return d
}

func (d *driver) readMessages(decoder *json.Decoder) {
	for received := (message{}); decoder.Decode(&received) == nil; received = (message{}) {
		destination := d.events
		if received.ID != 0 {
			d.mutex.Lock()
			destination = d.replies[received.ID-1]
			d.mutex.Unlock()
		}
		select {
		case destination <- received:
		default:
			d.t.Errorf("a second reply, or more than %d events: %+v", maxEventCount, received)
		}
	}
}

// pendingReply is the reply to one command.
type pendingReply struct {
	t     *testing.T
	reply chan message
}

func (d *driver) sendCommand(command message) pendingReply {
	d.t.Helper()
	reply := make(chan message, 1)
	d.mutex.Lock()
	d.replies = append(d.replies, reply)
	command.ID = uint64(len(d.replies))
	d.mutex.Unlock()
	requireNoError(d.t, d.input.Encode(command))
	return pendingReply{d.t, reply}
}

func (d *driver) runCommand(command message) message {
	d.t.Helper()
	return d.sendCommand(command).expectSuccess()
}

func (p pendingReply) expectSuccess() message {
	p.t.Helper()
	reply := gatewaytest.Receive(p.t, p.reply)
	if reply.Error != "" {
		p.t.Fatalf("the command failed: %s", reply.Error)
	}
	return reply
}

func (p pendingReply) expectError() string {
	p.t.Helper()
	reply := gatewaytest.Receive(p.t, p.reply)
	if reply.Error == "" {
		p.t.Fatalf("reply %+v, expected an error", reply)
	}
	return reply.Error
}

// expectUnknownError requires an error that names the unknown outcome.
func (p pendingReply) expectUnknownError() {
	p.t.Helper()
	if text := p.expectError(); !strings.Contains(text, unknown+": ") || strings.Contains(text, rejected) {
		p.t.Fatalf("error %q, expected an unknown outcome", text)
	}
}

// result is the end of a call.
type result struct {
	*meridianv1.Response
	attemptCount int
	retry        *meridianv1.Request
}

func (p pendingReply) expectResult(outcome string, code meridianv1.Code) result {
	p.t.Helper()
	reply := p.expectSuccess()
	response := decodeProto[meridianv1.Response](reply.Response)
	if reply.Outcome != outcome || response.Error.GetCode() != code {
		p.t.Fatalf("result %s after %d attempts with error {%v}, expected %s with %v", reply.Outcome, reply.AttemptCount, response.Error, outcome, code)
	}
	return result{response, reply.AttemptCount, decodeProto[meridianv1.Request](reply.Request)}
}

func (p pendingReply) expectCommit() result {
	p.t.Helper()
	return p.expectResult(committed, codeOK)
}

func expectCommits(calls []pendingReply) {
	for _, call := range calls {
		call.t.Helper()
		call.expectCommit()
	}
}

// submitTick submits requests and flushes once.
func (d *driver) submitTick(requests ...*meridianv1.Request) (calls []pendingReply) {
	d.t.Helper()
	for _, request := range requests {
		calls = append(calls, d.sendCommand(message{Name: "submit", Request: encodeProto(request)}))
	}
	d.runCommand(message{Name: "flush"})
	return calls
}

func (d *driver) submitRequest(request *meridianv1.Request) pendingReply {
	d.t.Helper()
	return d.submitTick(request)[0]
}

func (d *driver) resolveAction(unsettled result) pendingReply {
	return d.sendCommand(message{Name: "resolve", Request: encodeProto(unsettled.retry)})
}

// queueLargeRequest does not flush.
func (d *driver) queueLargeRequest(metadataBytes int) pendingReply {
	return d.sendCommand(message{Name: "submit", Request: encodeProto(client.NewTransaction(player, "large").Request()), MetadataBytes: metadataBytes})
}

func (d *driver) getAddress() string { return d.runCommand(message{Name: "get_address"}).Address }

func (d *driver) expectEvent(name string) message {
	d.t.Helper()
	event := gatewaytest.Receive(d.t, d.events)
	if event.Name != name {
		d.t.Fatalf("event %+v, expected %s", event, name)
	}
	return event
}

func (d *driver) expectLostLease(lease client.Party) {
	d.t.Helper()
	if event := d.expectEvent("lease_lost"); event.Account != lease.Account || event.Epoch != lease.Epoch {
		d.t.Fatalf("lost lease %d of account %d, expected %+v", event.Epoch, event.Account, lease)
	}
}

func (d *driver) expectRevocation() {
	d.t.Helper()
	if code := meridianv1.Code(d.expectEvent("revoked").Code); code != codeRevoked {
		d.t.Fatalf("revoked with %v, expected %v", code, codeRevoked)
	}
}

// expectNoEvent checks the events that precede the latest reply.
func (d *driver) expectNoEvent() {
	d.t.Helper()
	if len(d.events) > 0 {
		d.t.Fatalf("event %+v, expected none", <-d.events)
	}
}

// newGrants returns count actions that each mint 1 for actor.
func newGrants(actor client.Party, count int) (requests []*meridianv1.Request) {
	for range count {
		requests = append(requests, newGrant(actor))
	}
	return requests
}

func newGrant(actor client.Party) *meridianv1.Request {
	return client.NewTransaction(actor, "grant").MintMoney(actor.Account, 1, 1).Request()
}

func setTimeout(request *meridianv1.Request, timeout time.Duration) *meridianv1.Request {
	request.TimeoutMs = uint32(timeout.Milliseconds())
	return request
}

func saveCredentials(t *testing.T, credentials *client.Credentials) string {
	path := filepath.Join(t.TempDir(), "credentials.json")
	requireNoError(t, credentials.Save(path))
	return path
}
