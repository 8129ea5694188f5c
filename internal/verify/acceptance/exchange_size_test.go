package acceptance

import (
	"errors"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/client/contract"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
)

func TestKnownIssueExchangeNearTheItemLimitCannotBeAccepted(t *testing.T) {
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
	terms := contract.Exchange{Requested: []client.Stack{stack, stack}}
	open := offerContract[contract.Exchange](s, issuer, escrow, s.getRequest(contract.NewExchangeOffer(issuer.Party, escrow, terms, s.locateItem(crateID).Item)))
	stackIDs := s.commit(acceptor.session, client.NewLoot(acceptor.Party, stack, stack).Request()).CreatedItemIds
	acceptance := s.getRequest(contract.NewExchangeAcceptance(acceptor.Party, open, s.locateItem(stackIDs[0]).Item, s.locateItem(stackIDs[1]).Item))
	_, violation := acceptor.session.Call(t.Context(), acceptance)
	if failure := new(client.Error); violation != nil && (!errors.As(violation, &failure) || failure.Detail.GetCode() != meridianv1.Code_CODE_CAPACITY_EXCEEDED) {
		t.Fatalf("the acceptance failed with %v, expected success or CODE_CAPACITY_EXCEEDED", violation)
	}
	knownissue.ExpectFailure(t, violation)
}
