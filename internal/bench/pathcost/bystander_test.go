package pathcost

import (
	"sync"
	"testing"
	"time"

	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

const (
	// bystanderInterval is the period of each shard's bystander.
	bystanderInterval = 2 * time.Millisecond
	// bystanderTrailTime covers the work that a shard does after its reply.
	bystanderTrailTime = 20 * time.Millisecond
)

// listBystanders returns a new account on each shard.
func (f *fixture) listBystanders() map[command.ShardID]uint64 {
	accounts := map[command.ShardID]uint64{}
	for len(accounts) < shardCount {
		account := f.allocateAccounts(1)
		accounts[findShard(command.AccountSlot(account))] = account
	}
	return accounts
}

// startBystanders starts an open-loop stream of small actions on every shard, which stands for the other
// players. stop returns their latencies.
func (f *fixture) startBystanders(b *testing.B) (stop func() []time.Duration) {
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
	accounts, ticker, stopped := f.listBystanders(), time.NewTicker(bystanderInterval), make(chan struct{})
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
		time.Sleep(bystanderTrailTime)
		close(stopped)
		group.Wait()
		return latencies
	})
	b.Cleanup(func() { stop() })
	return stop
}
