package simulator

import (
	"archive/zip"
	"bytes"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/cluster/replica"
	"github.com/dovetailforge/meridian/internal/cluster/topology"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/storage/history"
	"github.com/dovetailforge/meridian/internal/verify/simulator/environment"
)

const (
	// storedDataPath holds the data directory of each node under its ID, and their feed as storedFeedName.
	storedDataPath   = "testdata/data-version2.zip"
	storedFeedName   = "feed"
	storedNodeCount  = 3
	storedShardCount = 2
)

var shouldWriteData = flag.Bool("write-data", false, "replace "+storedDataPath+" with data directories written by this build")

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// newStoredCluster returns the cluster of the stored data, with empty disks and no process.
func newStoredCluster(t *testing.T) *ledgerSystem {
	s := &simulation{Environment: environment.New(1), replicaCount: storedNodeCount, counts: map[string]int{}}
	s.random, s.logger, s.observer = s.Random(), s.newLogger(), newLogObserver(s)
	t.Cleanup(s.releaseNodes)
	var locations []*meridianv1.NodeLocation
	for index := range storedNodeCount {
		locations = append(locations, newLocation(fmt.Sprint(s.addNode(platform.NodeID(index+1)).ID())))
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
	l.replicaTuning = replica.Tuning{CheckpointInterval: 4 * time.Second, SegmentBytes: 32 << 10}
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

// writeStoredData stores what a power loss leaves after 8 s of traffic, most of which is in checkpoints.
func writeStoredData(t *testing.T) {
	l := newStoredCluster(t)
	l.startAllNodes(t)
	l.isVerifying = true
	l.startClients()
	l.RunFor(8 * time.Second)
	l.clients.Stop()
	l.waitUntil("no request is in flight", l.clients.IsIdle)
	l.completeScan("the feed reaches the present", l.readFeed)
	requireNoError(t, l.violation)

	var output bytes.Buffer
	archive := zip.NewWriter(&output)
	feed, err := (&meridianv1.FeedBatch{Records: l.feed.records}).MarshalVT()
	requireNoError(t, err)
	addFile(t, archive, storedFeedName, bytes.NewReader(feed))
	for _, n := range l.nodes {
		n.PowerOff()
		addTree(t, archive, fmt.Sprint(n.ID()), n.Disk().Files(), dataDirectory)
	}
	requireNoError(t, archive.Close())
	requireNoError(t, os.WriteFile(storedDataPath, output.Bytes(), 0o644))
}

func addFile(t *testing.T, archive *zip.Writer, name string, content io.Reader) {
	entry, err := archive.Create(name)
	requireNoError(t, err)
	_, err = io.Copy(entry, content)
	requireNoError(t, err)
}

func addTree(t *testing.T, archive *zip.Writer, name string, files vfs.FS, sourcePath string) {
	file, err := files.Open(sourcePath)
	requireNoError(t, err)
	defer file.Close()
	children, err := files.List(sourcePath)
	if err != nil {
		addFile(t, archive, name, file)
	}
	slices.Sort(children)
	for _, child := range children {
		addTree(t, archive, path.Join(name, child), files, files.PathJoin(sourcePath, child))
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
func TestDataOfFormatVersion1IsOpened(t *testing.T) { checkStoredData(t, "testdata/data-version1.zip") }

func TestDataWithEntriesOfVersion2IsOpened(t *testing.T) {
	if *shouldWriteData {
		writeStoredData(t)
	}
	checkStoredData(t, storedDataPath)
}

func checkStoredData(t *testing.T, archivePath string) {
	archive, err := zip.OpenReader(archivePath)
	requireNoError(t, err)
	defer archive.Close()
	encodedFeed, err := fs.ReadFile(archive, storedFeedName)
	requireNoError(t, err)
	var expected meridianv1.FeedBatch
	requireNoError(t, expected.UnmarshalVT(encodedFeed))

	l := newStoredCluster(t)
	for _, n := range l.nodes {
		requireNoError(t, extractTree(archive, fmt.Sprint(n.ID()), n.Disk().Files()))
	}
	l.startAllNodes(t)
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
