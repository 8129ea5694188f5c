package traffic

import meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"

// setDrawLocations lets all locations, one or none draw on shared, while draws on it are in flight.
func (c *Clients) setDrawLocations(shared *account) {
	set := &meridianv1.SetDrawLocations{Account: shared.id}
	for _, l := range c.locations {
		if c.drawChance(0.7) {
			set.Locations = append(set.Locations, &meridianv1.LocationRange{First: l.id, Last: l.id})
		}
	}
	share := newTransaction("share", &meridianv1.Operation{Body: &meridianv1.Operation_SetDrawLocations{SetDrawLocations: set}})
	actor := []*account{shared, c.drawAccount()}[c.random.IntN(2)]
	c.runSoon(func() {
		c.startAction(actor, &meridianv1.Action{Body: &meridianv1.Action_Transaction{Transaction: share}}, c.random.IntN(4))
	})
	for range 3 {
		c.runSoon(func() { c.sendDraw(shared) })
	}
}

// sendDraw uses the money or an item of shared for a player, without the lease of shared.
func (c *Clients) sendDraw(shared *account) {
	player := c.drawOtherAccount(shared)
	for attemptCount := 0; attemptCount < 4 && !player.isLeaseLive; attemptCount++ {
		player = c.drawOtherAccount(shared)
	}
	draw := newTransaction("draw", c.drawPay(shared, c.drawOtherAccount(shared)), c.drawMintItem(player))
	if c.drawChance(0.5) {
		draw.Operations[0] = c.drawOperation(shared, player, true)
	}
	draw.SharedAccounts = []uint64{shared.id}
	c.sendTransaction(player, draw)
}
