package main

import (
	"fmt"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

const (
	miningCycleCount = 5
	orePerCycle      = 100
	orePrice         = 500
)

var minedOre = client.Stack{Type: oreType, Quantity: orePerCycle}

// startMining mines one stack of ore over several cycles, and then sells it.
func (g *instance) startMining() {
	g.submitAction(client.NewLoot(g.miner, minedOre).Request(), func(result *meridianv1.ActionResult) {
		g.continueMining(&meridianv1.Item{Id: result.CreatedItemIds[0]})
	})
}

// continueMining follows the commit of each cycle.
func (g *instance) continueMining(ore *meridianv1.Item) {
	ore.Quantity += orePerCycle
	fmt.Fprintf(g.output, "mined item %d, which has %d units\n", ore.Id, ore.Quantity)
	if ore.Quantity == miningCycleCount*orePerCycle {
		g.sellOre(ore)
		return
	}
	cycle := client.NewTransaction(g.miner, "loot").MintIntoStack(minerAccount, ore.Id, minedOre)
	g.submitAction(cycle.Request(), func(*meridianv1.ActionResult) { g.continueMining(ore) })
}

func (g *instance) sellOre(ore *meridianv1.Item) {
	trade := client.NewTrade(
		client.Offer{Party: g.miner, Items: []*meridianv1.Item{ore}},
		client.Offer{Party: g.buyer, Currency: currency, Amount: orePrice})
	g.submitAction(trade.Request(), func(result *meridianv1.ActionResult) {
		fmt.Fprintf(g.output, "sold item %d for %d in transaction %d\n", ore.Id, orePrice, result.TransactionId)
	})
}
