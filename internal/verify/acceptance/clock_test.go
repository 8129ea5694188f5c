package acceptance

import (
	"context"
	"encoding/json"
	"fmt"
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
)

const (
	clockOffsetSuffix = ".clock-offset"
	// offsetClockSource reads the offset of a node's system clock from a file beside its data directory.
	offsetClockSource = `package platform

import ("os"; "slices"; "time")

func readClockOffset() time.Duration {
	content, _ := os.ReadFile(os.Args[slices.Index(os.Args, "--data-dir")+1] + "` + clockOffsetSuffix + `")
	offset, _ := time.ParseDuration(string(content))
	return offset
}
`
)

// buildOffsetClockBinary builds an executable whose platform.System adds readClockOffset to the system clock. It uses
// an overlay, so the product has no switch for a wrong clock.
func buildOffsetClockBinary(t *testing.T) string {
	const reading = "time.Now().UnixNano()"
	s, directory := &scenario{T: t}, t.TempDir()
	systemPath, err := filepath.Abs("../../base/platform/system.go")
	s.requireNoError(err)
	system, err := os.ReadFile(systemPath)
	if s.requireNoError(err); strings.Count(string(system), reading) != 1 {
		t.Fatalf("%s does not have %s exactly once", systemPath, reading)
	}
	writeFile := func(name, content string) string {
		s.requireNoError(os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
		return filepath.Join(directory, name)
	}
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": {
		systemPath: writeFile("system.go", strings.Replace(string(system), reading, "time.Now().Add(readClockOffset()).UnixNano()", 1)),
		filepath.Join(filepath.Dir(systemPath), "offset_clock.go"): writeFile("offset_clock.go", offsetClockSource),
	}})
	s.requireNoError(err)
	binary := filepath.Join(directory, "meridian")
	if output, err := exec.Command("go", "build", "-pgo=off", "-overlay", writeFile("overlay.json", string(overlay)), "-o", binary, "../../../cmd/meridian").CombinedOutput(); err != nil {
		t.Fatalf("build with the overlay: %v: %s", err, output)
	}
	return binary
}

func (s *scenario) setClockOffset(offset time.Duration, nodes ...*localcluster.Node) {
	for _, node := range nodes {
		path := node.DataDirectory + clockOffsetSuffix
		s.requireNoError(os.WriteFile(path+".new", []byte(offset.String()), 0o600))
		s.requireNoError(os.Rename(path+".new", path))
	}
}

// waitForTimeUncertainty waits until exactly nodeCount nodes answer with a time whose uncertainty is within a minute of expected.
func (s *scenario) waitForTimeUncertainty(nodeCount int, expected time.Duration) {
	s.Helper()
	s.waitUntil(func() error {
		status, err := s.cluster.GetStatus(s.Context())
		matchCount := 0
		for _, node := range status.GetNodes() {
			uncertainty := time.Duration(node.Usage.GetTimeUncertaintyNs())
			if node.Usage != nil && !node.Usage.ClusterTimeUnknown && (uncertainty == 0) == (expected == 0) && (uncertainty-expected).Abs() < time.Minute {
				matchCount++
			}
		}
		if matchCount != nodeCount {
			return fmt.Errorf("%d nodes have an uncertainty of %v, expected %d: %v, %w", matchCount, expected, nodeCount, status.GetNodes(), err)
		}
		return nil
	})
}

// expectUncertainTime repeats call, whose context ends after a second, until it fails because of the uncertain time.
func (s *scenario) expectUncertainTime(call func(context.Context) error) {
	s.Helper()
	s.waitUntil(func() error {
		ctx, cancel := context.WithTimeout(s.Context(), time.Second)
		defer cancel()
		err := call(ctx)
		if code := client.GetCode(err); code/100 != 2 {
			s.Fatalf("error %v with code %v, expected a retryable refusal", err, code)
		} else if !strings.Contains(err.Error(), "time is uncertain") {
			return err
		}
		return nil
	})
}

