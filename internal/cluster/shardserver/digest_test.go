package shardserver

import (
	"errors"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/ledger/economy"
)

// recordingGroup keeps what one replica of a testGroup reports.
type recordingGroup struct {
	*testGroup
	digests    map[uint64]uint64
	lastIndex  uint64
	corruption error
}

func (g *recordingGroup) ReportCorruption(err error) { g.corruption = err }

func (g *recordingGroup) ReportDigest(digest replica.Digest) {
	g.digests[digest.Index], g.lastIndex = digest.Value, digest.Index
}

// replicaPair is shard 1 with a follower.
type replicaPair struct {
	*testCluster
	group                      *testGroup
	leaderGroup, followerGroup *recordingGroup
	account                    uint64
}

func newReplicaPair(t *testing.T) *replicaPair {
	c := newTestCluster(t)
	p := &replicaPair{testCluster: c, group: c.groups[1], account: c.newAccount(c.slotMap.Ranges[0].Slots)}
	p.leaderGroup = &recordingGroup{testGroup: p.group, digests: map[uint64]uint64{}}
	p.group.server.group = p.leaderGroup
	p.openFollower(0)
	return p
}

func (p *replicaPair) openFollower(buildID uint64) {
	options := p.group.server.options
	options.BuildID, p.followerGroup = buildID, &recordingGroup{testGroup: p.group, digests: map[uint64]uint64{}}
	var err error
	p.group.follower, _, err = Open(options, 1, "follower", EncodeGenesis(p.slotMap), p.followerGroup)
	requireNoError(p.t, err)
}

// restartFollower opens the follower again from a new checkpoint, and passes it the entries that it has missed.
func (p *replicaPair) restartFollower(buildID uint64) {
	follower, isClosed := p.group.follower, false
	var heldEntries []replica.Entry
	p.group.follower, p.group.onCommit = nil, func(index uint64, data []byte) {
		heldEntries = append(heldEntries, replica.Entry{Index: index, Data: data})
	}
	follower.SaveCheckpoint(replica.Checkpoint{Index: p.group.index}, func(error) { follower.Close(func() { isClosed = true }) })
	p.environment.RunUntil(func() bool { return isClosed }, time.Minute)
	p.group.onCommit = nil
	p.openFollower(buildID)
	for _, entry := range heldEntries {
		p.group.follower.Apply(entry.Index, entry.Data)
	}
}

// getNextDigests returns the digests of both replicas after the next tick.
func (p *replicaPair) getNextDigests() (leader, follower uint64) {
	p.environment.RunFor(idleTickInterval + 2*tickInterval)
	index := p.followerGroup.lastIndex
	return p.leaderGroup.digests[index], p.followerGroup.digests[index]
}

func (p *replicaPair) expectEqualDigests(isExpected bool) {
	p.t.Helper()
	if leader, follower := p.getNextDigests(); leader == 0 || follower == 0 || (leader == follower) != isExpected {
		p.t.Fatalf("digests %016x and %016x, expected equal ones: %t", leader, follower, isExpected)
	}
}

func (p *replicaPair) runOperation(operation *meridianv1.Operation) *meridianv1.Response {
	transaction := &meridianv1.Transaction{Kind: "test", Operations: []*meridianv1.Operation{operation}}
	return p.execute(p.newAction(p.account, &meridianv1.Action{Body: &meridianv1.Action_Transaction{Transaction: transaction}}))
}

func TestFollowerDoesNotCopyDamagedMemoryOfLeader(t *testing.T) {
	p := newReplicaPair(t)
	p.execute(p.newMint(p.account, p.account))
	p.group.server.FlipAccountBits(economy.DamagedBalance)
	call := p.start(p.newMint(p.account, p.account))
	if p.environment.RunFor(10 * commitDelay); call.isDone || !errors.Is(p.leaderGroup.corruption, replica.ErrDamagedState) {
		t.Fatalf("the leader has answered: %t, and reported %v, expected only ErrDamagedState", call.isDone, p.leaderGroup.corruption)
	}
	p.group.server, p.group.follower = p.group.follower, nil
	p.group.server.SetLeadership(2)
	if balance := getBalance(p.execute(newWalletRead(p.account))); balance != 2 {
		t.Fatalf("the follower has the balance %d, expected 2", balance)
	}
}

func TestWrongResultChangesTheDigestForGood(t *testing.T) {
	p := newReplicaPair(t)
	mint := &meridianv1.MintItem{Account: p.account, Type: 1, Quantity: 1}
	itemID := p.runOperation(&meridianv1.Operation{Body: &meridianv1.Operation_MintItem{MintItem: mint}}).Action.CreatedItemIds[0]
	p.restartFollower(0)
	p.execute(p.newMint(p.account, p.account))
	p.expectEqualDigests(true)
	p.group.server.FlipAccountBits(economy.DamagedItemVersion)
	p.runOperation(&meridianv1.Operation{Body: &meridianv1.Operation_BurnItem{BurnItem: &meridianv1.BurnItem{Account: p.account, ItemId: itemID, Quantity: 1}}})
	p.expectEqualDigests(false)
	p.restartFollower(0)
	p.expectEqualDigests(false)
}

