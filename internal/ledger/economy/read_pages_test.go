package economy

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/ledger/economy/paged"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
)

func TestReadOfManyPagesKeepsFewResident(t *testing.T) {
	const pageCount, attributeBytes = 1000, 32
	for name, accountCount := range map[string]uint64{"one account": 1, "many accounts": pageCount / 4} {
		t.Run(name, func(t *testing.T) {
			s := newTestShard(t, allSlots)
			var operations []command.Operation
			for index := range uint64(pageCount) {
				account := 1 + index*accountCount/pageCount
				s.mustRun(newImport(account, &meridianv1.ItemColumns{
					Types: slices.Repeat([]uint32{1}, paged.PageCapacity), Quantities: slices.Repeat([]int64{1}, paged.PageCapacity),
					AttributeLengths: slices.Repeat([]uint32{attributeBytes}, paged.PageCapacity),
					Attributes:       bytes.Repeat([]byte{byte(index)}, paged.PageCapacity*attributeBytes),
				}))
				itemID := s.getAccount(account).getItems().LastPage()[0].Key.High
				operations = append(operations, command.Operation{Type: command.OperationReadItem, Account: account, Item: itemID})
			}
			s.checkpoint()
			s.Economy = openEconomy(t, s.memory, allSlots, 1<<20)
			read, plan, result := newRead(operations...), new(Plan), new(meridianv1.ReadResult)
			if verdict, err := s.Evaluate(read, plan); verdict != VerdictYes {
				t.Fatalf("verdict %v with the error %v, expected VerdictYes", verdict, err)
			}
			if residentBytes := s.Usage().ResidentBytes; residentBytes > 3*maxReadPageBytes {
				t.Errorf("%d bytes are resident after the read, expected at most %d", residentBytes, 3*maxReadPageBytes)
			}
			s.CollectViews(read, plan, nil, result)
			var items []*meridianv1.Item
			for _, view := range result.Accounts {
				items = append(items, view.Items...)
			}
			for index, operation := range operations {
				if items[index].Id != operation.Item || !bytes.Equal(items[index].Attributes, bytes.Repeat([]byte{byte(index)}, attributeBytes)) {
					t.Fatalf("the item at index %d is %v, expected item %d with the attributes of its import", index, items[index], operation.Item)
				}
			}
		})
	}
}

const pageAttributeBytes = 1000

// newShardWithLargePages stores pageCount full pages of alice, and returns a read of one item in each.
func newShardWithLargePages(t *testing.T, pageCount int) (s *testShard, operations []command.Operation) {
	s = newTestShard(t, allSlots)
	for range pageCount {
		s.mustRun(newImport(alice, &meridianv1.ItemColumns{
			Types: slices.Repeat([]uint32{1}, paged.PageCapacity), Quantities: slices.Repeat([]int64{1}, paged.PageCapacity),
			AttributeLengths: slices.Repeat([]uint32{pageAttributeBytes}, paged.PageCapacity), Attributes: make([]byte, paged.PageCapacity*pageAttributeBytes),
		}))
		operations = append(operations, command.Operation{Type: command.OperationReadItem, Account: alice, Item: s.getAccount(alice).getItems().LastPage()[0].Key.High})
	}
	s.checkpoint()
	return s, operations
}

func TestKnownIssueOneTransactionPinsAPageForEachItem(t *testing.T) {
	const limitBytes = 1 << 20
	s, operations := newShardWithLargePages(t, 32)
	s.Economy = openEconomy(t, s.memory, allSlots, limitBytes)
	for index := range operations {
		operations[index].Type, operations[index].Amount = command.OperationBurnItem, 1
	}
	s.mustRun(newTransaction(operations...))
	s.Trim()
	var violation error
	if residentBytes := s.Usage().ResidentBytes; residentBytes > 2*limitBytes {
		violation = fmt.Errorf("%d bytes are resident after one transaction, with a limit of %d", residentBytes, limitBytes)
	}
	knownissue.ExpectFailure(t, violation)
}

func TestReadThatAlternatesAmongPagesLoadsEachOnce(t *testing.T) {
	const pageCount, roundCount, maxLoadedBytes = 32, 10, 2 * 32 * paged.PageCapacity * pageAttributeBytes
	s, present := newShardWithLargePages(t, pageCount)
	present = slices.Repeat(present, roundCount)
	absent := command.Operation{Type: command.OperationReadItem, Account: alice, Item: 1}
	s.Economy = openEconomy(t, s.memory, allSlots, 1<<20)
	items := s.mustRead(newRead(slices.Insert(slices.Clone(present), pageCount/2, absent)...)).Items
	if !slices.EqualFunc(items, present, func(item *meridianv1.Item, read command.Operation) bool { return item.Id == read.Item }) {
		t.Errorf("the view has %d items, expected the %d present ones in the order of the request", len(items), len(present))
	}
	if s.CountLoadedBytes() > maxLoadedBytes {
		t.Errorf("the read loaded %d bytes, expected at most %d", s.CountLoadedBytes(), maxLoadedBytes)
	}
}
