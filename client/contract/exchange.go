package contract

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

// Exchange is the terms of an item exchange: the issuer's goods and Reward, for Price and the Requested stacks.
type Exchange struct {
	// Issuer is set by NewExchangeOffer.
	Issuer        uint64
	Currency      uint32
	Price, Reward int64
	Requested     []client.Stack `json:",omitempty"`
	// ExpireTime ends the offer, unless it is zero.
	ExpireTime time.Time `json:",omitzero"`
}

func (Exchange) getKind() string { return "exchange" }

// NewExchangeOffer puts goods, as the issuer read them, and the reward in escrow. It is rejected with code 415 if the
// goods, contents included, and the requested stacks are more than 20,000 items together. An offer with both draws on the escrow.
func NewExchangeOffer(issuer client.Party, escrow Escrow, terms Exchange, goods ...*meridianv1.Item) (*client.Transaction, error) {
	terms.Issuer = issuer.Account
	offer := client.NewTransaction(issuer, "exchange_offer")
	inside, err := mintContract(offer, escrow, terms)
	if len(goods) > 0 {
		// Only the ledger can count the goods' contents. Each move of the empty contract counts as one item, as a requested
		// stack does in the acceptance, so the offer commits only if the acceptance is within the item limit.
		for range terms.Requested {
			offer.DrawOn(escrow.Account).MoveItem(escrow.Account, inside.ContainerID, client.Destination{Account: escrow.Account})
		}
	}
	addGoods(offer, issuer.Account, goods, inside)
	err = errors.Join(err, requireStepSize("acceptance", len(terms.Requested)+len(goods)+countPayments(terms.Price, terms.Reward)+1))
	if err = errors.Join(err, requireNonNegative("Price", terms.Price, terms.Currency), requireStacks("Requested", terms.Requested)); err != nil {
		return nil, err
	}
	return addPayments(offer, issuer.Account, escrow.Account, terms.Currency, terms.Reward), nil
}

// NewExchangeAcceptance completes the exchange before it expires. stacks has, for each requested stack, a different
// one of the acceptor's, as it was read, with that type, those attributes and at least that quantity. If one that
// is needed whole contains anything, the acceptance is rejected with code 409.
func NewExchangeAcceptance(acceptor client.Party, open *Contract[Exchange], stacks ...*meridianv1.Item) (*client.Transaction, error) {
	terms := open.getStoredTerms()
	issuer := client.Destination{Account: terms.Issuer}
	if len(stacks) != len(terms.Requested) {
		return nil, fmt.Errorf("stacks has %d elements, but contract %d requests %d", len(stacks), open.Item.Id, len(terms.Requested))
	}
	acceptance := open.beginStep(acceptor, "acceptance").RequireTime(time.Time{}, terms.ExpireTime)
	for index, requested := range terms.Requested {
		stack := stacks[index]
		if earlierIndex := slices.IndexFunc(stacks[:index], func(earlier *meridianv1.Item) bool { return earlier.Id == stack.Id }); earlierIndex >= 0 {
			return nil, fmt.Errorf("stacks[%d] and stacks[%d] are both item %d, expected different stacks", earlierIndex, index, stack.Id)
		}
		if stack.Type != requested.Type || stack.Quantity < requested.Quantity || !bytes.Equal(stack.Attributes, requested.Attributes) {
			return nil, fmt.Errorf("stacks[%d] has %d units of type %d with attributes %q, but contract %d requests %d of type %d with %q",
				index, stack.Quantity, stack.Type, stack.Attributes, open.Item.Id, requested.Quantity, requested.Type, requested.Attributes)
		}
		if stack.Quantity == requested.Quantity {
			acceptance.RequireEmptyItem(acceptor.Account, stack).MoveItem(acceptor.Account, stack.Id, issuer)
		} else {
			acceptance.RequireItemAndContents(acceptor.Account, stack).SplitItem(acceptor.Account, stack.Id, requested.Quantity, issuer)
		}
	}
	addPayments(acceptance, acceptor.Account, terms.Issuer, terms.Currency, terms.Price)
	addPayments(acceptance, open.Escrow.Account, acceptor.Account, terms.Currency, terms.Reward)
	return open.endContract(acceptance, acceptor.Account), nil
}

// NewExchangeCancellation returns the goods and the reward to the issuer. Another actor, such as a service that
// removes old contracts, can cancel only an exchange that has expired.
func NewExchangeCancellation(actor client.Party, open *Contract[Exchange]) (*client.Transaction, error) {
	terms, cancellation := open.getStoredTerms(), open.beginStep(actor, "cancellation")
	if actor.Account != terms.Issuer {
		if terms.ExpireTime.IsZero() {
			return nil, fmt.Errorf("actor is %d, but contract %d never expires and has issuer %d", actor.Account, open.Item.Id, terms.Issuer)
		}
		cancellation.RequireTime(terms.ExpireTime, time.Time{})
	}
	return open.endContract(addPayments(cancellation, open.Escrow.Account, terms.Issuer, terms.Currency, terms.Reward), terms.Issuer), nil
}
