//go:build s3

package archive

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/dovetailforge/meridian/internal/admin/localcluster"
)

const identities = `{"identities": [{"name": "test", "credentials": [{"accessKey": "access", "secretKey": "secret"}], "actions": ["Admin"]}]}`

// startSeaweedFS runs the weed executable on loopback until the test ends, and returns its S3 URL.
func startSeaweedFS(t *testing.T) string {
	directory := t.TempDir()
	configPath := filepath.Join(directory, "identities.json")
	requireNoError(t, os.WriteFile(configPath, []byte(identities), 0o600))
	arguments := []string{
		"server", "-dir=" + directory, "-ip=127.0.0.1", "-master.telemetry=false", "-master.volumeSizeLimitMB=256", "-volume.max=20",
		"-s3", "-s3.config=" + configPath, "-s3.port.iceberg=0",
		"-filer.localSocket=" + filepath.Join(directory, "filer"), "-s3.localSocket=" + filepath.Join(directory, "s3"),
	}
	addresses := map[string]string{}
	for _, flag := range strings.Fields("s3.port s3.port.grpc master.port master.port.grpc volume.port volume.port.grpc filer.port filer.port.grpc") {
		address, err := localcluster.ReserveFreeAddress()
		requireNoError(t, err)
		_, port, _ := strings.Cut(address, ":")
		addresses[flag], arguments = address, append(arguments, fmt.Sprintf("-%s=%s", flag, port))
	}
	var output bytes.Buffer
	server := exec.CommandContext(t.Context(), "weed", arguments...)
	server.Dir, server.Stdout, server.Stderr = directory, &output, &output
	server.Env = append(server.Environ(), "TMPDIR="+directory) // for its log files
	requireNoError(t, server.Start())
	t.Cleanup(func() {
		// The end of the test's context kills the server.
		if _ = server.Wait(); t.Failed() {
			t.Log(output.String())
		}
	})
	return "http://" + addresses["s3.port"]
}

func TestBucket(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "access")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	location := startSeaweedFS(t) + "/ledger/history"
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	store, err := openBucket(t.Context(), location)
	requireNoError(t, err)
	for store.client.MakeBucket(ctx, store.bucket, minio.MakeBucketOptions{}) != nil {
		requireNoError(t, ctx.Err())
		time.Sleep(200 * time.Millisecond)
	}
	checkLocation(t, location)

	t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong")
	store, err = openBucket(t.Context(), location)
	if requireNoError(t, err); store.ReadObject("object", 0, 1, io.Discard) == nil {
		t.Fatal("ReadObject with a wrong secret key succeeded")
	}
}
