package shardserver

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/base/clusterversion"
	"github.com/dovetailforge/meridian/internal/base/codec"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/rows"
	"github.com/dovetailforge/meridian/internal/ledger/shard"
)

// fatalRecorder is a Runtime that keeps the error with which the node stops.
type fatalRecorder struct {
	platform.Runtime
	err error
}

func (r *fatalRecorder) Fatal(err error) { r.err = err }

// recordFatalError returns the server of shard 1, and what receives its fatal error.
func (c *testCluster) recordFatalError() (*Server, *fatalRecorder) {
	server, recorder := c.groups[1].server, &fatalRecorder{Runtime: c.runtime}
	server.options.Runtime = recorder
	return server, recorder
}

func (r *fatalRecorder) requireError(t *testing.T, expected string) {
	t.Helper()
	if r.err == nil || !strings.Contains(r.err.Error(), expected) {
		t.Fatalf("fatal error %v, expected one with %q", r.err, expected)
	}
}

func TestUnknownInputStopsTheNode(t *testing.T) {
	setup := newTestCluster(t)
	account := setup.newAccount(setup.slotMap.Ranges[0].Slots)
	encodeMint := func(change func(*command.Command)) []byte {
		compiled, _ := new(command.Compiler).Compile(setup.newMint(account, account), "")
		change(compiled)
		return compiled.Append(nil)
	}
	newCommandInput := func(change func(*command.Command)) []byte { return appendInput(nil, inputCommand, encodeMint(change)) }
	// The packet is the first from shard 2. Its message has the subject 5 and the timestamp 0.
	newMessageInput := func(messageType byte, content ...byte) []byte {
		return appendInput(nil, inputPacket, codec.AppendBytes([]byte{2, 0, 1}, append(codec.AppendFixed64([]byte{messageType, 5}, 0), content...)))
	}
	setUnknownOperation := func(c *command.Command) { c.Operations[0].Type = 199 }
	unknownType := newCommandInput(func(c *command.Command) { c.Type = 199 })
	const messageHandoff, messageSlotMap = 8, 13
	for _, testCase := range []struct {
		expected string
		input    []byte
	}{
		{"unknown transaction operation type 199", newCommandInput(setUnknownOperation)},
		{"unknown transaction operation type 15", newCommandInput(func(c *command.Command) { c.Operations[0].Type = command.OperationReadWallets })},
		{"unknown command type 199", unknownType},
		{"logged command: unknown command type 199", append([]byte{byte(inputSeal), 0}, unknownType...)},
		{"unknown barrier 199", newCommandInput(func(c *command.Command) { c.Barrier = 199 })},
		{"unknown side 3", newCommandInput(func(c *command.Command) { c.Order = command.Order{Commodity: 1, Side: 3} })},
		{"unknown mask of parts", appendInput(nil, inputCommand, append(codec.AppendUint([]byte{1, 0, 0}, 1<<40), 1, 0, 0))},
		{"type 11 cannot be logged", newCommandInput(func(c *command.Command) { c.Type, c.Operations = command.TypeSettlement, nil })},
		{"logged command: malformed", appendInput(nil, inputCommand, encodeMint(func(*command.Command) {})[:10])},
		{"unknown input type 199", []byte{199, 0}},
		{"logged split: malformed", appendInput(nil, inputSplit, []byte{1})},
		{"channel packet of 1 bytes: malformed", appendInput(nil, inputPacket, []byte{2})},
		{"unknown message type 199 from shard 2", newMessageInput(199)},
		{"message of type 13 from shard 2: malformed", newMessageInput(messageSlotMap)},
		{"transaction 5: unknown transaction operation type 199", newMessageInput(messageHandoff, append([]byte{0}, encodeMint(setUnknownOperation)...)...)},
	} {
		t.Run(testCase.expected, func(t *testing.T) {
			c := newTestCluster(t)
			server, recorder := c.recordFatalError()
			server.proposer.addEncodedInput(testCase.input)
			call := c.start(c.newMint(account, account))
			c.environment.RunFor(time.Second)
			recorder.requireError(t, testCase.expected)
			if call.isDone && call.status == routing.StatusAnswered {
				t.Fatalf("a later command has response %v, expected none", &call.response)
			}
		})
	}
}

func TestUnsupportedFormatVersionsAreRefused(t *testing.T) {
	for _, version := range []byte{1, shard.EntryVersion + 1} {
		server, recorder := newTestCluster(t).recordFatalError()
		server.Apply(1, append([]byte{version}, make([]byte, entryHeaderBytes-1)...))
		recorder.requireError(t, fmt.Sprintf("entry 1 has format version %d", version))
	}
	for _, version := range []byte{1, byte(clusterversion.Latest.Formats().Checkpoint) + 1} {
		stored, encoded := rows.NewMemory(), new(manifest).encode()
		encoded[0] = version
		stored.Set(manifestKey, encoded)
		stored.Commit()
		if _, err := readManifest(stored); err == nil {
			t.Errorf("a manifest of version %d is accepted", version)
		}
	}
}
