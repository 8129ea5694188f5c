package archive

import (
	"errors"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func TestCreateObjectSurvivesALostReply(t *testing.T) {
	const storedContent = "stored"
	var isStored atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case request.Method == http.MethodGet:
			http.ServeContent(writer, request, "", time.Now(), strings.NewReader(storedContent))
		case isStored.Swap(true):
			writer.WriteHeader(http.StatusPreconditionFailed)
		default:
			writer.WriteHeader(http.StatusInternalServerError)
		}
	}))
	defer server.Close()
	t.Setenv("AWS_ACCESS_KEY_ID", "access")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	t.Setenv("AWS_REGION", "test")
	store, err := OpenStore(t.Context(), server.URL+"/bucket")
	requireNoError(t, err)
	requireNoError(t, store.CreateObject("object", []byte(storedContent)))
	for _, content := range []string{"others", "stor"} {
		if err := store.CreateObject("object", []byte(content)); !errors.Is(err, fs.ErrExist) {
			t.Errorf("creating the object with content %q returned %v, expected %v", content, err, fs.ErrExist)
		}
	}
}
