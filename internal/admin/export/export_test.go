package export

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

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
		file, err := OpenFile(path, true)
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
	for _, content := range []string{"notes", "notes\n", "{}\n", "notes\n{"} {
		requireNoError(t, os.WriteFile(path, []byte(content), 0o644))
		for _, resume := range []bool{false, true} {
			_, err := OpenFile(path, resume)
			if actual, _ := os.ReadFile(path); err == nil || string(actual) != content {
				t.Errorf("OpenFile of %q with resume %t returned %v and left %q", content, resume, err, actual)
			}
		}
	}
}
