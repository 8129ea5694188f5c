package client_test

import (
	"context"
	"fmt"
	"log"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

// The examples share the setup of ExampleDial and ExampleClient_OpenSession.
var (
	service *client.Client
	session *client.Session
	player  client.Party
)

const (
	currency           = 1
	corporationAccount = 2001
	shipID, oreID      = 71, 72
)

func ExampleDial() {
	credentials, err := client.LoadCredentials("meridian-data/service.json")
	if err != nil {
		log.Fatal(err)
	}
	if service, err = client.Dial(context.TODO(), client.Options{Credentials: credentials}); err != nil {
		log.Fatal(err)
	}
	defer service.Close()
	_, err = service.Call(context.TODO(), client.NewTransaction(client.Party{Account: 7}, "gift").Pay(7, 8, currency, 100).Request())
	fmt.Println(client.GetCode(err))
}

func ExampleClient_OpenSession() {
	credentials, err := client.LoadCredentials("meridian-data/instance.json")
	if err != nil {
		log.Fatal(err)
	}
	instance, err := client.Dial(context.TODO(), client.Options{Credentials: credentials})
	if err != nil {
		log.Fatal(err)
	}
	if session, err = instance.OpenSession(context.TODO(), client.SessionOptions{Location: 30000142}); err != nil {
		log.Fatal(err)
	}
	lease, err := session.Checkout(context.TODO(), 1001, &meridianv1.Checkout{AllItems: true})
	if err != nil {
		log.Fatal(err)
	}
	player = client.NewParty(lease)
}

// Split 10 units off a stack, name them, and send them to another player.
func ExampleTransaction_ReferToCreatedItem() {
	gift := client.NewTransaction(client.Party{Account: 7}, "gift").SplitItem(7, oreID, 10, client.Destination{Account: 7})
	units := gift.ReferToCreatedItem()
	gift.SetAttributes(7, units, []byte("for you")).MoveItem(7, units, client.Destination{Account: 8})

	move := gift.Request().GetAction().GetTransaction().Operations[2].GetMoveItem()
	fmt.Println("item_id", move.ItemId, "item_operation", move.ItemOperation)
	// Output: item_id 0 item_operation 1
}

func ExampleTransaction_MintIntoStack() {
	cycle := client.NewTransaction(player, "loot").MintIntoStack(player.Account, oreID, client.Stack{Type: 34, Quantity: 100})
	if _, err := session.Call(context.TODO(), cycle.Request()); err != nil {
		log.Fatal(err)
	}
}

// Drop 2 units of a stack into the wreck, and destroy the ship with everything else in it.
func ExampleNewKill() {
	kill := client.NewKill(player, client.Kill{
		HullID: shipID, DroppedUnits: []client.Ingredient{{ItemID: oreID, Quantity: 2}}, DestroysRemainder: true, Location: 30000142, WreckType: 900,
	})
	response, err := session.Call(context.TODO(), kill.Request())
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println("wreck", response.Action.CreatedItemIds[0])
}

func ExampleTransaction_BurnMoneyUpTo() {
	response, err := service.Call(context.TODO(), client.NewTransaction(client.Party{Account: 7}, "chargeback").BurnMoneyUpTo(7, currency, 500).Request())
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println("still owed:", 500-response.Action.BurnedAmounts[0])
}

func ExampleTransaction_RequireTime() {
	eventEndTime := time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)
	prize := client.NewLoot(player, client.Stack{Type: 35, Quantity: 1}).RequireTime(time.Time{}, eventEndTime)
	if _, err := session.Call(context.TODO(), prize.Request()); client.GetCode(err) == meridianv1.Code_CODE_PRECONDITION_FAILED {
		fmt.Println("the event is over")
	}
}

// A service shares the corporation's account once. Then each instance in that range can pay from it.
func ExampleTransaction_DrawOn() {
	share := client.NewTransaction(client.Party{Account: corporationAccount}, "share").
		SetDrawLocations(corporationAccount, &meridianv1.LocationRange{First: 30000000, Last: 30999999})
	if _, err := service.Call(context.TODO(), share.Request()); err != nil {
		log.Fatal(err)
	}

	repair := client.NewTransaction(player, "repair").DrawOn(corporationAccount).
		BurnMoney(corporationAccount, currency, 250).SetAttributes(player.Account, shipID, []byte("damage=0"))
	if _, err := session.Call(context.TODO(), repair.Request()); err != nil {
		log.Fatal(err)
	}
}

// Count the ore in a ship's cargo hold.
func ExampleClient_ListItems() {
	var unitCount int64
	for page, err := range service.ListItems(context.TODO(), player.Account, client.ItemFilter{ContainerID: new(uint64(shipID)), Type: 34}) {
		if err != nil {
			log.Fatal(err)
		}
		for _, item := range page.Items {
			unitCount += item.Quantity
		}
	}
	fmt.Println(unitCount)
}
