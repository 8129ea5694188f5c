//go:build s3

package clustertest

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/dovetailforge/meridian/internal/admin/localcluster"
)

const identities = `{"identities": [{"name": "test", "credentials": [{"accessKey": "access", "secretKey": "secret"}], "actions": ["Admin"]}]}`

// StartBucket runs SeaweedFS's weed executable on loopback until the test ends, and returns the URL of an empty bucket.
// It puts the credentials in the environment.
func StartBucket(t testing.TB) string {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	directory := t.TempDir()
	configPath := filepath.Join(directory, "identities.json")
	check(os.WriteFile(configPath, []byte(identities), 0o600))
	arguments := []string{
		"server", "-dir=" + directory, "-ip=127.0.0.1", "-master.telemetry=false", "-master.volumeSizeLimitMB=256", "-volume.max=70",
		"-s3", "-s3.config=" + configPath, "-s3.port.iceberg=0",
		"-filer.localSocket=" + filepath.Join(directory, "filer"), "-s3.localSocket=" + filepath.Join(directory, "s3"),
	}
	addresses := map[string]string{}
	for _, flag := range strings.Fields("s3.port s3.port.grpc master.port master.port.grpc volume.port volume.port.grpc filer.port filer.port.grpc") {
		address, err := localcluster.ReserveFreeAddress()
		check(err)
		_, port, _ := strings.Cut(address, ":")
		addresses[flag], arguments = address, append(arguments, fmt.Sprintf("-%s=%s", flag, port))
	}
	var output bytes.Buffer
	server := exec.CommandContext(t.Context(), "weed", arguments...)
	server.Dir, server.Stdout, server.Stderr = directory, &output, &output
	server.Env = append(server.Environ(), "TMPDIR="+directory) // for its log files
	check(server.Start())
	t.Cleanup(func() {
		// The end of the test's context kills the server.
		if _ = server.Wait(); t.Failed() {
			t.Log(output.String())
		}
	})
	t.Setenv("AWS_ACCESS_KEY_ID", "access")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	client, err := minio.New(addresses["s3.port"], &minio.Options{Creds: credentials.NewEnvAWS()})
	check(err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for client.MakeBucket(ctx, "ledger", minio.MakeBucketOptions{}) != nil {
		check(ctx.Err())
		time.Sleep(200 * time.Millisecond)
	}
	return "http://" + addresses["s3.port"] + "/ledger"
}
