package store

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const tableSuffix = ".sst"

// VerifyExport reads every block of the tables that Export put in directory, and returns
// platform.ErrCorrupt for a wrong checksum, so that damage is not copied to another replica. It blocks.
func (s *Store) VerifyExport(directory string) error {
	return s.VerifyExportExcept(directory, func(string) bool { return false })
}

// IsTable reports whether name is that of a table, which never changes.
func IsTable(name string) bool { return strings.HasSuffix(name, tableSuffix) }

// VerifyExportExcept is VerifyExport, but does not read the tables whose names isSkipped accepts.
func (s *Store) VerifyExportExcept(directory string, isSkipped func(name string) bool) error {
	names, err := s.options.FS.List(directory)
	for _, name := range names {
		if err == nil && IsTable(name) && !isSkipped(name) {
			err = s.verifyTable(s.options.FS, s.options.FS.PathJoin(directory, name))
		}
	}
	return wrapError("verify export", directory, err)
}

// ListVerifiers returns, for each live table, a function that verifies it as VerifyExport does, unless a
// compaction has deleted it since. The functions may be called after Close.
func (s *Store) ListVerifiers() (verifiers []func(vfs.FS) error, err error) {
	levels, err := s.database.SSTables()
	for _, table := range slices.Concat(levels...) {
		path := s.options.FS.PathJoin(s.options.Directory, table.BackingSSTNum.String()+tableSuffix)
		verifiers = append(verifiers, func(files vfs.FS) error {
			err := s.verifyTable(files, path)
			if errors.Is(err, fs.ErrNotExist) {
				if !s.hasLiveTable(table) {
					return nil
				}
				err = markCorrupt(errors.New("the table is missing"))
			}
			return wrapError("verify", path, err)
		})
	}
	return verifiers, wrapError("list the tables of", s.options.Directory, err)
}

// hasLiveTable reports whether the store is open and still uses the file of table.
func (s *Store) hasLiveTable(table pebble.SSTableInfo) bool {
	s.closeMutex.Lock()
	defer s.closeMutex.Unlock()
	if s.isClosed {
		return false
	}
	levels, _ := s.database.SSTables() // It fails only when it reads table properties.
	return slices.ContainsFunc(slices.Concat(levels...), func(live pebble.SSTableInfo) bool { return live.BackingSSTNum == table.BackingSSTNum })
}

func (s *Store) verifyTable(files vfs.FS, path string) error {
	file, err := files.Open(path)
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
