package pathcost

import (
	"crypto/rand"
	"fmt"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// repeatConcurrently calls task count times, from workerCount goroutines.
func repeatConcurrently(b *testing.B, workerCount, count int, task func(index int) error) {
	var group errgroup.Group
	group.SetLimit(workerCount)
	for index := range count {
		group.Go(func() error { return task(index) })
	}
	requireNoError(b, group.Wait())
}

func (f *fixture) repeatRequest(b *testing.B, workerCount, count int, request *meridianv1.Request) sample {
	return sample{run: func() {
		repeatConcurrently(b, workerCount, count, func(int) error {
			_, err := f.operator.Call(b.Context(), request.CloneVT())
			return err
		})
	}}
}

// makeHeavyContent is makeContent with the longest attributes, which are incompressible.
func makeHeavyContent(itemCount int) *meridianv1.ImportAccount {
	content := makeContent(itemCount, false)
	content.Items.Attributes = make([]byte, itemCount*command.MaxAttributeBytes)
	rand.Read(content.Items.Attributes)
	for index := range itemCount {
		content.Items.AttributeLengths[index] = command.MaxAttributeBytes
	}
	return content
}

// measureUsage returns the nodes' total CPU time and traffic, and the largest resident memory of one.
func (f *fixture) measureUsage(b *testing.B) (cpuSeconds, sentMegabytes, maxRSSMegabytes float64) {
	status, err := f.cluster.GetStatus(b.Context())
	requireNoError(b, err)
	for _, node := range status.Nodes {
		cpuSeconds, sentMegabytes = cpuSeconds+float64(node.Usage.GetCpuNsTotal())/1e9, sentMegabytes+float64(node.Usage.GetBytesSentTotal())/1e6
		maxRSSMegabytes = max(maxRSSMegabytes, float64(node.Usage.GetRssBytes())/1e6)
	}
	return cpuSeconds, sentMegabytes, maxRSSMegabytes
}

// measurePathAndUsage is measurePath that also reports what the nodes used for each sample, with the background callers.
func (f *fixture) measurePathAndUsage(b *testing.B, prepare func() sample) {
	const reportDelay = 1500 * time.Millisecond // The nodes report their usage periodically.
	time.Sleep(reportDelay)
	startSeconds, startMegabytes, _ := f.measureUsage(b)
	f.measurePath(b, prepare)
	time.Sleep(reportDelay)
	cpuSeconds, sentMegabytes, rssMegabytes := f.measureUsage(b)
	b.ReportMetric((cpuSeconds-startSeconds)/float64(b.N), "cpu-s")
	b.ReportMetric((sentMegabytes-startMegabytes)/float64(b.N), "sent-MB")
	b.ReportMetric(rssMegabytes, "node-rss-MB")
}

// BenchmarkSessions opens sessions that outlive it, and then times an idle second and a restart.
func BenchmarkSessions(b *testing.B) {
	for _, sessionCount := range []int{200_000, 900_000} {
		b.Run(fmt.Sprint(sessionCount), func(b *testing.B) {
			f := startFixture(b)
			first := f.allocateAccounts(sessionCount)
			opened := f.takeSample(b, sample{run: func() {
				repeatConcurrently(b, setupConcurrency, sessionCount, func(index int) error {
					open := &meridianv1.OpenSession{Location: first + uint64(index), RequestId: client.NewRequestID(), TimeoutMs: 600_000}
					_, err := f.instance.Call(b.Context(), &meridianv1.Request{Body: &meridianv1.Request_OpenSession{OpenSession: open}})
					return err
				})
			}})
			b.Run("open", func(b *testing.B) { reportSamples(b, opened) })
			b.Run("idle", func(b *testing.B) {
				f.measurePath(b, func() sample { return sample{run: func() { time.Sleep(time.Second) }} })
			})
			b.Run("restart", func(b *testing.B) { f.measurePath(b, func() sample { return f.prepareRestart(b) }) })
		})
	}
}

// BenchmarkLargeResults repeats requests whose results or records have about 20 MB.
func BenchmarkLargeResults(b *testing.B) {
	const accountCount = command.MaxTransactionItemCount / command.MaxInventoryPageSize
	f := startFixture(b)
	first := f.importAccounts(b, accountCount, makeHeavyContent(command.MaxInventoryPageSize))
	var queries []*meridianv1.AccountQuery
	for index := range uint64(accountCount) {
		queries = append(queries, &meridianv1.AccountQuery{Account: first + index, ItemLimit: command.MaxInventoryPageSize})
	}
	b.Run("read", func(b *testing.B) {
		f.measurePathAndUsage(b, func() sample { return f.repeatRequest(b, 1, 10, client.NewRead(nil, queries...)) })
	})
	b.Run("pages", func(b *testing.B) {
		f.measurePathAndUsage(b, func() sample {
			return sample{run: func() {
				repeatConcurrently(b, 100, 400, func(index int) error {
					_, err := f.operator.Call(b.Context(), client.NewRead(nil, queries[index%accountCount]))
					return err
				})
			}}
		})
	})
	owner := f.importAccounts(b, 1, makeHeavyContent(command.MaxTransactionItemCount))
	other := f.allocateAccounts(1)
	for findShard(command.AccountSlot(other)) == findShard(command.AccountSlot(owner)) {
		other = f.allocateAccounts(1)
	}
	call := f.newCallFunc(b, "sdk")
	itemIDs := listItemIDs(b, call, owner, command.MaxTransactionItemCount)
	containerID := call(client.NewLoot(client.Party{Account: owner}, client.Stack{Type: 1, Quantity: 1}).Request()).Action.CreatedItemIds[0]
	for batch := range slices.Chunk(itemIDs[1:], command.MaxOperationCount) {
		packing := client.NewTransaction(client.Party{Account: owner}, "pack")
		for _, itemID := range batch {
			packing.MoveItem(owner, itemID, client.Destination{Account: owner, ContainerID: containerID})
		}
		call(packing.Request())
	}
	b.Run("move", func(b *testing.B) {
		f.measurePathAndUsage(b, func() sample {
			move := client.NewTransaction(client.Party{Account: owner}, "move").MoveItem(owner, containerID, client.Destination{Account: other})
			owner, other = other, owner
			return f.repeatRequest(b, 1, 1, move.Request())
		})
	})
	b.Run("history", func(b *testing.B) {
		list := &meridianv1.Request{Body: &meridianv1.Request_ListHistory{ListHistory: &meridianv1.ListHistory{Account: owner}}}
		f.measurePathAndUsage(b, func() sample { return f.repeatRequest(b, 8, 24, list) })
	})
}

// BenchmarkLargeAccount looks up items of an account that was imported with a million, and moves them out meanwhile.
func BenchmarkLargeAccount(b *testing.B) {
	const itemCount, callCount = 1_000_000, 2000
	f := startFixture(b)
	owner, member := f.importAccounts(b, 1, makeContent(itemCount, false)), f.allocateAccounts(1)
	itemIDs := listItemIDs(b, f.newCallFunc(b, "sdk"), owner, itemCount)
	takenCount := 0
	for _, path := range []string{"get_item", "withdraw"} {
		b.Run(path, func(b *testing.B) {
			f.measurePathAndUsage(b, func() sample {
				offset := takenCount
				takenCount += callCount
				return sample{run: func() {
					repeatConcurrently(b, 32, callCount, func(index int) error {
						itemID := itemIDs[(offset+index)*7919%itemCount]
						request := &meridianv1.Request{Body: &meridianv1.Request_GetItem{GetItem: &meridianv1.GetItem{ItemId: itemID}}}
						if path == "withdraw" && index%3 == 0 {
							request = client.NewTransaction(client.Party{Account: owner}, "withdraw").MoveItem(owner, itemID, client.Destination{Account: member}).Request()
						} else if path == "withdraw" && index%3 == 1 {
							request = client.NewRead(nil, &meridianv1.AccountQuery{Account: owner, AfterItemId: itemID, ItemLimit: 100})
						}
						_, err := f.operator.Call(b.Context(), request)
						return err
					})
				}}
			})
		})
	}
}
