package archive

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestOnlyOldTemporaryFilesAreDeleted(t *testing.T) {
	for _, test := range []struct {
		name      string
		age       time.Duration
		isDeleted bool
	}{{partialPrefix + "OLD", 2 * abandonedFileAge, true}, {partialPrefix + "NEW", 0, false}, {"object", 2 * abandonedFileAge, false}} {
		location := t.TempDir()
		filePath := filepath.Join(location, test.name)
		store, err := OpenStore(t.Context(), location)
		if err := errors.Join(err, os.WriteFile(filePath, nil, 0o600), os.Chtimes(filePath, time.Time{}, time.Now().Add(-test.age))); err != nil {
			t.Fatal(err)
		}
		if err := errors.Join(store.DeleteAbandonedFiles("missing"), store.DeleteAbandonedFiles("")); err != nil {
			t.Fatal(err)
		}
		if _, err := os.Stat(filePath); errors.Is(err, fs.ErrNotExist) != test.isDeleted {
			t.Errorf("%+v: the status of the file has error %v", test, err)
		}
	}
}
