package archive

import (
	"io"
	"net/http"
	"testing"
	"time"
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
