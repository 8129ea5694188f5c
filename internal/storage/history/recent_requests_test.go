package history

import (
	"math/rand/v2"
	"testing"
)

func TestRecentRequestsRecognizeDelayedKeys(t *testing.T) {
	const keyCount, keysPerMillisecond, maxDelayMilliseconds = 400_000, 25, 2000
	recent, random := new(recentRequests), rand.New(rand.NewPCG(1, 2))
	recent.allocateGenerations(maxFilterBytes)
	var keys []uint64
	doubtfulCount := 0
	for index := range uint64(keyCount) {
		key := (index/keysPerMillisecond+random.Uint64N(maxDelayMilliseconds))<<requestHashBits | random.Uint64N(1<<requestHashBits)
		if !recent.isNew(key) {
			doubtfulCount++
		}
		recent.addKey(key)
		keys = append(keys, key)
		if added := keys[random.IntN(len(keys))]; recent.isNew(added) || recent.isNew(key) {
			t.Fatalf("key %x or %x is new after it was added", added, key)
		}
	}
	if doubtfulCount > keyCount/200 {
		t.Errorf("%d of %d new keys need a search, expected at most 0.5%%", doubtfulCount, keyCount)
	}
}
