package audit

import (
	"fmt"
	"maps"
	"math"
	"math/big"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/cluster/query/querytest"
)

func getSupplyChanges(t *testing.T, cluster *querytest.Cluster, server *Server, start, end int64) *meridianv1.SupplyChanges {
	t.Helper()
	changes, err := server.GetSupplyChanges(cluster.NewContext(), &meridianv1.GetSupplyChangesRequest{StartTimestamp: start, EndTimestamp: end})
	if err != nil {
		t.Fatal(err)
	}
	return changes
}

func mintMoney(cluster *querytest.Cluster, kind string, reason uint32, amount int64) (timestamp int64) {
	account := uint64(amount)
	return cluster.Commit(client.NewTransaction(client.Party{Account: account}, kind).SetReason(reason).MintMoney(account, 2, amount).Request()).Timestamp
}

func TestSupplyChangesSeparateKindsReasonsAndIntervals(t *testing.T) {
	cluster := querytest.Start(t, 3)
	server := NewServer(cluster.Queries)
	first := mintMoney(cluster, "loot", 0, math.MaxInt64)
	mintMoney(cluster, "loot", 0, math.MaxInt64-1)
	mintMoney(cluster, "loot", 7, 3)
	last := mintMoney(cluster, "compensation", 0, 5)
	for _, test := range []struct {
		start, end int64
		expected   string
	}{
		{first, last + 1, "compensation/0=5 loot/0=18446744073709551613 loot/7=3 "},
		{first + 1, last, "loot/0=9223372036854775806 loot/7=3 "},
		{first - 5, first, ""},
		{math.MaxInt64 - 1, math.MaxInt64, ""},
	} {
		// The second call is served from the cache.
		for range 2 {
			var actual string
			for _, change := range getSupplyChanges(t, cluster, server, test.start, test.end).Changes {
				actual += fmt.Sprintf("%s/%d=%s ", change.Kind, change.Reason, change.Minted)
			}
			if actual != test.expected {
				t.Errorf("the interval from %d to %d has %q, expected %q", test.start, test.end, actual, test.expected)
			}
		}
	}
	getSupplyChanges(t, cluster, server, first, first+int64(time.Hour))
	if later := mintMoney(cluster, "loot", 0, 9); later >= first+int64(time.Hour)-1 {
		t.Errorf("a query of an interval that ends in the future advanced the clock from %d to %d", last, later)
	}
	for _, request := range []*meridianv1.GetSupplyChangesRequest{{}, {StartTimestamp: 2, EndTimestamp: 2}, {StartTimestamp: 1, EndTimestamp: int64(time.Hour) + 2}} {
		if _, err := server.GetSupplyChanges(cluster.NewContext(), request); status.Code(err) != codes.InvalidArgument {
			t.Errorf("request %v got %v, expected InvalidArgument", request, err)
		}
	}
}

func TestSupplyChangesUnderLoadAndSplitsEqualTheAudit(t *testing.T) {
	cluster := querytest.Start(t, 3)
	cluster.FailurePeriod.Store(11)
	server, start := NewServer(cluster.Queries), mintMoney(cluster, "loot", 0, 1)
	load := cluster.StartLoad()
	// Each call continues the cached part of the interval.
	for round := range 6 {
		load.WaitForActions(200)
		if getSupplyChanges(t, cluster, server, start, start+int64(time.Hour)); round%2 == 0 {
			cluster.Split(0)
		}
	}
	load.Stop()
	actual, expected := map[string]string{}, map[string]string{}
	add := func(totals map[string]string, key, value string) {
		total, added := new(big.Int), new(big.Int)
		total.SetString("0"+totals[key], 10)
		added.SetString(value, 10)
		totals[key] = total.Add(total, added).String()
	}
	addAsset := func(totals map[string]string, currency, itemType uint32, minted, burned string) {
		add(totals, fmt.Sprint("minted ", currency, itemType), minted)
		add(totals, fmt.Sprint("burned ", currency, itemType), burned)
	}
	report := runAudit(t, cluster)
	for _, asset := range report.Currencies {
		addAsset(expected, asset.Id, 0, asset.Minted, asset.Burned)
	}
	for _, asset := range report.ItemTypes {
		addAsset(expected, 0, asset.Id, asset.Minted, asset.Burned)
	}
	for _, change := range getSupplyChanges(t, cluster, server, start, start+int64(time.Hour)).Changes {
		addAsset(actual, change.Currency, change.ItemType, change.Minted, change.Burned)
	}
	if !maps.Equal(actual, expected) || report.Currencies[0].MarketFees == "0" || len(report.ItemTypes) == 0 {
		t.Errorf("the supply changes add up to %v, expected the audit's %v, with items and market fees", actual, expected)
	}
}
