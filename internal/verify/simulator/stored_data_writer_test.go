package simulator

import (
	"archive/zip"
	"bytes"
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/cluster/shardserver"
	"github.com/dovetailforge/meridian/internal/ledger/shard"
	"github.com/dovetailforge/meridian/internal/verify/storeddata"
)

const (
	storedLogsPattern = "testdata/logs-version%d.gob.gz"
	// The payments that are in flight go from the first of these accounts to all the others.
	firstPaymentAccount, paymentAccountCount = 9000, 4
)

var shouldWriteData = flag.Bool("write-data", false, "write the files of this build's entry version to testdata")

func (l *ledgerSystem) newScenario(t *testing.T, base uint64) *storeddata.Scenario {
	return &storeddata.Scenario{Execute: l.newExecutor(t), Sleep: l.RunFor, Base: base}
}

func (l *ledgerSystem) runScenario(t *testing.T, base uint64) *storeddata.Scenario {
	scenario := l.newScenario(t, base)
	scenario.RunServiceActions()
	scenario.RunInstanceActions()
	return scenario
}

// startPayments starts a transaction on two accounts and one on all, each millisecond of duration.
func (l *ledgerSystem) startPayments(t *testing.T, duration time.Duration) (requests []*meridianv1.Request) {
	for end := l.Now() + duration; l.Now() < end; l.RunFor(time.Millisecond) {
		for _, payeeCount := range []uint64{1, paymentAccountCount - 1} {
			payment := client.NewTransaction(client.Party{Account: firstPaymentAccount}, "payment").MintMoney(firstPaymentAccount, 1, int64(payeeCount))
			for index := range payeeCount {
				payment.Pay(firstPaymentAccount, firstPaymentAccount+1+(index+uint64(len(requests)/2))%(paymentAccountCount-1), 1, 1)
			}
			request := payment.Request()
			request.GetAction().RequestId = fmt.Appendf(nil, "%014d%02d", l.Now().Microseconds(), payeeCount)
			l.startRequest(t, request, func(*meridianv1.Response) {})
			requests = append(requests, request)
		}
	}
	return requests
}

// writeStoredData stores what a power loss leaves. Random traffic and the scenario each run before the only
// checkpoint and after it. Transactions are in flight both at the checkpoint and at the power loss.
func writeStoredData(t *testing.T) {
	l := newStoredCluster(t)
	l.startAllNodes(t)
	l.isVerifying = true
	l.startClients()
	l.RunFor(3 * time.Second)
	scenarios := []*storeddata.Scenario{l.runScenario(t, 2000)}
	payments := l.startPayments(t, 20*time.Millisecond)
	for _, id := range l.observer.groupIDs {
		for _, n := range l.nodes {
			l.observer.groups[id].handles[n.ID()].RequestCheckpoint()
		}
	}
	payments = append(payments, l.startPayments(t, 30*time.Millisecond)...)
	scenarios = append(scenarios, l.runScenario(t, 3000))
	l.clients.Stop()
	l.waitUntil("no request is in flight", l.clients.IsIdle)
	var results storedResults
	for _, scenario := range scenarios {
		exchanges, err := storeddata.RecordExchanges(scenario.Execute, append(scenario.ListReads(), scenario.Actions...))
		requireNoError(t, err)
		results.Exchanges = append(results.Exchanges, exchanges...)
	}
	l.completeScan("the feed reaches the present", l.readFeed)
	requireNoError(t, l.violation)
	payments = append(payments, l.startPayments(t, 30*time.Millisecond)...)
	if l.hasNoPendingTransaction() {
		t.Fatal("no transaction is in flight at the power loss")
	}

	var output bytes.Buffer
	archive := zip.NewWriter(&output)
	for _, n := range l.nodes {
		t.Log(n.listReplicas())
		n.PowerOff()
		addTree(t, archive, fmt.Sprint(n.ID()), n.Disk().Files(), dataDirectory)
	}
	requireNoError(t, archive.Close())
	requireNoError(t, os.WriteFile(fmt.Sprintf(storedDataPattern, shard.EntryVersion), output.Bytes(), 0o644))
	var err error
	results.Feed, err = (&meridianv1.FeedBatch{Records: l.feed.records}).MarshalVT()
	requireNoError(t, err)
	results.Payments, err = (&meridianv1.RequestBatch{Requests: payments}).MarshalVT()
	requireNoError(t, err)
	requireNoError(t, storeddata.Save(fmt.Sprintf(storedResultsPattern, shard.EntryVersion), results))
}

