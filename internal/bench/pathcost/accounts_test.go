package pathcost

import (
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

const (
	// maxCheckpointDelay exceeds the longest time until a replica has saved a change.
	maxCheckpointDelay = 47 * time.Second
	// coldAccountCount is the supply of each size of cold account: five samples through each interface.
	coldAccountCount = 10
)

func (f *fixture) openSession(b *testing.B) *meridianv1.Session {
	session, err := f.instance.OpenSession(b.Context(), client.SessionOptions{Location: f.allocateAccounts(1), Timeout: requestTimeout})
	requireNoError(b, err)
	return session.ID()
}

func newCheckout(session *meridianv1.Session, account uint64, checkout *meridianv1.Checkout) *meridianv1.Request {
	request := client.NewCheckout(account, checkout)
	request.GetAction().Session = session
	return request
}

// listItemIDs reads the whole inventory of account, and fails unless it has expectedCount items.
func listItemIDs(b *testing.B, call callFunc, account uint64, expectedCount int) (itemIDs []uint64) {
	query := &meridianv1.AccountQuery{Account: account, ItemLimit: command.MaxInventoryPageSize}
	for hasMore := true; hasMore; {
		page := call(client.NewRead(nil, query)).Read.Accounts[0]
		for _, item := range page.Items {
			itemIDs, query.AfterItemId = append(itemIDs, item.Id), item.Id
		}
		hasMore = page.HasMoreItems
	}
	if len(itemIDs) != expectedCount {
		b.Fatalf("account %d has %d items, expected %d", account, len(itemIDs), expectedCount)
	}
	return itemIDs
}

// coldPath is a path whose account is in no replica's memory.
type coldPath struct {
	name  string
	sizes []int
	run   func(b *testing.B, call callFunc, account uint64, itemCount int)
}

// BenchmarkColdAccounts imports accounts, and restarts the cluster once every replica has saved them.
func BenchmarkColdAccounts(b *testing.B) {
	f := startFixture(b)
	var session *meridianv1.Session
	paths := []coldPath{
		{"checkout_all", []int{60, 8000, 80_000}, func(_ *testing.B, call callFunc, account uint64, _ int) {
			call(newCheckout(session, account, &meridianv1.Checkout{AllItems: true}))
		}},
		{"mint_item", []int{60, 100_000, 1_000_000}, func(_ *testing.B, call callFunc, account uint64, _ int) {
			call(client.NewLoot(client.Party{Account: account}, client.Stack{Type: 1, Quantity: 1}).Request())
		}},
		{"list_inventory", []int{60, 8000, 100_000, 1_000_000}, func(b *testing.B, call callFunc, account uint64, itemCount int) {
			listItemIDs(b, call, account, itemCount)
		}},
	}
	firstAccounts := make([]map[int]uint64, len(paths))
	for index, path := range paths {
		firstAccounts[index] = map[int]uint64{}
		for _, size := range path.sizes {
			firstAccounts[index][size] = f.importAccounts(b, coldAccountCount, makeContent(size, false))
		}
	}
	time.Sleep(maxCheckpointDelay)
	requireNoError(b, f.cluster.Stop())
	for _, node := range f.cluster.Nodes() {
		requireNoError(b, node.Restart())
	}
	f.waitUntilSettled(b)
	session = f.openSession(b)
	f.startBackgroundCallers(b)() // The first calls after the restart find the leaders.
	for index, path := range paths {
		usedCounts := map[int]uint64{}
		f.measureRequests(b, path.name, path.sizes, func(b *testing.B, call callFunc, size int) sample {
			if usedCounts[size]++; usedCounts[size] > coldAccountCount {
				b.Fatalf("all %d cold accounts are used; run with -benchtime %dx", coldAccountCount, coldAccountCount/2)
			}
			return sample{run: func() { path.run(b, call, firstAccounts[index][size]+usedCounts[size]-1, size) }}
		})
	}
}

func BenchmarkLargeActions(b *testing.B) {
	f := startFixture(b)
	session := f.openSession(b)
	f.measureRequests(b, "checkout_named", []int{800, 8000, 80_000}, func(b *testing.B, call callFunc, itemCount int) sample {
		account := f.importAccounts(b, 1, makeContent(itemCount, false))
		request := newCheckout(session, account, &meridianv1.Checkout{ItemIds: listItemIDs(b, f.newCallFunc(b, "sdk"), account, itemCount)})
		return sample{run: func() { call(request) }}
	})
	f.measureRequests(b, "move_container", []int{200, 2000, 20_000}, func(b *testing.B, call callFunc, itemCount int) sample {
		// Consecutive accounts are on different shards.
		owner, receiver := f.importAccounts(b, 1, makeContent(itemCount, true)), f.allocateAccounts(1)
		container := listItemIDs(b, f.newCallFunc(b, "sdk"), owner, itemCount)[0]
		transaction := client.NewTransaction(client.Party{Account: owner}, "trade").MoveItem(owner, container, client.Destination{Account: receiver})
		return sample{run: func() { call(transaction.Request()) }}
	})
	f.measureRequests(b, "payout", []int{2, 26, command.MaxAccountCount}, func(b *testing.B, call callFunc, accountCount int) sample {
		payer := f.importAccounts(b, accountCount, makeContent(60, false))
		transaction := client.NewTransaction(client.Party{Account: payer}, "payout")
		for index := range uint64(accountCount - 1) {
			transaction.Pay(payer, payer+1+index, currency, 100)
		}
		return sample{run: func() { call(transaction.Request()) }}
	})
}

// BenchmarkHistory reads pages of an account whose records are spread among those of others.
func BenchmarkHistory(b *testing.B) {
	const accountCount = 2 * shardCount
	f := startFixture(b)
	accounts, oldPositions := map[int]uint64{}, map[int]*meridianv1.Position{}
	sizes := []int{2000, 20_000, 200_000}
	for _, recordCount := range sizes {
		first := f.allocateAccounts(accountCount)
		addRecords := func(count int) {
			f.commitAll(b, count*accountCount, func(index int) *meridianv1.Request {
				return client.NewLoot(client.Party{Account: first + uint64(index%accountCount)}, client.Stack{Type: 1, Quantity: 1}).Request()
			})
		}
		addRecords(command.MaxHistoryPageSize)
		accounts[recordCount], oldPositions[recordCount] = first, &meridianv1.Position{Timestamp: time.Now().UnixNano()}
		addRecords(recordCount - command.MaxHistoryPageSize)
	}
	measurePage := func(name string, makeQuery func(recordCount int) *meridianv1.ListHistory) {
		f.measureRequests(b, name, sizes, func(b *testing.B, call callFunc, recordCount int) sample {
			query := makeQuery(recordCount)
			query.Account = accounts[recordCount]
			return sample{run: func() {
				page := call(&meridianv1.Request{Body: &meridianv1.Request_ListHistory{ListHistory: query}}).History
				if query.Kind == "" && len(page.Records) != int(query.Limit) {
					b.Fatalf("the page has %d records, expected %d", len(page.Records), query.Limit)
				}
			}}
		})
	}
	measurePage("newest_50", func(int) *meridianv1.ListHistory { return &meridianv1.ListHistory{Limit: 50} })
	measurePage("oldest_50", func(size int) *meridianv1.ListHistory {
		return &meridianv1.ListHistory{Limit: 50, Before: oldPositions[size]}
	})
	measurePage("oldest_1000", func(size int) *meridianv1.ListHistory {
		return &meridianv1.ListHistory{Limit: 1000, Before: oldPositions[size]}
	})
	measurePage("absent_kind", func(int) *meridianv1.ListHistory { return &meridianv1.ListHistory{Kind: "kill"} })
}
