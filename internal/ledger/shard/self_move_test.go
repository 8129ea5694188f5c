package shard

import (
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

func TestMoveOfItemIntoItselfIsACycle(t *testing.T) {
	c := newTestCluster(t)
	owner := c.newAccount(1, 0)
	move := moveItem(owner, owner, c.mintItem(owner, 1, 1))
	move.GetMoveItem().ContainerId = move.GetMoveItem().ItemId
	c.requireCode(c.submit(c.newTransaction(owner, move)), meridianv1.Code_CODE_CONTAINER_CYCLE)
}
