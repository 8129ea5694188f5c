package store

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/rows"
	"github.com/dovetailforge/meridian/internal/storage/diskio/pacing"
)

// copyTableBytes is the size at which a SlotCopy starts its next table.
const copyTableBytes = 4 * targetFileBytes

// SlotCopy is the rows of a range of slots as tables that another store can ingest. It is written while its store goes on, and
// then follows each commit with a table of the changes, so completing it takes no time that grows with the rows.
type SlotCopy struct {
	store     *Store
	slots     command.SlotRange
	directory string
	// baseTables are disjoint. changeTables follow them in order. Those, and err, belong to store.ingestMutex.
	baseTables, changeTables []string
	err                      error
}

// CopySlots starts a SlotCopy in the existing directory, and stops any earlier one. It blocks until that has all present rows.
// The caller ends it with Stop. throttle may be nil.
func (s *Store) CopySlots(ctx context.Context, slots command.SlotRange, directory string, throttle *pacing.Throttle) (*SlotCopy, error) {
	c := &SlotCopy{store: s, slots: slots, directory: directory}
	s.ingestMutex.Lock()
	lower, upper := getSlotBounds(slots)
	iterator, err := s.database.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	s.slotCopy = c
	s.ingestMutex.Unlock()
	if err == nil {
		err = errors.Join(c.writeBaseTables(ctx, iterator, throttle), iterator.Close())
	}
	if err != nil {
		return nil, errors.Join(wrapError("copy slots of", s.options.Directory, err), c.Stop())
	}
	return c, nil
}

func getSlotBounds(slots command.SlotRange) (lower, upper []byte) {
	return rows.AppendPrefix(nil, slots.First, 0), rows.AppendPrefix(nil, slots.Last+1, 0)
}

func (c *SlotCopy) writeBaseTables(ctx context.Context, iterator *pebble.Iterator, throttle *pacing.Throttle) error {
	for iterator.First(); iterator.Valid(); {
		path := c.store.options.FS.PathJoin(c.directory, fmt.Sprint("base-", len(c.baseTables)))
		c.baseTables = append(c.baseTables, path)
		if err := c.store.writeTable(path, func(writer *sstable.Writer) error {
			for sizeBytes := 0; iterator.Valid() && sizeBytes < copyTableBytes; iterator.Next() {
				value, err := iterator.ValueAndErr()
				if err == nil {
					err = writer.Set(iterator.Key(), value)
				}
				if err = errors.Join(err, ctx.Err()); err != nil {
					return err
				}
				sizeBytes += len(iterator.Key()) + len(value)
				throttle.AddBytes(changeCostBytes + len(value))
			}
			return nil
		}); err != nil {
			return err
		}
	}
	return iterator.Error()
}

// addChanges writes the part of batch that c needs. A failure spoils only the copy. The caller holds ingestMutex.
func (c *SlotCopy) addChanges(batch *Batch) {
	if c == nil || c.err != nil {
		return
	}
	path := c.store.options.FS.PathJoin(c.directory, fmt.Sprint("changes-", len(c.changeTables)))
	c.changeTables = append(c.changeTables, path)
	c.err = c.store.writeTable(path, func(writer *sstable.Writer) error {
		return batch.writeChanges(writer, c.store, func(key []byte) bool { return c.slots.Contains(command.Slot(binary.BigEndian.Uint16(key))) })
	})
}

// Stop makes the copy ignore later commits. It returns an error if the copy lacks an earlier one. It waits for one in progress.
func (c *SlotCopy) Stop() error {
	c.store.ingestMutex.Lock()
	defer c.store.ingestMutex.Unlock()
	if c.store.slotCopy == c {
		c.store.slotCopy = nil
	}
	return c.err
}

// IngestSlots durably replaces the rows of the slots of source, which is stopped, and consumes its files. It is not atomic.
func (s *Store) IngestSlots(source *SlotCopy) error {
	if err := s.DeleteSlots(source.slots); err != nil {
		return err
	}
	s.ingestMutex.Lock()
	defer s.ingestMutex.Unlock()
	err := s.ingestFiles(source.baseTables...)
	for _, path := range source.changeTables {
		if err == nil {
			err = s.ingestFiles(path)
		}
	}
	return err
}
