package shard

import (
	"errors"
	"testing"

	"github.com/dovetailforge/meridian/internal/base/codec"
)

func TestStateSectionsHaveDistinctTags(t *testing.T) {
	isUsed := map[uint64]bool{}
	for _, section := range stateSections {
		if section.inherit == nil {
			t.Errorf("section %d has no inherit function, so a merge would lose it", section.tag)
		}
		if isUsed[section.tag] {
			t.Errorf("two sections have the tag %d", section.tag)
		}
		isUsed[section.tag] = true
	}
}

func TestUnknownStateSectionIsRefusedButIsNotDamage(t *testing.T) {
	for name, test := range map[string]struct {
		encoded     []byte
		isMalformed bool
	}{
		"unknown tag":      {[]byte{127, 1, 0, 0, 0, 0}, false},
		"truncated":        {[]byte{2, 9, 0, 0, 0, 0}, true},
		"trailing content": {[]byte{2, 2, 0, 0, 0, 0, 0}, true},
	} {
		reader := codec.NewReader(test.encoded)
		if err := (&Shard{}).readSections(&reader); err == nil || errors.Is(err, codec.ErrMalformed) != test.isMalformed {
			t.Errorf("%s: error %v, expected one that is ErrMalformed: %t", name, err, test.isMalformed)
		}
	}
}
