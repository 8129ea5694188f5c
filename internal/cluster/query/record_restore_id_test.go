package query

import (
	"strings"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

func TestRecordAtAnEarlierCutIsValidInEveryClusterWithItsHistory(t *testing.T) {
	first := Restore{ID: 10, CutTimestamp: 100, LastTimestamp: 110, StartTimestamp: 150}
	second := Restore{ID: 20, CutTimestamp: 200, LastTimestamp: 210, StartTimestamp: 250}
	sibling := Restore{ID: 30, CutTimestamp: 200, LastTimestamp: 210, StartTimestamp: 300}
	source := Lineage{first, second}
	for timestamp, expectedID := range map[int64]uint32{100: 0, 101: first.ID, 110: first.ID, 111: 0, 200: 0, 201: second.ID, 210: second.ID, 211: 0} {
		if actualID := source.getRecordRestoreID(timestamp); actualID != expectedID {
			t.Errorf("the record at timestamp %d has restore_id %d, expected %d", timestamp, actualID, expectedID)
		}
	}
	position := &meridianv1.Position{Timestamp: 105, TransactionId: 1, RestoreId: source.getRecordRestoreID(105)}
	for _, lineage := range []Lineage{nil, {first}, source, {first, sibling}} {
		if err := new(Service).validatePosition(t.Context(), lineage, position); (err != nil) != (lineage == nil) {
			t.Errorf("lineage %v returned %v, expected a refusal only by the original cluster", lineage, err)
		}
	}
}

func TestRefusalBeyondTheCutAllowsForAnUnrelatedCluster(t *testing.T) {
	lineage := Lineage{{ID: 10, CutTimestamp: 100, LastTimestamp: 110, StartTimestamp: 150}}
	err := new(Service).validatePosition(t.Context(), lineage, &meridianv1.Position{Timestamp: 120})
	if err == nil || !strings.Contains(err.Error(), "beyond the cut") || !strings.Contains(err.Error(), "unrelated cluster") {
		t.Errorf("the error is %v, expected one that names the cut and an unrelated cluster", err)
	}
}
