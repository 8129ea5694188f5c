package pathcost

import (
	"fmt"
	"slices"
	"testing"

	"google.golang.org/grpc"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/server/backup"
)

const (
	itemsPerAccount     = 50
	maxAuditReportBytes = 1 << 30
)

// BenchmarkOperations times an operator's work on worlds of two sizes. The import takes one sample, since
// each would grow the world.
func BenchmarkOperations(b *testing.B) {
	for _, itemCount := range []int{5_000_000, 50_000_000} {
		b.Run(fmt.Sprint(itemCount), func(b *testing.B) {
			f := startFixture(b)
			imported := f.takeSample(b, sample{run: func() { f.importAccounts(b, itemCount/itemsPerAccount, makeContent(itemsPerAccount, false)) }})
			b.Run("import", func(b *testing.B) { reportSamples(b, imported) })
			for _, path := range []struct {
				name    string
				prepare func(*testing.B) sample
			}{{"audit", f.prepareAudit}, {"backup", f.prepareBackup}, {"restart", f.prepareRestart}, {"rebuild", f.prepareRebuild}} {
				b.Run(path.name, func(b *testing.B) { f.measurePath(b, func() sample { return path.prepare(b) }) })
			}
		})
	}
}

// BenchmarkReplay restarts a node right after a burst of actions, most of which no checkpoint holds yet.
func BenchmarkReplay(b *testing.B) {
	const accountCount = 100_000
	f := startFixture(b)
	first := f.importAccounts(b, accountCount, makeContent(itemsPerAccount, false))
	for _, actionCount := range []int{100_000, 1_000_000} {
		b.Run(fmt.Sprint(actionCount), func(b *testing.B) {
			f.measurePath(b, func() sample {
				f.commitAll(b, actionCount, func(index int) *meridianv1.Request {
					return client.NewLoot(client.Party{Account: first + uint64(index%accountCount)}, client.Stack{Type: 1, Quantity: 1}).Request()
				})
				return f.prepareRestart(b)
			})
		})
	}
}

func (f *fixture) prepareAudit(b *testing.B) sample {
	connection, err := f.operatorCredentials.DialGRPC(f.cluster.Addresses()[0])
	requireNoError(b, err)
	b.Cleanup(func() { connection.Close() })
	return sample{run: func() {
		report, err := meridianv1.NewAuditorClient(connection).Audit(b.Context(), &meridianv1.AuditRequest{}, grpc.MaxCallRecvMsgSize(maxAuditReportBytes))
		if !report.GetPassed() {
			b.Fatalf("the audit found %q, with error %v", report.GetViolations(), err)
		}
	}}
}

func (f *fixture) prepareBackup(b *testing.B) sample {
	cluster, directory := backup.NewCluster(f.operatorCredentials), b.TempDir()
	b.Cleanup(func() { cluster.Close() })
	return sample{run: func() {
		_, err := cluster.BackUp(b.Context(), backup.Options{Directory: directory, BytesPerSecond: backup.DefaultBytesPerSecond})
		requireNoError(b, err)
	}}
}

// killLastNode returns once the other nodes lead every shard, so that a sample does not include elections.
func (f *fixture) killLastNode(b *testing.B) (node *localcluster.Node, highestNodeID uint32) {
	f.waitUntilSettled(b)
	node = f.cluster.Nodes()[2]
	requireNoError(b, node.Kill())
	status, err := f.cluster.WaitUntil(b.Context(), func(status *meridianv1.ClusterStatus) bool { return status.Available && status.FailuresTolerated == 0 })
	requireNoError(b, err)
	f.startBackgroundCallers(b)()
	return node, getHighestNodeID(status)
}

func getHighestNodeID(status *meridianv1.ClusterStatus) uint32 {
	return slices.MaxFunc(status.Nodes, func(left, right *meridianv1.NodeStatus) int { return int(left.Id) - int(right.Id) }).Id
}

// prepareRestart times a killed node from its start until it has its leaders back.
func (f *fixture) prepareRestart(b *testing.B) sample {
	node, _ := f.killLastNode(b)
	return sample{run: func() {
		requireNoError(b, node.Restart())
		f.waitUntilSettled(b)
	}}
}

// prepareRebuild times a node with an empty disk from its start until it has replaced the lost one.
func (f *fixture) prepareRebuild(b *testing.B) sample {
	node, highestNodeID := f.killLastNode(b)
	requireNoError(b, node.Wipe())
	return sample{run: func() {
		requireNoError(b, node.Restart())
		_, err := f.cluster.WaitUntil(b.Context(), func(status *meridianv1.ClusterStatus) bool {
			return len(status.Nodes) == len(f.cluster.Nodes()) && getHighestNodeID(status) > highestNodeID && status.FailuresTolerated > 0
		})
		requireNoError(b, err)
	}}
}
