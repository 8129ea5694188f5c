package simulator

import (
	"archive/zip"
	"fmt"
	"io/fs"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/cluster/routing"
	"github.com/dovetailforge/meridian/internal/cluster/topology"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/storage/history"
	"github.com/dovetailforge/meridian/internal/verify/simulator/environment"
	"github.com/dovetailforge/meridian/internal/verify/storeddata"
)

const (
	// storedDataPattern names a file with the data directory of each node under its ID.
	storedDataPattern    = "testdata/data-version%d.zip"
	storedResultsPattern = "testdata/results-version%d.gob.gz"
	storedNodeCount      = 3
	storedShardCount     = 3
	// operatorTag marks a request that startRequest sends with an operator's credential.
	operatorTag = 1
)

// storedResults is what the cluster of storedDataPattern had answered.
type storedResults struct {
	// Feed is an encoded FeedBatch. Payments is an encoded RequestBatch, whose last requests were in flight.
	Feed, Payments []byte
	Exchanges      []storeddata.Exchange
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newStoredSimulation(t *testing.T, seed uint64) *simulation {
	s := &simulation{Environment: environment.New(seed), replicaCount: storedNodeCount, counts: map[string]int{}}
	s.random, s.logger, s.observer = s.Random(), s.newLogger(), newLogObserver(s)
	t.Cleanup(s.releaseNodes)
	for index := range storedNodeCount {
		s.addNode(platform.NodeID(index + 1))
	}
	return s
}

// newStoredCluster returns the cluster of the stored data, with empty disks and no process.
func newStoredCluster(t *testing.T) *ledgerSystem {
	s := newStoredSimulation(t, 1)
	var locations []*meridianv1.NodeLocation
	for _, n := range s.nodes {
		locations = append(locations, newLocation(fmt.Sprint(n.ID())))
	}
	l, err := newLedgerSystem(t.Context(), s)
	requireNoError(t, err)
	initial, err := topology.NewInitialState(&meridianv1.ClusterSettings{
		ClusterId: "stored", ReplicaCount: storedNodeCount, InitialNodeCount: storedNodeCount, InitialShardCount: storedShardCount,
	}, locations, nil)
	requireNoError(t, err)
	for _, n := range s.nodes {
		l.initialTopologies[n.ID()] = initial
	}
	s.system, l.initialSlotMap = l, command.NewSlotMap(storedShardCount)
	l.replicaTuning = replica.Tuning{CheckpointInterval: time.Hour, SegmentBytes: 32 << 10}
	l.historyOptions = history.Options{SegmentBytes: 8 << 10, MemtablePostingCount: 64}
	l.residentSizes, s.observer.skipsEntries = []int64{64 << 20}, true
	return l
}

func (l *ledgerSystem) startAllNodes(t *testing.T) {
	for _, n := range l.nodes {
		l.simulation.startNode(n)
	}
	l.waitUntil("the cluster is healthy", l.isHealthy)
	requireNoError(t, l.violation)
}

// responseSink passes on the response to a call, or nil if it has none.
type responseSink func(*meridianv1.Response)

func (s responseSink) DeliverReply(_ uint64, status routing.Status, payload []byte) {
	response := &meridianv1.Response{}
	if status != routing.StatusAnswered || response.UnmarshalVT(payload) != nil {
		response = nil
	}
	s(response)
}

// startRequest sends request until its outcome is known.
func (l *ledgerSystem) startRequest(t *testing.T, request *meridianv1.Request, done func(*meridianv1.Response)) {
	operator := ""
	if request.GetAction().GetFreezeAccount() != nil || request.Tag == operatorTag {
		operator = "operator"
	}
	compiled, refusal := new(command.Compiler).Compile(request, operator)
	if refusal != nil {
		t.Fatalf("request %v: %v", request, refusal)
	}
	sink := responseSink(func(response *meridianv1.Response) {
		if response == nil || response.Error.GetCode()/100 == 2 {
			l.Schedule(10*time.Millisecond, func() { l.startRequest(t, request, done) })
		} else {
			done(response)
		}
	})
	l.sendCall(routing.Call{Slot: compiled.Slot, Class: routing.ClassInteractive, Commodity: compiled.Order.Commodity, Payload: compiled.Append(nil), Sink: sink}, time.Minute)
}

func (l *ledgerSystem) newExecutor(t *testing.T) storeddata.Executor {
	return func(request *meridianv1.Request) (response *meridianv1.Response) {
		l.startRequest(t, request, func(received *meridianv1.Response) { response = received })
		if !l.RunUntil(func() bool { return response != nil }, livenessTimeout) {
			t.Fatalf("request %v has no response, violation: %v", request, l.violation)
		}
		return response
	}
}

func extractTree(archive fs.FS, name string, files vfs.FS) error {
	return fs.WalkDir(archive, name, func(entryPath string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		outputPath := dataDirectory + entryPath[len(name):]
		if entry.IsDir() {
			return files.MkdirAll(outputPath, 0o700)
		}
		content, err := fs.ReadFile(archive, entryPath)
		if err != nil {
			return err
		}
		file, err := files.Create(outputPath, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		defer file.Close()
		_, err = file.Write(content)
		return err
	})
}

// The stored data has the formats of the log and its entries, the topology, the rows, the segments and the runs.
// A change that makes this test fail also makes users' data directories unreadable, or replays their logs differently.
func TestDataOfEachReleaseIsOpened(t *testing.T) {
	if *shouldWriteData {
		writeStoredData(t)
		writeStoredLogs(t)
	}
	for _, version := range storeddata.ReleasedVersions {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) { checkStoredData(t, version) })
	}
}

