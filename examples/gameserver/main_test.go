package main

import (
	"errors"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/api/slots"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
	"github.com/dovetailforge/meridian/internal/server/gateway/gatewaytest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func TestGameRunsEachJobOnEachRun(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{})
	for runIndex, servicePath := range []string{"", cluster.CredentialPath("service"), cluster.CredentialPath("service")} {
		var output strings.Builder
		if err := runGame(t.Context(), cluster.CredentialPath("instance"), servicePath, &output); err != nil {
			t.Fatal(err)
		}
		serviceJobCount := min(len(servicePath), 1)
		for text, expectedCount := range map[string]int{
			"mined item": miningCycleCount, "sold item": 1, "destroyed ship": 1, "repaired ship": serviceJobCount, "accepted exchange": serviceJobCount,
			"delivered the package": serviceJobCount, "built a ship": serviceJobCount, "charged back": serviceJobCount,
			"notification: order": 1, "before this login: order": min(runIndex, 1), `at "station 4" traded 20 units at 10, with a fee of 2`: 1 + min(runIndex, 1),
		} {
			if count := strings.Count(output.String(), text); count != expectedCount {
				t.Errorf("output %q has %q %d times, expected %d", output.String(), text, count, expectedCount)
			}
		}
	}
}

func callAs(t *testing.T, cluster *localcluster.Cluster, role string, request *meridianv1.Request) *meridianv1.Response {
	ledger, err := dialLedger(t.Context(), cluster.CredentialPath(role), client.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer ledger.Close()
	response, err := ledger.Call(t.Context(), request)
	if err != nil {
		t.Fatal(err)
	}
	return response
}

func TestGameRunsWithTheExampleCatalogAndTheOrdersOfOthers(t *testing.T) {
	cluster, trader := clustertest.Start(t, localcluster.Options{}), client.Party{Account: 7}
	content, err := os.ReadFile("../catalog/catalog.json")
	catalog := &meridianv1.Catalog{}
	if err = errors.Join(err, protojson.Unmarshal(content, catalog)); err != nil {
		t.Fatal(err)
	}
	callAs(t, cluster, "operator", client.NewPublishCatalog(catalog, ""))
	stock := client.NewLoot(trader, client.Stack{Type: oreType, Quantity: listedQuantity}).MintMoney(trader.Account, currency, 1000)
	oreID := callAs(t, cluster, "service", stock.Request()).Action.CreatedItemIds[0]
	// The bid fills the miner's order at once, and the ask takes the buyer from it.
	for _, order := range []*meridianv1.PlaceOrder{
		{Commodity: oreType, Side: meridianv1.Side_SIDE_BUY, Price: listedPrice + 1, Quantity: listedQuantity},
		{Commodity: oreType, Side: meridianv1.Side_SIDE_SELL, Price: listedPrice - 1, Quantity: listedQuantity, ItemId: oreID},
	} {
		callAs(t, cluster, "service", client.NewPlaceOrder(trader, order))
		ended := make(chan error, 1)
		go func() {
			ended <- runGame(t.Context(), cluster.CredentialPath("instance"), cluster.CredentialPath("service"), io.Discard)
		}()
		if err := gatewaytest.Receive(t, ended); err != nil {
			t.Fatalf("beside the order {%v}: %v", order, err)
		}
	}
}

// A lease that ends without a takeover keeps its epoch.
func TestGapRevealsALeaseThatHasEnded(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{})
	ledger, err := dialLedger(t.Context(), cluster.CredentialPath("instance"), client.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer ledger.Close()
	session, err := ledger.OpenSession(t.Context(), client.SessionOptions{Location: location, Timeout: time.Hour})
	if err != nil {
		t.Fatal(err)
	}
	lease, err := session.Checkout(t.Context(), minerAccount, &meridianv1.Checkout{})
	if err != nil {
		t.Fatal(err)
	}
	game := &instance{ledger: ledger, output: io.Discard, miner: client.NewParty(lease)}
	reloadMiner := func() error {
		game.reloadPlayers(t.Context(), client.Gap{Slots: []*meridianv1.SlotRange{{Last: slots.Count - 1}}})
		for ; game.pendingCount > 0; time.Sleep(time.Millisecond) {
			game.callbacks.RunCallbacks()
		}
		return game.err
	}
	if err := errors.Join(reloadMiner(), session.Close(t.Context())); err != nil {
		t.Fatal(err)
	}
	if err := reloadMiner(); err == nil || !strings.Contains(err.Error(), "lost the lease") {
		t.Errorf("error %v, expected a lost lease", err)
	}
}
