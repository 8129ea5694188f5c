// Package tables writes the state and the history as flat, typed tables, each in a Parquet or a JSON Lines file.
package tables

import (
	"bufio"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/parquet-go/parquet-go"
	"golang.org/x/sync/errgroup"

	"github.com/dovetailforge/meridian/internal/base/durable"
)

// Format is the extension of a table's file.
type Format string

// The formats. In JSON Lines, as in the API, 64-bit numbers are strings and bytes are base64.
const (
	FormatJSONLines Format = "jsonl"
	FormatParquet   Format = "parquet"
)

const (
	// rowGroupLength bounds the memory of a Parquet writer.
	rowGroupLength = 1 << 19
	// queuedBatchCount lets a table encode while its producer fetches.
	queuedBatchCount = 8
)

// Directory is a set of tables that appears at its path, whole, at Commit.
type Directory struct {
	path, temporaryPath string
	format              Format
	writers             errgroup.Group
	endTables           []func()
}

// CreateDirectory fails if path exists. The caller must call Commit or Discard.
func CreateDirectory(path string, format Format) (*Directory, error) {
	path = filepath.Clean(path)
	if _, err := os.Lstat(path); err == nil {
		return nil, fmt.Errorf("%s exists: expected the path of a new directory", path)
	}
	// os.MkdirTemp would use mode 0700, whatever the umask.
	temporaryPath := path + ".incomplete-" + rand.Text()[:10]
	if err := os.Mkdir(temporaryPath, 0o777); err != nil {
		return nil, err
	}
	return &Directory{path: path, temporaryPath: temporaryPath, format: format}, nil
}

func (d *Directory) finishTables() error {
	for _, end := range d.endTables {
		end()
	}
	d.endTables = nil
	return d.writers.Wait()
}

// Commit completes and syncs the files, and moves the directory to its path.
func (d *Directory) Commit() error {
	if err := errors.Join(d.finishTables(), durable.SyncDirectory(d.temporaryPath)); err != nil {
		return err
	}
	if err := os.Rename(d.temporaryPath, d.path); err != nil {
		return err
	}
	return durable.SyncDirectory(filepath.Dir(d.path))
}

// Discard deletes the files, unless Commit has moved them.
func (d *Directory) Discard() {
	_ = d.finishTables()
	_ = os.RemoveAll(d.temporaryPath)
}

// table encodes its rows on a goroutine of its own.
type table[Row any] struct {
	batches chan []Row
	// failed is closed, with err set, once the file cannot be written.
	failed chan struct{}
	err    error
}

func addTable[Row any](d *Directory, name string) *table[Row] {
	t := &table[Row]{batches: make(chan []Row, queuedBatchCount), failed: make(chan struct{})}
	d.endTables = append(d.endTables, func() { close(t.batches) })
	d.writers.Go(func() error {
		if t.err = t.writeFile(filepath.Join(d.temporaryPath, name+"."+string(d.format)), d.format); t.err != nil {
			close(t.failed)
		}
		return t.err
	})
	return t
}

// addRows takes ownership of rows. It may report the error of earlier ones.
func (t *table[Row]) addRows(rows []Row) error {
	select {
	case t.batches <- rows:
		return nil
	case <-t.failed:
		return t.err
	}
}

func (t *table[Row]) writeFile(path string, format Format) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	defer file.Close()
	output := bufio.NewWriterSize(file, 1<<20)
	if format == FormatParquet {
		err = t.writeParquet(output)
	} else {
		err = t.writeJSONLines(output)
	}
	return errors.Join(err, output.Flush(), file.Sync())
}

func (t *table[Row]) writeParquet(output *bufio.Writer) error {
	writer := parquet.NewGenericWriter[Row](output, parquet.Compression(&parquet.Zstd), parquet.MaxRowsPerRowGroup(rowGroupLength))
	for rows := range t.batches {
		if _, err := writer.Write(rows); err != nil {
			return err
		}
	}
	return writer.Close()
}

func (t *table[Row]) writeJSONLines(output *bufio.Writer) error {
	encoder := json.NewEncoder(output)
	for rows := range t.batches {
		for index := range rows {
			if err := encoder.Encode(&rows[index]); err != nil {
				return err
			}
		}
	}
	return nil
}

func convertRows[Source, Row any](sources []Source, convert func(Source) Row) []Row {
	rows := make([]Row, len(sources))
	for index, source := range sources {
		rows[index] = convert(source)
	}
	return rows
}
