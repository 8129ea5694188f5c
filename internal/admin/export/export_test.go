package export

import (
	"archive/tar"
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/fstest"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestLineFormat(t *testing.T) {
	var output strings.Builder
	requireNoError(t, WriteRecords(&output, []*meridianv1.TransactionRecord{{Timestamp: 5, Kind: "loot", Operator: "a\nb", Effects: []*meridianv1.Effect{
		{Type: meridianv1.EffectType_EFFECT_TYPE_MONEY_MINTED, Amount: 1<<53 + 1},
	}}}))
	const expected = `{"timestamp":"5","kind":"loot","effects":[{"type":"EFFECT_TYPE_MONEY_MINTED","amount":"9007199254740993"}],"operator":"a\nb"}` + "\n"
	if output.String() != expected {
		t.Fatalf("wrote %s, expected %s", output.String(), expected)
	}
}

func TestResumeAfterAnyByteGivesSameFile(t *testing.T) {
	records := make([]*meridianv1.TransactionRecord, 300)
	for index := range records {
		records[index] = &meridianv1.TransactionRecord{Timestamp: 1 + int64(index/2), TransactionId: uint64(index + 1)}
		if index%100 == 99 {
			records[index].Metadata = make([]byte, 100<<10)
		}
	}
	var expected bytes.Buffer
	requireNoError(t, WriteRecords(&expected, records))
	lengths := []int{0, 1, bytes.IndexByte(expected.Bytes(), '\n') + 1, expected.Len() - 1, expected.Len()}
	for random := rand.New(rand.NewPCG(1, 1)); len(lengths) < 20; {
		lengths = append(lengths, random.IntN(expected.Len()))
	}
	path := filepath.Join(t.TempDir(), "history.jsonl")
	for _, length := range lengths {
		requireNoError(t, os.WriteFile(path, expected.Bytes()[:length], 0o644))
		file, err := OpenFile(t.Context(), path, newSource(records))
		requireNoError(t, err)
		requireNoError(t, WriteRecords(file, records[file.LastPosition.GetTransactionId():]))
		requireNoError(t, file.Close())
		if actual, err := os.ReadFile(path); err != nil || !bytes.Equal(actual, expected.Bytes()) {
			t.Fatalf("resuming after %d bytes gave %d other bytes and error %v", length, len(actual), err)
		}
	}
}

func TestOtherFilesAreNotChanged(t *testing.T) {
	path := filepath.Join(t.TempDir(), "notes.txt")
	for _, content := range []string{"notes", "notes\n", "{}\n", "notes\n{", "\x00\x01binary", strings.Repeat("notes\n", 100) + "\x00"} {
		requireNoError(t, os.WriteFile(path, []byte(content), 0o644))
		for _, source := range []*Source{nil, newSource(nil), newSource(createRecords(1000))} {
			_, err := OpenFile(t.Context(), path, source)
			if actual, _ := os.ReadFile(path); err == nil || string(actual) != content {
				t.Errorf("OpenFile of %q with resume %t returned %v and left %q", content, source != nil, err, actual)
			}
		}
	}
}

func TestSecondExportOfOneFileIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "history.jsonl")
	first, err := OpenFile(t.Context(), path, newSource(nil))
	requireNoError(t, err)
	if _, err := OpenFile(t.Context(), path, newSource(nil)); err == nil || !strings.Contains(err.Error(), "another export") {
		t.Fatalf("the second OpenFile returned %v, expected a refusal", err)
	}
	requireNoError(t, first.Close())
	second, err := OpenFile(t.Context(), path, newSource(nil))
	requireNoError(t, err)
	requireNoError(t, second.Close())
}

