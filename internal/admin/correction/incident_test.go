package correction

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/verify/checker"
)

// The first half of the players use pureOre, of which every unit is faulty and none is consumed. So a correction must
// return them to their state before the incident. The others have clean stock of mixedOre too, and consume some.
const (
	pureOre, mixedOre = 34, 35
	// A craft turns oreCount units of ore, one alloy and craftFee into one item of the ore's type plus productOffset.
	alloy, hangar = 36, 37
	productOffset = 100
	oreCount      = 10
	craftFee      = 7

	playerCount        = 40
	faultyMintCount    = 200
	furtherActionCount = 2991
	initialFunds       = 1_000_000
	initialQuantity    = 300
)

type incident struct {
	*testWorld
	session *client.Session
	// recordedClients write to the file at recordPath.
	recordedClients []*client.Client
	recordPath      string
	// epochs is indexed by account.
	epochs           [playerCount + 1]atomic.Uint64
	consumedQuantity atomic.Int64
}

func getOre(account uint64) uint32 {
	if account <= playerCount/2 {
		return pureOre
	}
	return mixedOre
}

func (s *incident) getParty(account uint64) client.Party {
	return client.Party{Account: account, Epoch: s.epochs[account].Load()}
}

// checkOut waits until no other session has the lease of account, as an instance does after a takeover.
func (s *incident) checkOut(ctx context.Context, account uint64) {
	for ; ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		if lease, err := s.session.Checkout(s.Context(), account, &meridianv1.Checkout{AllItems: true}); err == nil {
			s.epochs[account].Store(lease.Epoch)
			return
		}
	}
}

// startIncident sets up the players, who are online, and returns the selection of the faulty mints.
func startIncident(t *testing.T) (*incident, Selection) {
	s := &incident{testWorld: startWorld(t), recordPath: filepath.Join(t.TempDir(), "incident.record")}
	recordFile, err := os.Create(s.recordPath)
	s.requireNoError(err)
	t.Cleanup(func() { recordFile.Close() })
	recorder := client.NewRecorder(recordFile)
	instance, faulty := s.dialRecordedRole("instance", recorder), s.dialRecordedRole("service", recorder)
	s.operator = s.dialRecordedRole("operator", recorder)
	s.recordedClients = []*client.Client{instance, faulty, s.operator}
	s.session, err = instance.OpenSession(t.Context(), client.SessionOptions{Location: 1000, Timeout: time.Minute})
	s.requireNoError(err)
	for market := range uint32(2) {
		// A fee's share of a fill is rounded, so only a book without fees returns to the exact balances.
		s.call(client.NewSetBookFees(1, &meridianv1.SetBookFees{Market: market, Commodity: pureOre, Fees: &meridianv1.BookFees{}}))
	}
	selection := Selection{CraftKinds: []string{"craft"}, ItemTypes: []uint32{pureOre, mixedOre}}
	for account := uint64(1); account <= playerCount; account++ {
		items := &meridianv1.ItemColumns{Types: []uint32{hangar, alloy, mixedOre}, Quantities: []int64{1, initialQuantity, initialQuantity}}
		if getOre(account) == pureOre {
			items.Types, items.Quantities = items.Types[:2], items.Quantities[:2]
		}
		imported := &meridianv1.ImportAccount{Wallets: []*meridianv1.Wallet{{Currency: 1, Balance: initialFunds}}, Items: items}
		timestamp := s.call(client.NewAction(client.Party{Account: account}, &meridianv1.Action{Body: &meridianv1.Action_ImportAccount{ImportAccount: imported}})).Timestamp
		if account == 1 {
			selection.StartTimestamp = timestamp
		}
		s.checkOut(t.Context(), account)
	}
	var mints sync.WaitGroup
	for index := range uint64(faultyMintCount) {
		mints.Go(func() {
			account := 1 + index%playerCount
			if _, err := faulty.Call(t.Context(), client.NewLoot(client.Party{Account: account}, client.Stack{Type: getOre(account), Quantity: 100}).Request()); err != nil {
				t.Error(err)
			}
		})
	}
	mints.Wait()
	listing := &meridianv1.ListHistory{Account: 1, Kind: "loot", Limit: 1}
	selection.CredentialIDs = []uint64{s.call(&meridianv1.Request{Body: &meridianv1.Request_ListHistory{ListHistory: listing}}).History.Records[0].CredentialId}
	return s, selection
}

