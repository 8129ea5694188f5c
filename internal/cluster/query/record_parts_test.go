package query_test

import (
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/cluster/query/querytest"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// listJoinedRecords reads all pages of request, joins the parts of each transaction, and returns the size of the largest page.
func listJoinedRecords(t *testing.T, cluster *querytest.Cluster, request *meridianv1.ListHistory) (records []*meridianv1.TransactionRecord, maxPageBytes int) {
	for {
		response := runQuery(cluster, request)
		if response.Error != nil {
			t.Fatal(response.Error)
		}
		page := response.History
		maxPageBytes = max(maxPageBytes, page.SizeVT())
		if request.Before.GetEffectOffset() != 0 {
			last := records[len(records)-1]
			last.Effects, page.Records = append(last.Effects, page.Records[0].Effects...), page.Records[1:]
		}
		if records, request.Before = append(records, page.Records...), page.Next; page.Next == nil {
			return records, maxPageBytes
		}
	}
}

func TestSplitRecordsHaveTheEffectsOfWholeOnesInBoundedPages(t *testing.T) {
	const pageLimitBytes = 4 << 20
	cluster := querytest.Start(t, 2)
	container := mintStack(cluster, 1, 1)
	for range 5 {
		fill := newTransaction(1, "fill")
		for range command.MaxOperationCount {
			stack := client.Stack{Type: 1, Quantity: 1, Attributes: make([]byte, command.MaxAttributeBytes)}
			fill.MintItem(stack, client.Destination{Account: 1, ContainerID: container})
		}
		cluster.Commit(fill.Request())
	}
	for _, owners := range [][2]uint64{{1, 2}, {2, 1}, {1, 2}} {
		cluster.Commit(newTransaction(owners[0], "move").MoveItem(owners[0], container, client.Destination{Account: owners[1]}).Request())
		mintStack(cluster, 2, 1)
	}
	expected, wholePageBytes := listJoinedRecords(t, cluster, &meridianv1.ListHistory{Account: 2})
	for _, limit := range []uint32{1, 50} {
		records, splitPageBytes := listJoinedRecords(t, cluster, &meridianv1.ListHistory{Account: 2, Limit: limit, SplitRecords: true})
		if wholePageBytes < pageLimitBytes || splitPageBytes >= pageLimitBytes {
			t.Fatalf("pages of up to %d bytes whole and %d split, expected %d between them", wholePageBytes, splitPageBytes, pageLimitBytes)
		}
		assertRecords(t, "the joined parts", records, expected)
	}
}
