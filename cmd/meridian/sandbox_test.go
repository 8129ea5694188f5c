package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
	"github.com/dovetailforge/meridian/internal/base/clusterdir"
)

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// startSandbox returns a sandbox, and a function that ends its standard input and waits for its exit.
func startSandbox(t *testing.T) (info sandboxInfo, stop func() error) {
	process := exec.Command(clustertest.GetBinary(t), "sandbox", "--stop-with-stdin")
	process.Env, process.Stderr = append(os.Environ(), "TMPDIR="+t.TempDir()), t.Output()
	input, err := process.StdinPipe()
	requireSuccess(t, err)
	output, err := process.StdoutPipe()
	requireSuccess(t, errors.Join(err, process.Start()))
	stop = func() error { return errors.Join(input.Close(), process.Wait()) }
	t.Cleanup(func() { _ = stop() })
	requireSuccess(t, json.NewDecoder(output).Decode(&info))
	return info, stop
}

func expectBinaryOutput(t *testing.T, expected string, arguments ...string) {
	t.Helper()
	if output, _ := exec.CommandContext(t.Context(), clustertest.GetBinary(t), arguments...).CombinedOutput(); !bytes.Contains(output, []byte(expected)) {
		t.Errorf("%v printed %q, expected %q", arguments, output, expected)
	}
}

func TestSandboxExpiresAnOrderWhenItsClockAdvances(t *testing.T) {
	info, stop := startSandbox(t)
	ledger, err := (&connectionFlags{clusterDirectory: info.ClusterDirectory}).dialLedger(t.Context())
	requireSuccess(t, err)
	defer ledger.Close()
	buyer, deadline := client.Party{Account: 7}, time.Now().Add(24*time.Hour)
	_, err = ledger.Call(t.Context(), client.NewTransaction(buyer, "grant").MintMoney(buyer.Account, 1, 100).Request())
	requireSuccess(t, err)
	order := &meridianv1.PlaceOrder{Commodity: 1, Side: meridianv1.Side_SIDE_BUY, Price: 10, Quantity: 3, ExpireTime: deadline.UnixNano()}
	_, err = ledger.Call(t.Context(), client.NewPlaceOrder(buyer, order))
	requireSuccess(t, err)

	for _, step := range []struct {
		duration      string
		expectedCount int
	}{{"23h", 1}, {"3s", 1}, {"61m", 0}} {
		expectBinaryOutput(t, "Z\n", "sandbox", "advance-clock", step.duration, "--cluster-dir", info.ClusterDirectory)
		response, err := ledger.Call(t.Context(), &meridianv1.Request{Body: &meridianv1.Request_Read{Read: &meridianv1.Read{Book: &meridianv1.BookQuery{Commodity: 1, Depth: 1}}}})
		requireSuccess(t, err)
		if bids := response.Read.Book.Bids; len(bids) != step.expectedCount {
			t.Fatalf("after %s more the book has the bids %v, expected %d", step.duration, bids, step.expectedCount)
		}
	}
	response, err := ledger.Call(t.Context(), client.NewTransaction(buyer, "grant").MintMoney(buyer.Account, 1, 1).Request())
	if requireSuccess(t, err); response.Timestamp < deadline.UnixNano() {
		t.Errorf("an action has the time %v, expected one after %v", time.Unix(0, response.Timestamp), deadline)
	}
	expectBinaryOutput(t, `"kind":"grant"`, "export", "--cluster-dir", info.ClusterDirectory)
	expectBinaryOutput(t, "expected at most", "sandbox", "advance-clock", "2000000h", "--cluster-dir", info.ClusterDirectory)

	requireSuccess(t, stop())
	if _, err := os.Stat(info.ClusterDirectory); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the directory %s remains: %v", info.ClusterDirectory, err)
	}
}

func TestSandboxNeverBecomesACluster(t *testing.T) {
	info, _ := startSandbox(t)
	addresses := make([]string, 2)
	for index := range addresses {
		var err error
		addresses[index], err = localcluster.ReserveFreeAddress()
		requireSuccess(t, err)
	}
	node := []string{"node", "--listen", addresses[0], "--peer-listen", addresses[1], "--data-dir", t.TempDir()}
	expectBinaryOutput(t, "this is a sandbox", append(node, "--join", info.Address, "--join-token", clusterdir.GetJoinTokenPath(info.ClusterDirectory))...)

	identity, err := os.ReadFile(filepath.Join(info.ClusterDirectory, "node", clusterdir.IdentityFileName))
	requireSuccess(t, errors.Join(err, os.WriteFile(filepath.Join(node[len(node)-1], clusterdir.IdentityFileName), identity, 0o600)))
	expectBinaryOutput(t, "belongs to a sandbox", node...)
	expectBinaryOutput(t, "expected 3 or 5", strings.Fields("init --replicas 1 --cluster-dir "+t.TempDir())...)
}

func TestClockOfAClusterCannotBeAdvanced(t *testing.T) {
	startCommandRunner(t).expectOutput("^error: .*not a sandbox", "sandbox advance-clock 1h")
}
