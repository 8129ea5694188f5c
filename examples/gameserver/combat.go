package main

import (
	"fmt"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

// spawnShip gives the miner a ship with 5 units of cargo.
func (g *instance) spawnShip(onCommit func(shipID, cargoID uint64)) {
	spawn := client.NewTransaction(g.miner, "spawn").MintItem(client.Stack{Type: shipType, Quantity: 1}, client.Destination{Account: minerAccount})
	spawn.MintItem(client.Stack{Type: oreType, Quantity: 5}, client.Destination{Account: minerAccount, ContainerID: spawn.ReferToCreatedItem()})
	g.submitAction(spawn.Request(), func(result *meridianv1.ActionResult) { onCommit(result.CreatedItemIds[0], result.CreatedItemIds[1]) })
}

// startCombat destroys a ship. 2 units of its cargo drop into the wreck, and the rest is lost.
func (g *instance) startCombat() {
	g.spawnShip(func(shipID, cargoID uint64) {
		kill := client.NewKill(g.miner, client.Kill{
			HullID: shipID, DroppedUnits: []client.Ingredient{{ItemID: cargoID, Quantity: 2}}, DestroysRemainder: true,
			Location: location, WreckType: wreckType, Attackers: []uint64{buyerAccount},
		})
		g.submitAction(kill.Request(), func(result *meridianv1.ActionResult) {
			fmt.Fprintf(g.output, "destroyed ship %d, which left wreck %d\n", shipID, result.CreatedItemIds[0])
		})
	})
}
