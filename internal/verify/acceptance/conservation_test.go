package acceptance

import (
	"context"
	"fmt"
	"math/big"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// moneyAsset stands for the currency among the item types, which are never 0.
const moneyAsset = 0

// surplus holds, for each asset, what is held minus what was minted and not burned.
type surplus map[uint32]*big.Int

func (s surplus) addProduct(asset uint32, amount, factor int64) {
	if s[asset] == nil {
		s[asset] = new(big.Int)
	}
	s[asset].Add(s[asset], new(big.Int).Mul(big.NewInt(amount), big.NewInt(factor)))
}

func (s surplus) subtractSupply(records []*meridianv1.TransactionRecord) {
	for _, record := range records {
		for _, effect := range record.Effects {
			switch effect.Type {
			case meridianv1.EffectType_EFFECT_TYPE_MONEY_MINTED:
				s.addProduct(moneyAsset, effect.Amount, -1)
			case meridianv1.EffectType_EFFECT_TYPE_MONEY_BURNED:
				s.addProduct(moneyAsset, effect.Amount, 1)
			case meridianv1.EffectType_EFFECT_TYPE_ORDER_FILLED, meridianv1.EffectType_EFFECT_TYPE_BROKER_FEE_PAID:
				if effect.Key == 0 {
					s.addProduct(moneyAsset, effect.Amount, 1)
				}
			case meridianv1.EffectType_EFFECT_TYPE_ITEM_MINTED:
				s.addProduct(effect.ItemType, effect.Quantity, -1)
			case meridianv1.EffectType_EFFECT_TYPE_ITEM_BURNED:
				s.addProduct(effect.ItemType, effect.Quantity, 1)
			}
		}
	}
}

// checkConservation compares the scenario's wallets, items, orders and payables with the mints and burns
// in its history. It reads them one at a time, so it can fail until settlement is complete.
func (s *scenario) checkConservation() error {
	difference, owners := surplus{}, map[uint64]uint64{}
	for _, account := range s.accounts {
		party := client.Party{Account: account}
		balance, err := s.service.GetBalance(s.Context(), account, currency)
		s.requireNoError(err)
		difference.addProduct(moneyAsset, balance, 1)
		items := s.listItems(party)
		s.checkOwnership(account, items, owners)
		for _, item := range items {
			difference.addProduct(item.Type, item.Quantity, 1)
		}
		book := s.readBook(party)
		difference.addProduct(moneyAsset, book.PayableMoney, 1)
		difference.addProduct(s.commodity, book.PayableQuantity, 1)
		for _, order := range book.Orders {
			if order.Side == meridianv1.Side_SIDE_BUY {
				difference.addProduct(moneyAsset, order.RemainingQuantity, order.Price)
			} else {
				difference.addProduct(s.commodity, order.RemainingQuantity, 1)
			}
		}
		difference.subtractSupply(s.listHistory(&meridianv1.ListHistory{Account: account, Limit: command.MaxHistoryPageSize}))
	}
	difference.subtractSupply(s.listHistory(&meridianv1.ListHistory{Commodity: s.commodity, Limit: command.MaxHistoryPageSize}))
	for asset, amount := range difference {
		if amount.Sign() != 0 {
			return fmt.Errorf("asset %d (0 is money): holdings minus supply is %v, expected 0", asset, amount)
		}
	}
	return nil
}

// checkOwnership fails if an item is in owners already, or if its containers do not lead to the top
// level of account. It adds the items to owners.
func (s *scenario) checkOwnership(account uint64, items []*meridianv1.Item, owners map[uint64]uint64) {
	containers := map[uint64]uint64{}
	for _, item := range items {
		if owner, isOwned := owners[item.Id]; isOwned {
			s.Fatalf("item %d belongs to accounts %d and %d", item.Id, owner, account)
		}
		owners[item.Id], containers[item.Id] = account, item.ContainerId
	}
	for _, item := range items {
		for depth, id := 1, item.ContainerId; id != 0; depth, id = depth+1, containers[id] {
			if owners[id] != account || depth == command.MaxContainerDepth {
				s.Fatalf("item %d of account %d is in container %d of account %d, at depth %d", item.Id, account, id, owners[id], depth)
			}
		}
	}
}

// auditCluster checks the stored rows of all scenarios at one consistent cut.
func auditCluster(t *testing.T, cluster *localcluster.Cluster) {
	ctx, cancel := context.WithTimeout(context.Background(), waitTimeout)
	defer cancel()
	credentials, err := cluster.LoadCredentials("operator")
	if err != nil {
		t.Fatal(err)
	}
	if _, err := cluster.WaitUntilHealthy(ctx); err != nil {
		t.Fatal(err)
	}
	connection, err := credentials.DialGRPC(credentials.Addresses[0])
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	if report, err := meridianv1.NewAuditorClient(connection).Audit(ctx, &meridianv1.AuditRequest{}); !report.GetPassed() {
		t.Errorf("audit: violations %v, error %v", report.GetViolations(), err)
	}
}
