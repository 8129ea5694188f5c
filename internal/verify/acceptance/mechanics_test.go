package acceptance

import (
	"math"
	"slices"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
)

const codePreconditionFailed = meridianv1.Code_CODE_PRECONDITION_FAILED

func TestGameMechanics(t *testing.T) {
	runCases(t, clustertest.Start(t, localcluster.Options{ShardCount: shardCount}), true, []testCase{
		{"kill_drops_part_of_a_stack", testKillDropsPartOfAStack},
		{"operations_compose", testOperationsCompose},
		{"chargeback", testChargeback},
		{"time_precondition", testTimePrecondition},
		{"filtered_inventory", testFilteredInventory},
		{"corporation_pays_for_repair", testCorporationPaysForRepair},
		{"item_exchange", testItemExchange},
		{"exchange_takes_no_cargo", testExchangeTakesNoCargo},
		{"courier_carries_deep_goods", testCourierCarriesDeepGoods},
		{"courier_delivers", testCourierDelivers},
		{"courier_steals", testCourierSteals},
		{"industry_job", testIndustryJob},
	})
}

func (s *scenario) locateItem(itemID uint64) *meridianv1.ItemLocation {
	request := &meridianv1.Request{Body: &meridianv1.Request_GetItem{GetItem: &meridianv1.GetItem{ItemId: itemID}}}
	return s.expectCode(s.service, request, codeOK).Item
}

// shareAccount lets every location draw on party.
func (s *scenario) shareAccount(party client.Party) {
	s.commit(s.service, newTransaction(party).SetDrawLocations(party.Account, &meridianv1.LocationRange{First: 1, Last: math.MaxUint64}).Request())
}

func testKillDropsPartOfAStack(s *scenario) {
	victim, location, session := s.createAccount(0), s.createAccount(0), s.openSession()
	hull := s.mintItem(victim, 1, 0)
	cargo := s.mintItem(victim, 5, s.mintItem(victim, 1, hull))
	kill := client.Kill{HullID: hull, DroppedUnits: []client.Ingredient{{ItemID: cargo, Quantity: 2}}, Location: location.Account, WreckType: s.commodity}
	victim = s.checkOut(session, victim)
	s.expectCode(session, client.NewKill(victim, kill).Request(), meridianv1.Code_CODE_CONTAINER_NOT_EMPTY)
	kill.DestroysRemainder = true
	created := s.commit(session, client.NewKill(victim, kill).Request()).CreatedItemIds
	s.expectHoldings(victim, 0, 0)
	if drop := s.locateItem(created[1]).Item; drop.GetQuantity() != 2 || drop.ContainerId != created[0] || s.locateItem(cargo).Item != nil {
		s.Fatalf("the drop is %v, expected 2 units in wreck %d and no other cargo", drop, created[0])
	}
}

func testOperationsCompose(s *scenario) {
	player, first, second := s.createAccount(0), s.createAccount(0), s.createAccount(0)
	account, stacks := player.Account, []uint64{s.mintItem(player, 1, 0), s.mintItem(player, 2, 0), s.mintItem(player, 4, 0)}
	composed := newTransaction(player).MergeItems(account, stacks[0], stacks[1]).MergeItems(account, stacks[0], stacks[2]).
		MintIntoStack(account, stacks[0], client.Stack{Type: s.commodity, Quantity: 8}).SplitItem(account, stacks[0], 10, getTopLevel(player))
	share := composed.ReferToCreatedItem()
	composed.SetAttributes(account, share, []byte("gift")).SplitItem(account, share, 3, getTopLevel(first)).MoveItem(account, share, getTopLevel(second))
	created := s.commit(s.service, composed.Request()).CreatedItemIds
	for itemID, expected := range map[uint64]*meridianv1.ItemLocation{
		stacks[0]:  {Account: account, Item: &meridianv1.Item{Quantity: 5, Version: 2}},
		created[0]: {Account: account},
		created[1]: {Account: second.Account, Item: &meridianv1.Item{Quantity: 7, Version: 1, Attributes: []byte("gift")}},
		created[2]: {Account: first.Account, Item: &meridianv1.Item{Quantity: 3, Version: 1, Attributes: []byte("gift")}},
	} {
		if item := expected.Item; item != nil {
			item.Id, item.Type, item.ContentsVersion = itemID, s.commodity, 1
		}
		if actual := s.locateItem(itemID); !actual.EqualVT(expected) {
			s.Errorf("item %d is %v, expected %v", itemID, actual, expected)
		}
	}
	var mintedIDs []uint64
	for page, err := range s.service.ListProvenance(s.Context(), &meridianv1.GetProvenance{ItemId: created[2]}) {
		s.requireNoError(err)
		for _, record := range page.Records {
			for _, effect := range record.Effects {
				if effect.Type == meridianv1.EffectType_EFFECT_TYPE_ITEM_MINTED {
					mintedIDs = append(mintedIDs, effect.ItemId)
				}
			}
		}
	}
	if slices.Sort(mintedIDs); !slices.Equal(mintedIDs, append(stacks, created[0])) {
		s.Errorf("the provenance has the mints %v, expected %v and %d", mintedIDs, stacks, created[0])
	}
}

