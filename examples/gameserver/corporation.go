package main

import (
	"fmt"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

const repairPrice = 250

// startRepair repairs the miner's ship at the corporation's expense. The instance needs no lease of the
// corporation, so any number of instances can do this at once. The game decides which players may.
func (g *instance) startRepair() {
	g.spawnShip(func(shipID, _ uint64) {
		repair := client.NewTransaction(g.miner, "repair").DrawOn(corporationAccount).
			BurnMoney(corporationAccount, currency, repairPrice).SetAttributes(minerAccount, shipID, []byte("damage=0"))
		g.submitAction(repair.Request(), func(*meridianv1.ActionResult) {
			fmt.Fprintf(g.output, "repaired ship %d, for which the corporation paid %d\n", shipID, repairPrice)
		})
	})
}
