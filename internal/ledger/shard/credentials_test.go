package shard

import (
	"slices"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

const revokedCredentialID, validCredentialID = 7, 8

func (c *testCluster) submitWithCredential(request *meridianv1.Request, credentialID uint64) Waiter {
	compiled := c.compile(request)
	compiled.CredentialID = credentialID
	return c.submitCommand(compiled)
}

func (s *testShard) revokeCredential(credentialID uint64) {
	s.applyEntry(func() { s.RevokeCredential(credentialID) })
}

func TestShardRefusesEveryCommandOfARevokedCredential(t *testing.T) {
	i := newTestInstance(t)
	loot := i.newLoot()
	i.requireCode(i.submitWithCredential(loot, revokedCredentialID), meridianv1.Code_CODE_OK)
	for _, s := range i.shards {
		s.revokeCredential(revokedCredentialID)
		s.restart()
	}
	resolve := &meridianv1.Request{Body: &meridianv1.Request_ResolveRequest{ResolveRequest: &meridianv1.ResolveRequest{Actor: i.player, RequestId: i.newRequestID()}}}
	for _, request := range []*meridianv1.Request{
		loot, i.newLoot(), resolve, newRead(i.player, i.other), i.newOpenSession(i.session.Location), newRenewal(i.session), newClose(i.session),
	} {
		i.requireCode(i.submitWithCredential(request, revokedCredentialID), meridianv1.Code_CODE_UNAUTHENTICATED)
	}
	i.requireCode(i.submitWithCredential(i.newLoot(), validCredentialID), meridianv1.Code_CODE_OK)
	i.requireBalance(i.player, 12)
}

func TestRevocationIsCompleteOnlyOnceItsTransactionsAreDecided(t *testing.T) {
	c := newTestCluster(t)
	payer, s := c.newAccount(1, 10), c.shards[1]
	payment := c.submitWithCredential(c.newTransaction(payer, pay(payer, c.newAccount(2, 0), 1)), revokedCredentialID)
	if s.revokeCredential(revokedCredentialID); s.IsRevocationComplete(revokedCredentialID) {
		t.Fatal("the revocation is complete while a payment of the credential is undecided")
	}
	c.deliverAmong()
	c.requireCode(payment, meridianv1.Code_CODE_OK)
	if !s.IsRevocationComplete(revokedCredentialID) || s.IsRevocationComplete(validCredentialID) {
		t.Fatalf("expected a complete revocation of credential %d, and none of %d", revokedCredentialID, validCredentialID)
	}
}

func TestBothShardsOfASplitKeepARevocation(t *testing.T) {
	c := newTestCluster(t)
	for _, s := range c.shards {
		s.revokeCredential(revokedCredentialID)
	}
	c.splitLastShard()
	for id, s := range c.shards {
		if actual := s.ListRevokedCredentials(); !slices.Equal(actual, []uint64{revokedCredentialID}) {
			t.Fatalf("shard %d has the revocations %v, expected [%d]", id, actual, revokedCredentialID)
		}
	}
}
