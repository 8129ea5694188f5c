package acceptance

import (
	"errors"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
)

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
