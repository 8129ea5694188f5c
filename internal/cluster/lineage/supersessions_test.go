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

func TestSupersededLineageIsRefusedAndPassedOnWhicheverIsCurrent(t *testing.T) {
	// Lineage 17 is the original, rebooted. The sender has met it before the copy, 13, and the receiver never.
	for _, known := range [][]uint64{{11, 13}, {11, 13, 15}, {11, 19}} {
		sender, receiver, next := openRegistry(t, vfs.NewMem()), openRegistry(t, vfs.NewMem()), openRegistry(t, vfs.NewMem())
		sender.Admit(2, []uint64{11, 17, 13})
		receiver.Admit(2, known)
		next.Admit(2, known)
		passSupersessions := func(source, destination *Registry, afterVersion uint64) {
			if changed, err := destination.MergeSupersessions(source.EncodeSupersessions(afterVersion)); err != nil || len(changed) > 0 {
				t.Fatalf("known %v: the merge changed nodes %v with error %v, expected neither", known, changed, err)
			}
		}
		sentVersion := receiver.GetVersion()
		passSupersessions(sender, receiver, 0)
		passSupersessions(receiver, next, sentVersion)
		sentVersion = receiver.GetVersion()
		if passSupersessions(next, receiver, 0); receiver.GetVersion() != sentVersion {
			t.Errorf("known %v: supersessions that the receiver had raised its version", known)
		}
		for _, registry := range []*Registry{receiver, next} {
			if registry.Admit(2, []uint64{11, 17}) || registry.GetCurrent(2) != known[len(known)-1] {
				t.Errorf("known %v: the history is %v, expected the same current lineage", known, registry.GetHistory(2))
			}
		}
	}
}
