package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

// operator does through the SDK what `meridian set-fees`, `credential`, `revoke-lease` and `confiscate` do.
type operator struct {
	ledger     *client.Client
	connection *grpc.ClientConn
	// credentialID is that of the instance, once prepareGame has created it.
	credentialID uint64
}

func openOperator(ctx context.Context, credentialsPath string) (*operator, error) {
	ledger, credentials, err := dialLedger(ctx, credentialsPath)
	if err != nil {
		return nil, err
	}
	connection, err := credentials.DialGRPC(ledger.Address())
	if err != nil {
		ledger.Close()
		return nil, err
	}
	return &operator{ledger: ledger, connection: connection}, nil
}

// prepareGame sets the fees of the ore's book, and returns the token of a credential that has only the rights that this location needs.
func (o *operator) prepareGame(ctx context.Context) (token string, err error) {
	fees := &meridianv1.BookFees{SaleRatePpm: 20_000, BrokerRatePpm: 10_000, Recipient: treasuryAccount}
	if _, err := o.ledger.Call(ctx, client.NewSetBookFees(treasuryAccount, &meridianv1.SetBookFees{Commodity: oreType, Fees: fees})); err != nil {
		return "", err
	}
	created, err := meridianv1.NewCredentialsClient(o.connection).CreateCredential(ctx, &meridianv1.Credential{
		Name: "gameserver", Role: meridianv1.Role_ROLE_INSTANCE, ExpireTime: time.Now().Add(time.Hour).UnixNano(),
		Locations: []*meridianv1.LocationRange{{First: location, Last: location}},
		Scope: &meridianv1.CredentialScope{
			Accounts:       []*meridianv1.IdRange{{First: minerAccount, Last: escrowAccount}, {First: location, Last: location}},
			MintCurrencies: []*meridianv1.IdRange{{First: currency, Last: currency}},
			MintItemTypes:  []*meridianv1.IdRange{{First: oreType, Last: hangarType}},
		},
	})
	o.credentialID = created.GetCredential().GetId()
	return created.GetToken(), err
}

func (o *operator) close(ctx context.Context) (err error) {
	if o.credentialID != 0 {
		_, err = meridianv1.NewCredentialsClient(o.connection).RevokeCredential(ctx, &meridianv1.RevokeCredentialRequest{Id: o.credentialID})
	}
	o.ledger.Close()
	return errors.Join(err, o.connection.Close())
}

// exceedScope tries what a faulty instance might: to mint the currency that players buy, and to take over the treasury.
func (g *instance) exceedScope(ctx context.Context) (string, error) {
	mint := client.NewTransaction(g.miner, "exploit").MintMoney(minerAccount, premiumCurrency, 1_000_000).Request()
	for _, request := range []*meridianv1.Request{mint, client.NewCheckout(treasuryAccount, &meridianv1.Checkout{})} {
		if _, err := g.session.Call(ctx, request); client.GetCode(err) != meridianv1.Code_CODE_PERMISSION_DENIED {
			return "", errors.Join(fmt.Errorf("request %v was not denied", request), err)
		}
	}
	return "the scope refused a mint of the premium currency and a checkout of the treasury", nil
}

// containCheat ends the lease of account, and confiscates what it has of the item itemID and of the stacks that were split from that.
func (o *operator) containCheat(ctx context.Context, account, itemID uint64) (string, error) {
	if _, err := o.ledger.RevokeLease(ctx, account); err != nil {
		return "", err
	}
	query := &meridianv1.AccountQuery{Account: account}
	for descendant, err := range o.ledger.ListDescendants(ctx, itemID) {
		if err != nil {
			return "", err
		}
		query.ItemIds = append(query.ItemIds, descendant.ItemID)
	}
	view, err := o.ledger.ReadAccount(ctx, query)
	if err != nil {
		return "", err
	}
	confiscation := client.NewTransaction(client.Party{Account: account}, "confiscation")
	for _, item := range view.Items {
		confiscation.MoveItem(account, item.Id, client.Destination{Account: treasuryAccount})
	}
	_, err = o.ledger.Call(ctx, confiscation.Request())
	return fmt.Sprintf("traced item %d to %d stacks, and confiscated %d from account %d", itemID, len(query.ItemIds), len(view.Items), account), err
}
