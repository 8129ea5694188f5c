//go:build slow

package checker_test

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
	"github.com/dovetailforge/meridian/internal/verify/checker"
)

// listFieldsProgram prints the full name of every field of the API in whose source tree it runs.
const listFieldsProgram = `package main

import (
	"fmt"

	_ "github.com/dovetailforge/meridian/api/meridian/v1"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
)

func main() {
	protoregistry.GlobalTypes.RangeMessages(func(message protoreflect.MessageType) bool {
		for index := range message.Descriptor().Fields().Len() {
			fmt.Println(message.Descriptor().Fields().Get(index).FullName())
		}
		return true
	})
}
`

// buildRelease builds commit from the repository's history. It returns the executable and the fields of its API.
func buildRelease(t *testing.T, commit string) (binary string, fields map[string]bool) {
	t.Helper()
	runCommand := func(directory, name string, arguments ...string) string {
		var errorOutput bytes.Buffer
		command := exec.CommandContext(t.Context(), name, arguments...)
		command.Dir, command.Stderr = directory, &errorOutput
		output, err := command.Output()
		if err != nil {
			t.Fatalf("%v: %v: %s", command, err, &errorOutput)
		}
		return strings.TrimSpace(string(output))
	}
	directory := t.TempDir()
	runCommand(runCommand(".", "git", "rev-parse", "--show-toplevel"), "git", "archive", "--output", filepath.Join(directory, "source.tar"), commit)
	runCommand(directory, "tar", "-xf", "source.tar")
	runCommand(directory, "go", "build", "-pgo=off", "-buildvcs=false", "-o", "meridian", "./cmd/meridian")
	requireNoError(t, os.WriteFile(filepath.Join(directory, "list_fields.go"), []byte(listFieldsProgram), 0o600))
	fields = map[string]bool{}
	for name := range strings.FieldsSeq(runCommand(directory, "go", "run", "list_fields.go")) {
		fields[name] = true
	}
	return filepath.Join(directory, "meridian"), fields
}

// setBinary runs upgradeCluster while no command runs.
func (r *trafficRun) setBinary(binary string, upgradeCluster func()) {
	r.binaryMutex.Lock()
	defer r.binaryMutex.Unlock()
	upgradeCluster()
	r.binary = binary
}

// runTrafficAcrossUpgrade sends half of the traffic to a cluster of commit, and half after its upgrade.
func runTrafficAcrossUpgrade(t *testing.T, commit string) (traffic *trafficRun, upgradeTime time.Time) {
	t.Helper()
	options, world := localcluster.Options{Directory: t.TempDir(), ShardCount: 4}, newRandomWorld()
	// A release silently drops the fields that it lacks, and so executes another request than the recorded one.
	options.Binary, world.supportedFields = buildRelease(t, commit)
	newBinary := clustertest.GetBinary(t)
	released, err := localcluster.Start(t.Context(), options)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, released.Stop()) })
	traffic = startWorldTraffic(t, world, options.Directory, t.TempDir(), options.Binary)
	defer traffic.stopCallers()
	world.waitForAnswers(t, 30_000)
	requireRefusalOfMixedReleases(t, released, options.Binary, newBinary)
	traffic.setBinary(newBinary, func() {
		requireNoError(t, released.Stop())
		upgradeTime, options.Binary = time.Now(), newBinary
		clustertest.Start(t, options)
	})
	world.mutex.Lock()
	world.supportedFields = nil
	world.mutex.Unlock()
	world.waitForAnswers(t, 30_000)
	traffic.finish(t)
	return traffic, upgradeTime
}

