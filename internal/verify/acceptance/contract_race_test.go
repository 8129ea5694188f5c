package acceptance

import (
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client/contract"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
)

func TestLateContractStepGetsTheCodeOfTheContract(t *testing.T) {
	s := newScenario(t, clustertest.Start(t, localcluster.Options{ShardCount: shardCount}), true)
	// Consecutive accounts are on different shards.
	escrow, acceptor, issuer := s.createEscrow(), s.createPlayer(100), s.createPlayer(0)
	offerExchange := func() *contract.Contract[contract.Exchange] {
		terms := contract.Exchange{Currency: currency, Price: 100}
		return offerContract[contract.Exchange](s, issuer, escrow, s.getRequest(contract.NewExchangeOffer(issuer.Party, escrow, terms)))
	}
	open := offerExchange()
	s.commit(acceptor.session, s.getRequest(contract.NewExchangeAcceptance(acceptor.Party, open)))
	s.expectHoldings(acceptor.Party, 0, 0) // The read waits until the first acceptance has ended on that shard.
	s.expectCode(acceptor.session, s.getRequest(contract.NewExchangeAcceptance(acceptor.Party, open)), meridianv1.Code_CODE_ITEM_NOT_OWNED)
	s.expectCode(acceptor.session, s.getRequest(contract.NewExchangeAcceptance(acceptor.Party, offerExchange())), meridianv1.Code_CODE_INSUFFICIENT_FUNDS)
}
