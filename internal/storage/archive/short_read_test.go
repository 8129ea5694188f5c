package archive

import (
	"errors"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/storage/history"
)

// history takes wrong pages for a damaged object only after a ReadObject without an error.
func TestShortReadIsAnError(t *testing.T) {
	const content, requestedBytes = "12345", 10
	directory, err := openDirectory(t.TempDir())
	requireNoError(t, err)
	requireNoError(t, directory.CreateObject("object", []byte(content)))
	stores := map[string]Store{"short file": directory}
	for name, contentLength := range map[string]string{"short response": "5", "interrupted response": "10"} {
		stores[name] = openTestBucket(t, func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
			writer.Header().Set("Content-Length", contentLength)
			_, _ = io.WriteString(writer, content)
		})
	}
	for name, store := range stores {
		requireNoError(t, store.ReadObject("object", 0, int64(len(content)), io.Discard))
		if store.ReadObject("object", 0, requestedBytes, io.Discard) == nil {
			t.Errorf("%s: a read of %d bytes succeeded with %d, expected an error", name, requestedBytes, len(content))
		}
	}
}

func TestOnlyAnObjectThatEndsBeforeTheRangeIsTruncated(t *testing.T) {
	directory, err := openDirectory(t.TempDir())
	requireNoError(t, err)
	requireNoError(t, directory.CreateObject("object", []byte("12345")))
	openResponder := func(status int, header, value string) Store {
		return openTestBucket(t, func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
			writer.Header().Set(header, value)
			writer.WriteHeader(status)
			_, _ = io.WriteString(writer, "12345")
		})
	}
	for name, testCase := range map[string]struct {
		store       Store
		isTruncated bool
	}{
		"short file":           {directory, true},
		"short response":       {openResponder(http.StatusPartialContent, "Content-Length", "5"), true},
		"unsatisfiable range":  {openResponder(http.StatusRequestedRangeNotSatisfiable, "Content-Length", "5"), true},
		"interrupted response": {openResponder(http.StatusPartialContent, "Content-Length", "10"), false},
		"unknown length":       {openResponder(http.StatusPartialContent, "Transfer-Encoding", "identity"), false},
	} {
		if err := testCase.store.ReadObject("object", 0, 10, io.Discard); err == nil || errors.Is(err, history.ErrTruncatedObject) != testCase.isTruncated {
			t.Errorf("%s: the read returned %v, expected an error with ErrTruncatedObject: %t", name, err, testCase.isTruncated)
		}
	}
}
