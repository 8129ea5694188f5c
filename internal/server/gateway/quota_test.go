package gateway

import (
	"math"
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
			if _, failure := table.chargeMints(credential, &command.Command{Operations: []command.Operation{operation}}, fixedClock(now)); failure == nil {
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

func TestQuotaIsExactForLargeAmounts(t *testing.T) {
	for name, test := range map[string]struct {
		quota int64
		// The accepted amounts are minted one at a time, and then the refused amounts in one command.
		acceptedAmounts, refusedAmounts []int64
	}{
		"one above 2^53":          {1 << 53, nil, []int64{1<<53 + 1}},
		"small after whole quota": {1 << 62, []int64{1 << 62}, []int64{1}},
		"sum equals quota":        {1<<53 + 6, []int64{1<<53 + 3, 3}, []int64{1}},
		"largest quota":           {math.MaxInt64, []int64{math.MaxInt64}, []int64{math.MaxInt64, 2}},
		"sum of 2^64":             {100, nil, []int64{math.MaxInt64, math.MaxInt64, 2}},
	} {
		for _, operationType := range []command.OperationType{command.OperationMintMoney, command.OperationMintItem} {
			var table quotaTable
			chargeAmounts := func(amounts ...int64) *meridianv1.Error {
				compiled := &command.Command{}
				for _, amount := range amounts {
					compiled.Operations = append(compiled.Operations, command.Operation{Type: operationType, Amount: amount})
				}
				_, failure := table.chargeMints(&meridianv1.Credential{Id: 1, MoneyQuota: test.quota, ItemQuota: test.quota}, compiled, fixedClock(0))
				return failure
			}
			for _, amount := range test.acceptedAmounts {
				if failure := chargeAmounts(amount); failure != nil {
					t.Errorf("%s, operation %v: the mint of %d got %v, expected no error", name, operationType, amount, failure)
				}
			}
			if failure := chargeAmounts(test.refusedAmounts...); failure.GetCode() != meridianv1.Code_CODE_QUOTA_EXCEEDED {
				t.Errorf("%s, operation %v: the mint of %v got %v, expected CODE_QUOTA_EXCEEDED", name, operationType, test.refusedAmounts, failure)
			}
		}
	}
}