func checkStoredData(t *testing.T, version byte) {
	archive, err := zip.OpenReader(fmt.Sprintf(storedDataPattern, version))
	requireNoError(t, err)
	defer archive.Close()
	var results storedResults
	requireNoError(t, storeddata.Load(fmt.Sprintf(storedResultsPattern, version), &results))
	var expected meridianv1.FeedBatch
	requireNoError(t, expected.UnmarshalVT(results.Feed))

	l := newStoredCluster(t)
	for _, n := range l.nodes {
		requireNoError(t, extractTree(archive, fmt.Sprint(n.ID()), n.Disk().Files()))
	}
	// The clocks pass the time of the power loss.
	l.RunFor(time.Duration(expected.Records[len(expected.Records)-1].Timestamp-l.WallTime()) + 10*time.Second)
	l.startAllNodes(t)
	requireNoError(t, storeddata.CheckExchanges(l.newExecutor(t), results.Exchanges))
	l.assertPaymentsCommitOnce(t, results.Payments)
	l.completeScan("the feed reaches the present", l.readFeed)
	l.completeScan("an audit completes", l.runAudit)
	requireNoError(t, l.violation)
	if len(l.feed.records) < len(expected.Records) || len(expected.Records) < 100 {
		t.Fatalf("the feed has %d records, expected the %d stored ones and at least 100", len(l.feed.records), len(expected.Records))
	}
	for index, record := range expected.Records {
		if !record.EqualVT(l.feed.records[index]) {
			t.Fatalf("record %d is %v, expected %v", index, l.feed.records[index], record)
		}
		if record.Result != nil {
			l.assertRequestIndexed(t, record)
		}
	}
	for _, n := range l.nodes {
		for _, status := range n.listReplicas() {
			if status.Group != replica.TopologyGroupID && status.Replica != replica.InitialID(n.ID()) {
				t.Errorf("node %d rebuilt its replica of group %d as %v", n.ID(), status.Group, status.Replica)
			}
		}
	}
}

func (l *ledgerSystem) assertRequestIndexed(t *testing.T, record *meridianv1.TransactionRecord) {
	var response *meridianv1.Response
	query := &meridianv1.GetTransaction{Actor: record.Actor, RequestId: record.RequestId}
	l.startQuery(&meridianv1.Request{Body: &meridianv1.Request_GetTransaction{GetTransaction: query}}, func(received *meridianv1.Response) { response = received })
	l.waitUntil("a query is answered", func() bool { return response != nil })
	requireNoError(t, l.violation)
	if response.Transaction.GetTransactionId() != record.TransactionId {
		t.Fatalf("request %x has response %v, expected transaction %d", record.RequestId, response, record.TransactionId)
	}
}

// assertPaymentsCommitOnce repeats the payments, and compares each wallet with their sum.
func (l *ledgerSystem) assertPaymentsCommitOnce(t *testing.T, encoded []byte) {
	var payments meridianv1.RequestBatch
	requireNoError(t, payments.UnmarshalVT(encoded))
	execute, balances := l.newExecutor(t), map[uint64]int64{}
	for _, request := range payments.Requests {
		if response := execute(request); response.Error != nil {
			t.Fatalf("payment %v has error %v", request, response.Error)
		}
		for _, operation := range request.GetAction().GetTransaction().Operations[1:] {
			balances[operation.GetPay().ToAccount] += operation.GetPay().Amount
		}
	}
	for account := uint64(firstPaymentAccount + 1); account < firstPaymentAccount+paymentAccountCount; account++ {
		if wallets := execute(storeddata.NewAccountRead(account)).Read.Accounts[0].Wallets; len(wallets) != 1 || wallets[0].Balance != balances[account] {
			t.Errorf("account %d has wallets %v, expected a balance of %d", account, wallets, balances[account])
		}
	}
}
