package acceptance

import (
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/client/contract"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
)

func TestExchangeIsOfferedOnlyIfItsAcceptanceIsWithinTheItemLimit(t *testing.T) {
	s := newScenario(t, clustertest.Start(t, localcluster.Options{ShardCount: shardCount}), true)
	escrow, issuer, acceptor := s.createEscrow(), s.createPlayer(0), s.createPlayer(0)
	stack := client.Stack{Type: s.commodity, Quantity: 1}
	crateID := s.commit(issuer.session, client.NewLoot(issuer.Party, stack).Request()).CreatedItemIds[0]
	// That makes 19,999 items, with the crate.
	for range 22 {
		loot := client.NewLoot(issuer.Party)
		for range 909 {
			loot.MintItem(stack, client.Destination{Account: issuer.Account, ContainerID: crateID})
		}
		s.commit(issuer.session, loot.Request())
	}
	newOffer := func(requested ...client.Stack) *meridianv1.Request {
		return s.getRequest(contract.NewExchangeOffer(issuer.Party, escrow, contract.Exchange{Requested: requested}, s.locateItem(crateID).Item))
	}
	s.expectCode(issuer.session, newOffer(stack, stack), meridianv1.Code_CODE_CAPACITY_EXCEEDED)
	open := offerContract[contract.Exchange](s, issuer, escrow, newOffer(stack))
	s.commit(acceptor.session, s.getRequest(contract.NewExchangeAcceptance(acceptor.Party, open, s.mintGoods(acceptor, 1))))
}
