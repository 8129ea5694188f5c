package store

import (
	"context"
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2/sstable"
)

// VerifyExport reads every block of the tables that Export put in directory, and returns
// platform.ErrCorrupt for a wrong checksum, so that damage is not copied to another replica. It blocks.
func (s *Store) VerifyExport(directory string) error {
	names, err := s.options.FS.List(directory)
	for _, name := range names {
		if err == nil && strings.HasSuffix(name, ".sst") {
			err = s.verifyTable(s.options.FS.PathJoin(directory, name))
		}
	}
	return wrapError("verify export", directory, err)
}

func (s *Store) verifyTable(path string) error {
	file, err := s.options.FS.Open(path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	table, err := sstable.NewReader(context.Background(), readable, s.readerOptions)
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(table.ValidateBlockChecksums(), table.Close())
}
