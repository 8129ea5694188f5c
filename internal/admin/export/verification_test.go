package export

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

func createMints(count int) []*meridianv1.TransactionRecord {
	records := createRecords(count)
	for index, record := range records {
		record.Timestamp, record.CredentialId = 10*record.Timestamp, 7
		record.Effects = []*meridianv1.Effect{{Type: meridianv1.EffectType_EFFECT_TYPE_MONEY_MINTED, Amount: 1000 + int64(index)}}
	}
	return records
}

func TestResumeRefusesAValidLineThatIsNotTheClusters(t *testing.T) {
	records := createMints(20)
	exported := formatRecords(t, records)
	for name, change := range map[string][2]string{
		"amount": {`"1004"`, `"1005"`}, "amount of the last line": {`"1019"`, `"1018"`}, "timestamp": {`"50"`, `"51"`}, "ID": {`"transaction_id":"5"`, `"transaction_id":"4"`},
	} {
		path, content := filepath.Join(t.TempDir(), "history.jsonl"), strings.Replace(exported, change[0], change[1], 1)
		requireNoError(t, os.WriteFile(path, []byte(content), 0o644))
		_, err := OpenFile(t.Context(), path, newSource(records))
		if actual, _ := os.ReadFile(path); err == nil || !strings.Contains(err.Error(), "differs from this cluster's") || string(actual) != content {
			t.Errorf("with another %s, OpenFile returned %v and left %d of %d bytes, expected a refusal and no change", name, err, len(actual), len(content))
		}
	}
}

func TestResumeAcceptsTheLinesOfOtherFiltersAndEarlierReleases(t *testing.T) {
	records := createMints(20)
	records[12].Metadata = make([]byte, maxOmittedBytes)
	content := strings.ReplaceAll(formatRecords(t, []*meridianv1.TransactionRecord{records[2], records[9], records[15]}), `,"credential_id":"7"`, "")
	checkResumedContent(t, newSource(records), content, content+formatRecords(t, records[16:]))
}
