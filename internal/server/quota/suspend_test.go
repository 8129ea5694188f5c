package quota

import (
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/base/platform"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/quotashare"
)

type suspendedRuntime struct {
	platform.Runtime
	suspendedTime time.Duration
}

func (r *suspendedRuntime) GetSuspendedTime() time.Duration { return r.suspendedTime }

func TestLeaseExpiresDuringASuspend(t *testing.T) {
	const quota, suspendDuration = 25600, 3 * time.Minute
	c := newTestCluster(t, 1, quota, 1)
	runtime := &suspendedRuntime{Runtime: c.tables[0].runtime}
	c.tables[0].runtime = runtime
	c.sendMint(0, command.OperationMintMoney, 1)
	c.RunFor(time.Second)

	// The node's monotonic clock stands still, while the shard's advances and another node leases the whole quota.
	runtime.suspendedTime = suspendDuration
	amounts := quotashare.Amounts{quota, quota}
	request := quotashare.Request{Holder: 1, Sequence: 1, Share: amounts, Quota: amounts}
	if share := c.shares.SetShare(c.credential.Id, request, uint64((c.Now() + suspendDuration).Milliseconds())); share != amounts {
		t.Fatalf("the other node's share is %v, expected %v", share, amounts)
	}
	c.sendMint(0, command.OperationMintMoney, 1)
	c.RunFor(time.Second)
	if len(c.mints) != 1 || c.codeCounts[meridianv1.Code_CODE_QUOTA_EXCEEDED] != 1 {
		t.Fatalf("mints %v and codes %v, expected CODE_QUOTA_EXCEEDED for the mint after the suspend", c.mints, c.codeCounts)
	}
}
