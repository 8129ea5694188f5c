package gateway

import (
	"bytes"
	"testing"
)

func TestGrownOutputKeepsItsContentAndAtMostDoubles(t *testing.T) {
	for round := range byte(3) {
		var output, expected []byte
		for index := 0; len(output) < 3<<maxPooledOutputBits/2; index++ {
			added := bytes.Repeat([]byte{round + byte(index)}, 5000)
			output, expected = append(growOutput(output, len(added)), added...), append(expected, added...)
			if cap(output) > 2*max(len(output), minPooledOutputBytes) {
				t.Fatalf("capacity %d for %d bytes, expected at most twice that", cap(output), len(output))
			}
		}
		if !bytes.Equal(output, expected) {
			t.Fatalf("round %d: the output differs from what was appended", round)
		}
		releaseOutput(output)
	}
}

// BenchmarkLargeOutput appends the responses to one tick of a large instance.
func BenchmarkLargeOutput(b *testing.B) {
	response := make([]byte, 400)
	for name, grow := range map[string]func([]byte, int) []byte{"pooled": growOutput, "appended": func(output []byte, _ int) []byte { return output }} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				var output []byte
				for range 500 {
					output = append(grow(output, len(response)), response...)
				}
				releaseOutput(output)
			}
		})
	}
}
