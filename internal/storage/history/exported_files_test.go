package history

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestDescribeExportListsEachFileAndItsObject(t *testing.T) {
	s := newMergedShardSet(t, 600)
	s.commitTransactions(100)
	s.drainArchive()
	exported := s.exportShard(s.shards[0])
	files, err := s.shards[0].log.DescribeExport(exported.State, exported.Directory)
	requireNoError(t, err)
	names, err := s.options.FS.List(exported.Directory)
	requireNoError(t, err)
	for _, file := range files {
		names = slices.DeleteFunc(names, func(name string) bool { return name == file.Name })
		if isSealed := strings.HasSuffix(file.Name, segmentSuffix) && file.IsImmutable; isSealed != (file.ArchiveObject != "") {
			t.Errorf("the file %+v, expected an object for exactly the sealed segments", file)
		} else if isSealed && !bytes.Equal(hashPages(s.store.objects[file.ArchiveObject]), file.Digest) {
			t.Errorf("the object of %+v has another digest", file)
		}
	}
	if len(names) > 0 || len(files) == 0 {
		t.Errorf("the files %v are not among the %d described ones", names, len(files))
	}
}

func TestVerifyArchiveFindsDamageInEachNeededObject(t *testing.T) {
	s := newMergedShardSet(t, 600)
	s.commitTransactions(600)
	s.drainArchive()
	s.drainArchive()
	exported := s.exportShard(s.shards[0])
	if verifiedBytes, err := VerifyArchive(s.options.FS, exported.State, exported.Directory, s.store); err != nil || verifiedBytes == 0 {
		t.Fatalf("VerifyArchive returned %d bytes and error %v, expected some and nil", verifiedBytes, err)
	}
	var undetected []string
	for _, name := range slices.Sorted(maps.Keys(s.store.objects)) {
		offset := min(100, len(s.store.objects[name])-1)
		s.store.objects[name][offset]++
		if _, err := VerifyArchive(s.options.FS, exported.State, exported.Directory, s.store); err == nil {
			undetected = append(undetected, name)
		}
		s.store.objects[name][offset]--
	}
	// The history must not need the other objects.
	for _, name := range undetected {
		delete(s.store.objects, name)
	}
	s.assertShard(s.openShard(&testShard{Export: exported}))
}

func TestLogOpensWithoutReadingTheSegmentsThatAreDescribedAsIndexed(t *testing.T) {
	s := newMergedShardSet(t, 600)
	s.commitTransactions(8000)
	exported := s.exportShard(s.shards[0])
	files, err := s.shards[0].log.DescribeExport(exported.State, exported.Directory)
	requireNoError(t, err)
	var indexedCount int
	for _, file := range files {
		if strings.HasSuffix(file.Name, segmentSuffix) && !file.IsUnindexed {
			indexedCount++
			path := s.options.FS.PathJoin(exported.Directory, file.Name)
			info, err := s.options.FS.Stat(path)
			requireNoError(t, errors.Join(err, s.options.FS.Remove(path)))
			zeroed, err := s.options.FS.Create(path, vfs.WriteCategoryUnspecified)
			requireNoError(t, err)
			_, err = zeroed.Write(make([]byte, info.Size()))
			requireNoError(t, errors.Join(err, zeroed.Close()))
		}
	}
	if indexedCount == 0 {
		t.Fatal("no segment is described as indexed")
	}
	options := s.options
	options.Directory, options.Archive = exported.Directory, nil
	opened, err := openLog(options, exported.State)
	requireNoError(t, err)
	opened.Close(func() {})
}
