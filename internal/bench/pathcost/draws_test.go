package pathcost

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

const (
	drawingInstanceCount = 16
	playersPerInstance   = 32
	drawTickInterval     = 50 * time.Millisecond
	drawDuration         = 10 * time.Second
)

// drawingInstance has its own connection, session and players, each with one ship.
type drawingInstance struct {
	ledger  *client.Client
	session *client.Session
	players []client.Party
	shipIDs []uint64
}

func (f *fixture) startDrawingInstance(b *testing.B) *drawingInstance {
	ledger, err := client.Dial(b.Context(), client.Options{Credentials: f.instanceCredentials, ManualFlush: true})
	requireNoError(b, err)
	b.Cleanup(ledger.Close)
	instance := &drawingInstance{ledger: ledger}
	instance.session, err = ledger.OpenSession(b.Context(), client.SessionOptions{Location: f.allocateAccounts(1), Timeout: requestTimeout})
	requireNoError(b, err)
	for range playersPerInstance {
		lease, err := instance.session.Checkout(b.Context(), f.allocateAccounts(1), &meridianv1.Checkout{AllItems: true})
		requireNoError(b, err)
		response, err := instance.session.Call(b.Context(), client.NewLoot(client.NewParty(lease), client.Stack{Type: 1, Quantity: 1}).Request())
		requireNoError(b, err)
		instance.players, instance.shipIDs = append(instance.players, client.NewParty(lease)), append(instance.shipIDs, response.Action.CreatedItemIds[0])
	}
	return instance
}

// sendRepairs sends drawCount repairs in drawDuration, open loop, and returns their latencies from the scheduled start of their ticks.
func (i *drawingInstance) sendRepairs(b *testing.B, drawCount int, addDraw func(repair *client.Transaction, location uint64)) []time.Duration {
	const tickCount = int(drawDuration / drawTickInterval)
	var pending sync.WaitGroup
	latencies, tickTime := make([]time.Duration, drawCount), time.Now().Add(rand.N(drawTickInterval))
	for tick := range tickCount {
		time.Sleep(time.Until(tickTime))
		for index := tick * drawCount / tickCount; index < (tick+1)*drawCount/tickCount; index++ {
			player, startTime := i.players[index%playersPerInstance], tickTime
			repair := client.NewTransaction(player, "repair").SetAttributes(player.Account, i.shipIDs[index%playersPerInstance], []byte("repaired"))
			addDraw(repair, i.session.ID().Location)
			pending.Add(1)
			err := i.session.Submit(repair.Request(), client.HandlerFunc(func(result client.Result) {
				if latencies[index] = time.Since(startTime); result.Err() != nil && !b.Failed() {
					b.Error(result.Err())
				}
				pending.Done()
			}))
			if err != nil {
				b.Error(err)
				pending.Done()
			}
		}
		i.ledger.Flush()
		tickTime = tickTime.Add(drawTickInterval)
	}
	// The next ticks would send the retries.
	ticker, isDone := time.NewTicker(drawTickInterval), make(chan struct{})
	defer ticker.Stop()
	go func() { pending.Wait(); close(isDone) }()
	for {
		select {
		case <-ticker.C:
			i.ledger.Flush()
		case <-isDone:
			return latencies
		}
	}
}

// BenchmarkSharedWalletDraws has instances pay for their players' repairs from one wallet. "burn" involves
// up to two shards, and "pay", which pays the instance's location, up to three.
func BenchmarkSharedWalletDraws(b *testing.B) {
	f := startFixture(b)
	corporation := f.importAccounts(b, 1, makeContent(1, false))
	share := client.NewTransaction(client.Party{Account: corporation}, "share").SetDrawLocations(corporation, &meridianv1.LocationRange{First: 1, Last: math.MaxUint64})
	_, err := f.service.Call(b.Context(), share.Request())
	requireNoError(b, err)
	var instances []*drawingInstance
	for range drawingInstanceCount {
		instances = append(instances, f.startDrawingInstance(b))
	}
	expectedBalance := int64(initialBalance)
	for _, drawsPerSecond := range []int{10_000, 40_000} {
		for _, kind := range []string{"burn", "pay"} {
			b.Run(fmt.Sprintf("%s/%d", kind, drawsPerSecond), func(b *testing.B) {
				addDraw := func(repair *client.Transaction, location uint64) {
					if repair.DrawOn(corporation); kind == "burn" {
						repair.BurnMoney(corporation, currency, 1)
					} else {
						repair.Pay(corporation, location, currency, 1)
					}
				}
				var latencies []time.Duration
				for b.Loop() {
					var group sync.WaitGroup
					lists := make([][]time.Duration, len(instances))
					for index, instance := range instances {
						group.Go(func() {
							lists[index] = instance.sendRepairs(b, drawsPerSecond*int(drawDuration/time.Second)/len(instances), addDraw)
						})
					}
					group.Wait()
					latencies = append(latencies, slices.Concat(lists...)...)
				}
				expectedBalance -= int64(len(latencies))
				if balance, err := f.service.GetBalance(b.Context(), corporation, currency); err != nil || balance != expectedBalance {
					b.Fatalf("the wallet has %d with error %v, expected %d", balance, err, expectedBalance)
				}
				slices.Sort(latencies)
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(float64(len(latencies))/b.Elapsed().Seconds(), "draws/s")
				b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "median-ms")
				b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "p99-ms")
				b.ReportMetric(latencies[len(latencies)-1].Seconds()*1000, "max-ms")
			})
		}
	}
}
