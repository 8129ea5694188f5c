package contract

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

// Courier is the terms of a courier contract. The courier deposits Collateral and gets the goods in a package. For its
// unopened delivery before Deadline the courier gets Reward and Collateral. From then on both are the issuer's.
// The game decides where a delivery may happen.
type Courier struct {
	// Issuer is set by NewCourierOffer. Recipient gets the package, and is the issuer if it is 0.
	Issuer, Recipient  uint64
	Currency           uint32
	Reward, Collateral int64
	Deadline           time.Time
	// PackageType is the item type of the package.
	PackageType uint32
	// Shipment is set by NewCourierAcceptance.
	Shipment *Shipment `json:",omitempty"`
}

// Shipment identifies the package of an accepted courier contract.
//
// The package is unopened while its contents version is 1. That value also starts again in a new account, so one item in
// it is the seal: its version grows if it leaves the courier's account, with the package or alone.
type Shipment struct {
	Courier, PackageID, SealID, SealVersion uint64
}

func (Courier) getKind() string { return "courier" }

// reservedClaimKey is a key that no game is expected to claim in an escrow. It spells "contract" in ASCII.
const reservedClaimKey = 0x636f6e7472616374

// NewCourierOffer puts goods, as the issuer read them, and the reward in escrow. It is rejected with code 415 if
// the goods are 10,000 items or more, contents included.
func NewCourierOffer(issuer client.Party, escrow Escrow, terms Courier, goods ...*meridianv1.Item) (*client.Transaction, error) {
	if len(goods) == 0 || terms.Deadline.IsZero() {
		return nil, fmt.Errorf("goods has %d elements and Deadline is %v, expected at least one item and a time", len(goods), terms.Deadline)
	}
	terms.Issuer, terms.Recipient, terms.Shipment = issuer.Account, cmp.Or(terms.Recipient, issuer.Account), nil
	// No scope limits a deposit. The precondition makes the offer a draw, so that it commits only if its sender could cancel it.
	offer := client.NewTransaction(issuer, "courier_offer").DrawOn(escrow.Account).RequireClaim(escrow.Account, reservedClaimKey, 0)
	// The contract is filled in the issuer's account and then sent, as the package is in the acceptance. Both steps
	// therefore move equally many items, and the offer commits only if the acceptance is within that limit.
	inside, err := addContract(offer, Escrow{Account: issuer.Account, ContractType: escrow.ContractType}, terms, issuer.Account, goods)
	err = errors.Join(err, requireStepSize("acceptance", countAcceptanceOperations(len(goods), terms.Collateral)))
	if err = errors.Join(err, requireNonNegative("Collateral", terms.Collateral, terms.Currency)); err != nil {
		return nil, err
	}
	offer.MintItem(client.Stack{Type: terms.PackageType, Quantity: 1}, inside).MoveItem(issuer.Account, inside.ContainerID, client.Destination{Account: escrow.Account})
	return addPayments(offer, issuer.Account, escrow.Account, terms.Currency, terms.Reward), nil
}

// countAcceptanceOperations includes the update of the terms and two moves of the package.
func countAcceptanceOperations(goodsCount int, collateral int64) int {
	return goodsCount + countPayments(collateral) + 3
}

// splitContents returns the package and the goods of a contract that has not been accepted, or nil.
func splitContents(open *Contract[Courier]) (emptyPackage *meridianv1.Item, goods []*meridianv1.Item) {
	// The goods have changed accounts, so only the package has version 1.
	packageType := open.getStoredTerms().PackageType
	index := slices.IndexFunc(open.Contents, func(item *meridianv1.Item) bool { return item.Version == 1 && item.Type == packageType })
	if index < 0 {
		return nil, nil
	}
	return open.Contents[index], slices.Delete(slices.Clone(open.Contents), index, index+1)
}

