package shard

import (
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// cargoBytes is the size of the attributes that mintCargo creates.
const cargoBytes = command.MaxOperationCount * command.MaxAttributeBytes

// mintCargo gives account a container with the most and the largest items that one action can mint.
func (c *testCluster) mintCargo(account uint64) (containerID uint64) {
	containerID = c.mintItem(account, 1, 1)
	mint := &meridianv1.MintItem{Account: account, Type: 1, Quantity: 1, ContainerId: containerID, Attributes: make([]byte, command.MaxAttributeBytes)}
	operations := make([]*meridianv1.Operation, command.MaxOperationCount)
	for index := range operations {
		operations[index] = &meridianv1.Operation{Body: &meridianv1.Operation_MintItem{MintItem: mint}}
	}
	c.execute(c.newTransaction(account, operations...))
	return containerID
}

func newInventoryRead(accounts ...uint64) *meridianv1.Request {
	request := newRead(accounts...)
	for _, query := range request.GetRead().Accounts {
		query.ItemLimit = command.MaxInventoryPageSize
	}
	return request
}

// submitCopies logs count copies of request in one entry.
func (c *testCluster) submitCopies(request *meridianv1.Request, count int) (waiters []Waiter) {
	compiled := c.compile(request)
	s := c.shards[c.slotMap.FindShard(compiled.Slot)]
	s.applyEntry(func() {
		for range count {
			c.waiterCount++
			waiters = append(waiters, c.waiterCount)
			s.ApplyCommand(compiled.Append(nil), c.waiterCount)
		}
	})
	return waiters
}

func TestBurstOfLargeReadsIsBounded(t *testing.T) {
	placements := map[string][2]command.ShardID{"one shard": {1, 1}, "on the participant": {2, 1}, "on the coordinator": {1, 2}}
	for name, shards := range placements {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			owner, other := c.newAccount(shards[0], 0), c.newAccount(shards[1], 0)
			c.mintCargo(owner)
			request := newInventoryRead(other, owner)
			if shards[0] == 1 {
				request = newInventoryRead(owner, other)
			}
			waiters := c.submitCopies(request, 3*maxViewBytes/cargoBytes)
			c.deliverAmong()
			answeredCount := 0
			for _, waiter := range waiters {
				if c.responses[waiter].GetRead() != nil {
					answeredCount++
				} else {
					c.requireCode(waiter, meridianv1.Code_CODE_OVERLOADED)
				}
			}
			if limit := maxViewBytes/cargoBytes + 1; answeredCount == 0 || answeredCount > limit {
				t.Fatalf("%d reads were answered at once, expected 1 to %d", answeredCount, limit)
			}
			c.execute(request)
		})
	}
}

func TestReadThatNoMessageCanCarryIsRejected(t *testing.T) {
	c := newTestCluster(t)
	reader, owner := c.newAccount(1, 0), c.newAccount(2, 0)
	// Only wallets have no limit, but millions of them would make the test slow. So it exceeds the compiler's limit of items.
	c.mintCargo(owner)
	compiled := c.compile(newInventoryRead(reader, owner))
	for range maxViewBytes / cargoBytes {
		compiled.Legs = append(compiled.Legs, command.Leg{Account: c.newAccount(2, 0)})
		account := compiled.Legs[len(compiled.Legs)-1].Account
		compiled.Operations = append(compiled.Operations, command.Operation{Type: command.OperationReadInventory, Account: account, Amount: command.MaxInventoryPageSize})
		c.mintCargo(account)
	}
	c.waiterCount++
	c.shards[1].applyEntry(func() { c.shards[1].ApplyCommand(compiled.Append(nil), c.waiterCount) })
	c.deliverAmong()
	if code := c.responses[c.waiterCount].GetError().GetCode(); code != meridianv1.Code_CODE_CAPACITY_EXCEEDED {
		t.Fatalf("code %v, expected CODE_CAPACITY_EXCEEDED", code)
	}
	c.execute(newInventoryRead(reader, owner))
}

func TestCommitCarriesOnlyTheItemsThatArrive(t *testing.T) {
	c := newTestCluster(t)
	owner, receiver, payee := c.newAccount(1, 1), c.newAccount(2, 0), c.newAccount(3, 0)
	move := c.submit(c.newTransaction(owner, moveItem(owner, receiver, c.mintCargo(owner)), pay(owner, payee, 1)))
	c.deliver(1, 2, 1, 3, 1, 2, 1, 3, 1)
	c.requireCode(move, meridianv1.Code_CODE_OK)
	if size := c.shards[1].Channels().GetOutboxBytes(3); size > command.MaxAttributeBytes {
		t.Fatalf("%d bytes are queued for a shard that receives no item", size)
	}
	c.deliverAmong()
	if view := c.tryRead(receiver).Read.Accounts[0]; view.ItemCount != command.MaxOperationCount+1 {
		t.Fatalf("the receiver has %d items, expected %d", view.ItemCount, command.MaxOperationCount+1)
	}
}