func addTree(t *testing.T, archive *zip.Writer, name string, files vfs.FS, sourcePath string) {
	file, err := files.Open(sourcePath)
	requireNoError(t, err)
	defer file.Close()
	children, err := files.List(sourcePath)
	if err != nil {
		entry, err := archive.Create(name)
		requireNoError(t, err)
		_, err = io.Copy(entry, file)
		requireNoError(t, err)
	}
	slices.Sort(children)
	for _, child := range children {
		addTree(t, archive, path.Join(name, child), files, files.PathJoin(sourcePath, child))
	}
}

// writeStoredLogs stores the log entries of the scenario and of simulations with faults, for package shardserver to replay.
func writeStoredLogs(t *testing.T) {
	l := newStoredCluster(t)
	runs := []storeddata.Run{l.recordRun(t, func() {
		l.startAllNodes(t)
		scenario := l.runScenario(t, 2000)
		scenario.TradeAsOperator(func(request *meridianv1.Request) *meridianv1.Response {
			request.Tag = operatorTag
			return l.newExecutor(t)(request)
		})
		scenario.BuyExpiredOrders(func(requests []*meridianv1.Request) {
			remainingCount := len(requests)
			for _, request := range requests {
				l.startRequest(t, request, func(*meridianv1.Response) { remainingCount-- })
			}
			l.RunUntil(func() bool { return remainingCount == 0 }, time.Minute)
		})
		l.RunFor(time.Second)
		l.completeScan("the feed reaches the present", l.readFeed)
	})}
	for seed := range uint64(12) {
		l, err := newLedgerSystem(t.Context(), newStoredSimulation(t, seed+2))
		requireNoError(t, err)
		l.system = l
		runs = append(runs, l.recordRun(t, l.runPhases))
	}
	requireNoError(t, storeddata.Save(fmt.Sprintf(storedLogsPattern, shard.EntryVersion), runs))
}

// recordRun calls run, which ends with a read of the feed, and returns the entries that the shards applied.
func (l *ledgerSystem) recordRun(t *testing.T, run func()) (recorded storeddata.Run) {
	entries := map[replica.GroupID][]storeddata.Entry{}
	l.observer.skipsEntries = false
	l.observer.onNewEntry = func(id replica.GroupID, index uint64, data []byte) {
		entries[id] = append(entries[id], storeddata.Entry{Index: index, Data: bytes.Clone(data)})
	}
	run()
	requireNoError(t, l.violation)
	delete(entries, replica.TopologyGroupID)
	for _, id := range slices.Sorted(maps.Keys(entries)) {
		log := storeddata.Log{Shard: uint32(id), Entries: entries[id]}
		if int(id) <= len(l.initialSlotMap.Ranges) {
			log.Genesis = shardserver.EncodeGenesis(l.initialSlotMap)
		}
		recorded.Logs = append(recorded.Logs, log)
	}
	accounts, commodities := map[uint64]bool{}, map[uint32]bool{}
	for _, record := range l.feed.records {
		for _, effect := range record.Effects {
			accounts[effect.Account], commodities[effect.Commodity] = true, true
			if book := (storeddata.Book{Market: effect.Market, Commodity: effect.Commodity}); book.Market != 0 && !slices.Contains(recorded.RegionalBooks, book) {
				recorded.RegionalBooks = append(recorded.RegionalBooks, book)
			}
		}
	}
	delete(accounts, 0)
	delete(commodities, 0)
	recorded.Accounts, recorded.Commodities = slices.Sorted(maps.Keys(accounts)), slices.Sorted(maps.Keys(commodities))
	return recorded
}
