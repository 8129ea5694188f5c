package traffic

import (
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

// maxPublicationInterval lets some publications overlap.
const maxPublicationInterval = 3 * time.Second

// schedulePublication publishes catalogs from version on, until Stop.
func (c *Clients) schedulePublication(publisher *account, version uint64) {
	c.Environment.Schedule(c.Environment.DrawDuration(0, maxPublicationInterval), func() {
		if c.isStopped {
			return
		}
		publication := &meridianv1.PublishCatalog{Catalog: c.drawCatalog(version), Note: "simulated"}
		c.startAction(publisher, &meridianv1.Action{Body: &meridianv1.Action_PublishCatalog{PublishCatalog: publication}}, c.random.IntN(4))
		// A repeated version is rejected.
		c.schedulePublication(publisher, version+c.random.Uint64N(4))
	})
}

// drawCatalog returns rules that most requests meet.
func (c *Clients) drawCatalog(version uint64) *meridianv1.Catalog {
	catalog := &meridianv1.Catalog{Version: version}
	for _, index := range c.random.Perm(itemTypeCount) {
		rule := &meridianv1.ItemTypeRule{Type: uint32(index + 1), Transferable: new(c.drawChance(0.8)), Container: c.drawChance(0.7)}
		if c.drawChance(0.4) {
			rule.MaxStack = 1 + c.random.Int64N(100)
		}
		if c.drawChance(0.9) {
			catalog.ItemTypes = append(catalog.ItemTypes, rule)
		}
	}
	// The probes of liveness mint the market's currency, so a list always has it.
	currencies := []*meridianv1.CurrencyRule{
		{Currency: command.MarketCurrency, Transferable: new(c.drawChance(0.9))}, {Currency: command.MarketCurrency + 1, Transferable: new(c.drawChance(0.5))},
	}
	catalog.Currencies = currencies[:c.random.IntN(len(currencies)+1)]
	if escrow := c.drawAccount().id; c.drawChance(0.5) {
		catalog.EscrowAccounts = []*meridianv1.IdRange{{First: escrow, Last: escrow + 1}}
	}
	catalog.Markets = c.drawMarketRules()
	return catalog
}
