package checker_test

import (
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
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
	trafficNodeClockError   = flag.Duration("traffic-node-clock-error", 0, "largest difference between this clock and those of a majority of the nodes")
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
	report, err := checker.Verify(t.Context(), checker.Options{
		Client: c.dial(t, "reader", client.Options{}), RecordPaths: []string{c.recordPath}, CompleteRecords: true, NeverUpgraded: true,
	})
	requireNoError(t, err)
	requireNoViolation(t, report)
	return report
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
		items := &meridianv1.ItemColumns{Types: []uint32{ore}, Quantities: []int64{5}}
		action := &meridianv1.Action{Body: &meridianv1.Action_ImportAccount{ImportAccount: &meridianv1.ImportAccount{Items: items}}}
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

func TestCountersThatRestoreRaisedAreNoViolation(t *testing.T) {
	cluster := startRecordedCluster(t, localcluster.Options{})
	checkOutAccount := func() (incarnation, epoch uint64) {
		run := &scenarioRun{t: t, ledger: cluster.dial(t, "instance", client.Options{Recorder: cluster.recorder})}
		session := run.openSession("open")
		return session.Incarnation, run.commit("checkout", setSession(session, client.NewCheckout(player, &meridianv1.Checkout{}))).Epoch
	}
	checkOutAccount()
	backupDirectory := filepath.Join(t.TempDir(), "backup")
	requireNoError(t, cluster.runCommand(t, "backup", backupDirectory))
	requireNoError(t, cluster.Stop())
	cluster.Cluster = clustertest.Start(t, localcluster.Options{RestoreArguments: []string{backupDirectory, "--old-cluster-dead"}})
	if incarnation, epoch := checkOutAccount(); incarnation <= 2 || epoch <= 2 {
		t.Fatalf("incarnation %d and epoch %d after the restore, expected both to jump", incarnation, epoch)
	}
	checkOutAccount()
	cluster.verify(t)
}

// The caller injects the faults, and must end them within -traffic-duration. The records stay in
// -traffic-cluster-dir for `meridian verify`.
func TestRandomTrafficOnRunningClusterKeepsEveryPromise(t *testing.T) {
	if *trafficClusterDirectory == "" {
		t.Skip("-traffic-cluster-dir is not set")
	}
	traffic := startTraffic(t, *trafficClusterDirectory, *trafficClusterDirectory, clustertest.GetBinary(t))
	defer traffic.stopCallers()
	time.Sleep(*trafficDuration)
	traffic.world.waitForAnswers(t, 3000)
	traffic.finish(t)
	requireNoViolation(t, traffic.verify(t, true))
}

// The bots of the benchmark avoid conflicts. This traffic seeks them, so it tests the ledger's guards
// and the checker's model of them against each other.
func TestContendedRandomTrafficKeepsEveryPromiseUnderFaults(t *testing.T) {
	cluster := startRecordedCluster(t, localcluster.Options{
		ReplicaCount: *trafficReplicas, ShardCount: 4, EnableProxies: true, NodeArguments: []string{"--history-segment-size=1MiB"},
	})
	traffic := startTraffic(t, cluster.Directory(), t.TempDir(), clustertest.GetBinary(t))
	defer traffic.stopCallers()
	world := traffic.world

	random := rand.New(rand.NewPCG(*trafficSeed, callerCount))
	for round := range *trafficRounds {
		world.waitForAnswers(t, 3000)
		injectFault(t, cluster, cluster.Nodes()[random.IntN(len(cluster.Nodes()))], round, func() { world.waitForAnswers(t, 2000) })
	}
	world.waitForAnswers(t, 3000)
	traffic.finish(t)
	requireNoError(t, cluster.CheckProcesses())

	report := traffic.verify(t, true)
	requireNoViolation(t, report)
	traffic.compressRecords(t)
	compressed := traffic.verify(t, true)
	requireNoViolation(t, compressed)
	if compressed.ExecutedCount != report.ExecutedCount || compressed.RejectionCount != report.RejectionCount {
		t.Errorf("report of the compressed record %+v, expected %+v", *compressed, *report)
	}
	if report.ExecutedCount == 0 || report.ReadCount == 0 || report.RejectionCount == 0 {
		t.Errorf("report %+v, expected transactions, reads and rejections", *report)
	}
	for _, code := range []meridianv1.Code{
		meridianv1.Code_CODE_STALE_LEASE, meridianv1.Code_CODE_INSUFFICIENT_FUNDS, meridianv1.Code_CODE_INSUFFICIENT_QUANTITY,
		meridianv1.Code_CODE_ITEM_NOT_OWNED, meridianv1.Code_CODE_LEASE_HELD, meridianv1.Code_CODE_ORDER_NOT_FOUND,
		meridianv1.Code_CODE_REQUEST_CLOSED, meridianv1.Code_CODE_ITEM_CHECKED_OUT, meridianv1.Code_CODE_PRECONDITION_FAILED, meridianv1.Code_CODE_ACCOUNT_FROZEN,
	} {
		if world.codeCounts[code] == 0 {
			t.Errorf("the traffic caused no %v", code)
		}
	}
	for _, kind := range []string{".expiry", ".freeze_cancellation", "ticket", "compensation"} {
		if traffic.kindCounts[kind] == 0 {
			t.Errorf("the history has no transaction of kind %q", kind)
		}
	}
}

func (c *recordedCluster) splitShard(t *testing.T) error {
	status, err := c.GetStatus(t.Context())
	if err != nil {
		return err
	}
	return c.runCommand(t, "split", "--to", strconv.Itoa(len(status.Shards)+1))
}

func (c *recordedCluster) runCommand(t *testing.T, arguments ...string) error {
	command := exec.CommandContext(t.Context(), clustertest.GetBinary(t), append(arguments, "--cluster-dir", c.Directory())...)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("meridian %v: %w: %s", arguments, err, output)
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
