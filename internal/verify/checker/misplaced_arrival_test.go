package checker_test

import (
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
)

// A caller with a stale view can send an item to the account that already has it. The destination may reject that for a
// guard of its own, before the source has found the item missing.
func TestRejectedArrivalOfAnItemThatTheDestinationOwnsIsNoViolation(t *testing.T) {
	cluster := startRecordedCluster(t, localcluster.Options{})
	r := &scenarioRun{t: t, ledger: cluster.dial(t, "operator", client.Options{Recorder: cluster.recorder})}
	owner := client.Party{Account: buyer}
	mintItem := func(containerID uint64) uint64 {
		mint := client.NewTransaction(owner, "test").MintItem(client.Stack{Type: ore, Quantity: 1}, client.Destination{Account: buyer, ContainerID: containerID})
		return r.commit("mint", mint.Request()).CreatedItemIds[0]
	}
	emptyID, crateID := mintItem(0), mintItem(0)
	contentID := mintItem(crateID)
	transaction := client.NewTransaction(owner, "test").MoveItem(seller, contentID, client.Destination{Account: buyer, ContainerID: emptyID})
	r.send("burn the crate", meridianv1.Code_CODE_CONTAINER_NOT_EMPTY, transaction.BurnStack(buyer, crateID).Request())
	cluster.verify(t)
}
