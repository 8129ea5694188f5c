package archive

import (
	"context"
	"crypto/md5"
	"encoding/base64"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
)

func TestUploadCarriesItsChecksum(t *testing.T) {
	const content = "content of a segment"
	checksums := make(chan string, maxAttemptCount)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		checksums <- request.Header.Get("Content-Md5")
	}))
	defer server.Close()
	t.Setenv("AWS_ACCESS_KEY_ID", "access")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	t.Setenv("AWS_REGION", "test")
	store, err := OpenStore(t.Context(), server.URL+"/bucket")
	requireNoError(t, err)
	requireNoError(t, store.PutObject("object", io.NewSectionReader(strings.NewReader(content), 0, int64(len(content)))))
	digest := md5.Sum([]byte(content))
	if checksum, expected := <-checksums, base64.StdEncoding.EncodeToString(digest[:]); checksum != expected {
		t.Errorf("Content-MD5 is %q, expected %q", checksum, expected)
	}
}

func TestFailureShowsInStatusAndMetricsUntilItEnds(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	location := t.TempDir()
	cluster := clustertest.Start(t, localcluster.Options{ShardCount: 1, NodeArguments: []string{"--archive=" + location, "--history-segment-size=16KiB"}})
	requireNoError(t, os.Rename(location, location+".offline"))
	credentials, err := cluster.LoadCredentials("operator")
	requireNoError(t, err)
	ledger, err := client.Dial(ctx, client.Options{Credentials: credentials})
	requireNoError(t, err)
	defer ledger.Close()
	for range 50 {
		_, err := ledger.Call(ctx, client.NewTransaction(client.Party{Account: 1}, "grant").SetMetadata(make([]byte, 800)).MintMoney(1, 1, 1).Request())
		requireNoError(t, err)
	}
	runCommand := func(name string) string {
		output, err := exec.CommandContext(ctx, clustertest.GetBinary(t), name, "--cluster-dir", cluster.Directory()).CombinedOutput()
		requireNoError(t, err)
		return string(output)
	}
	// An audit makes the leader take a checkpoint, after which its sealed segments are due.
	runCommand("audit")
	for _, isFailing := range []bool{true, false} {
		status, err := cluster.WaitUntil(ctx, func(status *meridianv1.ClusterStatus) bool {
			return strings.Contains(strings.Join(status.Warnings, "\n"), "cannot archive") == isFailing
		})
		requireNoError(t, err)
		if output := runCommand("status"); strings.Contains(output, location) != isFailing {
			t.Errorf("status %q, expected the archive's path: %v", output, isFailing)
		}
		metrics := ""
		for _, node := range status.Nodes {
			metrics += fetchMetrics(ctx, t, credentials, node.Location.ClientAddress)
		}
		if strings.Contains(metrics, "\nmeridian_archive_failing 1") != isFailing || strings.Count(metrics, "\nmeridian_archive_failures_total 0") == len(status.Nodes) {
			t.Errorf("the metrics count no failure, or meridian_archive_failing differs from %v", isFailing)
		}
		if isFailing {
			requireNoError(t, os.Rename(location+".offline", location))
		}
	}
}

func fetchMetrics(ctx context.Context, t *testing.T, credentials *client.Credentials, address string) string {
	config, err := credentials.NewTLSConfig()
	requireNoError(t, err)
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address+"/metrics", nil)
	requireNoError(t, err)
	request.Header.Set("Authorization", "Bearer "+credentials.Token)
	response, err := (&http.Transport{TLSClientConfig: config, DisableKeepAlives: true}).RoundTrip(request)
	requireNoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	requireNoError(t, err)
	return string(body)
}
