package client

import meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"

// Party is an account in an action, with the lease that the action names for it. Epoch is 0 for a
// service caller, and for an account that only receives.
type Party struct {
	Account, Epoch uint64
}

// NewParty returns the party that acts under lease.
func NewParty(lease *meridianv1.Lease) Party {
	return Party{Account: lease.Account, Epoch: lease.Epoch}
}

// NewAction returns a request for action, sent by actor. It adds the lease of actor, if there is one.
func NewAction(actor Party, action *meridianv1.Action) *meridianv1.Request {
	action.Actor = actor.Account
	addLease(action, actor)
	return &meridianv1.Request{Body: &meridianv1.Request_Action{Action: action}}
}

func addLease(action *meridianv1.Action, party Party) {
	if party.Epoch != 0 {
		action.Leases = append(action.Leases, &meridianv1.Lease{Account: party.Account, Epoch: party.Epoch})
	}
}

// NewCheckout returns a request for the next lease of account.
func NewCheckout(account uint64, checkout *meridianv1.Checkout) *meridianv1.Request {
	return NewAction(Party{Account: account}, &meridianv1.Action{Body: &meridianv1.Action_Checkout{Checkout: checkout}})
}

// NewExtendLease returns a request that adds items to the lease of actor.
func NewExtendLease(actor Party, itemIDs ...uint64) *meridianv1.Request {
	return NewAction(actor, &meridianv1.Action{Body: &meridianv1.Action_ExtendLease{ExtendLease: &meridianv1.ExtendLease{ItemIds: itemIDs}}})
}

// NewReturn returns a request that takes items out of the lease of actor.
func NewReturn(actor Party, itemIDs ...uint64) *meridianv1.Request {
	return NewAction(actor, &meridianv1.Action{Body: &meridianv1.Action_Return{Return: &meridianv1.Return{ItemIds: itemIDs}}})
}

// NewRelease returns a request that returns all items and ends the lease of actor.
func NewRelease(actor Party) *meridianv1.Request {
	return NewAction(actor, &meridianv1.Action{Body: &meridianv1.Action_Return{Return: &meridianv1.Return{Release: true}}})
}

// NewPlaceOrder returns a request that places order for actor.
func NewPlaceOrder(actor Party, order *meridianv1.PlaceOrder) *meridianv1.Request {
	return NewAction(actor, &meridianv1.Action{Body: &meridianv1.Action_PlaceOrder{PlaceOrder: order}})
}

// NewCancelOrders returns a request that cancels open orders of actor in the global book of commodity.
func NewCancelOrders(actor Party, commodity uint32, orderIDs ...uint64) *meridianv1.Request {
	return NewCancelOrdersInMarket(actor, 0, commodity, orderIDs...)
}

// NewAmendOrder returns a request that changes an open order of actor.
func NewAmendOrder(actor Party, amendment *meridianv1.AmendOrder) *meridianv1.Request {
	return NewAction(actor, &meridianv1.Action{Body: &meridianv1.Action_AmendOrder{AmendOrder: amendment}})
}

// NewSetBookFees returns an operator's request that replaces the fees of a book. The history records it under actor.
func NewSetBookFees(actor uint64, setting *meridianv1.SetBookFees) *meridianv1.Request {
	return NewAction(Party{Account: actor}, &meridianv1.Action{Body: &meridianv1.Action_SetBookFees{SetBookFees: setting}})
}

// NewRead returns a request that reads book, which may be nil, and accounts at one instant.
func NewRead(book *meridianv1.BookQuery, accounts ...*meridianv1.AccountQuery) *meridianv1.Request {
	return &meridianv1.Request{Body: &meridianv1.Request_Read{Read: &meridianv1.Read{Accounts: accounts, Book: book}}}
}

// NewResolve returns a request for the result of an action. It closes requestID if there is none.
func NewResolve(actor uint64, requestID []byte) *meridianv1.Request {
	return &meridianv1.Request{Body: &meridianv1.Request_ResolveRequest{ResolveRequest: &meridianv1.ResolveRequest{Actor: actor, RequestId: requestID}}}
}
