package archive

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/storage/history"
)

const proxyPage = "<html><head><title>Maintenance</title></head><body>Try again later</body></html>"

// openConstantBucket returns a store whose server gives the same response to every request.
func openConstantBucket(t *testing.T, statusCode int, body string, header ...string) *bucketStore {
	return openTestBucket(t, func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		for index := 0; index < len(header); index += 2 {
			writer.Header().Set(header[index], header[index+1])
		}
		writer.WriteHeader(statusCode)
		_, _ = io.WriteString(writer, body)
	})
}

func TestOnlyNoSuchKeyProvesThatAnObjectIsMissing(t *testing.T) {
	for body, isMissing := range map[string]bool{
		"<Error><Code>NoSuchKey</Code></Error>": true, "<Error><Code>NoSuchBucket</Code></Error>": false, proxyPage: false, "": false,
	} {
		store := openConstantBucket(t, http.StatusNotFound, body)
		if err := store.ReadObject("object", 0, 1, io.Discard); err == nil || errors.Is(err, fs.ErrNotExist) != isMissing {
			t.Errorf("body %q: ReadObject returned %v, expected an error with fs.ErrNotExist: %t", body, err, isMissing)
		}
		if err := store.DeleteObject("object"); (err == nil) != isMissing {
			t.Errorf("body %q: DeleteObject returned %v, expected success: %t", body, err, isMissing)
		}
	}
}

func TestProxyPageIsNoEmptyListing(t *testing.T) {
	if objects, err := openConstantBucket(t, http.StatusOK, proxyPage).ListObjects("list", ""); err == nil {
		t.Errorf("ListObjects returned %v, expected an error", objects)
	}
}

func TestConditionalRequestConflictIsRetried(t *testing.T) {
	var requestCount atomic.Int32
	store := openTestBucket(t, func(writer http.ResponseWriter, request *http.Request) {
		if _, _ = io.Copy(io.Discard, request.Body); requestCount.Add(1) == 1 {
			writer.WriteHeader(http.StatusConflict)
			_, _ = io.WriteString(writer, "<Error><Code>ConditionalRequestConflict</Code></Error>")
		}
	})
	requireNoError(t, store.CreateObject("object", []byte("content")))
}

func TestReadReturnsTheRequestedRangeOrFails(t *testing.T) {
	const content, offset, expected = "0123456789", 6, "678"
	for name, testCase := range map[string]struct {
		store                   Store
		isReadable, isTruncated bool
	}{
		"range ignored":         {store: openConstantBucket(t, http.StatusOK, content), isReadable: true},
		"range ignored, short":  {store: openConstantBucket(t, http.StatusOK, content[:8]), isTruncated: true},
		"earlier range":         {store: openConstantBucket(t, http.StatusPartialContent, content[4:], "Content-Range", "bytes 4-9/*"), isReadable: true},
		"later range":           {store: openConstantBucket(t, http.StatusPartialContent, content[7:], "Content-Range", "bytes 7-9/10")},
		"shorter range":         {store: openConstantBucket(t, http.StatusPartialContent, content[6:8], "Content-Range", "bytes 6-7/10")},
		"range of short object": {store: openConstantBucket(t, http.StatusPartialContent, content[6:8], "Content-Range", "bytes 6-7/8"), isTruncated: true},
	} {
		var output bytes.Buffer
		err := testCase.store.ReadObject("object", offset, int64(len(expected)), &output)
		if (err == nil) != testCase.isReadable || errors.Is(err, history.ErrTruncatedObject) != testCase.isTruncated || !strings.HasPrefix(expected, output.String()) {
			t.Errorf("%s: ReadObject wrote %q and returned %v, expected %q with success: %t, ErrTruncatedObject: %t",
				name, &output, err, expected, testCase.isReadable, testCase.isTruncated)
		}
	}
}
