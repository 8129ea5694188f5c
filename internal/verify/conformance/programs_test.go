package conformance

import (
	"context"
	"flag"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
)

var measuresCPU = flag.Bool("measure-cpu", false, "run TestReportCPUOfAnAction")

func runProgram(t *testing.T, command []string, arguments ...string) string {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	output, err := exec.CommandContext(ctx, command[0], slices.Concat(command[1:], arguments)...).CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", command, err, output)
	}
	return string(output)
}

// testPrograms runs each example, and the tests of what only one SDK has.
func (c *realCluster) testPrograms(t *testing.T) {
	t.Parallel()
	if len(listSDKs()) == 1 {
		t.Skip("MERIDIAN_SDK_BUILD is empty")
	}
	for index, tested := range listSDKs()[1:] {
		t.Run(tested.name, func(t *testing.T) {
			output := runProgram(t, tested.exampleCommand, c.CredentialPath("instance"))
			for _, text := range []string{"mined item", "sold ore for 495", "traded 100 units at 5", "destroyed ship", "closed the session: committed"} {
				if strings.Count(output, text) != 1 {
					t.Errorf("output %q, expected %q once", output, text)
				}
			}
			// The examples share their accounts, but each run of the tests has its own.
			t.Parallel()
			runProgram(t, tested.testCommand, c.Directory(), strconv.Itoa(2_000_000+1000*index))
		})
	}
}

// TestReportCPUOfAnAction logs the CPU time of each driver's whole process for building an action, sending it and handling its result.
func TestReportCPUOfAnAction(t *testing.T) {
	if !*measuresCPU {
		t.Skip("it needs -measure-cpu")
	}
	const warmupTickCount, tickCount = 50, 100
	c := &realCluster{Cluster: clustertest.Start(t, localcluster.Options{NodeArguments: []string{allowTLS12Argument}})}
	for _, tested := range listSDKs() {
		d := connectDriver(t, tested, clientOptions{CredentialsPath: c.CredentialPath("service"), DisableRouting: true, MaxPendingCount: 1 << 20})
		d.runCommand(message{Name: "measure_cpu", Account: 1, TickCount: warmupTickCount, CallCount: 200})
		for _, callCount := range []int{1, 20, 200} {
			microseconds := d.runCommand(message{Name: "measure_cpu", Account: 1, TickCount: tickCount, CallCount: callCount}).CPUMicroseconds
			t.Logf("%s, %d actions a tick: %.1f us an action", tested.name, callCount, float64(microseconds)/float64(tickCount*callCount))
		}
	}
}
