// Command hauler buys ore where it is cheap, hauls it, and sells it where it is dear. Each station has an instance and a regional market.
//
//	go run ./examples/hauler PATH_OF_INSTANCE_CREDENTIALS PATH_OF_OPERATOR_CREDENTIALS
//
// The operator publishes the markets' locations. For brevity the instances block on each call; examples/gameserver has a game loop.
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

// The game chooses its own identifiers.
const (
	mineMarket, mineLocation       = 1, 60000001
	factoryMarket, factoryLocation = 2, 60000002

	minerAccount, manufacturerAccount, haulerAccount = 1101, 1102, 1103

	oreType, shipType, hangarType = 35, 648, 910

	currency    = 1
	oreQuantity = 100
)

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: hauler PATH_OF_INSTANCE_CREDENTIALS PATH_OF_OPERATOR_CREDENTIALS")
	}
	if err := runGame(context.Background(), os.Args[1], os.Args[2], os.Stdout); err != nil {
		log.Fatal(err)
	}
}

func runGame(ctx context.Context, instancePath, operatorPath string, output io.Writer) error {
	if err := defineMarkets(ctx, operatorPath); err != nil {
		return err
	}
	ledger, err := dialLedger(ctx, instancePath)
	if err != nil {
		return err
	}
	defer ledger.Close()
	mine, err := openStation(ctx, ledger, mineMarket, mineLocation)
	if err != nil {
		return err
	}
	factory, err := openStation(ctx, ledger, factoryMarket, factoryLocation)
	if err != nil {
		return err
	}
	// The bid is above the ask. In one market they would trade with each other.
	err = errors.Join(mine.offerOre(ctx, minerAccount, 10), factory.bidForOre(ctx, manufacturerAccount, 25))
	if err == nil {
		err = haulOre(ctx, ledger, mine, factory, output)
	}
	return errors.Join(err, mine.session.Close(ctx), factory.session.Close(ctx))
}

// defineMarkets adds the two markets to the catalog. A real game keeps them in its catalog file.
func defineMarkets(ctx context.Context, operatorPath string) error {
	operator, err := dialLedger(ctx, operatorPath)
	if err != nil {
		return err
	}
	defer operator.Close()
	status, err := operator.GetCatalog(ctx)
	if err != nil || len(status.GetCatalog().GetMarkets()) > 0 {
		return err
	}
	catalog := status.GetCatalog()
	if catalog == nil {
		catalog = &meridianv1.Catalog{}
	}
	catalog.Version++
	catalog.Markets = []*meridianv1.MarketRule{{Market: mineMarket, Location: mineLocation}, {Market: factoryMarket, Location: factoryLocation}}
	_, err = operator.Call(ctx, client.NewPublishCatalog(catalog, "the hauler example"))
	return err
}

// haulOre is the hauler's round trip.
func haulOre(ctx context.Context, ledger *client.Client, mine, factory *station, output io.Writer) error {
	prices, err := ledger.ListBestPrices(ctx, oreType)
	if err != nil {
		return err
	}
	asks, bids := map[uint32]int64{}, map[uint32]int64{}
	for _, best := range prices {
		asks[best.Market], bids[best.Market] = best.Ask.GetPrice(), best.Bid.GetPrice()
	}
	fmt.Fprintf(output, "ore sells for %d in market %d, and is bought for %d in market %d\n", asks[mine.market], mine.market, bids[factory.market], factory.market)

	hauler, hangarID, err := mine.admitPlayer(ctx, client.Party{Account: haulerAccount})
	if err != nil {
		return err
	}
	equipment := client.NewTransaction(hauler, "starter_kit").MintMoney(hauler.Account, currency, asks[mine.market]*oreQuantity)
	shipID, err := mine.createItem(ctx, equipment.MintItem(client.Stack{Type: shipType, Quantity: 1}, client.Destination{Account: hauler.Account, ContainerID: hangarID}))
	if err != nil {
		return err
	}
	oreID, err := mine.buyOre(ctx, hauler, hangarID, asks[mine.market])
	if err != nil {
		return err
	}
	fmt.Fprintf(output, "bought %d units, which arrived in the hangar at location %d\n", oreQuantity, mine.location)

	if _, err = mine.sellOre(ctx, hauler, factory.market, oreID, bids[factory.market]); client.GetCode(err) != meridianv1.Code_CODE_WRONG_LOCATION {
		return errors.Join(errors.New("a sale of ore that is at another station did not get code 421"), err)
	}
	fmt.Fprintln(output, "cannot sell it from here:", err)

	// A ship in flight is at the top level, in no hangar.
	undocking := client.NewTransaction(hauler, "undock").MoveItem(hauler.Account, oreID, client.Destination{Account: hauler.Account, ContainerID: shipID})
	if _, err = mine.session.Call(ctx, undocking.MoveItem(hauler.Account, shipID, client.Destination{Account: hauler.Account}).Request()); err != nil {
		return err
	}
	if hauler, hangarID, err = factory.admitPlayer(ctx, hauler); err != nil {
		return err
	}
	docking := client.NewTransaction(hauler, "dock").MoveItem(hauler.Account, shipID, client.Destination{Account: hauler.Account, ContainerID: hangarID})
	if _, err = factory.session.Call(ctx, docking.Request()); err != nil {
		return err
	}
	sale, err := factory.sellOre(ctx, hauler, factory.market, oreID, bids[factory.market])
	if err == nil {
		fmt.Fprintf(output, "hauled it to location %d and sold it for %d, a profit of %d\n",
			factory.location, sale.MoneyChange, sale.MoneyChange-asks[mine.market]*oreQuantity)
	}
	return err
}

func dialLedger(ctx context.Context, credentialsPath string) (*client.Client, error) {
	credentials, err := client.LoadCredentials(credentialsPath)
	if err != nil {
		return nil, err
	}
	return client.Dial(ctx, client.Options{Credentials: credentials})
}