func testChargeback(s *scenario) {
	support, first, second := s.createAccount(0), s.createAccount(30), s.createAccount(500)
	request := newTransaction(support).BurnMoneyUpTo(second.Account, currency, 100).BurnMoneyUpTo(first.Account, currency, 100).
		BurnMoneyUpTo(first.Account, currency, 100).Request()
	for range 2 { // The retry gets the stored result.
		if amounts, expected := s.commit(s.service, request).BurnedAmounts, []int64{100, 30, 0}; !slices.Equal(amounts, expected) {
			s.Fatalf("burned %v, expected %v", amounts, expected)
		}
	}
	s.expectHoldings(first, 0, 0)
	s.expectHoldings(second, 400, 0)
}

func testTimePrecondition(s *scenario) {
	payer, payee, now := s.createAccount(10), s.createAccount(0), time.Now()
	newTimedPayment := func(start, end time.Time) *meridianv1.Request {
		return newTransaction(payer).RequireTime(start, end).Pay(payer.Account, payee.Account, currency, 1).Request()
	}
	s.expectCode(s.service, newTimedPayment(now.Add(time.Hour), time.Time{}), codePreconditionFailed)
	s.expectCode(s.service, newTimedPayment(time.Time{}, now.Add(-time.Hour)), codePreconditionFailed)
	s.commit(s.service, newTimedPayment(now.Add(-time.Hour), now.AddDate(1000, 0, 0)))
	s.expectHoldings(payee, 1, 0)
}

func testFilteredInventory(s *scenario) {
	const batchCount, batchSize, rareType = 12, 1000, math.MaxUint32
	player := s.createAccount(0)
	hangar, topLevel := s.mintItem(player, 1, 0), uint64(0)
	var rareIDs []uint64
	// A page examines fewer items than the account has.
	for range batchCount {
		batch := newTransaction(player).MintItem(client.Stack{Type: rareType, Quantity: 1}, client.Destination{Account: player.Account, ContainerID: hangar})
		for range batchSize - 1 {
			batch.MintItem(client.Stack{Type: s.commodity, Quantity: 1}, client.Destination{Account: player.Account, ContainerID: hangar})
		}
		rareIDs = append(rareIDs, s.commit(s.service, batch.Request()).CreatedItemIds[0])
	}
	for filter, expected := range map[client.ItemFilter][]uint64{
		{Type: rareType}: rareIDs, {Type: rareType, ContainerID: &hangar}: rareIDs, {ContainerID: &topLevel}: {hangar},
		{ContainerID: &rareIDs[0]}: nil, {ContainerID: new(uint64(1 << 63))}: nil,
	} {
		var itemIDs []uint64
		for page, err := range s.service.ListItems(s.Context(), player.Account, filter) {
			s.requireNoError(err)
			for _, item := range page.Items {
				itemIDs = append(itemIDs, item.Id)
			}
		}
		if !slices.Equal(itemIDs, expected) {
			s.Errorf("filter %+v lists %v, expected %v", filter, itemIDs, expected)
		}
	}
}

func testCorporationPaysForRepair(s *scenario) {
	const codeNotAllowed = meridianv1.Code_CODE_DRAW_NOT_ALLOWED
	player, corporation := s.createAccount(0), s.createAccount(100)
	session, otherSession := s.openSession(), s.openSession()
	ship, flagship := s.mintItem(player, 1, 0), s.mintItem(corporation, 1, 0)
	s.checkOut(otherSession, corporation)
	spare := s.mintItem(corporation, 1, 0)
	player = s.checkOut(session, player)
	newRepair := func() *client.Transaction {
		return newTransaction(player).BurnMoney(corporation.Account, currency, 10).SetAttributes(player.Account, ship, []byte("repaired"))
	}
	setLocation := func(allowed *client.Session) *meridianv1.Request {
		location := allowed.ID().Location
		return newTransaction(corporation).SetDrawLocations(corporation.Account, &meridianv1.LocationRange{First: location, Last: location}).Request()
	}
	s.expectCode(session, newRepair().DrawOn(corporation.Account).Request(), codeNotAllowed)
	s.expectCode(session, newTransaction(player).SetDrawLocations(player.Account).Request(), meridianv1.Code_CODE_PERMISSION_DENIED)
	s.commit(s.service, setLocation(otherSession))
	s.expectCode(session, newRepair().DrawOn(corporation.Account).Request(), codeNotAllowed)
	s.commit(s.service, setLocation(session))
	s.expectCode(session, newRepair().Request(), meridianv1.Code_CODE_PERMISSION_DENIED)
	s.expectCode(session, newTransaction(corporation).DrawOn(corporation.Account).BurnMoney(corporation.Account, currency, 1).Request(), meridianv1.Code_CODE_PERMISSION_DENIED)
	s.expectCode(session, newRepair().DrawOn(corporation.Account).MoveItem(corporation.Account, flagship, getTopLevel(player)).Request(), meridianv1.Code_CODE_ITEM_CHECKED_OUT)
	s.commit(session, newRepair().DrawOn(corporation.Account).MoveItem(corporation.Account, spare, getTopLevel(player)).Request())
	s.requireNoError(session.Close(s.Context()))
	s.expectCode(session, newRepair().DrawOn(corporation.Account).Request(), meridianv1.Code_CODE_STALE_LEASE)
	s.expectHoldings(corporation, 90, 1)
}
