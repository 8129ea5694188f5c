package channel

import (
	"testing"

	"github.com/dovetailforge/meridian/internal/base/codec"
)

func TestBacklogAgeGrowsWhileASlowPeerAcknowledges(t *testing.T) {
	set := NewSet(1)
	acknowledge := func(number uint64) {
		t.Helper()
		if err := set.Receive(codec.AppendUint(codec.AppendUint([]byte{2}, number), 1), nil); err != nil {
			t.Fatal(err)
		}
	}
	for range 100 {
		set.Send(2, []byte("message"))
	}
	for number := range uint64(20) {
		set.AdvanceTime(50)
		acknowledge(number + 1)
	}
	reader := codec.NewReader(set.Append(nil))
	set = ReadSet(1, &reader)
	if count, ageMs := set.GetBacklog(2); count != 80 || ageMs != 950 || set.HasSilentPeer() {
		t.Errorf("%d messages of age %d ms, silent %t; expected 80 of age 950 ms and no silence", count, ageMs, set.HasSilentPeer())
	}
	acknowledge(100)
	if count, ageMs := set.GetBacklog(2); count != 0 || ageMs != 0 {
		t.Errorf("%d messages of age %d ms, expected none", count, ageMs)
	}
}
