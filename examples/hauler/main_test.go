package main

import (
	"errors"
	"io"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

func TestOreIsHauledOnEachRunAndItsProvenanceCrossesBothMarkets(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{})
	for range 2 {
		var output strings.Builder
		if err := runGame(t.Context(), cluster.CredentialPath("instance"), cluster.CredentialPath("operator"), &output); err != nil {
			t.Fatal(err)
		}
		for _, expected := range []string{
			"sells for 10 in market 1, and is bought for 25 in market 2", "arrived in the hangar at location 60000001",
			"is not inside a hangar at location 60000002", "sold it for 2475, a profit of 1475",
		} {
			if !strings.Contains(output.String(), expected) {
				t.Fatalf("output %q, expected %q in it", output.String(), expected)
			}
		}
	}

	ledger, err := dialLedger(t.Context(), cluster.CredentialPath("operator"))
	if err != nil {
		t.Fatal(err)
	}
	defer ledger.Close()
	var stacks []*meridianv1.Item
	for ; len(stacks) == 0; time.Sleep(10 * time.Millisecond) {
		view, err := ledger.ReadAccount(t.Context(), &meridianv1.AccountQuery{Account: manufacturerAccount, ItemLimit: 10, ItemType: oreType})
		if err != nil {
			t.Fatal(err)
		}
		stacks = view.Items
	}
	if markets, hasMint := traceMarkets(t, ledger, stacks[0].Id); !slices.Equal(markets, []uint32{factoryMarket, mineMarket}) || !hasMint || stacks[0].ContainerId == 0 {
		t.Fatalf("stack {%v} comes through the markets %v, from the miner's mint: %t; expected both markets, that mint and a hangar", stacks[0], markets, hasMint)
	}
}

func TestOreIsHauledWithTheExampleCatalog(t *testing.T) {
	cluster, catalog := clustertest.Start(t, localcluster.Options{}), &meridianv1.Catalog{}
	content, err := os.ReadFile("../catalog/catalog.json")
	if err = errors.Join(err, protojson.Unmarshal(content, catalog)); err != nil {
		t.Fatal(err)
	}
	operator, err := dialLedger(t.Context(), cluster.CredentialPath("operator"))
	if err != nil {
		t.Fatal(err)
	}
	defer operator.Close()
	if _, err = operator.Call(t.Context(), client.NewPublishCatalog(catalog, "")); err != nil {
		t.Fatal(err)
	}
	if err = runGame(t.Context(), cluster.CredentialPath("instance"), cluster.CredentialPath("operator"), io.Discard); err != nil {
		t.Fatal(err)
	}
	if status, err := operator.GetCatalog(t.Context()); status.GetCatalog().GetVersion() != catalog.Version {
		t.Errorf("catalog status {%v} with error %v, expected that version %d remains", status, err, catalog.Version)
	}
}

// traceMarkets returns the markets of the fills in the provenance of itemID, newest first, and whether it reaches a mint of the miner.
func traceMarkets(t *testing.T, ledger *client.Client, itemID uint64) (markets []uint32, hasMint bool) {
	response, err := ledger.Call(t.Context(), &meridianv1.Request{Body: &meridianv1.Request_GetProvenance{GetProvenance: &meridianv1.GetProvenance{ItemId: itemID}}})
	if err != nil {
		t.Fatal(err)
	}
	for _, record := range response.History.Records {
		for _, effect := range record.Effects {
			if effect.Type == meridianv1.EffectType_EFFECT_TYPE_ORDER_FILLED {
				markets = append(markets, effect.Market)
			}
			hasMint = hasMint || effect.Type == meridianv1.EffectType_EFFECT_TYPE_ITEM_MINTED && effect.Account == minerAccount
		}
	}
	return markets, hasMint
}
