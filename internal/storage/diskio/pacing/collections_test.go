package pacing

import (
	"runtime"
	"runtime/debug"
	"sync/atomic"
	"testing"
	"time"
)

func TestCollectionIsInferredFromItsPauses(t *testing.T) {
	var detector CollectionDetector
	for _, reading := range []struct {
		name                   string
		cycleCount, pauseCount int64
		expected               bool
	}{
		{"idle", 3, 6, false},
		{"started", 3, 7, true},
		{"failed to end", 3, 8, true},
		{"ended", 4, 9, false},
		{"started again", 4, 10, true},
		{"ended before its pause is counted", 5, 10, false},
		{"that pause", 5, 11, false},
		{"first reading during a collection", 6, 14, false},
		{"its end", 7, 15, false},
		{"idle again", 7, 15, false},
		{"next start", 7, 16, true},
	} {
		if actual := detector.addReading(reading.cycleCount, reading.pauseCount); actual != reading.expected {
			t.Fatalf("%s: collecting is %t, expected %t", reading.name, actual, reading.expected)
		}
	}
}

// This fails if a release of Go counts its pauses differently.
func TestCollectionOfTheRuntimeIsDetected(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	type element struct{ next *element }
	var list *element
	for range 2_000_000 {
		list = &element{list}
	}
	var detector CollectionDetector
	for deadline, wasDetected := time.Now().Add(time.Minute), false; !wasDetected; {
		if time.Now().After(deadline) {
			t.Fatal("no collection was detected within a minute")
		}
		runtime.GC()
		// The first reading after a collection takes another path than the later ones.
		for range 2 {
			if detector.IsCollecting() {
				t.Fatal("a collection is detected after its end")
			}
		}
		var hasEnded atomic.Bool
		go func() { runtime.GC(); hasEnded.Store(true) }()
		for ; !hasEnded.Load(); runtime.Gosched() {
			wasDetected = detector.IsCollecting() || wasDetected
		}
	}
	runtime.KeepAlive(list)
}
