package archive

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"path"
)

// ErrConditionalWriteIgnored reports a store whose CreateObject replaces an existing object.
var ErrConditionalWriteIgnored = errors.New("the store ignores If-None-Match, so two writers would overwrite each other's objects")

// VerifyStore checks, with a temporary object in directory, that store returns what was written and refuses to replace it.
func VerifyStore(store Store, directory string) error {
	name, expected := path.Join(directory, "store-check-"+rand.Text()), []byte(rand.Text())
	if err := store.CreateObject(name, expected); err != nil {
		return fmt.Errorf("write %s: %w", name, err)
	}
	// A store that permits no deletion keeps the object, which nothing reads.
	defer func() { _ = store.DeleteObject(name) }()
	if err := store.CreateObject(name, []byte(rand.Text())); err == nil {
		return ErrConditionalWriteIgnored
	} else if !errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("write %s again: %w", name, err)
	}
	var actual bytes.Buffer
	if err := store.ReadObject(name, 0, int64(len(expected)), &actual); err != nil {
		return fmt.Errorf("read %s: %w", name, err)
	}
	if !bytes.Equal(actual.Bytes(), expected) {
		return fmt.Errorf("read %s: the content is %q, expected %q", name, &actual, expected)
	}
	return nil
}
