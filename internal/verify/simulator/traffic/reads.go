package traffic

import (
	"slices"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

func newFullQuery(a *account) *meridianv1.AccountQuery {
	return &meridianv1.AccountQuery{
		Account: a.id, Wallets: true, ItemLimit: command.MaxInventoryPageSize, Status: true, Orders: true, ClaimKeys: []uint64{1, claimKeyCount},
	}
}

// sendRead sends read, and learns from the views of its full queries.
func (c *Clients) sendRead(read *meridianv1.Read, retryCount int) {
	c.sendWithRetries(&meridianv1.Request{Body: &meridianv1.Request_Read{Read: read}}, retryCount, func(response *meridianv1.Response) {
		c.checkExpireTimes(response)
		for _, view := range response.GetRead().GetAccounts() {
			if a := c.findAccount(view.Account, nil); view.Status != nil {
				a.items, a.orders, a.isLeaseLive = view.Items, slices.Clip(view.Orders), false
				c.checkContentsVersions(a, view)
				if view.Status.Session != nil {
					a.learnLease(view.Status.Session, view.Status.Epoch)
				}
			}
		}
	})
}

func (c *Clients) refreshAccount(a *account) {
	c.sendRead(&meridianv1.Read{Accounts: []*meridianv1.AccountQuery{newFullQuery(a)}}, 0)
}

// readPart reads only wallets, some items or a page, which fewer reservations delay than a full query.
func (c *Clients) readPart(a *account) {
	query := &meridianv1.AccountQuery{Account: a.id}
	switch c.random.IntN(4) {
	case 0:
		query.Wallets = true
	case 2:
		item := c.drawItem(a, nil)
		if query.ItemLimit, query.ItemType = 1+c.random.Uint32N(4), item.Type*c.random.Uint32N(2); query.ItemType == 0 || c.drawChance(0.5) {
			query.ContainerId = &item.ContainerId
		}
	case 1:
		query.ItemIds = c.drawItemIDs(a)
	default:
		query.ItemLimit, query.AfterItemId = 3, c.drawItem(a, nil).Id
	}
	c.sendRead(&meridianv1.Read{Accounts: []*meridianv1.AccountQuery{query}}, 0)
}

func (c *Clients) readBook(a *account) {
	c.sendRead(&meridianv1.Read{Book: c.newBookQuery(c.drawBook(), a)}, 0)
}

// readAccounts reads several accounts, and sometimes a book, at one instant.
func (c *Clients) readAccounts(first *account) {
	read := &meridianv1.Read{Accounts: []*meridianv1.AccountQuery{newFullQuery(first)}}
	for _, a := range c.accounts {
		if a != first && c.drawChance(0.3) {
			read.Accounts = append(read.Accounts, newFullQuery(a))
		}
	}
	if c.drawChance(0.4) {
		read.Book = c.newBookQuery(c.drawBook(), first)
	}
	c.sendRead(read, 0)
}

// sendQuery sends a request that is answered from the history or from several shards.
func (c *Clients) sendQuery(a *account) {
	request := &meridianv1.Request{}
	switch earlier := c.drawEarlierAction(); c.random.IntN(6) {
	case 0:
		request.Body = &meridianv1.Request_ListOrders{ListOrders: &meridianv1.ListOrders{Account: a.id}}
	case 1:
		request.Body = &meridianv1.Request_GetItem{GetItem: &meridianv1.GetItem{ItemId: c.drawItem(a, nil).Id}}
	case 2:
		request.Body = &meridianv1.Request_ListHistory{ListHistory: &meridianv1.ListHistory{Account: a.id, Limit: 5}}
	case 3:
		request.Body = &meridianv1.Request_ListHistory{ListHistory: &meridianv1.ListHistory{RelatedAccount: a.id, Limit: 5}}
	case 4:
		market, commodity := c.drawBook().Split()
		request.Body = &meridianv1.Request_ListHistory{ListHistory: &meridianv1.ListHistory{Market: market, Commodity: commodity, Limit: 5}}
	default:
		request.Body = &meridianv1.Request_GetTransaction{GetTransaction: &meridianv1.GetTransaction{Actor: earlier.actor.id, RequestId: earlier.body.RequestId}}
	}
	c.sendOnce(request, func(*meridianv1.Response) {})
}

// ReadEverything reads each account with each book, and retries until it has them all.
func (c *Clients) ReadEverything() {
	for _, a := range c.accounts {
		for _, book := range c.listBooks() {
			c.sendRead(&meridianv1.Read{Accounts: []*meridianv1.AccountQuery{newFullQuery(a)}, Book: c.newBookQuery(book, a)}, unlimitedRetries)
		}
	}
}