// runPlayers sends random actions of all players until actionCount have committed, or ctx ends.
func (s *incident) runPlayers(ctx context.Context, actionCount int64) {
	var players sync.WaitGroup
	var startedCount atomic.Int64
	for account := uint64(1); account <= playerCount; account++ {
		players.Go(func() {
			for ctx.Err() == nil && startedCount.Add(1) <= actionCount {
				for isCommitted := false; !isCommitted && ctx.Err() == nil; {
					isCommitted = s.tryAction(ctx, account)
				}
			}
		})
	}
	players.Wait()
}

func (s *incident) tryAction(ctx context.Context, account uint64) (isCommitted bool) {
	view, err := s.operator.ReadAccount(s.Context(), &meridianv1.AccountQuery{Account: account, ItemLimit: 1000, Orders: true, Status: true})
	if err != nil {
		s.Error(err)
		return true
	}
	if !view.Status.Session.EqualVT(s.session.ID()) {
		s.checkOut(ctx, account)
		return false
	}
	request, consumedQuantity := s.drawAction(account, view)
	_, err = s.session.Call(s.Context(), request)
	if class := client.GetCode(err) / 100; err == nil {
		s.consumedQuantity.Add(consumedQuantity)
	} else if class != 3 && class != 4 && client.GetCode(err) != meridianv1.Code_CODE_INVALID_ARGUMENT {
		s.Errorf("%v: %v", request, err)
		return true
	}
	return err == nil
}

// drawItem returns an item that does not exist if items has none of itemType.
func drawItem(items []*meridianv1.Item, itemType uint32) *meridianv1.Item {
	items = slices.DeleteFunc(slices.Clone(items), func(item *meridianv1.Item) bool { return item.Type != itemType })
	if len(items) == 0 {
		return &meridianv1.Item{Id: 1, Quantity: 1}
	}
	return items[rand.IntN(len(items))]
}

func (s *incident) drawAction(account uint64, view *meridianv1.AccountView) (_ *meridianv1.Request, consumedQuantity int64) {
	player, oreType := s.getParty(account), getOre(account)
	other := (account-1)/(playerCount/2)*(playerCount/2) + 1 + rand.Uint64N(playerCount/2)
	ore, product := drawItem(view.Items, oreType), drawItem(view.Items, oreType+productOffset)
	quantity, transaction := 1+rand.Int64N(ore.Quantity), client.NewTransaction(player, "play")
	switch choice := rand.IntN(20); {
	case choice < 2:
		transaction.SplitItem(account, ore.Id, quantity, client.Destination{Account: account})
	case choice < 5:
		transaction.MergeItems(account, ore.Id, drawItem(view.Items, oreType).Id)
	case choice < 6:
		transaction.SplitItem(account, ore.Id, quantity, client.Destination{Account: other})
	case choice < 7:
		transaction.MoveItem(account, ore.Id, client.Destination{Account: account, ContainerID: product.Id})
	case choice < 8:
		transaction.MoveItem(account, product.Id, client.Destination{Account: other})
	case choice < 9:
		transaction = client.NewTrade(client.Offer{Party: player, Items: []*meridianv1.Item{ore}}, client.Offer{Party: s.getParty(other), Currency: 1, Amount: 9 * ore.Quantity})
	case choice < 10:
		transaction = client.NewCraft(player, client.Craft{
			Inputs:  []client.Ingredient{{ItemID: ore.Id, Quantity: oreCount}, {ItemID: drawItem(view.Items, alloy).Id, Quantity: 1}},
			Outputs: []client.Stack{{Type: oreType + productOffset, Quantity: 1}}, Currency: 1, Fee: craftFee,
		})
	case choice < 11 && oreType == mixedOre:
		consumedQuantity = min(quantity, 20)
		transaction = client.NewTransaction(player, "consume").BurnItem(account, ore.Id, consumedQuantity)
	default:
		return drawMarketAction(player, view, ore, quantity), 0
	}
	return transaction.Request(), consumedQuantity
}

