//go:build s3

package pathcost

import (
	cryptorand "crypto/rand"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/client"
)

const (
	agingClientCount  = 2
	agingAccountCount = 8000
	// firstAgingAccount is above the accounts of the workload.
	firstAgingAccount = 1 << 34
	// Each client has agingBatchCount batches in flight.
	agingBatchLength, agingBatchCount = 500, 4
	agingKind                         = "loot"
	// After each agingRoundLength actions, the load waits until the archiver has at most maxBacklogBytes left.
	agingRoundLength = 2_000_000
	maxBacklogBytes  = 256 << 20
)

// ageHistory commits about actionCount mints of money as fast as the cluster can, a tenth of them with random request IDs. They
// leave the rows as large as they were, so whatever grows with them grows with the history's age.
func (f *agedFixture) ageHistory(b *testing.B, actionCount int) {
	for ; actionCount > 0; actionCount -= agingRoundLength {
		for f.measureHistoryFiles().sizeBytes > maxBacklogBytes && b.Context().Err() == nil {
			requireNoError(b, f.cluster.CheckProcesses())
			time.Sleep(time.Second)
		}
		f.commitMints(b, min(actionCount, agingRoundLength))
		requireNoError(b, f.cluster.CheckProcesses())
	}
}

func (f *agedFixture) commitMints(b *testing.B, actionCount int) {
	var clients sync.WaitGroup
	batchCount := actionCount / agingClientCount / agingBatchLength
	for range agingClientCount {
		ledger, inFlight := f.dialLedger(b, "service"), make(chan struct{}, agingBatchCount*agingBatchLength)
		finishCall := func(err error) {
			if <-inFlight; err != nil {
				b.Error(err)
			}
		}
		handler := client.HandlerFunc(func(result client.Result) { finishCall(result.Err()) })
		clients.Go(func() {
			defer ledger.Close()
			for range batchCount {
				for index := range agingBatchLength {
					account := firstAgingAccount + rand.Uint64N(agingAccountCount)
					request := client.NewTransaction(client.Party{Account: account}, agingKind).MintMoney(account, currency, 1).Request()
					if action := request.GetAction(); index%10 == 0 {
						action.RequestId = make([]byte, 16)
						cryptorand.Read(action.RequestId)
						// The version and the variant of a UUIDv4.
						action.RequestId[6], action.RequestId[8] = action.RequestId[6]&0x0f|0x40, action.RequestId[8]&0x3f|0x80
					}
					inFlight <- struct{}{}
					if err := ledger.Submit(request, handler); err != nil {
						finishCall(err)
					}
				}
				if ledger.Flush(); b.Failed() {
					break
				}
			}
			for range cap(inFlight) {
				inFlight <- struct{}{}
			}
		})
	}
	clients.Wait()
	if f.actionCount += float64(batchCount * agingClientCount * agingBatchLength); b.Failed() {
		b.FailNow()
	}
}
