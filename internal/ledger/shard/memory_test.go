package shard

import (
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

const smallMemoryLimitBytes = 1 << 20

// restartWithSmallMemoryLimit leaves no account or book resident.
func (s *testShard) restartWithSmallMemoryLimit() {
	s.restart()
	s.SetMemoryLimit(smallMemoryLimitBytes)
	s.requireBoundedMemory()
}

func (s *testShard) requireBoundedMemory() {
	s.cluster.t.Helper()
	if residentBytes, _, _ := s.GetMemoryUsage(); residentBytes > smallMemoryLimitBytes {
		s.cluster.t.Fatalf("%d bytes are resident, expected at most the limit of %d", residentBytes, smallMemoryLimitBytes)
	}
}

func TestSmallRequestsForLargeAccountsStayWithinTheMemoryLimit(t *testing.T) {
	for name, newRequest := range map[string]func(c *testCluster, account uint64) *meridianv1.Request{
		"deposits": func(c *testCluster, account uint64) *meridianv1.Request {
			return c.newTransaction(account, mintMoney(account, 10))
		},
		"reads of items on two shards": func(c *testCluster, account uint64) *meridianv1.Request {
			return newRead(account, c.newAccount(2, 0))
		},
		"reads of wallets on two shards": func(c *testCluster, account uint64) *meridianv1.Request {
			request := newRead(account, c.newAccount(2, 0))
			request.GetRead().Accounts[0].ItemLimit = 0
			return request
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			var requests []*meridianv1.Request
			for range 64 {
				account := c.newAccount(1, 0)
				c.importItems(account, newItemColumns(200, 500))
				requests = append(requests, newRequest(c, account))
			}
			c.shards[1].restartWithSmallMemoryLimit()
			c.submitInOneEntry(requests...)
			c.shards[1].requireBoundedMemory()
		})
	}
}

func TestReadsOfSmallBooksStayWithinTheMemoryLimit(t *testing.T) {
	const bookCount = 4000
	c := newTestCluster(t)
	s, bidder := c.shards[1], c.newAccount(1, bookCount)
	var commodities []uint32
	for commodity := uint32(1); len(commodities) < bookCount; commodity++ {
		if c.slotMap.FindShard(command.BookSlot(commodity)) == 1 {
			commodities, s.records = append(commodities, commodity), nil // No request is retried, and FindRequest scans the records.
			c.execute(c.newBuy(bidder, commodity, 1, 1))
		}
	}
	s.restartWithSmallMemoryLimit()
	for _, commodity := range commodities {
		if response := new(meridianv1.Response); !s.TryRead(c.compile(newBookRead(commodity, bidder)), response) || response.Error != nil {
			t.Fatalf("read of book %d: %v, expected a view", commodity, response)
		}
		s.requireBoundedMemory()
	}
}
