package simulator

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/cluster/shardserver"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/economy"
)

// memoryDamage is a fault in the memory of one node's shard replicas.
type memoryDamage struct {
	name   string
	inject func(*shardserver.Server)
	// changesResults is true if a replica computes wrong results until it is outvoted. Clients would see those of a leader.
	changesResults bool
}

var (
	damagedBalances = &memoryDamage{name: "balances", inject: func(s *shardserver.Server) { s.FlipAccountBits(economy.DamagedBalance) }}
	damagedDigest   = &memoryDamage{name: "digest", inject: (*shardserver.Server).FlipDigestBit}
	damagedItems    = &memoryDamage{
		name: "items", inject: func(s *shardserver.Server) { s.FlipAccountBits(economy.DamagedItemVersion) }, changesResults: true,
	}
)

// unconfirmedExportDelay is the time after which a leader sends a snapshot that the other replicas have not confirmed.
const unconfirmedExportDelay = 3 * time.Second

// digestObserver checks that only a replica with damaged memory has another digest than its peers or is closed for
// its state, and that it does not stay different.
type digestObserver struct {
	// damage is nil in a run without damaged memory. damagedNode is nil until it is injected.
	damage      *memoryDamage
	damagedNode *node
	// buildIDs has those that a process may draw.
	buildIDs []uint64
	// hasUnconfirmedCopy is true once damagedNode has sent a snapshot that no other replica could confirm.
	hasUnconfirmedCopy bool
	expected           map[appliedEntry]uint64
	replicas           map[shardReplica]*digestingReplica
}

type shardReplica struct {
	shard command.ShardID
	node  *node
}

// digestingReplica is one opened machine, and the Group that it sees.
type digestingReplica struct {
	replica.Machine
	replica.Group
	shardReplica
	system  *ledgerSystem
	isAlive func() bool
	// values has the reported digests by index, of which lastIndex is the highest.
	values    map[uint64]uint64
	lastIndex uint64
}

func newDigestObserver() *digestObserver {
	return &digestObserver{buildIDs: []uint64{1}, expected: map[appliedEntry]uint64{}, replicas: map[shardReplica]*digestingReplica{}}
}

// drawConditions draws damaged memory or several builds, but not both: a replica with a build of its own is never outvoted.
func (o *digestObserver) drawConditions(s *simulation) {
	if o.damage = drawElement(s.random, nil, nil, nil, nil, damagedBalances, damagedDigest); o.damage == nil && s.DrawChance(0.3) {
		o.buildIDs = []uint64{1, 2, 3}
	}
}

// drawBuildID returns the build of a process that starts.
func (o *digestObserver) drawBuildID(s *simulation) uint64 {
	if len(o.buildIDs) == 1 {
		return o.buildIDs[0]
	}
	return drawElement(s.random, o.buildIDs...)
}

// hasWrongResults reports whether n may compute other results than the other nodes.
func (o *digestObserver) hasWrongResults(n *node) bool {
	return n == o.damagedNode && o.damage.changesResults
}

func (o *digestObserver) mayDiffer(n *node) bool { return n == o.damagedNode || o.hasUnconfirmedCopy }

// observeDigests wraps the shard machines that open returns in the running process of n.
func (l *ledgerSystem) observeDigests(n *node, open replica.OpenMachine) replica.OpenMachine {
	isAlive := n.Process().IsAlive
	return func(id replica.GroupID, directory string, genesis []byte, group replica.Group) (_ replica.Machine, checkpoint replica.Checkpoint, err error) {
		if id == replica.TopologyGroupID {
			return open(id, directory, genesis, group)
		}
		r := &digestingReplica{Group: group, shardReplica: shardReplica{command.ShardID(id), n}, system: l, isAlive: isAlive, values: map[uint64]uint64{}}
		if r.Machine, checkpoint, err = open(id, directory, genesis, r); err != nil {
			return nil, checkpoint, err
		}
		l.digests.replicas[r.shardReplica] = r
		return r, checkpoint, nil
	}
}

func (r *digestingReplica) PauseAfterEntry(resume func()) bool {
	return pauseMachine(r.Machine, resume)
}

