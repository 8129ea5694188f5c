package history

import (
	"errors"
	"testing"
	"time"
)

// After an upgrade, the oldest local run awaits its check, and all its segments are local.
func TestPagesEndBeforeALocalRunThatAwaitsItsCheck(t *testing.T) {
	replicas := newAgedReplicaSet(t, newMemoryStore())[:1]
	f := replicas[0]
	f.options.Archive.IsRedundant = false
	replicas.rewriteAsEarlierRelease(0)
	f.skipCheck()
	f.advanceArchiveUntil(func() bool { return f.log.version.firstLocalAddress == 0 })
	f.saveCheckpoint()
	f.advanceArchiveUntil(func() bool { return f.log.getFirstLocalPage() == 0 })
	f.appendRecords(400)
	replicas.restart(f)
	if current := f.log.version; current.incompleteRun == nil || current.incompleteRun != current.uncheckedLocalRun {
		t.Fatal("the first local run is trusted before its check")
	}
	selection, listedCount := Selection{Index: IndexAccount, Key: f.records[len(f.records)-1].Actor, Before: MaxPosition, Limit: 10_000, Accept: acceptAll, MayEndEarly: true}, 0
	listPage := func(selection Selection) (Listing, error) {
		view := f.log.NewView()
		defer view.Close()
		return view.List(selection)
	}
	first, err := listPage(selection)
	if err != nil || first.Next == nil {
		t.Fatalf("the first page has Next %v and error %v, expected a short one", first.Next, err)
	}
	continued := selection
	listedCount, continued.Before = len(first.Entries), *first.Next
	if _, err := listPage(continued); !errors.Is(err, ErrArchiveUnavailable) {
		t.Errorf("the second page has error %v before the check, expected ErrArchiveUnavailable", err)
	}
	f.environment.RunFor(time.Minute)
	second, err := listPage(continued)
	whole, wholeError := listPage(selection)
	requireNoError(t, errors.Join(err, wholeError))
	if listedCount += len(second.Entries); listedCount != len(whole.Entries) {
		t.Errorf("the pages have %d records, expected %d", listedCount, len(whole.Entries))
	}
}
