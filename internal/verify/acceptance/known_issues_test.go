package acceptance

import (
	"errors"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client/contract"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
)

func TestKnownIssueLateContractStepGetsTheCodeOfItsOwnAccount(t *testing.T) {
	s := newScenario(t, clustertest.Start(t, localcluster.Options{ShardCount: shardCount}), true)
	// Consecutive accounts are on different shards.
	escrow, acceptor, issuer := s.createEscrow(), s.createPlayer(100), s.createPlayer(0)
	terms := contract.Exchange{Currency: currency, Price: 100}
	open := offerContract[contract.Exchange](s, issuer, escrow, s.getRequest(contract.NewExchangeOffer(issuer.Party, escrow, terms)))
	s.commit(acceptor.session, s.getRequest(contract.NewExchangeAcceptance(acceptor.Party, open)))
	s.expectHoldings(acceptor.Party, 0, 0) // The read waits until the first acceptance has ended on that shard.
	response := s.expectCode(acceptor.session, s.getRequest(contract.NewExchangeAcceptance(acceptor.Party, open)),
		meridianv1.Code_CODE_ITEM_NOT_OWNED, codePreconditionFailed, meridianv1.Code_CODE_INSUFFICIENT_FUNDS)
	var violation error
	if response.Error.Code == meridianv1.Code_CODE_INSUFFICIENT_FUNDS {
		violation = errors.New("the second acceptance got code 401, expected 403 or 406")
	}
	knownissue.ExpectFailure(t, violation)
}

func TestLimitVersionOfAPageIgnoresLeases(t *testing.T) {
	s := newScenario(t, clustertest.Start(t, localcluster.Options{ShardCount: shardCount}), false)
	owner := s.createAccount(0)
	s.mintItem(owner, 1, 0)
	readPage := func() *meridianv1.AccountView {
		page, err := s.service.ReadAccount(s.Context(), &meridianv1.AccountQuery{Account: owner.Account, ItemLimit: 1})
		s.requireNoError(err)
		return page
	}
	before := readPage()
	s.checkOut(s.openSession(), owner)
	after := readPage()
	if before.Items[0].CheckedOut || !after.Items[0].CheckedOut {
		t.Fatalf("pages %v and %v, expected the item to be checked out only in the second", before, after)
	}
	var violation error
	if before.Version == after.Version {
		violation = errors.New("two pages have the same version, and differ in checked_out")
	}
	knownissue.ExpectFailure(t, violation)
}