func drawMarketAction(player client.Party, view *meridianv1.AccountView, ore *meridianv1.Item, quantity int64) *meridianv1.Request {
	oreType, price := getOre(player.Account), 8+rand.Int64N(5)
	if len(view.Orders) > 0 && rand.IntN(4) == 0 {
		open := view.Orders[rand.IntN(len(view.Orders))]
		if rand.IntN(3) > 0 {
			return client.NewAmendOrder(player, &meridianv1.AmendOrder{
				Market: open.Market, Commodity: oreType, OrderId: open.OrderId, Price: price, Quantity: 1 + rand.Int64N(50), AdditionalFunds: 1000,
			})
		}
		cancellation := &meridianv1.CancelOrders{Market: open.Market, Commodity: oreType, All: true}
		return client.NewAction(player, &meridianv1.Action{Body: &meridianv1.Action_CancelOrders{CancelOrders: cancellation}})
	}
	placed := &meridianv1.PlaceOrder{Market: rand.Uint32N(2), Commodity: oreType, Side: meridianv1.Side_SIDE_BUY, Price: price, Quantity: 1 + rand.Int64N(50)}
	if rand.IntN(2) == 0 {
		placed.Side, placed.ItemId, placed.Quantity = meridianv1.Side_SIDE_SELL, ore.Id, quantity
	}
	if rand.IntN(3) == 0 {
		placed.DeliveryContainerId = drawItem(view.Items, hangar).Id
	}
	if rand.IntN(5) == 0 {
		placed.ExpireTime = time.Now().Add(rand.N(300 * time.Millisecond)).UnixNano()
	}
	return client.NewPlaceOrder(player, placed)
}

// placeRestingOrder offers a unit of pureOre above every bid, since the random actions may leave none in a book.
func (s *incident) placeRestingOrder() {
	var err error
	for account := uint64(1); account <= playerCount/2; account++ {
		placed := &meridianv1.PlaceOrder{Commodity: pureOre, Side: meridianv1.Side_SIDE_SELL, Price: 100, Quantity: 1, ItemId: drawItem(s.listItems(account), pureOre).Id}
		if _, err = s.session.Call(s.Context(), client.NewPlaceOrder(s.getParty(account), placed)); err == nil {
			return
		}
	}
	s.Fatalf("no player can offer item type %d: %v", pureOre, err)
}

func TestCorrectionOfAnIncidentWhilePlayersAreOnline(t *testing.T) {
	s, selection := startIncident(t)
	s.runPlayers(t.Context(), furtherActionCount)
	s.placeRestingOrder()
	plan := s.createPlan("INC-1", selection)
	supply, pure, mixed := s.auditSupply(), plan.findBalance(pureOre), plan.findBalance(mixedOre)
	if plan.MintCount != faultyMintCount || pure.Minted != "10000" || mixed.Minted != "10000" || pure.Consumed != "0" || pure.InBooks == "0" || len(plan.Deferrals) > 0 ||
		s.parseTotal(pure.InStacks)+s.parseTotal(pure.InBooks) != supply[pureOre] || s.parseTotal(pure.Crafted) != oreCount*supply[pureOre+productOffset] {
		t.Fatalf("%d mints with the balances %+v and the deferrals %+v, expected %d, every unit of the supply %v and no deferral", plan.MintCount, plan.Balances, plan.Deferrals, faultyMintCount, supply)
	}

	// The players go on during the review, and during an interrupted run of the plan and two concurrent ones, which lose a node.
	ctx, stopPlayers := context.WithCancel(t.Context())
	defer stopPlayers()
	var players, runs sync.WaitGroup
	players.Go(func() { s.runPlayers(ctx, 1<<62) })
	interrupted, cancel := context.WithTimeout(t.Context(), rand.N(500*time.Millisecond))
	defer cancel()
	_, _ = Apply(interrupted, s.operator, plan, func(int64) {}) // It may end at any point.
	runs.Go(func() {
		time.Sleep(rand.N(500 * time.Millisecond))
		if err := s.cluster.Nodes()[2].Kill(); err != nil {
			t.Error(err)
		}
	})
	for range 2 {
		runs.Go(func() {
			if _, err := Apply(t.Context(), s.operator, plan, func(int64) {}); err != nil {
				t.Error(err)
			}
		})
	}
	runs.Wait()
	stopPlayers()
	players.Wait()
	s.requireOneCorrectionForEachAccount(plan.Timestamp)
	result := s.applyPlan(s.createPlan("inc-1", selection))
	if len(result.Failures) > 0 || len(result.Remainder.Steps) > 0 {
		t.Fatalf("after the second plan, the failures are %v and the steps %+v are due", result.Failures, result.Remainder.Steps)
	}
	for account := range uint64(playerCount) {
		s.closeOrders(account + 1)
	}
	s.checkCorrectedState(result.Remainder)
	s.verifyRecord()
}

