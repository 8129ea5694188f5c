package lineage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAnotherNodesWordReplacesOnlyALineageThatItNamesAsSuperseded(t *testing.T) {
	for _, test := range []struct {
		known, told []uint64
		expected    uint64
	}{
		{nil, []uint64{11, 13}, 13}, {[]uint64{11}, []uint64{11, 13}, 13},
		{[]uint64{11, 13, 15}, []uint64{11, 13}, 15}, {[]uint64{11, 17}, []uint64{11, 13}, 17}, {[]uint64{13, 11}, []uint64{11, 13}, 11},
	} {
		sender, receiver := openRegistry(t, vfs.NewMem()), openRegistry(t, vfs.NewMem())
		sender.Admit(2, test.told)
		if test.known != nil {
			receiver.Admit(2, test.known)
		}
		if _, err := receiver.MergeSupersessions(sender.EncodeSupersessions(0)); err != nil || receiver.GetCurrent(2) != test.expected {
			t.Errorf("%+v: lineage %d, error %v", test, receiver.GetCurrent(2), err)
		}
	}
}
