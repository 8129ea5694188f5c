package pathcost

import (
	"sync"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

const (
	// backgroundInterval is the period of each shard's background caller.
	backgroundInterval = 2 * time.Millisecond
	// backgroundTrailTime covers the work that a shard does after its reply.
	backgroundTrailTime = 20 * time.Millisecond
)

// listBackgroundCallers returns a new account on each shard.
func (f *fixture) listBackgroundCallers() map[command.ShardID]uint64 {
	accounts := map[command.ShardID]uint64{}
	for len(accounts) < shardCount {
		account := f.allocateAccounts(1)
		accounts[findShard(command.AccountSlot(account))] = account
	}
	return accounts
}

// startBackgroundCallers starts an open-loop stream of small actions on every shard, which stands for the other
// players. stop returns their latencies.
func (f *fixture) startBackgroundCallers(b *testing.B) (stop func() []time.Duration) {
	var latencies []time.Duration
	var mutex sync.Mutex
	var group sync.WaitGroup
	sendAction := func(account uint64, dueTime time.Time) {
		request := client.NewTransaction(client.Party{Account: account}, "bounty").MintMoney(account, currency, 1).Request()
		if _, err := f.service.Call(b.Context(), request); err != nil {
			b.Error(err)
		}
		mutex.Lock()
		defer mutex.Unlock()
		latencies = append(latencies, time.Since(dueTime))
	}
	accounts, ticker, stopped := f.listBackgroundCallers(), time.NewTicker(backgroundInterval), make(chan struct{})
	group.Go(func() {
		defer ticker.Stop()
		for {
			select {
			case dueTime := <-ticker.C:
				for _, account := range accounts {
					group.Go(func() { sendAction(account, dueTime) })
				}
			case <-stopped:
				return
			}
		}
	})
	stop = sync.OnceValue(func() []time.Duration {
		time.Sleep(backgroundTrailTime)
		close(stopped)
		group.Wait()
		return latencies
	})
	b.Cleanup(func() { stop() })
	return stop
}
