package gateway

import (
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

type fixedClock time.Duration

func (c fixedClock) MonotonicTime() time.Duration { return time.Duration(c) }

func TestNoMinuteHasMoreMintsThanTheQuota(t *testing.T) {
	const quota, minuteCount = 100, 5
	credential := &meridianv1.Credential{Id: 1, MoneyQuota: quota, ItemQuota: quota}
	for _, operation := range []command.Operation{{Type: command.OperationMintMoney, Amount: 1}, {Type: command.OperationMintItem, Amount: 1}} {
		var table quotaTable
		var mintTimes []time.Duration
		for now := time.Duration(0); now < minuteCount*time.Minute; now += 7 * time.Millisecond {
			if table.chargeMints(credential, &command.Command{Operations: []command.Operation{operation}}, fixedClock(now)) == nil {
				mintTimes = append(mintTimes, now)
			}
		}
		for index := quota; index < len(mintTimes); index++ {
			if interval := mintTimes[index] - mintTimes[index-quota]; interval < time.Minute {
				t.Fatalf("operation %v: %d units were minted in %v, expected at most %d in a minute", operation.Type, quota+1, interval, quota)
			}
		}
		if len(mintTimes) != minuteCount*quota {
			t.Fatalf("operation %v: %d units were minted, expected %d", operation.Type, len(mintTimes), minuteCount*quota)
		}
	}
}
