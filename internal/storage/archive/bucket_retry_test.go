package archive

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func openTestBucket(t *testing.T, handler http.HandlerFunc) *bucketStore {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	t.Setenv("AWS_ACCESS_KEY_ID", "access")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	t.Setenv("AWS_REGION", "test")
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Second)
	t.Cleanup(cancel)
	store, err := openBucket(ctx, server.URL+"/bucket")
	requireNoError(t, err)
	return store
}

func TestStalledListingTimesOut(t *testing.T) {
	store := openTestBucket(t, func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() })
	store.requestTimeout = 100 * time.Millisecond
	if _, err := store.ListObjects("directory", ""); err == nil || store.ctx.Err() != nil {
		t.Fatalf("the listing returned %v with context error %v, expected its own timeout", err, store.ctx.Err())
	}
}

func TestSlowReadDoesNotTimeOut(t *testing.T) {
	const byteInterval = 100 * time.Millisecond
	const sizeBytes = int64(requestTimeout/byteInterval) + 10
	store := openTestBucket(t, func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		for range sizeBytes {
			time.Sleep(byteInterval)
			_, _ = writer.Write([]byte{0})
			writer.(http.Flusher).Flush()
		}
	})
	requireNoError(t, store.ReadObject("object", 0, sizeBytes, io.Discard))
}

func TestCreateObjectSurvivesALostReply(t *testing.T) {
	const storedContent = "stored"
	var isStored atomic.Bool
	store := openTestBucket(t, func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case request.Method == http.MethodGet:
			http.ServeContent(writer, request, "", time.Now(), strings.NewReader(storedContent))
		case isStored.Swap(true):
			writer.WriteHeader(http.StatusPreconditionFailed)
		default:
			writer.WriteHeader(http.StatusInternalServerError)
		}
	})
	requireNoError(t, store.CreateObject("object", []byte(storedContent)))
	for _, content := range []string{"others", "stor"} {
		if err := store.CreateObject("object", []byte(content)); !errors.Is(err, fs.ErrExist) {
			t.Errorf("creating the object with content %q returned %v, expected %v", content, err, fs.ErrExist)
		}
	}
}
