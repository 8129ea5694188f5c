package archive

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func TestStoreThatIgnoresConditionalWritesIsDetected(t *testing.T) {
	store := openTestBucket(t, func(_ http.ResponseWriter, request *http.Request) { _, _ = io.Copy(io.Discard, request.Body) })
	if err := VerifyStore(store, "directory"); !errors.Is(err, ErrConditionalWriteIgnored) {
		t.Fatalf("VerifyStore returned %v, expected %v", err, ErrConditionalWriteIgnored)
	}
}

func TestUnorderedListingIsSortedAndFiltered(t *testing.T) {
	store := openTestBucket(t, func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprint(writer, "<ListBucketResult>")
		for _, key := range []string{"list/4", "list/1", "list/3", "list/2"} {
			fmt.Fprintf(writer, "<Contents><Key>%s</Key></Contents>", key)
		}
		fmt.Fprint(writer, "</ListBucketResult>")
	})
	objects, err := store.ListObjects("list", "list/1")
	expected := []string{"list/2", "list/3", "list/4"}
	if err != nil || !slices.EqualFunc(objects, expected, func(object Object, name string) bool { return object.Name == name }) {
		t.Fatalf("ListObjects returned %v and error %v, expected %v", objects, err, expected)
	}
}

// openBucketWithVariable returns a store that accepts only the session token in validToken. Of AWS's variables, only the region and name are set.
func openBucketWithVariable(t *testing.T, validToken *atomic.Value, name, value string) *bucketStore {
	for _, variable := range os.Environ() {
		if other, _, _ := strings.Cut(variable, "="); strings.HasPrefix(other, "AWS_") {
			t.Setenv(other, "")
		}
	}
	t.Setenv("HOME", t.TempDir())
	t.Setenv("AWS_REGION", "test")
	t.Setenv(name, value)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("X-Amz-Security-Token") != validToken.Load() {
			writer.WriteHeader(http.StatusForbidden)
			return
		}
		writer.WriteHeader(http.StatusNoContent)
	}))
	t.Cleanup(server.Close)
	store, err := openBucket(t.Context(), server.URL+"/bucket")
	requireNoError(t, err)
	return store
}

func TestRotatedCredentialsFileIsReadAgain(t *testing.T) {
	var validToken atomic.Value
	path := filepath.Join(t.TempDir(), "credentials")
	store := openBucketWithVariable(t, &validToken, "AWS_SHARED_CREDENTIALS_FILE", path)
	for _, token := range []string{"first", "second"} {
		validToken.Store(token)
		requireNoError(t, os.WriteFile(path, []byte("[default]\naws_access_key_id=access\naws_secret_access_key=secret\naws_session_token="+token), 0o600))
		requireNoError(t, store.DeleteObject("object"))
	}
}

func TestExpiredCredentialsAreRequestedAgain(t *testing.T) {
	var validToken atomic.Value
	issuer := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(writer, `{"AccessKeyId": "access", "SecretAccessKey": "secret", "Token": %q, "Expiration": %q}`,
			validToken.Load(), time.Now().Add(-time.Second).Format(time.RFC3339))
	}))
	defer issuer.Close()
	store := openBucketWithVariable(t, &validToken, "AWS_CONTAINER_CREDENTIALS_FULL_URI", issuer.URL)
	for _, token := range []string{"first", "second"} {
		validToken.Store(token)
		requireNoError(t, store.DeleteObject("object"))
	}
}
