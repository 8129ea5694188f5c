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
		recent.addKey(key, recordAddress(index))
		keys = append(keys, key)
		if added := keys[random.IntN(len(keys))]; recent.isNew(added) || recent.isNew(key) {
			t.Fatalf("key %x or %x is new after it was added", added, key)
		}
	}
	if doubtfulCount > keyCount/200 {
		t.Errorf("%d of %d new keys need a search, expected at most 0.5%%", doubtfulCount, keyCount)
	}
}

func TestRecentRequestsVouchOnlyForTheAddressesThatTheyCover(t *testing.T) {
	const keyCount, coveredCount = 5000, 1500
	recent, random := new(recentRequests), rand.New(rand.NewPCG(1, 2))
	recent.allocateGenerations(1024)
	var keys []uint64
	doubtfulCount := 0
	for address := range recordAddress(keyCount) {
		key := random.Uint64() | unorderedRequestBit
		if address > coveredCount && !recent.isNewFrom(key, address-coveredCount) {
			doubtfulCount++
		}
		recent.addKey(key, address)
		keys = append(keys, key)
		if added := random.IntN(len(keys)); recent.isNewFrom(keys[added], recordAddress(random.IntN(added+1))) {
			t.Fatalf("the key at address %d is new after %d further keys", added, len(keys)-added)
		}
	}
	if doubtfulCount > keyCount/100 {
		t.Errorf("%d of %d new keys need a search, expected at most 1%%", doubtfulCount, keyCount)
	}
}

// Every third request is from a backlog, whose age grows to half a minute and then ends.
func TestRecentRequestsCoverAGrowingBacklog(t *testing.T) {
	const backlogKeyCount, keysPerMillisecond = 1_200_000, 20
	recent, random := new(recentRequests), rand.New(rand.NewPCG(1, 2))
	recent.allocateGenerations(maxFilterBytes)
	var keys []uint64
	doubtfulCount := 0
	for index := range uint64(2 * backlogKeyCount) {
		milliseconds := index / keysPerMillisecond
		if index < backlogKeyCount && index%3 == 0 {
			milliseconds /= 2
		}
		key := (milliseconds+1)<<requestHashBits | random.Uint64N(1<<requestHashBits)
		if !recent.isNew(key) {
			doubtfulCount++
		}
		recent.addKey(key, recordAddress(index))
		keys = append(keys, key)
		if added := keys[random.IntN(len(keys))]; recent.isNew(added) {
			t.Fatalf("key %x is new after it was added", added)
		}
	}
	if doubtfulCount > backlogKeyCount/100 {
		t.Errorf("%d of %d new keys need a search, expected at most 1%%", doubtfulCount, backlogKeyCount)
	}
	if len(recent.generations) != minRequestGenerationCount {
		t.Errorf("%d generations after the backlog, expected %d", len(recent.generations), minRequestGenerationCount)
	}
}

func TestRecentRequestsAreInheritedOnceAndOnlyWithTheirState(t *testing.T) {
	const addedKey, otherKey, laterKey = 5 << requestHashBits, 6 << requestHashBits, 7 << requestHashBits
	parent := &Log{}
	parent.recentRequests.allocateGenerations(1024)
	parent.recentRequests.addKey(addedKey, 0)
	copied := parent.CopyRecentRequests([]byte("state"))
	for _, test := range []struct {
		state       string
		isInherited bool
	}{{"other", false}, {"state", true}, {"state", false}} {
		child := new(recentRequests)
		child.allocateGenerations(1024)
		child.forgetKeys(otherKey)
		if child.inheritKeys(copied, []byte(test.state)); child.isNew(addedKey) || child.isNew(otherKey) != test.isInherited {
			t.Errorf("%+v: the added key is new: %t; another is: %t", test, child.isNew(addedKey), child.isNew(otherKey))
		}
		if child.addKey(laterKey, 1); parent.recentRequests.generations[0].keys.mayContain(laterKey) {
			t.Errorf("%+v: the child shares its filter with the parent", test)
		}
	}
}
