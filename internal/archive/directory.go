package archive

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
)

// directoryStore is a history.ObjectStore with one file for each object. Several nodes may share it.
type directoryStore struct{ path string }

// openDirectory does not create path, because a missing directory usually means a missing mount.
func openDirectory(path string) (*directoryStore, error) {
	if info, err := os.Stat(path); err != nil || !info.IsDir() {
		return nil, fmt.Errorf("%q: expected an existing directory or an http(s) URL", path)
	}
	return &directoryStore{path}, nil
}

// PutObject implements history.ObjectStore.
func (d *directoryStore) PutObject(name string, content *io.SectionReader) error {
	file, err := os.CreateTemp(d.path, ".partial-")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	_, err = io.Copy(file, content)
	if err = errors.Join(err, file.Chmod(0o644), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), filepath.Join(d.path, name)); err != nil {
		return err
	}
	directory, err := os.Open(d.path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// ReadObject implements history.ObjectStore.
func (d *directoryStore) ReadObject(name string, offset, length int64, output io.Writer) error {
	file, err := os.Open(filepath.Join(d.path, name))
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = io.CopyN(output, io.NewSectionReader(file, offset, length), length)
	return err
}
