package acceptance

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/client/contract"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
)

// The acceptance moves the goods twice, and both moves count toward the limit of 20,000 items.
func TestCourierOfferCommitsOnlyIfItsGoodsFitTheAcceptance(t *testing.T) {
	s := newScenario(t, clustertest.Start(t, localcluster.Options{ShardCount: shardCount}), true)
	escrow, issuer, courier := s.createEscrow(), s.createPlayer(0), s.createPlayer(0)
	stack := client.Stack{Type: s.commodity, Quantity: 1}
	crateID := s.commit(issuer.session, client.NewLoot(issuer.Party, stack).Request()).CreatedItemIds[0]
	var lastItemID uint64
	for range 11 {
		loot := client.NewLoot(issuer.Party)
		for range 909 {
			loot.MintItem(stack, client.Destination{Account: issuer.Account, ContainerID: crateID})
		}
		lastItemID = s.commit(issuer.session, loot.Request()).CreatedItemIds[0]
	}
	terms := contract.Courier{Deadline: time.Now().Add(time.Hour), PackageType: packageType}
	newOffer := func() *meridianv1.Request {
		return s.getRequest(contract.NewCourierOffer(issuer.Party, escrow, terms, s.locateItem(crateID).Item))
	}
	s.expectCode(issuer.session, newOffer(), meridianv1.Code_CODE_CAPACITY_EXCEEDED)

	// That leaves 9,999 items, with the crate.
	s.commit(issuer.session, client.NewTransaction(issuer.Party, "burn").BurnStack(issuer.Account, lastItemID).Request())
	open := offerContract[contract.Courier](s, issuer, escrow, newOffer())
	s.commit(courier.session, s.getRequest(contract.NewCourierAcceptance(courier.Party, open, 0)))
}

func TestCourierOfferCommitsOnlyIfItsInstanceMayDrawOnTheEscrow(t *testing.T) {
	s := newScenario(t, clustertest.Start(t, localcluster.Options{ShardCount: shardCount}), true)
	escrowParty, issuer := s.createAccount(0), s.createPlayer(0)
	escrow, goods := contract.Escrow{Account: escrowParty.Account, ContractType: contractType}, s.mintGoods(issuer, 1)
	terms := contract.Courier{Deadline: time.Now().Add(time.Hour), PackageType: packageType}
	s.expectCode(issuer.session, s.getRequest(contract.NewCourierOffer(issuer.Party, escrow, terms, goods)), meridianv1.Code_CODE_DRAW_NOT_ALLOWED)
	s.shareAccount(escrowParty)
	open := offerContract[contract.Courier](s, issuer, escrow, s.getRequest(contract.NewCourierOffer(issuer.Party, escrow, terms, goods)))
	s.commit(issuer.session, contract.NewCourierCancellation(issuer.Party, open).Request())
}

func TestLargestCourierContractsOfEarlierReleasesCanBeAccepted(t *testing.T) {
	s := newScenario(t, clustertest.Start(t, localcluster.Options{ShardCount: shardCount}), true)
	for goodsCount, collateral := range map[int]int64{997: 5, 998: 0} {
		escrow, issuer, courier := s.createEscrow(), s.createPlayer(0), s.createPlayer(5)
		stacks := slices.Repeat([]client.Stack{{Type: s.commodity, Quantity: 1}}, goodsCount)
		itemIDs := s.commit(issuer.session, client.NewLoot(issuer.Party, stacks...).Request()).CreatedItemIds
		terms := contract.Courier{
			Issuer: issuer.Account, Recipient: issuer.Account, Currency: currency, Collateral: collateral,
			Deadline: time.Now().Add(time.Hour), PackageType: packageType,
		}
		attributes, err := json.Marshal(map[string]any{"Kind": "courier", "Terms": terms})
		s.requireNoError(err)
		// This is the offer of release a3c38c8. NewCourierOffer refuses goodsCount.
		offer := client.NewTransaction(issuer.Party, "courier_offer").
			MintItem(client.Stack{Type: contractType, Quantity: 1, Attributes: attributes}, client.Destination{Account: escrow.Account})
		inside := client.Destination{Account: escrow.Account, ContainerID: offer.ReferToCreatedItem()}
		for _, itemID := range itemIDs {
			offer.MoveItem(issuer.Account, itemID, inside)
		}
		open := offerContract[contract.Courier](s, issuer, escrow, offer.MintItem(client.Stack{Type: packageType, Quantity: 1}, inside).Request())
		s.commit(courier.session, s.getRequest(contract.NewCourierAcceptance(courier.Party, open, 0)))
		accepted := readContract[contract.Courier](s, escrow, open.Item.Id)
		carried := s.locateItem(accepted.Terms.Shipment.PackageID).Item
		s.commit(courier.session, s.getRequest(contract.NewCourierDelivery(courier.Party, accepted, carried)))
	}
}
