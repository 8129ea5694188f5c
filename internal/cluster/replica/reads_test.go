package replica

import (
	"slices"
	"testing"
)

func TestReadIsConfirmedOnlyByAQuorumThatAnsweredAfterIt(t *testing.T) {
	var reads readConfirmer
	members := configuration{voters: []ID{1, 2, 3, 4, 5}}
	recordReplies := func(number uint64, senders ...ID) (isConfirmed bool) {
		for _, sender := range senders {
			isConfirmed = reads.recordReply(sender, number, members) || isConfirmed
		}
		return isConfirmed
	}
	reads.addRead(func(bool) {})
	if !reads.startConfirmation(10) || recordReplies(1, 1, 2, 2, 9) {
		t.Fatal("expected a confirmation in flight after the replies of two voters and a replica that is no member")
	}
	if reads.addRead(func(bool) {}); reads.startConfirmation(11) || !recordReplies(1, 4) {
		t.Fatal("expected the second read to wait, and the third voter to confirm the first")
	}
	if early, due := reads.takeServableReads(9), reads.takeServableReads(10); len(early) != 0 || len(due) != 1 {
		t.Fatalf("%d reads at index 9 and %d at index 10, expected 0 and 1", len(early), len(due))
	}
	if reads.startConfirmation(11); !slices.Equal(reads.selectRecipients(members.voters), []ID{1, 2, 4}) {
		t.Fatalf("recipients %v, expected the previous responders", reads.selectRecipients(members.voters))
	}
	if recordReplies(1, 3, 5) || recordReplies(2, 1) {
		t.Fatal("replies to the first confirmation counted for the second")
	}
	if failedCount := len(reads.takeAllReads()); failedCount != 1 {
		t.Fatalf("the period ended with %d reads, expected 1", failedCount)
	}
	if reads.addRead(func(bool) {}); !reads.startConfirmation(12) || recordReplies(2, 1, 2, 3) {
		t.Fatal("replies from the previous period confirmed a read")
	}
}
