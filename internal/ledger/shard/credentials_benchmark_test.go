package shard

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

// BenchmarkIsCredentialRevoked measures the check that each call of a valid credential passes.
func BenchmarkIsCredentialRevoked(b *testing.B) {
	for _, revokedCount := range []int{0, 100, 100_000} {
		b.Run(fmt.Sprintf("revoked=%d", revokedCount), func(b *testing.B) {
			s, callers := &Shard{}, make([]uint64, 1<<12)
			for range revokedCount {
				s.RevokeCredential(rand.Uint64())
			}
			for index := range callers {
				callers[index] = rand.Uint64()
			}
			for index := 0; b.Loop(); index++ {
				if s.IsCredentialRevoked(callers[index%len(callers)]) {
					b.Fatal("a random credential is revoked")
				}
			}
		})
	}
}