// NewCourierAcceptance takes the collateral, and puts the package into the courier's container containerID, or with 0 at the top level.
func NewCourierAcceptance(courier client.Party, open *Contract[Courier], containerID uint64) (*client.Transaction, error) {
	terms, escrow := open.getStoredTerms(), open.Escrow.Account
	emptyPackage, goods := splitContents(open)
	if len(goods) == 0 {
		return nil, fmt.Errorf("contract %d has been accepted or has ended", open.Item.Id)
	}
	if terms.Deadline.IsZero() {
		return nil, fmt.Errorf("contract %d has no deadline", open.Item.Id)
	}
	terms.Shipment = &Shipment{Courier: courier.Account, PackageID: emptyPackage.Id, SealID: goods[0].Id, SealVersion: goods[0].Version + 1}
	attributes, err := encodeTerms(terms)
	if err != nil {
		return nil, err
	}
	acceptance := open.beginStep(courier, "acceptance").RequireTime(time.Time{}, terms.Deadline).SetAttributes(escrow, open.Item.Id, attributes)
	// Inside the contract, the package would put the goods one level deeper than the offer has shown to be possible.
	// The largest offers of release a3c38c8 leave no operation for this move.
	if countAcceptanceOperations(len(goods), terms.Collateral) <= meridianv1.MaxOperationCount {
		acceptance.MoveItem(escrow, emptyPackage.Id, client.Destination{Account: escrow})
	}
	for _, item := range goods {
		acceptance.MoveItem(escrow, item.Id, client.Destination{Account: escrow, ContainerID: emptyPackage.Id})
	}
	acceptance.MoveItem(escrow, emptyPackage.Id, client.Destination{Account: courier.Account, ContainerID: containerID})
	return addPayments(acceptance, courier.Account, escrow, terms.Currency, terms.Collateral), nil
}

// NewCourierDelivery hands over carried, which is the package as the courier read it. It is rejected with code 403 or 406
// if the package was opened or has been in another account, and with 406 from the deadline on.
func NewCourierDelivery(courier client.Party, open *Contract[Courier], carried *meridianv1.Item) (*client.Transaction, error) {
	terms := open.getStoredTerms()
	shipment := terms.Shipment
	if shipment == nil || shipment.Courier != courier.Account || shipment.PackageID != carried.Id || carried.Version == 0 {
		return nil, fmt.Errorf("account %d delivers item %d at version %d, but contract %d has the shipment %+v",
			courier.Account, carried.Id, carried.Version, open.Item.Id, shipment)
	}
	delivery := open.beginStep(courier, "delivery").RequireTime(time.Time{}, terms.Deadline).
		RequireItemAndContents(courier.Account, &meridianv1.Item{Id: carried.Id, Version: carried.Version, ContentsVersion: 1}).
		RequireItem(courier.Account, &meridianv1.Item{Id: shipment.SealID, Version: shipment.SealVersion}).
		MoveItem(courier.Account, carried.Id, client.Destination{Account: terms.Recipient})
	return open.endContract(addPayments(delivery, open.Escrow.Account, courier.Account, terms.Currency, terms.Reward, terms.Collateral), terms.Issuer), nil
}

// NewCourierCancellation ends the contract without a delivery. The issuer gets the reward back, with the goods if nobody
// has accepted them and otherwise with the collateral. Before the deadline, only the issuer can cancel a contract that
// nobody has accepted, and only the courier one that was accepted. A stored contract without a deadline never reaches it.
func NewCourierCancellation(actor client.Party, open *Contract[Courier]) *client.Transaction {
	terms, cancellation := open.getStoredTerms(), open.beginStep(actor, "cancellation")
	holder, collateral := terms.Issuer, int64(0)
	if terms.Shipment != nil {
		holder, collateral = terms.Shipment.Courier, terms.Collateral
	}
	if terms.Deadline.IsZero() {
		terms.Deadline = time.Unix(0, math.MaxInt64)
	}
	if actor.Account != holder {
		cancellation.RequireTime(terms.Deadline, time.Time{})
	}
	remainder := *open
	if emptyPackage, goods := splitContents(open); emptyPackage != nil {
		cancellation.BurnStack(open.Escrow.Account, emptyPackage.Id)
		remainder.Contents = goods
	}
	return remainder.endContract(addPayments(cancellation, open.Escrow.Account, terms.Issuer, terms.Currency, terms.Reward, collateral), terms.Issuer)
}
