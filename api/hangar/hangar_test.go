package hangar

import (
	"math"
	"testing"
)

func TestParseLocationAcceptsOneSpelling(t *testing.T) {
	for attributes, expected := range map[string]uint64{
		"location=12": 12, "location=12;": 12, "location=12;location=13": 12, string(MakeAttributes(math.MaxUint64, []byte{0xff})): math.MaxUint64,
		"": 0, "location=": 0, "location=0": 0, "location=012": 0, "location=+12": 0, "location=1_2": 0, "location=1 2": 0, "location=12x": 0,
		"Location=12": 0, "name=a;location=12": 0, "location=18446744073709551616": 0,
	} {
		if actual := ParseLocation([]byte(attributes)); actual != expected {
			t.Errorf("attributes %q have location %d, expected %d", attributes, actual, expected)
		}
	}
}
