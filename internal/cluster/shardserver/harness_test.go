package shardserver

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/storage/history"
	"github.com/dovetailforge/meridian/internal/verify/simulator/environment"
)

const commitDelay = time.Millisecond

// testCluster runs each shard on one replica whose log commits an entry after commitDelay.
type testCluster struct {
	historyOptions history.Options
	merges         MergeCombiner
	t              *testing.T
	environment    *environment.Environment
	runtime        platform.Runtime
	fs             vfs.FS
	slotMap        *command.SlotMap
	groups         map[command.ShardID]*testGroup
	requestCount   uint64
	lastAccount    uint64
}

type testGroup struct {
	isUrgent bool
	queue    platform.Queue
	server   *Server
	// follower, if set, gets the same entries.
	follower    *Server
	index       uint64
	isSaving    bool
	hasMajority bool
	// hasBacklog is the result of HasEntriesAfter.
	hasBacklog  bool
	loggedBytes int
	// onCommit, if set, receives each entry.
	onCommit     func(index uint64, data []byte)
	digestStatus replica.DigestStatus
}

func (g *testGroup) ApplyQueue() platform.Queue   { return g.queue }
func (g *testGroup) ScheduleRound(submit func())  { g.queue.PostAfter(commitDelay, submit) }
func (g *testGroup) ReportCorruption(err error)   { panic(err) }
func (g *testGroup) ReportLatentDamage(err error) { panic(err) }

func (g *testGroup) HasEntriesAfter(uint64) bool           { return g.hasBacklog }
func (g *testGroup) ReportDigest(replica.Digest)           {}
func (g *testGroup) GetDigestStatus() replica.DigestStatus { return g.digestStatus }

func (g *testGroup) Propose(_ replica.Leadership, data []byte) {
	if g.hasMajority {
		g.queue.PostAfter(commitDelay, func() {
			g.index, g.loggedBytes = g.index+1, g.loggedBytes+len(data)
			if g.onCommit != nil {
				g.onCommit(g.index, data)
			}
			if g.server.Apply(g.index, data); g.follower != nil {
				g.follower.Apply(g.index, data)
			}
		})
	}
}

func (g *testGroup) ConfirmLeadership(_ replica.Leadership, done func(bool)) {
	g.queue.PostAfter(commitDelay, func() { done(g.hasMajority) })
}

func (g *testGroup) SetUrgent(isUrgent bool) { g.isUrgent = isUrgent }

func (g *testGroup) RequestCheckpoint() {
	g.queue.Post(func() {
		if !g.isSaving {
			g.isSaving = true
			g.server.SaveCheckpoint(replica.Checkpoint{Index: g.index}, func(error) { g.isSaving = false })
		}
	})
}

func newTestCluster(t *testing.T) *testCluster { return newTestClusterWithShardCount(t, 2) }

func newTestClusterWithShardCount(t *testing.T, shardCount int) *testCluster {
	c := &testCluster{t: t, environment: environment.New(1), slotMap: command.NewSlotMap(shardCount), groups: map[command.ShardID]*testGroup{}}
	process := c.environment.AddNode(1).Start()
	c.runtime, c.fs = process, process.FS()
	for _, shardRange := range c.slotMap.Ranges {
		c.openShard(shardRange.Shard, EncodeGenesis(c.slotMap), 0)
	}
	return c
}

func getDirectory(id command.ShardID) string { return fmt.Sprintf("shard-%d", id) }

func (c *testCluster) openShard(id command.ShardID, genesis []byte, index uint64) {
	group := &testGroup{queue: c.runtime.NewQueue("apply"), index: index, hasMajority: true}
	options := Options{Runtime: c.runtime, FS: c.fs, Packets: c, Cluster: c, Deterministic: true, MemoryLimitBytes: func() int64 { return 1 << 24 }, OnSplit: c.startChild}
	options.Merges, options.HasCachedFiles = &c.merges, index > 0
	options.History = c.historyOptions
	var err error
	if group.server, _, err = Open(options, replica.GroupID(id), getDirectory(id), genesis, group); err != nil {
		c.t.Fatal(err)
	}
	c.groups[id] = group
	group.server.SetLeadership(1)
}

func (c *testCluster) startChild(child Child, done func()) {
	if err := c.fs.Rename(child.Directory, getDirectory(child.Child)); err != nil {
		c.t.Fatal(err)
	}
	c.historyOptions.RecentRequests = child.RecentRequests
	c.openShard(child.Child, nil, child.Index)
	c.slotMap = child.SlotMap
	done()
}

