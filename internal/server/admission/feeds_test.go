package admission_test

import (
	"slices"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/server/admission"
)

func TestStalledPermitHoldersAreCancelledOnlyForAWaitingFeed(t *testing.T) {
	const permitCount = admission.MaxFeedPermitCount
	var table admission.FeedTable
	var feeds []*admission.Feed
	isCancelled := make([]bool, permitCount+2)
	for index := range isCancelled {
		feed := &admission.Feed{Cancel: func() { isCancelled[index] = true }}
		feeds = append(feeds, feed)
		feed.BeginSend(0)
		if hasPermit := table.TryAcquirePermit(feed, 0); hasPermit != (index < permitCount) {
			t.Fatalf("TryAcquirePermit of feed %d returned %v", index, hasPermit)
		}
	}
	table.TryAcquirePermit(feeds[0], time.Hour)
	table.TryAcquirePermit(&admission.Feed{CredentialID: 1}, time.Hour)
	for _, step := range []struct {
		now      time.Duration
		expected []bool
	}{
		{9 * time.Second, []bool{false, false, false, false, false, false}},
		{10 * time.Second, []bool{false, true, true, true, false, false}},
		{119 * time.Second, []bool{false, true, true, true, false, false}},
		{2 * time.Minute, []bool{true, true, true, true, false, false}},
	} {
		if hasPermit := table.TryAcquirePermit(feeds[permitCount], step.now); hasPermit || !slices.Equal(isCancelled, step.expected) {
			t.Fatalf("at %v, hasPermit is %v and isCancelled is %v, expected false and %v", step.now, hasPermit, isCancelled, step.expected)
		}
	}
	table.ReleasePermit(feeds[1])
	if table.TryAcquirePermit(feeds[permitCount+1], time.Hour) || !table.TryAcquirePermit(feeds[permitCount], time.Hour) {
		t.Error("the released permit did not go to the first waiting feed")
	}
}
