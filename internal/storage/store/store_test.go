package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/rows"
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openStore(t testing.TB, options Options) *Store {
	t.Helper()
	store, err := Open(options)
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, store.Close()) })
	return store
}

func makeKey(account uint64) []byte {
	return binary.BigEndian.AppendUint64(rows.AppendPrefix(nil, command.AccountSlot(account), rows.FirstEconomyTable), account)
}

// commitRandomChanges commits one batch to store and applies it to expected.
func commitRandomChanges(t *testing.T, random *rand.Rand, store *Store, expected map[string]string) {
	batch := NewBatch()
	for _, account := range random.Perm(500)[:100] {
		key := makeKey(uint64(account))
		if random.IntN(4) == 0 {
			batch.Delete(key)
			delete(expected, string(key))
			continue
		}
		length := random.IntN(100)
		if random.IntN(500) == 0 {
			length = chunkBytes
		}
		expected[string(key)] = strings.Repeat(fmt.Sprint(random.IntN(100)), length)
		batch.Set(key, []byte(expected[string(key)]))
	}
	requireNoError(t, store.Commit(batch))
}

func assertRows(t *testing.T, reader rows.Reader, expected map[string]string) {
	t.Helper()
	actual := map[string]string{}
	reader.Scan(nil, nil, func(key, value []byte) bool {
		actual[string(key)] = string(value)
		return true
	})
	if !maps.Equal(actual, expected) {
		t.Fatalf("Scan returned %d rows that differ from the %d expected rows", len(actual), len(expected))
	}
	for account := range uint64(500) {
		expectedValue, expectedFound := expected[string(makeKey(account))]
		if value, found := reader.Get(makeKey(account), []byte("prefix")); found != expectedFound || string(value) != "prefix"+expectedValue {
			t.Fatalf("Get of account %d: found %t with %d bytes, expected %t with %d", account, found, len(value)-6, expectedFound, len(expectedValue))
		}
	}
}

func TestCommitSurvivesPowerLoss(t *testing.T) {
	random, fs, expected := rand.New(rand.NewPCG(1, 1)), vfs.NewCrashableMem(), map[string]string{}
	store := openStore(t, Options{FS: fs, Directory: "replica/store"})
	for range 20 {
		commitRandomChanges(t, random, store, expected)
		assertRows(t, store, expected)
		assertRows(t, openStore(t, Options{FS: fs.CrashClone(vfs.CrashCloneCfg{}), Directory: "replica/store"}), expected)
	}
}

func TestSnapshotAndExportIgnoreLaterCommits(t *testing.T) {
	random, fs, expected := rand.New(rand.NewPCG(2, 2)), vfs.NewCrashableMem(), map[string]string{}
	store := openStore(t, Options{FS: fs, Directory: "store"})
	commitRandomChanges(t, random, store, expected)
	snapshot := store.NewSnapshot()
	defer snapshot.Close()
	requireNoError(t, store.Export("export"))
	later := maps.Clone(expected)
	for range 20 {
		commitRandomChanges(t, random, store, later)
	}
	assertRows(t, snapshot, expected)
	assertRows(t, openStore(t, Options{FS: fs.CrashClone(vfs.CrashCloneCfg{}), Directory: "export"}), expected)
}

func TestDeleteSlotsKeepsOtherSlots(t *testing.T) {
	store, expected := openStore(t, Options{FS: vfs.NewMem(), Directory: "store"}), map[string]string{}
	commitRandomChanges(t, rand.New(rand.NewPCG(3, 3)), store, expected)
	slots := command.SlotRange{First: 4000, Last: command.SlotCount - 1}
	requireNoError(t, store.DeleteSlots(slots))
	maps.DeleteFunc(expected, func(key, _ string) bool { return slots.Contains(command.Slot(binary.BigEndian.Uint16([]byte(key)))) })
	assertRows(t, store, expected)
}

func TestCommitRejectsDuplicateKey(t *testing.T) {
	store, batch := openStore(t, Options{FS: vfs.NewMem(), Directory: "store"}), NewBatch()
	batch.Set(makeKey(1), []byte("value"))
	batch.Delete(makeKey(1))
	if err := store.Commit(batch); err == nil || !strings.Contains(err.Error(), "two changes") {
		t.Fatalf("Commit returned %v, expected an error about the duplicate key", err)
	}
	assertRows(t, store, map[string]string{})
}

func TestReadReportsCorruption(t *testing.T) {
	fs := vfs.NewMem()
	store, batch := openStore(t, Options{FS: fs, Directory: "store"}), NewBatch()
	for account := range uint64(1000) {
		batch.Set(makeKey(account), bytes.Repeat(makeKey(account), 10))
	}
	requireNoError(t, store.Commit(batch))
	requireNoError(t, store.Export("export"))
	names, err := fs.List("export")
	requireNoError(t, err)
	for _, name := range names {
		if strings.HasSuffix(name, ".sst") {
			data, err := fs.UnsafeGetFileDataBuffer("export/" + name)
			requireNoError(t, err)
			data[len(data)/2] ^= 1
		}
	}
	var reported error
	damaged := openStore(t, Options{FS: fs, Directory: "export", Fatal: func(err error) { reported = err }})
	defer func() {
		if recover() == nil || !errors.Is(reported, platform.ErrCorrupt) {
			t.Fatalf("Scan reported %v, expected ErrCorrupt and a panic", reported)
		}
	}()
	damaged.Scan(nil, nil, func(_, _ []byte) bool { return true })
}
