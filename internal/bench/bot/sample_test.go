package bot

import (
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/internal/bench/workload"
)

// A file that is still open has the content that it would have after SIGKILL.
func TestSamplesAreReadableBeforeAndAfterClose(t *testing.T) {
	path := filepath.Join(t.TempDir(), "samples")
	file, err := CreateMappedFile(path)
	if err != nil {
		t.Fatal(err)
	}
	var expected []Sample
	for index := range 3*growthBytes/SampleBytes + 1 {
		sample := Sample{
			Kind: workload.Trade, Outcome: Outcome(index % 4), Matched: index%3 == 0, ItemCount: 7, IntendedTime: 1 << 60,
			Latency: time.Duration(index) * time.Millisecond, Actor: 1<<31 - 1, OtherAccount: 5, Commodity: 6, Location: index,
		}
		var encoded [SampleBytes]byte
		sample.Encode(&encoded)
		if _, err := file.Write(encoded[:]); err != nil {
			t.Fatal(err)
		}
		expected = append(expected, sample)
	}
	assertContent := func() {
		t.Helper()
		var actual []Sample
		if _, err := ReadSamples(path, SampleBytes, func(sample *Sample) { actual = append(actual, *sample) }); err != nil {
			t.Fatal(err)
		}
		if !slices.Equal(actual, expected[1:]) {
			t.Errorf("read %d samples, expected the last %d that were written", len(actual), len(expected)-1)
		}
	}
	assertContent()
	if err := file.Close(); err != nil {
		t.Fatal(err)
	}
	assertContent()
	if _, err := file.Write([]byte{1}); err == nil {
		t.Error("Write after Close has no error")
	}
}