func TestResumeAfterPowerLossGivesSameFile(t *testing.T) {
	const blockBytes = 4096
	records := make([]*meridianv1.TransactionRecord, 1000)
	for index := range records {
		records[index] = &meridianv1.TransactionRecord{Timestamp: 1 + int64(index), TransactionId: uint64(index + 1)}
	}
	var expected bytes.Buffer
	requireNoError(t, WriteRecords(&expected, records))
	random := rand.NewChaCha8([32]byte{})
	damages := map[string]func(end []byte){
		"zeroed end":   func(end []byte) { clear(end) },
		"zeroed block": func(end []byte) { clear(end[:min(len(end), blockBytes)]) },
		"zeroed blocks": func(end []byte) {
			for start := 0; start < len(end); start += 2 * blockBytes {
				clear(end[start:min(len(end), start+blockBytes)])
			}
		},
		"garbled block": func(end []byte) { _, _ = random.Read(end[:min(len(end), blockBytes)]) },
	}
	path := filepath.Join(t.TempDir(), "history.jsonl")
	for name, damage := range damages {
		for offset := 0; offset < expected.Len(); offset += blockBytes {
			content := bytes.Clone(expected.Bytes())
			damage(content[offset:])
			requireNoError(t, os.WriteFile(path, content, 0o644))
			file, err := OpenFile(t.Context(), path, newSource(records))
			if err != nil {
				t.Fatalf("%s at offset %d: %v", name, offset, err)
			}
			requireNoError(t, WriteRecords(file, records[file.LastPosition.GetTransactionId():]))
			requireNoError(t, file.Close())
			if actual, err := os.ReadFile(path); err != nil || !bytes.Equal(actual, expected.Bytes()) {
				t.Fatalf("%s at offset %d: resuming gave %d other bytes and error %v", name, offset, len(actual), err)
			}
		}
	}
}

func TestResumeRefusesAnArchiveThatContainsAnExport(t *testing.T) {
	var line bytes.Buffer
	requireNoError(t, WriteRecords(&line, []*meridianv1.TransactionRecord{{Timestamp: 1, TransactionId: 1}}))
	for _, lineCount := range []int{1, maxUnsyncedBytes/line.Len() + 100} {
		checkArchiveIsRefused(t, bytes.Repeat(line.Bytes(), lineCount))
	}
	checkArchiveIsRefused(t, append(line.Bytes(), linePrefix...))
}

func checkArchiveIsRefused(t *testing.T, exported []byte) {
	var archive bytes.Buffer
	writer := tar.NewWriter(&archive)
	requireNoError(t, writer.AddFS(fstest.MapFS{"history.jsonl": {Data: exported}}))
	requireNoError(t, writer.Close())
	checkFileIsRefused(t, archive.Bytes())
}

func TestResumeRefusesAnArchiveThatIsTruncatedInsideAnExport(t *testing.T) {
	var line bytes.Buffer
	requireNoError(t, WriteRecords(&line, []*meridianv1.TransactionRecord{{Timestamp: 1, TransactionId: 1}}))
	for _, noteCount := range []int{1, 100} {
		var archive bytes.Buffer
		requireNoError(t, tar.NewWriter(&archive).AddFS(fstest.MapFS{
			"about.txt": {Data: bytes.Repeat([]byte("support notes\n"), noteCount)}, "history.jsonl": {Data: bytes.Repeat(line.Bytes(), 100)},
		}))
		checkFileIsRefused(t, archive.Bytes()[:archive.Len()-2*sectorBytes])
	}
}

// A log that is rotated by copy and truncation starts with zeros.
func TestResumeRefusesALogThatStartsWithZeros(t *testing.T) {
	checkFileIsRefused(t, append(make([]byte, 8*sectorBytes), strings.Repeat("level=INFO msg=started\n", 100)...))
}

func checkFileIsRefused(t *testing.T, archive []byte) {
	path := filepath.Join(t.TempDir(), "history.tar")
	requireNoError(t, os.WriteFile(path, archive, 0o644))
	if file, err := OpenFile(t.Context(), path, newSource(createRecords(1000))); err == nil {
		t.Error("the archive was accepted as an export")
		requireNoError(t, file.Close())
	}
	if actual, err := os.ReadFile(path); err != nil || !bytes.Equal(actual, archive) {
		t.Errorf("the archive has %d of its %d bytes, and error %v", len(actual), len(archive), err)
	}
}