// verifyRecord checks every call of the players and of the corrections against the history.
func (s *incident) verifyRecord() {
	for _, recorded := range s.recordedClients {
		recorded.Close()
	}
	report, err := checker.Verify(s.Context(), checker.Options{Client: s.dialRole("operator"), RecordPaths: []string{s.recordPath}, NeverUpgraded: true, CompleteRecords: true})
	if s.requireNoError(err); report.ViolationCount > 0 || report.ExecutedCount < furtherActionCount {
		s.Fatalf("%d transactions were compared with their requests, with the violations %v", report.ExecutedCount, report.Violations)
	}
}

func (s *incident) requireOneCorrectionForEachAccount(startTimestamp int64) {
	isCorrected, takeoverCount := map[uint64]bool{}, 0
	s.requireNoError(s.operator.Feed(s.Context(), &meridianv1.FeedRequest{StartTimestamp: startTimestamp, StopAtPresent: true}, func(batch *meridianv1.FeedBatch) error {
		for _, record := range batch.Records {
			if record.Kind == kindCorrection && isCorrected[record.Actor] {
				return fmt.Errorf("account %d is corrected a second time: %v", record.Actor, record)
			}
			if record.Kind == kindCorrection {
				isCorrected[record.Actor] = true
			} else if record.Kind == ".checkout" && record.Operator != "" {
				takeoverCount++
			}
		}
		return nil
	}))
	if len(isCorrected) < playerCount/2 || takeoverCount == 0 {
		s.Fatalf("%d of %d accounts are corrected, with %d takeovers, expected most and some", len(isCorrected), playerCount, takeoverCount)
	}
}

func (s *incident) checkCorrectedState(remainder *Plan) {
	supply := s.auditSupply()
	if supply[pureOre] != 0 || supply[pureOre+productOffset] != 0 {
		s.Errorf("the supply is %v, expected no ore and no product of type %d", supply, pureOre)
	}
	for account := uint64(1); account <= playerCount/2; account++ {
		if balance, alloyQuantity := s.getBalance(account), s.countUnits(account, alloy); balance != initialFunds || alloyQuantity != initialQuantity {
			s.Errorf("account %d has %d and %d units of alloy, expected %d and %d as before the incident", account, balance, alloyQuantity, initialFunds, initialQuantity)
		}
	}
	consumedCleanQuantity := s.consumedQuantity.Load() - s.parseTotal(remainder.findBalance(mixedOre).Consumed)
	if actual := supply[mixedOre] + oreCount*supply[mixedOre+productOffset] + consumedCleanQuantity; actual != initialQuantity*playerCount/2 {
		s.Errorf("%d clean units are held, crafted or consumed, expected %d: supply %v, balances %+v", actual, initialQuantity*playerCount/2, supply, remainder.Balances)
	}
}