// requireRefusalOfMixedReleases starts newBinary on one node of a cluster that runs releasedBinary, with its disk and with an
// empty one. The node then returns to releasedBinary with its disk.
func requireRefusalOfMixedReleases(t *testing.T, cluster *localcluster.Cluster, releasedBinary, newBinary string) {
	t.Helper()
	const expectedError = "runs an earlier release, which cannot run beside this one"
	node := cluster.Nodes()[1]
	requireNoError(t, node.Stop())
	requireFailedStart(t, cluster, node, newBinary, expectedError)
	savedDirectory := node.DataDirectory + ".saved"
	requireNoError(t, os.Rename(node.DataDirectory, savedDirectory))
	requireFailedStart(t, cluster, node, newBinary, expectedError)
	requireNoError(t, errors.Join(os.RemoveAll(node.DataDirectory), os.Rename(savedDirectory, node.DataDirectory)))
	cluster.SetBinary(releasedBinary)
	requireNoError(t, node.Restart())
	status, err := cluster.WaitUntilHealthy(t.Context())
	requireNoError(t, err)
	if len(status.Nodes) != 3 || cluster.FindNode(status, 2) != node {
		t.Fatalf("the cluster has the nodes %v, expected its original three", status.Nodes)
	}
}

// rollingReleases lists the released commits from which this one can be installed node by node.
var rollingReleases = []string{"3ff4562", "1093685", "57a4dd7e"}

func TestRollingUpgradeFromEachReleaseKeepsEveryPromise(t *testing.T) {
	for _, commit := range rollingReleases {
		t.Run(commit, func(t *testing.T) {
			var releasedBinary string
			world := newRandomWorld()
			releasedBinary, world.supportedFields = buildRelease(t, commit)
			runRollingUpgrade(t, world, releasedBinary, clustertest.GetBinary(t))
		})
	}
}

func TestRandomTrafficAcrossUpgradeFromThirdReleaseKeepsEveryPromise(t *testing.T) {
	traffic, _ := runTrafficAcrossUpgrade(t, "6d71639")
	requireNoViolation(t, traffic.verify(t, false))
}

// The first release breaks the promises that were added after it. Its part of a history must pass all the same.
func TestRandomTrafficAcrossUpgradeKeepsEveryPromise(t *testing.T) {
	traffic, _ := runTrafficAcrossUpgrade(t, "6646bba")
	report := traffic.verify(t, false)
	requireNoViolation(t, report)
	if report.BeforeUpgradeCount == 0 || report.BeforeUpgradeCount > report.TransactionCount*3/4 {
		t.Errorf("%d of %d transactions are before the upgrade, expected about half", report.BeforeUpgradeCount, report.TransactionCount)
	}
	strict := traffic.verify(t, true)
	for _, promise := range []checker.Promise{
		checker.PromiseFreeze, checker.PromiseMatching, checker.PromiseSerialOrder, checker.PromiseFencing, checker.PromiseClosure, checker.PromiseTickets,
	} {
		if strict.CountsByPromise[promise] == 0 {
			t.Errorf("with NeverUpgraded, the first release's transactions cause no violation of %s", promise)
		}
	}
}

func TestRandomTrafficAcrossUpgradeFromSecondReleaseKeepsEveryPromise(t *testing.T) {
	traffic, upgradeTime := runTrafficAcrossUpgrade(t, "a3c38c8")
	report := traffic.verify(t, false)
	report.Violations = slices.DeleteFunc(report.Violations, func(violation checker.Violation) bool {
		if !isSecondReleaseBug(violation, upgradeTime) {
			return false
		}
		t.Logf("a bug of the second release: %v", violation)
		report.ViolationCount--
		return true
	})
	requireNoViolation(t, report)
}

var answerTimePattern = regexp.MustCompile(`answered (\d+)`)

// isSecondReleaseBug reports whether violation is one of that release's two rare wrong answers (journal/bugs/early-replies.md,
// journal/bugs/joined-calls-and-closures.md), in a call that was answered before upgradeTime. The checker is right to report those.
func isSecondReleaseBug(violation checker.Violation, upgradeTime time.Time) bool {
	match := answerTimePattern.FindStringSubmatch(violation.Evidence)
	if match == nil {
		return false
	}
	answerTime, err := strconv.ParseInt(match[1], 10, 64)
	return err == nil && answerTime < upgradeTime.UnixNano() &&
		(strings.Contains(violation.Evidence, "an item whose creation was acknowledged") || strings.Contains(violation.Evidence, "an instance's closure {"))
}