func (r *digestingReplica) ReportDigest(digest replica.Digest) {
	r.Group.ReportDigest(digest)
	r.values[digest.Index], r.lastIndex = digest.Value, digest.Index
	l, entry := r.system, appliedEntry{r.shard, digest.Index}
	switch expected := l.digests.expected[entry]; {
	case !r.isAlive() || l.digests.mayDiffer(r.node):
	case digest.Value == 0:
		l.counts["missing digest"]++
	case expected == 0:
		l.digests.expected[entry] = digest.Value
	case digest.Value == expected:
		l.counts["equal digest"]++
	default:
		l.fail("shard %d: undamaged node %d reports digest %016x at index %d, another had %016x", r.shard, r.node.ID(), digest.Value, digest.Index, expected)
	}
}

func (r *digestingReplica) ExportCheckpoint(directory string, done func(replica.Checkpoint, error)) {
	l, startTime := r.system, r.system.Now()
	r.Machine.ExportCheckpoint(directory, func(checkpoint replica.Checkpoint, err error) {
		status := r.GetDigestStatus()
		isUnconfirmed := status.MatchedIndex < checkpoint.Index && (!status.HasWitness || l.Now()-startTime >= unconfirmedExportDelay)
		if err == nil && isUnconfirmed && r.node == l.digests.damagedNode && l.digests.damage == damagedDigest {
			l.digests.hasUnconfirmedCopy = true
			l.counts["unconfirmed snapshot of a damaged node"]++
		}
		done(checkpoint, err)
	})
}

func (r *digestingReplica) Close(done func()) {
	if l := r.system; r.isAlive() && r.node.host != nil && r.node.host.Status().DamagedStateCount > 0 {
		if !l.digests.mayDiffer(r.node) {
			l.fail("undamaged node %d has closed a replica for its state\n%s", r.node.ID(), l.describeReplicas())
		}
		l.counts["replica closed for its state"]++
	}
	r.Machine.Close(done)
}

// scheduleMemoryDamage damages one node, once, while the other faults go on.
func (l *ledgerSystem) scheduleMemoryDamage() {
	damage := l.digests.damage
	if damage == nil {
		return
	}
	l.Schedule(l.DrawDuration(time.Second, faultPhaseDuration-time.Second), func() {
		n := drawElement(l.random, l.nodes...)
		if n.host == nil {
			return
		}
		l.logger.Warn("damage memory", "node", n.ID(), "kind", damage.name)
		l.counts["fault damaged "+damage.name]++
		l.digests.damagedNode = n
		servers := l.gateways[n.ID()].core.Servers()
		for _, shard := range slices.Sorted(maps.Keys(servers)) {
			if !damage.changesResults || !servers[shard].IsServing() {
				damage.inject(servers[shard])
			}
		}
		l.Schedule(operatorDelay, l.repairAsOperator)
	})
}

// repairAsOperator does what docs/replication.md advises if the other faults have left no majority of intact states.
func (l *ledgerSystem) repairAsOperator() {
	l.Schedule(operatorDelay, l.repairAsOperator)
	for _, n := range l.nodes {
		for _, status := range n.listReplicas() {
			for _, disputing := range status.DisputingReplicas {
				l.counts["operator ends a dispute"]++
				l.digests.hasUnconfirmedCopy = true
				l.digests.replicas[shardReplica{command.ShardID(status.Group), l.getNode(disputing.Node())}].ReportCorruption(errors.New("the operator has removed the files"))
			}
			if errors.Is(status.Damage, replica.ErrDamagedState) && !l.findLeaders()[status.Group].IsServing {
				l.counts["operator restarts a damaged node"]++
				n.Kill()
			}
		}
	}
}

// haveEqualDigests reports whether every member of every shard has last reported a digest that its leader had too.
func (l *ledgerSystem) haveEqualDigests() bool {
	leaders := l.findLeaders()
	for _, shard := range l.getTopology().Shards() {
		status, hasLeader := leaders[replica.GroupID(shard.Id)]
		findReplica := func(id replica.ID) *digestingReplica {
			return l.digests.replicas[shardReplica{command.ShardID(shard.Id), l.getNode(id.Node())}]
		}
		if !hasLeader || slices.ContainsFunc(status.Members, func(member replica.MemberStatus) bool {
			leader, r := findReplica(status.Replica), findReplica(member.Replica)
			return leader == nil || r == nil || r.values[r.lastIndex] == 0 || r.values[r.lastIndex] != leader.values[r.lastIndex]
		}) {
			return false
		}
	}
	return true
}
