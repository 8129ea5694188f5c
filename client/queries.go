package client

import (
	"context"
	"fmt"
	"iter"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
)

const inventoryPageSize = 1000

// Resolve settles an unknown outcome. It returns the action's response if it committed. If the error
// matches ErrRejected, the action did not commit and never will.
//
// An instance's credential closes an ID only for actions with a session. Code 400 from it is therefore a rejection only
// if this client sent the action with one. Otherwise the outcome is unknown, and the code is final only if the
// caller knows that the action had a session.
//
// Any other credential gets the result of an action with a session only if this client sent it, or from ResolveWithSession.
// If only such an action has used requestID, the outcome is otherwise unknown, with code 105. Submitting the action again then
// tells whether they are the same, and executes nothing. If that gets code 105 too, no further call changes the answer:
// this body has not committed under requestID, and never will.
func (c *Client) Resolve(ctx context.Context, actor uint64, requestID []byte) (*meridianv1.Response, error) {
	c.mutex.Lock()
	hasSession := c.isSentWithSession(requestKey{actor, string(requestID)})
	c.mutex.Unlock()
	if hasSession {
		return c.ResolveWithSession(ctx, actor, requestID)
	}
	return c.Call(ctx, NewResolve(actor, requestID))
}

// ResolveWithSession is Resolve for an action that had a session, such as one of an instance that has crashed.
func (c *Client) ResolveWithSession(ctx context.Context, actor uint64, requestID []byte) (*meridianv1.Response, error) {
	request := NewResolve(actor, requestID)
	request.GetResolveRequest().WithSession = c.events.role != meridianv1.Role_ROLE_INSTANCE
	return c.Call(ctx, request)
}

// ReadAccount is a linearizable read of one account.
func (c *Client) ReadAccount(ctx context.Context, query *meridianv1.AccountQuery) (*meridianv1.AccountView, error) {
	response, err := c.Call(ctx, NewRead(nil, query))
	if err != nil {
		return nil, err
	}
	if views := response.GetRead().GetAccounts(); len(views) == 1 {
		return views[0], nil
	}
	return nil, fmt.Errorf("read of account %d: the response has no account view", query.GetAccount())
}

// GetBalance returns the settled funds of account in currency.
func (c *Client) GetBalance(ctx context.Context, account uint64, currency uint32) (int64, error) {
	view, err := c.ReadAccount(ctx, &meridianv1.AccountQuery{Account: account, Wallets: true})
	for _, wallet := range view.GetWallets() {
		if wallet.Currency == currency {
			return wallet.Balance, nil
		}
	}
	return 0, err
}

// ListInventory yields the account's items in ID order, a page at a time. No item is repeated. If all
// pages have the same Version and the same LeaseVersion, they show the account at one instant.
func (c *Client) ListInventory(ctx context.Context, account uint64) iter.Seq2[*meridianv1.AccountView, error] {
	return c.ListItems(ctx, account, ItemFilter{})
}

// ItemFilter selects items. Its zero value selects all.
type ItemFilter struct {
	// ContainerID, if set, selects the items directly in that container, or with 0 those at the top level.
	ContainerID *uint64
	// Type, unless it is 0, selects the items of that type.
	Type uint32
}

// ListItems is ListInventory for the items that filter selects. A page may be empty.
func (c *Client) ListItems(ctx context.Context, account uint64, filter ItemFilter) iter.Seq2[*meridianv1.AccountView, error] {
	return func(yield func(*meridianv1.AccountView, error) bool) {
		query := &meridianv1.AccountQuery{Account: account, ItemLimit: inventoryPageSize, ContainerId: filter.ContainerID, ItemType: filter.Type, LeaseVersion: true}
		for {
			page, err := c.ReadAccount(ctx, query)
			if len(page.GetItems()) > 0 {
				query.AfterItemId = page.Items[len(page.Items)-1].Id
			}
			query.AfterItemId = max(query.AfterItemId, page.GetNextAfterItemId())
			if !yield(page, err) || !page.GetHasMoreItems() {
				return
			}
		}
	}
}

// ListProvenance yields the pages of an item's provenance, from request.Cursor to the last. A page may be empty.
func (c *Client) ListProvenance(ctx context.Context, request *meridianv1.GetProvenance) iter.Seq2[*meridianv1.HistoryPage, error] {
	return func(yield func(*meridianv1.HistoryPage, error) bool) {
		for cursor := request.Cursor; ; {
			query := request.CloneVT()
			query.Cursor = cursor
			response, err := c.Call(ctx, &meridianv1.Request{Body: &meridianv1.Request_GetProvenance{GetProvenance: query}})
			if cursor = response.GetHistory().GetCursor(); !yield(response.GetHistory(), err) || len(cursor) == 0 {
				return
			}
		}
	}
}