func TestProtocolStateJoinsTheDigest(t *testing.T) {
	p := newReplicaPair(t)
	p.expectEqualDigests(true)
	p.group.follower.lifecycle.identifierFloor++
	p.expectEqualDigests(true)
	p.environment.RunFor(protocolDigestInterval)
	p.expectEqualDigests(false)
}

func TestDigestsStartAgainAfterAChangeOfBuild(t *testing.T) {
	p := newReplicaPair(t)
	p.execute(p.newMint(p.account, p.account))
	p.restartFollower(2)
	if _, follower := p.getNextDigests(); follower != 0 {
		t.Fatalf("digest %016x from the checkpoint of another build, expected none", follower)
	}
	p.group.digestStatus = replica.DigestStatus{MissingIndex: p.followerGroup.lastIndex, IsDisputed: true}
	if _, follower := p.getNextDigests(); follower != 0 {
		t.Fatal("the digests have started again during a dispute")
	}
	p.group.digestStatus.IsDisputed = false
	p.expectEqualDigests(true)
	startIndex := p.group.server.digests.chain.startIndex
	if p.expectEqualDigests(true); p.group.server.digests.chain.startIndex != startIndex {
		t.Fatal("the digests have started again twice")
	}
}

func TestCopiesWaitForTheOtherReplicas(t *testing.T) {
	for name, startCopy := range map[string]func(s *Server, done func(error)){
		"snapshot": func(s *Server, done func(error)) {
			s.SaveCheckpoint(replica.Checkpoint{Index: s.appliedIndex}, func(error) {
				s.ExportCheckpoint("export", func(_ replica.Checkpoint, err error) { done(err) })
			})
		},
		"backup": func(s *Server, done func(error)) {
			backup := s.NewBackup()
			backup.Prepare(func(error) { backup.Cut(func(*meridianv1.ShardCut, error) { backup.Resume(done) }) })
		},
	} {
		for _, isDisputed := range []bool{false, true} {
			c := newTestCluster(t)
			account, group := c.newAccount(c.slotMap.Ranges[0].Slots), c.groups[1]
			c.execute(c.newMint(account, account))
			group.digestStatus = replica.DigestStatus{HasWitness: true, MatchedIndex: group.index}
			var results []error
			group.queue.Post(func() { startCopy(group.server, func(err error) { results = append(results, err) }) })
			if c.environment.RunFor(confirmationTimeout / 2); len(results) > 0 {
				t.Fatalf("%s: result %v before any later digest was matched", name, results)
			}
			group.digestStatus.MatchedIndex, group.digestStatus.IsDisputed = group.index, isDisputed
			timeout := 2 * pollInterval
			if isDisputed {
				timeout = confirmationTimeout
			}
			if c.environment.RunFor(timeout); len(results) != 1 || (results[0] != nil) != isDisputed || errors.Is(results[0], replica.ErrUnconfirmedState) != isDisputed {
				t.Fatalf("%s: results %v, expected ErrUnconfirmedState: %t", name, results, isDisputed)
			}
		}
	}
}

func TestFollowerTakesOverWithEveryCommittedAndPendingTransaction(t *testing.T) {
	const stepCount = 400
	p := newReplicaPair(t)
	local, remote, repeated := p.account, p.newAccount(p.slotMap.Ranges[1].Slots), p.newMint(p.account, p.account)
	for step := range stepCount {
		p.start(p.newMint(local, remote))
		p.start(p.newMint(remote, local))
		switch p.environment.RunFor(commitDelay); step {
		case stepCount / 4:
			p.restartFollower(0)
		case stepCount / 2:
			p.start(repeated)
		}
	}
	p.group.server.SetLeadership(0)
	p.group.server, p.group.follower = p.group.follower, nil
	p.environment.RunFor(2 * commitDelay)
	p.group.server.SetLeadership(2)
	p.execute(repeated)
	p.environment.RunFor(time.Second)
	// The deposed leader refuses the one call that it had not logged.
	if balance := getBalance(p.execute(newWalletRead(remote))); balance < stepCount-1 || balance > stepCount {
		t.Errorf("remote balance %d, expected %d or one less", balance, stepCount)
	}
	if balance := getBalance(p.execute(newWalletRead(local))); balance != stepCount+1 {
		t.Errorf("local balance %d, expected %d", balance, stepCount+1)
	}
}
