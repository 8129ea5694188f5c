package shardserver

import "testing"

func TestReplicaBorrowsOnlyWhatOthersLeave(t *testing.T) {
	const shareBytes = 1000
	pool := NewMemoryPool(2 * shareBytes)
	large, small := memoryClaim{pool: pool}, memoryClaim{pool: pool}
	assertLimit := func(claim *memoryClaim, residentBytes, expectedBytes int64) {
		t.Helper()
		if limitBytes := claim.updateLimit(residentBytes, shareBytes); limitBytes != expectedBytes {
			t.Fatalf("limit %d with %d bytes resident, expected %d", limitBytes, residentBytes, expectedBytes)
		}
	}
	assertLimit(&small, 300, 2000)
	assertLimit(&large, 1500, 1700)
	assertLimit(&small, 900, shareBytes)
	assertLimit(&large, 1500, 1100)
	small.release()
	assertLimit(&large, 1100, 2000)
}

func TestPinnedBytesOfAllReplicasCount(t *testing.T) {
	pool := NewMemoryPool(2000)
	leader, follower := memoryClaim{pool: pool}, memoryClaim{pool: pool}
	if follower.updatePinnedBytes(1900, 1000) || !leader.updatePinnedBytes(200, 1000) {
		t.Error("expected a pool of 2000 bytes to be exceeded by 2100 pinned bytes, and not by 1900")
	}
	if follower.release(); leader.updatePinnedBytes(200, 1000) {
		t.Error("the pool is still exceeded after the follower's release")
	}
}

func TestOnlinePlayersUseTheReserve(t *testing.T) {
	const shareBytes, reserveBytes = 1000, 2000
	pool := NewMemoryPool(2 * shareBytes)
	large, small := memoryClaim{pool: pool, reserveBytes: reserveBytes}, memoryClaim{pool: pool, reserveBytes: reserveBytes}
	small.updateLimit(500, shareBytes)
	limitBytes := large.updateLimit(3400, shareBytes)
	if largeBytes, smallBytes := large.getLeasedLimit(shareBytes), small.getLeasedLimit(shareBytes); limitBytes != 1500 || largeBytes != 3500 || smallBytes != 2000 {
		t.Errorf("limit %d and leased limits %d and %d, expected 1500, 3500 and 2000", limitBytes, largeBytes, smallBytes)
	}
	if large.updatePinnedBytes(3400, shareBytes) || !small.updatePinnedBytes(700, shareBytes) {
		t.Error("expected a pool and a reserve of 4000 bytes to be exceeded by 4100 pinned bytes, and not by 3400")
	}
}
