package shardserver

import (
	"slices"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

func (c *testCluster) submitAs(credentialID uint64, class routing.Class, request *meridianv1.Request) *testCall {
	compiled, refusal := new(command.Compiler).Compile(request, "")
	if refusal != nil {
		c.t.Fatal(refusal)
	}
	call := &testCall{}
	c.Submit([]routing.Call{{
		Slot: compiled.Slot, Class: class, Caller: routing.MakeCaller(credentialID), Deadline: c.runtime.MonotonicTime() + time.Minute,
		Payload: compiled.Append(nil), Sink: call,
	}})
	return call
}

// newPayout returns an action of an account of shard 1 that mints into accountCount new accounts of the shard with rangeIndex.
func (c *testCluster) newPayout(rangeIndex, accountCount int) *meridianv1.Request {
	actor := c.newAccount(c.slotMap.Ranges[0].Slots)
	request := c.newMint(actor, actor)
	transaction := request.GetAction().GetTransaction()
	for range accountCount {
		transaction.Operations = append(transaction.Operations, c.newMint(actor, c.newAccount(c.slotMap.Ranges[rangeIndex].Slots)).GetAction().GetTransaction().Operations...)
	}
	return request
}

// logInPlayer returns a function that makes actions of an online player on shard 1.
func (c *testCluster) logInPlayer() func() *meridianv1.Request {
	player := c.newAccount(c.slotMap.Ranges[0].Slots)
	session := c.execute(&meridianv1.Request{Body: &meridianv1.Request_OpenSession{
		OpenSession: &meridianv1.OpenSession{Location: player, RequestId: c.newRequestID(), TimeoutMs: 600_000},
	}}).Session.Session
	epoch := c.execute(c.newAction(player, &meridianv1.Action{Session: session, Body: &meridianv1.Action_Checkout{Checkout: &meridianv1.Checkout{}}})).Action.Epoch
	return func() *meridianv1.Request {
		request := c.newMint(player, player)
		request.GetAction().Session, request.GetAction().Leases = session, []*meridianv1.Lease{{Account: player, Epoch: epoch}}
		return request
	}
}

func countDoneCalls(calls []*testCall) (doneCount int) {
	for _, call := range calls {
		if call.isDone {
			doneCount++
		}
	}
	return doneCount
}

func (c *testCluster) requireCommits(calls ...*testCall) {
	c.t.Helper()
	for index, call := range calls {
		if c.waitForReply(call, time.Minute); call.response.Action == nil {
			c.t.Fatalf("call %d has status %d and response %v, expected a commit", index, call.status, &call.response)
		}
	}
}

// setColdPressure gives the replica of shard 1 a pool in which another replica has percent of cold memory.
func (c *testCluster) setColdPressure(percent int64) {
	s := c.groups[1].server
	s.memoryClaim = memoryClaim{pool: NewMemoryPool(s.memoryLimitBytes)}
	s.memoryClaim.pool.coldBytes.Store(s.memoryLimitBytes * percent / 100)
	s.limitMemory(0)
}

func TestColdPressureSlowsOnlyItsSource(t *testing.T) {
	c := newTestCluster(t)
	newPlayerAction := c.logInPlayer()
	var flood []*testCall
	for index := range 2 * classLimits[routing.ClassInteractive].entryCount {
		// The first half is queued before the pressure.
		if index == classLimits[routing.ClassInteractive].entryCount {
			c.setColdPressure(coldPressurePercent + 1)
			c.environment.RunFor(tickInterval)
		}
		flood = append(flood, c.submitAs(1, routing.ClassInteractive, c.newPayout(0, 0)))
	}
	flood = append(flood, c.submitAs(1, routing.ClassBulk, c.newPayout(0, 0)), c.submitAs(2, routing.ClassInteractive, c.newPayout(0, 100)))
	bystanders := []*testCall{c.submitAs(3, routing.ClassInteractive, c.newPayout(0, 0)), c.submitAs(4, routing.ClassBulk, newPlayerAction())}
	for range 2 * maxLightCallCount {
		bystanders = append(bystanders, c.submitAs(4, routing.ClassInteractive, newPlayerAction()))
	}
	if c.environment.RunFor(maxDeferralTime / 2); countDoneCalls(bystanders) != len(bystanders) || countDoneCalls(flood) != 0 {
		t.Fatalf("%d calls of bystanders and %d of the flood are answered, expected %d and 0", countDoneCalls(bystanders), countDoneCalls(flood), len(bystanders))
	}
	c.requireCommits(slices.Concat(bystanders, flood)...)
}

func TestDeferredCallsEndWithThePressureOrTheLeadership(t *testing.T) {
	c := newTestCluster(t)
	s := c.groups[1].server
	c.setColdPressure(coldPressurePercent + 1)
	call := c.submitAs(1, routing.ClassInteractive, c.newPayout(0, 100))
	if s.SetLeadership(0); c.waitForReply(call, tickInterval).status != routing.StatusNotLeader || s.proposer.deferred.windows.wideLegs.GetTotalAmount() != 0 {
		t.Fatalf("status %d and window %+v after the leadership, expected StatusNotLeader and no leg", call.status, s.proposer.deferred.windows)
	}
	s.SetLeadership(2)
	call = c.submitAs(1, routing.ClassBulk, c.newPayout(0, 0))
	c.environment.RunFor(maxDeferralTime / 4)
	s.memoryClaim.pool.coldBytes.Store(0)
	c.requireCommits(c.waitForReply(call, 2*tickInterval))
}

func TestChangesOfOfflineAccountsRequestEarlyCheckpoints(t *testing.T) {
	c := newTestCluster(t)
	s := c.groups[1].server
	s.options.MemoryLimitBytes, s.memoryLimitBytes = func() int64 { return 2 * minColdLimitBytes }, 2*minColdLimitBytes
	c.groups[1].onCommit = func(uint64, []byte) {
		if _, dirtyBytes, checkpointBytes := s.shard.GetMemoryUsage(); dirtyBytes+checkpointBytes > s.memoryLimitBytes*3/4 {
			t.Fatalf("%d bytes are pinned, expected at most three quarters of %d", dirtyBytes+checkpointBytes, s.memoryLimitBytes)
		}
	}
	for range 50 {
		c.execute(c.newPayout(0, 250))
	}
}

func TestFullPressureHoldsPacketsAndPlayersUntilTheCheckpointEnds(t *testing.T) {
	c := newTestCluster(t)
	s, newPlayerAction := c.groups[1].server, c.logInPlayer()
	for range 20 {
		c.execute(c.newPayout(0, 250))
	}
	// The checkpoint has no step until writeCheckpointRows.
	c.groups[1].isSaving, s.memoryLimitBytes = true, minColdLimitBytes
	active := s.cutCheckpoint(s.checkpoints.durable.host, func(error) {})
	s.limitMemory(0)
	remoteActor := c.newAccount(c.slotMap.Ranges[1].Slots)
	calls := []*testCall{c.start(newPlayerAction()), c.start(c.newMint(remoteActor, c.newAccount(s.shard.Slots())))}
	if c.environment.RunFor(2 * tickInterval); countDoneCalls(calls) != 0 {
		t.Fatalf("%d calls are answered during the checkpoint, expected 0", countDoneCalls(calls))
	}
	s.writeCheckpointRows(active)
	c.requireCommits(calls...)
}

func TestPausedBackupDoesNotProlongFullPressure(t *testing.T) {
	c := newTestCluster(t)
	s, newPlayerAction := c.groups[1].server, c.logInPlayer()
	for range 20 {
		c.execute(c.newPayout(0, 250))
	}
	backup, isCut := s.NewBackup(), false
	backup.Prepare(func(error) {
		backup.Cut(func(_ *meridianv1.ShardCut, err error) { requireNoError(t, err); isCut = true })
	})
	c.waitBriefly(func() bool { return isCut })
	s.options.MemoryLimitBytes, s.memoryLimitBytes = func() int64 { return minColdLimitBytes }, minColdLimitBytes
	if s.limitMemory(0); s.proposer.deferred.getPressure() != pressureFull {
		t.Fatalf("the pressure is %d, expected pressureFull", s.proposer.deferred.getPressure())
	}
	call := c.start(newPlayerAction())
	if c.environment.RunFor(maxPreparedTime / 10); !call.isDone {
		t.Fatalf("a player's action is unanswered after %v", maxPreparedTime/10)
	}
	var files ExportedFiles
	backup.Export(func(exported ExportedFiles, err error) { requireNoError(t, err); files = exported })
	c.waitBriefly(func() bool { return len(files.Files) > 0 })
}

func TestWideCallsStartWithinTheirWindow(t *testing.T) {
	const callCount = 32
	c := newTestCluster(t)
	submitBurst := func() (calls []*testCall, queuedCount int) {
		for range callCount {
			calls = append(calls, c.submitAs(1, routing.ClassInteractive, c.newPayout(0, 200)))
		}
		return calls, len(c.groups[1].server.proposer.queued[routing.ClassInteractive])
	}
	calls, queuedCount := submitBurst()
	if c.waitForReply(c.submitAs(2, routing.ClassInteractive, c.newPayout(0, 200)), time.Second); queuedCount != 1 || countDoneCalls(calls) > 1 {
		t.Fatalf("%d calls started at once, and %d ended before that of another credential, expected 1", queuedCount, countDoneCalls(calls))
	}
	c.requireCommits(calls...)
	c.environment.RunFor(tickInterval)
	if calls, queuedCount = submitBurst(); queuedCount < callCount/2 {
		t.Errorf("%d calls started at once after a sample of small accounts, expected at least %d", queuedCount, callCount/2)
	}
	c.requireCommits(calls...)
}

func TestWideCallThatAwaitsAStalledShardLeavesTheirWindow(t *testing.T) {
	c := newTestCluster(t)
	c.groups[2].hasMajority = false
	stalled := c.submitAs(1, routing.ClassInteractive, c.newPayout(1, 200))
	c.requireCommits(c.waitForReply(c.submitAs(1, routing.ClassInteractive, c.newPayout(0, 200)), (2*ticksPerPeriod+1)*tickInterval))
	if stalled.isDone {
		t.Fatalf("the call for the stalled shard has status %d, expected it to wait", stalled.status)
	}
}

func TestBurstOfNarrowActionsOnLargeAccountsStaysNearTheMemoryLimit(t *testing.T) {
	c := newTestClusterWithShardCount(t, 1)
	c.checkBurstOnLargeAccounts(func(account uint64) *meridianv1.Request { return c.newMint(account, account) })
}

func TestBurstOfPlayersDepositsToLargeAccountsStaysNearTheMemoryLimit(t *testing.T) {
	c := newTestClusterWithShardCount(t, 1)
	newPlayerAction := c.logInPlayer()
	c.checkBurstOnLargeAccounts(func(uint64) *meridianv1.Request { return newPlayerAction() })
}

func TestPlayersDepositsWaitOnlyForTheirOwnWindow(t *testing.T) {
	const callCount = windowLoadBytes / priorAccountBytes
	c := newTestCluster(t)
	newPlayerAction := c.logInPlayer()
	c.setColdPressure(coldPressurePercent + 1)
	for range 2 * callCount {
		c.submitAs(1, routing.ClassInteractive, c.newPayout(0, 0))
	}
	var deposits []*testCall
	for range 2 * callCount {
		request := newPlayerAction()
		request.GetAction().GetTransaction().Operations[0].GetMintMoney().Account = c.newAccount(c.slotMap.Ranges[0].Slots)
		deposits = append(deposits, c.submitAs(2, routing.ClassInteractive, request))
	}
	if c.environment.RunFor(maxDeferralTime / 2); countDoneCalls(deposits) != len(deposits) {
		t.Fatalf("%d deposits are answered, expected %d", countDoneCalls(deposits), len(deposits))
	}
	c.requireCommits(deposits...)
}

func TestPlayersWindowOpensForDepositsToAnotherShard(t *testing.T) {
	const callCount = 4 * windowLoadBytes / priorAccountBytes
	c := newTestCluster(t)
	newPlayerAction, recipient := c.logInPlayer(), c.newAccount(c.slotMap.Ranges[1].Slots)
	for _, expectedCount := range []int{callCount / 4, callCount} {
		var deposits []*testCall
		for range callCount {
			request := newPlayerAction()
			request.GetAction().GetTransaction().Operations[0].GetMintMoney().Account = recipient
			deposits = append(deposits, c.submitAs(1, routing.ClassInteractive, request))
		}
		if queuedCount := len(c.groups[1].server.proposer.queued[routing.ClassInteractive]); queuedCount != expectedCount {
			t.Fatalf("%d deposits started at once, expected %d", queuedCount, expectedCount)
		}
		c.requireCommits(deposits...)
	}
}

// checkBurstOnLargeAccounts mints an item into each of many offline accounts, with the actor and the session of newRequest.
func (c *testCluster) checkBurstOnLargeAccounts(newRequest func(account uint64) *meridianv1.Request) {
	const accountCount, itemCount, attributeBytes = 600, 100, 1000
	t := c.t
	s, accounts := c.groups[1].server, make([]uint64, accountCount)
	s.options.MemoryLimitBytes, s.memoryLimitBytes = func() int64 { return 2 * windowLoadBytes }, 2*windowLoadBytes
	for index := range accounts {
		accounts[index] = c.newAccount(s.shard.Slots())
		c.execute(c.newAction(accounts[index], &meridianv1.Action{Body: &meridianv1.Action_ImportAccount{ImportAccount: &meridianv1.ImportAccount{Items: &meridianv1.ItemColumns{
			Types: slices.Repeat([]uint32{1}, itemCount), Quantities: slices.Repeat([]int64{1}, itemCount),
			AttributeLengths: slices.Repeat([]uint32{attributeBytes}, itemCount), Attributes: make([]byte, itemCount*attributeBytes),
		}}}}))
	}
	c.groups[1].RequestCheckpoint()
	c.environment.RunFor(time.Second)
	c.groups[1].onCommit = func(uint64, []byte) {
		if _, dirtyBytes, checkpointBytes := s.shard.GetMemoryUsage(); dirtyBytes+checkpointBytes > s.memoryLimitBytes*5/4 {
			t.Fatalf("%d bytes are pinned, expected about %d at most", dirtyBytes+checkpointBytes, s.memoryLimitBytes)
		}
	}
	var calls []*testCall
	for _, account := range accounts {
		request := newRequest(account)
		request.GetAction().GetTransaction().Operations[0].Body = &meridianv1.Operation_MintItem{MintItem: &meridianv1.MintItem{Account: account, Type: 1, Quantity: 1}}
		calls = append(calls, c.start(request))
	}
	if queuedCount := len(s.proposer.queued[routing.ClassInteractive]); queuedCount > windowLoadBytes/priorAccountBytes {
		t.Errorf("%d calls started at once, expected at most %d", queuedCount, windowLoadBytes/priorAccountBytes)
	}
	c.requireCommits(calls...)
}
