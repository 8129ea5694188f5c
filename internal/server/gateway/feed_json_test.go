package gateway

import (
	"bytes"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

func TestFeedLineOfLargeRecordsDecodesToTheBatch(t *testing.T) {
	for _, effectCounts := range [][]int{{1}, {jsonEffectCount + 1}, {0, 2 * jsonEffectCount, 3, 0, 1000}, {1000, 0}} {
		batch := &meridianv1.FeedBatch{Position: &meridianv1.Position{Timestamp: 7, TransactionId: 8}}
		for _, effectCount := range effectCounts {
			record := &meridianv1.TransactionRecord{Timestamp: 7, Kind: `"]}[{`, Result: &meridianv1.ActionResult{CreatedItemIds: []uint64{1}}}
			for index := range effectCount {
				record.Effects = append(record.Effects, &meridianv1.Effect{ItemIds: []uint64{uint64(index)}})
			}
			batch.Records = append(batch.Records, record)
		}
		var line bytes.Buffer
		if err := writeFeedLine(&line, batch); err != nil {
			t.Fatal(err)
		}
		decoded := &meridianv1.FeedBatch{}
		if err := protojson.Unmarshal(line.Bytes(), decoded); err != nil || !decoded.EqualVT(batch) || bytes.IndexByte(line.Bytes(), '\n') != line.Len()-1 {
			t.Errorf("records with %v effects: the line does not decode to the batch, or is not one line (error %v)", effectCounts, err)
		}
	}
}
