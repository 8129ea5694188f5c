package shard

import (
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

func TestEveryChangeOfLeaseChangesTheVersionsOfAPage(t *testing.T) {
	i := newTestInstance(t)
	itemIDs := []uint64{i.mintItem(i.player, 1, 1)}
	read := newRead(i.player, i.other)
	read.GetRead().Accounts[0].LeaseVersion = true
	newLeaseAction := func(action *meridianv1.Action) *meridianv1.Request {
		return withLease(i.newAction(i.player, action), i.session, 1)
	}
	seen := map[[2]uint64]bool{}
	for index, request := range []*meridianv1.Request{
		read,
		newLeaseAction(&meridianv1.Action{Body: &meridianv1.Action_ExtendLease{ExtendLease: &meridianv1.ExtendLease{ItemIds: itemIDs}}}),
		newLeaseAction(&meridianv1.Action{Body: &meridianv1.Action_Return{Return: &meridianv1.Return{ItemIds: itemIDs}}}),
		newLeaseAction(&meridianv1.Action{Body: &meridianv1.Action_Return{Return: &meridianv1.Return{Release: true}}}),
		i.newCheckout(i.player, i.session, 0),
		newClose(i.session),
	} {
		i.execute(request)
		i.shards[1].restart()
		view := i.execute(read).Read.Accounts[0]
		versions := [2]uint64{view.Version, view.LeaseVersion}
		if seen[versions] {
			t.Fatalf("versions %v after request %d, expected a new pair", versions, index)
		}
		seen[versions] = true
	}
}