func (c *testCluster) GetLeader(command.ShardID) platform.NodeID { return 1 }

func (c *testCluster) SendPacket(destination command.ShardID, packet []byte) {
	if group := c.groups[destination]; group != nil {
		group.server.ReceivePacket(bytes.Clone(packet))
	}
}

func (c *testCluster) Submit(calls []routing.Call) {
	for _, call := range calls {
		c.groups[c.slotMap.FindShard(call.Slot)].server.Submit([]routing.Call{call})
	}
}

// testCall is a submitted request and its reply.
type testCall struct {
	isDone   bool
	status   routing.Status
	response meridianv1.Response
	// onAnswer, if set, is called at the end of a DeliverReply with routing.StatusAnswered.
	onAnswer func()
}

func (call *testCall) DeliverReply(_ uint64, status routing.Status, payload []byte) {
	if call.isDone || call.response.UnmarshalVT(payload) != nil {
		panic("a second or malformed reply")
	}
	call.isDone, call.status = true, status
	if status == routing.StatusAnswered && call.onAnswer != nil {
		call.onAnswer()
	}
}

func (c *testCluster) submit(request *meridianv1.Request, class routing.Class, timeout time.Duration) *testCall {
	compiled, refusal := new(command.Compiler).Compile(request, "")
	if refusal != nil {
		c.t.Fatal(refusal)
	}
	call := &testCall{}
	c.groups[c.slotMap.FindShard(compiled.Slot)].server.Submit([]routing.Call{{
		Slot: compiled.Slot, Class: class, Commodity: compiled.Order.Commodity, Deadline: c.runtime.MonotonicTime() + timeout,
		Payload: compiled.Append(nil), Sink: call,
	}})
	return call
}

func (c *testCluster) start(request *meridianv1.Request) *testCall {
	return c.submit(request, routing.ClassInteractive, time.Minute)
}

func (c *testCluster) waitForReply(call *testCall, timeout time.Duration) *testCall {
	c.t.Helper()
	if c.environment.RunUntil(func() bool { return call.isDone }, timeout); !call.isDone {
		c.t.Fatalf("no reply within %v of simulated time", timeout)
	}
	return call
}

// execute retries request while it has no result, and requires success.
func (c *testCluster) execute(request *meridianv1.Request) *meridianv1.Response {
	c.t.Helper()
	for range 100 {
		call := c.waitForReply(c.start(request), 5*time.Second)
		if call.status == routing.StatusAnswered && call.response.Error.GetCode()/100 != 2 {
			if call.response.Error != nil {
				c.t.Fatal(call.response.Error)
			}
			return &call.response
		}
		c.environment.RunFor(commitDelay)
	}
	c.t.Fatalf("no result for %v", request)
	return nil
}

func (c *testCluster) newAccount(slots command.SlotRange) uint64 {
	for c.lastAccount++; !slots.Contains(command.AccountSlot(c.lastAccount)); {
		c.lastAccount++
	}
	return c.lastAccount
}

func (c *testCluster) newRequestID() []byte {
	c.requestCount++
	return binary.BigEndian.AppendUint64(make([]byte, 8), c.requestCount)
}

func (c *testCluster) newAction(actor uint64, action *meridianv1.Action) *meridianv1.Request {
	action.Actor, action.RequestId = actor, c.newRequestID()
	return &meridianv1.Request{Body: &meridianv1.Request_Action{Action: action}}
}

// newMint returns an action of actor that mints 1 into the wallet of account.
func (c *testCluster) newMint(actor, account uint64) *meridianv1.Request {
	mint := &meridianv1.Operation{Body: &meridianv1.Operation_MintMoney{MintMoney: &meridianv1.MintMoney{Account: account, Currency: 1, Amount: 1}}}
	return c.newAction(actor, &meridianv1.Action{Body: &meridianv1.Action_Transaction{Transaction: &meridianv1.Transaction{Kind: "test", Operations: []*meridianv1.Operation{mint}}}})
}

func newWalletRead(account uint64) *meridianv1.Request {
	return &meridianv1.Request{Body: &meridianv1.Request_Read{Read: &meridianv1.Read{Accounts: []*meridianv1.AccountQuery{{Account: account, Wallets: true}}}}}
}

func getBalance(response *meridianv1.Response) int64 {
	return response.Read.Accounts[0].Wallets[0].Balance
}
