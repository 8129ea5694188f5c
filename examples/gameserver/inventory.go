package main

import (
	"fmt"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

// startSorting merges three stacks, gives a share each to the buyer and the corporation, and moves the rest into a new
// hangar under a new name. All of that is one transaction, whose operations apply in order.
func (g *instance) startSorting() {
	g.submitAction(client.NewLoot(g.miner, minedOre, minedOre, minedOre).Request(), func(result *meridianv1.ActionResult) {
		const share = 50
		stackID, otherIDs := result.CreatedItemIds[0], result.CreatedItemIds[1:]
		sorting := client.NewTransaction(g.miner, "sort").AddParty(g.buyer).
			MergeItems(minerAccount, stackID, otherIDs[0]).MergeItems(minerAccount, stackID, otherIDs[1]).
			SplitItem(minerAccount, stackID, share, client.Destination{Account: buyerAccount}).
			SplitItem(minerAccount, stackID, share, client.Destination{Account: corporationAccount}).
			MintItem(client.Stack{Type: hangarType, Quantity: 1}, client.Destination{Account: minerAccount})
		sorting.MoveItem(minerAccount, stackID, client.Destination{Account: minerAccount, ContainerID: sorting.ReferToCreatedItem()}).
			SetAttributes(minerAccount, stackID, []byte("name=reserve"))
		g.submitAction(sorting.Request(), func(*meridianv1.ActionResult) {
			g.sortedStackID = stackID
			fmt.Fprintf(g.output, "merged, shared, moved and renamed stack %d\n", stackID)
		})
	})
}
