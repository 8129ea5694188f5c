package checker_test

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	v1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
	"github.com/dovetailforge/meridian/internal/verify/checker"
)

var (
	trafficSeed     = flag.Uint64("traffic-seed", 1, "seed of the random traffic and of the faults")
	trafficRounds   = flag.Int("traffic-rounds", 3, "number of faults during the random traffic")
	trafficReplicas = flag.Int("traffic-replicas", 3, "replicas of each shard during the random traffic")

	trafficClusterDirectory = flag.String("traffic-cluster-dir", "", "credentials of a new, running cluster that receives the random traffic")
	trafficDuration         = flag.Duration("traffic-duration", time.Minute, "duration of the random traffic with -traffic-cluster-dir")
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// recordedCluster is a cluster whose clients share one record file.
type recordedCluster struct {
	*localcluster.Cluster
	recordPath string
	recorder   *client.Recorder
}

func startRecordedCluster(t *testing.T, options localcluster.Options) *recordedCluster {
	t.Helper()
	cluster := &recordedCluster{Cluster: clustertest.Start(t, options), recordPath: filepath.Join(t.TempDir(), "test.record")}
	file, err := os.Create(cluster.recordPath)
	requireNoError(t, err)
	t.Cleanup(func() { file.Close() })
	cluster.recorder = client.NewRecorder(file)
	return cluster
}

func (c *recordedCluster) dial(t *testing.T, role string, options client.Options) *client.Client {
	t.Helper()
	return dialCluster(t, c.Directory(), role, options)
}

func dialCluster(t *testing.T, clusterDirectory, role string, options client.Options) *client.Client {
	t.Helper()
	var err error
	options.Credentials, err = client.LoadCredentials(filepath.Join(clusterDirectory, role+".json"))
	requireNoError(t, err)
	ledger, err := client.Dial(t.Context(), options)
	requireNoError(t, err)
	t.Cleanup(ledger.Close)
	return ledger
}

func (c *recordedCluster) verify(t *testing.T) *checker.Report {
	t.Helper()
	return verifyRecord(t, c.Directory(), c.recordPath)
}

func verifyRecord(t *testing.T, clusterDirectory, recordPath string) *checker.Report {
	t.Helper()
	report, err := checker.Verify(t.Context(), checker.Options{
		Client: dialCluster(t, clusterDirectory, "reader", client.Options{}), RecordPaths: []string{recordPath}, CompleteRecords: true,
	})
	requireNoError(t, err)
	requireNoViolation(t, report)
	return report
}

func (c *recordedCluster) compressRecord(t *testing.T) {
	t.Helper()
	var compressed bytes.Buffer
	requireNoError(t, checker.CompressRecord(&compressed, c.recordPath))
	c.recordPath += ".zst"
	requireNoError(t, os.WriteFile(c.recordPath, compressed.Bytes(), 0o600))
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireNoViolation(t *testing.T, report *checker.Report) {
	t.Helper()
	for _, violation := range report.Violations {
		t.Error(violation)
	}
	if report.ViolationCount > 0 {
		t.Fatalf("violation counts %v, expected none", report.CountsByPromise)
	}
}

func TestRecordOfOneClientAmongOthersIsChecked(t *testing.T) {
	cluster := startRecordedCluster(t, localcluster.Options{})
	other := &scenarioRun{t: t, ledger: cluster.dial(t, "operator", client.Options{})}
	recorded := &scenarioRun{t: t, ledger: cluster.dial(t, "operator", client.Options{Recorder: cluster.recorder})}
	importItem := func(account uint64) uint64 {
		items := &v1.ItemColumns{Types: []uint32{ore}, Quantities: []int64{5}}
		action := &v1.Action{Body: &v1.Action_ImportAccount{ImportAccount: &v1.ImportAccount{Items: items}}}
		return other.commit("import", client.NewAction(client.Party{Account: account}, action)).CreatedItemIds[0]
	}
	firstID, secondID := importItem(seller), importItem(buyer)
	other.commit("move", newMove(seller, buyer, firstID))
	importItem(buyer)
	recorded.commit("move", newMove(buyer, player, secondID))
	other.commit("move", newMove(seller, buyer, importItem(seller)))
	importItem(player)

	reader := cluster.dial(t, "reader", client.Options{})
	for _, testCase := range []struct {
		options                                         checker.Options
		expectedUnrecordedCount, expectedViolationCount int
	}{
		{options: checker.Options{RecordPaths: []string{cluster.recordPath}}, expectedUnrecordedCount: 2},
		{options: checker.Options{RecordPaths: []string{cluster.recordPath}, CompleteRecords: true}, expectedUnrecordedCount: 2, expectedViolationCount: 2},
		{expectedUnrecordedCount: 3},
	} {
		testCase.options.Client = reader
		report, err := checker.Verify(t.Context(), testCase.options)
		requireNoError(t, err)
		if report.UnrecordedCount != testCase.expectedUnrecordedCount || report.ViolationCount != testCase.expectedViolationCount {
			t.Errorf("report %+v, expected %+v", *report, testCase)
		}
	}
}

const callerCount = 24

func startRandomCallers(t *testing.T, clusterDirectory string, recorder *client.Recorder) (world *randomWorld, stopCallers func()) {
	t.Helper()
	world = newRandomWorld()
	var isStopped atomic.Bool
	var callers sync.WaitGroup
	for index := range callerCount {
		options := client.Options{Recorder: recorder, RequestTimeout: 2 * time.Second}
		if index%3 == 0 {
			options.Retry.MaxAttemptCount = 1 // These callers leave outcomes unknown.
		}
		caller := &randomCaller{
			world: world, random: rand.New(rand.NewPCG(*trafficSeed, uint64(index))),
			instance: dialCluster(t, clusterDirectory, "instance", options), service: dialCluster(t, clusterDirectory, "service", options),
			operator: dialCluster(t, clusterDirectory, "operator", options),
		}
		callers.Go(func() {
			for !isStopped.Load() {
				caller.sendRandomCall(t.Context())
			}
		})
	}
	return world, func() {
		isStopped.Store(true)
		callers.Wait()
	}
}

// The caller injects the faults, and must end them within -traffic-duration. The record stays in
// -traffic-cluster-dir for `meridian verify`.
func TestRandomTrafficOnRunningClusterKeepsEveryPromise(t *testing.T) {
	if *trafficClusterDirectory == "" {
		t.Skip("-traffic-cluster-dir is not set")
	}
	file, err := os.OpenFile(filepath.Join(*trafficClusterDirectory, "traffic.record"), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	requireNoError(t, err)
	t.Cleanup(func() { file.Close() })
	world, stopCallers := startRandomCallers(t, *trafficClusterDirectory, client.NewRecorder(file))
	defer stopCallers()
	time.Sleep(*trafficDuration)
	world.waitForAnswers(t, 3000)
	stopCallers()
	t.Logf("%+v; codes %v", *verifyRecord(t, *trafficClusterDirectory, file.Name()), world.codeCounts)
}

// The bots of the benchmark avoid conflicts. This traffic seeks them, so it tests the ledger's guards
// and the checker's model of them against each other.
func TestContendedRandomTrafficKeepsEveryPromiseUnderFaults(t *testing.T) {
	cluster := startRecordedCluster(t, localcluster.Options{
		ReplicaCount: *trafficReplicas, ShardCount: 4, EnableProxies: true, NodeArguments: []string{"--history-segment-size=1MiB"},
	})
	world, stopCallers := startRandomCallers(t, cluster.Directory(), cluster.recorder)
	defer stopCallers()

	random := rand.New(rand.NewPCG(*trafficSeed, callerCount))
	for round := range *trafficRounds {
		world.waitForAnswers(t, 3000)
		injectFault(t, cluster, cluster.Nodes()[random.IntN(len(cluster.Nodes()))], round, func() { world.waitForAnswers(t, 2000) })
	}
	world.waitForAnswers(t, 3000)
	stopCallers()
	requireNoError(t, cluster.CheckProcesses())

	report := cluster.verify(t)
	cluster.compressRecord(t)
	if compressed := cluster.verify(t); compressed.ExecutedCount != report.ExecutedCount || compressed.RejectionCount != report.RejectionCount {
		t.Errorf("report of the compressed record %+v, expected %+v", *compressed, *report)
	}
	t.Logf("%+v; codes %v", *report, world.codeCounts)
	if report.ExecutedCount == 0 || report.ReadCount == 0 || report.RejectionCount == 0 {
		t.Errorf("report %+v, expected transactions, reads and rejections", *report)
	}
	for _, code := range []v1.Code{
		v1.Code_CODE_STALE_LEASE, v1.Code_CODE_INSUFFICIENT_FUNDS, v1.Code_CODE_INSUFFICIENT_QUANTITY,
		v1.Code_CODE_ITEM_NOT_OWNED, v1.Code_CODE_LEASE_HELD, v1.Code_CODE_ORDER_NOT_FOUND,
	} {
		if world.codeCounts[code] == 0 {
			t.Errorf("the traffic caused no %v", code)
		}
	}
}

func (c *recordedCluster) splitShard(t *testing.T) error {
	status, err := c.GetStatus(t.Context())
	if err != nil {
		return err
	}
	command := exec.CommandContext(t.Context(), clustertest.GetBinary(t), "split", "--cluster-dir", c.Directory(), "--to", strconv.Itoa(len(status.Shards)+1))
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("meridian split: %w: %s", err, output)
	}
	return nil
}

func (c *recordedCluster) restartAllNodes() (err error) {
	for _, node := range c.Nodes() {
		err = errors.Join(err, node.Kill())
	}
	for _, node := range c.Nodes() {
		err = errors.Join(err, node.Restart())
	}
	return err
}

// corruptReplicaFiles inverts the middle byte of every table and history segment.
func corruptReplicaFiles(dataDirectory string) error {
	return filepath.WalkDir(dataDirectory, func(path string, _ fs.DirEntry, err error) error {
		if extension := filepath.Ext(path); err != nil || extension != ".sst" && extension != ".segment" {
			return err
		}
		content, err := os.ReadFile(path)
		if err != nil || len(content) == 0 {
			return err
		}
		content[len(content)/2] ^= 0xFF
		// A split leaves hard links, through which a second write would undo the first.
		return errors.Join(os.Remove(path), os.WriteFile(path, content, 0o600))
	})
}

// injectFault starts a fault that depends on round, and ends it when wait returns.
func injectFault(t *testing.T, cluster *recordedCluster, node *localcluster.Node, round int, wait func()) {
	t.Helper()
	imageDirectory := node.DataDirectory + ".image"
	faults := []struct{ start, end func() error }{
		{node.Kill, node.Restart},
		{node.Pause, node.Resume},
		{node.Isolate, node.Reconnect},
		{node.Kill, func() error {
			requireNoError(t, node.DeletePosition())
			return node.Restart()
		}},
		{node.Kill, func() error {
			requireNoError(t, node.Wipe())
			return node.Restart()
		}},
		{func() error { return cluster.splitShard(t) }, cluster.restartAllNodes},
		{func() error {
			requireNoError(t, node.Kill())
			requireNoError(t, os.CopyFS(imageDirectory, os.DirFS(node.DataDirectory)))
			return node.Restart()
		}, func() error {
			requireNoError(t, node.Kill())
			requireNoError(t, node.DeletePosition())
			requireNoError(t, os.RemoveAll(node.DataDirectory))
			requireNoError(t, os.Rename(imageDirectory, node.DataDirectory))
			return node.Restart()
		}},
		{node.Kill, func() error {
			requireNoError(t, corruptReplicaFiles(node.DataDirectory))
			return node.Restart()
		}},
	}
	fault := faults[round%len(faults)]
	requireNoError(t, fault.start())
	wait()
	requireNoError(t, fault.end())
	_, err := cluster.WaitUntilHealthy(t.Context())
	requireNoError(t, err)
}
