//go:build unix

package archive

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

// createBlockingFile creates a named pipe, whose opening blocks until the test ends.
func createBlockingFile(t *testing.T, path string) {
	requireNoError(t, syscall.Mkfifo(path, 0o600))
	t.Cleanup(func() {
		if writer, err := os.OpenFile(path, os.O_WRONLY|syscall.O_NONBLOCK, 0); err == nil {
			writer.Close()
		}
	})
}

func TestReadOfAHungDirectoryEndsWithTheNodeOrAtItsTimeout(t *testing.T) {
	for _, isStopped := range []bool{false, true} {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		config := Config{Location: t.TempDir(), DataDirectory: t.TempDir(), NodeState: NodeRestarting}
		createBlockingFile(t, filepath.Join(config.Location, "object"))
		archiver, err := Open(ctx, config, slog.New(slog.DiscardHandler))
		requireNoError(t, err)
		store := archiver.Archive.Store.(*interruptibleDirectory)
		if store.readTimeout = time.Millisecond; isStopped {
			store.readTimeout = time.Hour
			cancel()
		}
		if err := store.ReadObject("object", 0, 1, io.Discard); err == nil || errors.Is(err, fs.ErrNotExist) {
			t.Errorf("isStopped %t: ReadObject returned %v, expected an outage", isStopped, err)
		}
	}
}

// writeCredentialProcess creates a program that runs prelude, and then prints keys whose session token is its arguments.
func writeCredentialProcess(t *testing.T, path, prelude string) {
	script := "#!/bin/sh\n" + prelude + `
echo "{\"Version\": 1, \"AccessKeyId\": \"access\", \"SecretAccessKey\": \"secret\", \"SessionToken\": \"token$1\"}"`
	requireNoError(t, os.WriteFile(path, []byte(script), 0o700))
}

func TestCredentialProcessMayHaveQuotationMarksOrNoArgument(t *testing.T) {
	directory := t.TempDir()
	writeCredentialProcess(t, filepath.Join(directory, "get-keys"), "")
	writeCredentialProcess(t, filepath.Join(directory, "get keys"), "")
	var validToken atomic.Value
	profilePath := filepath.Join(directory, "config")
	store := openBucketWithVariable(t, &validToken, "AWS_CONFIG_FILE", profilePath)
	for command, expectedToken := range map[string]string{`DIR/get-keys`: "token", `"DIR/get keys"`: "token", `"DIR/get keys" "a b" c`: "tokena b"} {
		validToken.Store(expectedToken)
		requireNoError(t, os.WriteFile(profilePath, []byte("[default]\ncredential_process = "+strings.Replace(command, "DIR", directory, 1)), 0o600))
		if err := store.DeleteObject("object"); err != nil {
			t.Errorf("credential_process = %s: %v", command, err)
		}
	}
}

func TestHungCredentialProcessDoesNotBlockLaterRenewals(t *testing.T) {
	directory := t.TempDir()
	programPath, profilePath, pipePath := filepath.Join(directory, "get-keys"), filepath.Join(directory, "config"), filepath.Join(directory, "pipe")
	createBlockingFile(t, pipePath)
	writeCredentialProcess(t, programPath, `read line < "$GET_KEYS_INPUT"`)
	requireNoError(t, os.WriteFile(profilePath, []byte("[profile ledger]\ncredential_process = "+programPath+" argument"), 0o600))
	for name, value := range map[string]string{"HOME": directory, "AWS_CONFIG_FILE": profilePath, "AWS_SHARED_CREDENTIALS_FILE": "", "AWS_PROFILE": "ledger", "GET_KEYS_INPUT": pipePath} {
		t.Setenv(name, value)
	}
	provider := &profileProvider{ctx: t.Context(), processTimeout: 100 * time.Millisecond}
	source := credentials.New(provider)
	if _, err := source.GetWithContext(nil); err == nil || !strings.Contains(err.Error(), "has not ended") {
		t.Fatalf("the renewal returned %v, expected a timeout", err)
	}
	t.Setenv("GET_KEYS_INPUT", profilePath)
	provider.processTimeout = time.Hour
	if value, err := source.GetWithContext(nil); err != nil || value.SessionToken != "tokenargument" {
		t.Errorf("the next renewal returned token %q and error %v, expected the keys", value.SessionToken, err)
	}
}
