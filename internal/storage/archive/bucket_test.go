//go:build s3

package archive

import (
	"io"
	"testing"

	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
)

func TestBucket(t *testing.T) {
	location := clustertest.StartBucket(t) + "/history"
	checkLocation(t, location)

	t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong")
	store, err := openBucket(t.Context(), location)
	if requireNoError(t, err); store.ReadObject("object", 0, 1, io.Discard) == nil {
		t.Fatal("ReadObject with a wrong secret key succeeded")
	}
}
