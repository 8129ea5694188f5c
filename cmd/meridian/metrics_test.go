package main

import (
	"context"
	"io"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
)

func applyToNodes(t *testing.T, apply func(*localcluster.Node) error, nodes ...*localcluster.Node) {
	t.Helper()
	for _, node := range nodes {
		if err := apply(node); err != nil {
			t.Fatal(err)
		}
	}
}

func (r commandRunner) scrapeNode(index int) string {
	credentials, err := r.cluster.LoadCredentials("reader")
	if err != nil {
		r.t.Fatal(err)
	}
	config, err := credentials.NewTLSConfig()
	if err != nil {
		r.t.Fatal(err)
	}
	return fetchMetrics(r.t, config, r.cluster.Addresses()[index], credentials.Token)
}

func TestAlertsUseOnlyMetricsThatExist(t *testing.T) {
	rules, err := os.ReadFile("../../deploy/alerts.yml")
	if err != nil {
		t.Fatal(err)
	}
	r := commandRunner{t, clustertest.Start(t, localcluster.Options{NodeArguments: []string{"--archive", t.TempDir()}})}
	metrics := r.scrapeNode(0)
	for _, name := range regexp.MustCompile(`meridian_\w+`).FindAllString(string(rules), -1) {
		if !strings.Contains(metrics, "\n"+name+" ") && !strings.Contains(metrics, "\n"+name+"{") {
			t.Errorf("the node has no metric %s", name)
		}
	}
}

func TestContinuousBackupReportsItsTime(t *testing.T) {
	r := startCommandRunner(t)
	ctx, cancel := context.WithCancel(t.Context())
	root, results := newRootCommand(), make(chan error, 1)
	root.SetErr(io.Discard)
	root.SetArgs([]string{"backup", "--follow", clustertest.AllowBackupLocation(t, t.TempDir()), "--cluster-dir", r.cluster.Directory()})
	go func() { results <- root.ExecuteContext(ctx) }()
	isReported := func() bool { return !strings.Contains(r.scrapeNode(0), "\nmeridian_last_backup_timestamp_seconds 0\n") }
	for deadline := time.Now().Add(time.Minute); !isReported() && time.Now().Before(deadline); {
		time.Sleep(50 * time.Millisecond)
	}
	wasReported := isReported()
	cancel()
	if err := <-results; err != nil || !wasReported {
		t.Fatalf("the backup ended with error %v and had reported its time: %t, expected no error and true", err, wasReported)
	}
}

func TestEveryNodeReportsTheLastBackupAcrossRestarts(t *testing.T) {
	r := startCommandRunner(t)
	getBackupTime := func(index int) float64 {
		match := regexp.MustCompile(`\nmeridian_last_backup_timestamp_seconds (\S+)`).FindStringSubmatch(r.scrapeNode(index))
		if match == nil {
			t.Fatalf("node %d has no metric of the last backup", index+1)
		}
		seconds, _ := strconv.ParseFloat(match[1], 64)
		return seconds
	}
	r.expectOutput("error: ", "backup "+r.cluster.Directory())
	if seconds := getBackupTime(0); seconds != 0 {
		t.Fatalf("the last backup is at %f after a failed one, expected 0", seconds)
	}
	start := time.Now()
	r.expectOutput("^Wrote", "backup "+t.TempDir())
	end := time.Now()
	applyToNodes(t, (*localcluster.Node).Kill, r.cluster.Nodes()...)
	applyToNodes(t, (*localcluster.Node).Restart, r.cluster.Nodes()...)
	if _, err := r.cluster.WaitUntilHealthy(t.Context()); err != nil {
		t.Fatal(err)
	}
	for index := range r.cluster.Nodes() {
		for deadline := time.Now().Add(time.Minute); getBackupTime(index) == 0 && time.Now().Before(deadline); {
			time.Sleep(50 * time.Millisecond)
		}
		if seconds := getBackupTime(index); seconds < float64(start.Unix()-1) || seconds > float64(end.Unix()+2) {
			t.Errorf("node %d has the last backup at %f, expected %d to %d", index+1, seconds, start.Unix(), end.Unix())
		}
	}
}