func (s *scenario) expectUncertainRequest(request *meridianv1.Request) {
	s.Helper()
	ledger := s.dialLedger("service", client.Options{Retry: client.RetryPolicy{MaxAttemptCount: 1}})
	s.expectUncertainTime(func(ctx context.Context) error {
		_, err := ledger.Call(ctx, request)
		return err
	})
}

func TestWrongClocksDecideNoDeadline(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{Binary: buildOffsetClockBinary(t), ShardCount: shardCount})
	s := newScenario(t, cluster, true)
	checkRestartWithDifferingClocks(s)
	checkStepOfAllClocks(s)
	auditCluster(t, cluster)
}

// checkRestartWithDifferingClocks lets an hour pass while the cluster is down. The clock of the first node misses it, and the last node starts late.
func checkRestartWithDifferingClocks(s *scenario) {
	buyer, seller, nodes, tokenPath := s.createAccount(100), s.createAccount(0), s.cluster.Nodes(), filepath.Join(s.TempDir(), "reader.json")
	bid, ask := s.newBid(buyer, 10, 1), s.newAsk(seller, 10, 1)
	bid.GetAction().GetPlaceOrder().ExpireTime = time.Now().Add(30 * time.Minute).UnixNano()
	s.commit(s.service, bid)
	s.expectCommandOutput("Wrote credential", "credential", "create", "reader", "--role", "reader", "--lifetime", "30m", "--output", tokenPath)
	credentials, err := client.LoadCredentials(tokenPath)
	s.requireNoError(err)
	dialWithToken := func(ctx context.Context) error {
		ledger, err := client.Dial(ctx, client.Options{Credentials: credentials})
		if err == nil {
			ledger.Close()
		}
		return err
	}
	s.waitUntilHealthy()
	for _, node := range nodes {
		s.requireNoError(node.Kill())
	}
	s.setClockOffset(time.Hour, nodes[1:]...)
	s.requireNoError(nodes[0].Restart())
	s.requireNoError(nodes[1].Restart())
	s.waitForTimeUncertainty(2, time.Hour)
	s.commit(s.service, newPayment(buyer, seller, 1))
	s.expectUncertainRequest(ask)
	credentials.Addresses = []string{nodes[0].ClientAddress}
	s.expectUncertainTime(dialWithToken)
	s.expectCommandOutput(`know the cluster's time only within .*start the nodes that are down`, "status")
	s.expectCommandOutput("time is uncertain", "node", "join-token")

	s.requireNoError(nodes[2].Restart())
	s.waitForTimeUncertainty(3, 0)
	if order := s.commit(s.service, ask).Order; order.FilledQuantity != 0 {
		s.Fatalf("order %v, expected no fill of the expired bid", order)
	}
	if err := dialWithToken(s.Context()); client.GetCode(err) != meridianv1.Code_CODE_UNAUTHENTICATED {
		s.Fatalf("the expired token gave %v, expected CODE_UNAUTHENTICATED", err)
	}
}

// checkStepOfAllClocks starts with a cluster whose time is an hour ahead of this process.
func checkStepOfAllClocks(s *scenario) {
	party := s.createAccount(0)
	newMint := func() *client.Transaction { return newTransaction(party).MintMoney(party.Account, currency, 1) }
	s.setClockOffset(3*time.Hour, s.cluster.Nodes()...)
	s.waitForTimeUncertainty(3, 2*time.Hour)
	if lead := time.Until(time.Unix(0, s.expectCode(s.service, newMint().Request(), codeOK).Timestamp)); (lead - time.Hour).Abs() > 10*time.Minute {
		s.Fatalf("a timestamp is %v ahead of this process, expected the hour from before the step", lead)
	}
	delayed := newMint().RequireTime(time.Now().Add(2*time.Hour), time.Time{}).Request()
	s.expectUncertainRequest(delayed)
	s.expectCommandOutput("the pending step is 2h0m0s", "node", "accept-clock-step", "--step=-2h")
	arguments := s.expectCommandOutput("run `meridian (node accept-clock-step .*)`", "status")[1]
	s.expectCommandOutput("steps by 2h0m0s", strings.Fields(arguments)...)
	s.waitForTimeUncertainty(3, 0)
	s.commit(s.service, delayed)
}
