package acceptance

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
	"github.com/dovetailforge/meridian/internal/ledger/command"
)

const (
	shardCount = 3
	currency   = command.MarketCurrency
	// waitTimeout limits every wait. It is far above any expected delay.
	waitTimeout  = time.Minute
	pollInterval = 20 * time.Millisecond
	codeOK       = meridianv1.Code_CODE_OK
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// lastIdentifier gives every scenario its own accounts and commodity.
var lastIdentifier atomic.Uint32

// scenario is one run of one case, with its own accounts and book in a shared cluster.
type scenario struct {
	*testing.T
	cluster *localcluster.Cluster
	// service has the service role, and instance the instance role for all locations.
	service, instance *client.Client
	isCrossShard      bool
	accounts          []uint64
	// commodity is the type of the scenario's items. Across shards, its book is on the last shard.
	commodity uint32
}

type testCase struct {
	name string
	run  func(s *scenario)
}

func runCases(t *testing.T, cluster *localcluster.Cluster, isParallel bool, cases []testCase) {
	t.Cleanup(func() { auditCluster(t, cluster) })
	for _, test := range cases {
		for _, placement := range []string{"one_shard", "across_shards"} {
			t.Run(test.name+"/"+placement, func(t *testing.T) {
				if isParallel {
					t.Parallel()
				}
				s := newScenario(t, cluster, placement == "across_shards")
				test.run(s)
				s.waitUntil(s.checkConservation)
			})
		}
	}
}

func newScenario(t *testing.T, cluster *localcluster.Cluster, isCrossShard bool) *scenario {
	s := &scenario{T: t, cluster: cluster, isCrossShard: isCrossShard}
	s.service, s.instance = s.dialLedger("service", client.Options{}), s.dialLedger("instance", client.Options{})
	s.commodity = s.allocateIdentifier(shardCount-1, command.BookSlot)
	return s
}

// dialLedger connects with role, to options.PreferredAddress alone if that is set.
func (s *scenario) dialLedger(role string, options client.Options) *client.Client {
	credentials, err := client.LoadCredentials(s.cluster.CredentialPath(role))
	s.requireNoError(err)
	if credentials.Addresses = nil; options.PreferredAddress == "" {
		credentials.Addresses = s.cluster.Addresses()
	} else {
		options.DisableRouting = true
	}
	options.Credentials, options.RequestTimeout = credentials, waitTimeout
	ledger, err := client.Dial(s.Context(), options)
	s.requireNoError(err)
	s.Cleanup(ledger.Close)
	return ledger
}

func findShard(slot command.Slot) command.ShardID {
	return command.NewSlotMap(shardCount).FindShard(slot)
}

// allocateIdentifier returns an unused identifier on the shard with shardIndex, or on the first shard.
func (s *scenario) allocateIdentifier(shardIndex int, getSlot func(uint32) command.Slot) uint32 {
	if !s.isCrossShard {
		shardIndex = 0
	}
	for {
		if identifier := lastIdentifier.Add(1); findShard(getSlot(identifier)) == command.ShardID(shardIndex+1) {
			return identifier
		}
	}
}

// createAccount returns an account with balance. Across shards, consecutive accounts are on different shards.
func (s *scenario) createAccount(balance int64) client.Party {
	account := uint64(s.allocateIdentifier(len(s.accounts)%shardCount, func(id uint32) command.Slot { return command.AccountSlot(uint64(id)) }))
	s.accounts = append(s.accounts, account)
	party := client.Party{Account: account}
	if balance > 0 {
		s.mintMoney(party, balance)
	}
	return party
}

func newTransaction(actor client.Party) *client.Transaction {
	return client.NewTransaction(actor, "test")
}

func getTopLevel(party client.Party) client.Destination {
	return client.Destination{Account: party.Account}
}

func (s *scenario) mintMoney(party client.Party, amount int64) {
	s.commit(s.service, newTransaction(party).MintMoney(party.Account, currency, amount).Request())
}

// mintItem creates a stack of the scenario's commodity, in containerID or with 0 at the top level.
func (s *scenario) mintItem(party client.Party, quantity int64, containerID uint64) uint64 {
	destination := client.Destination{Account: party.Account, ContainerID: containerID}
	request := newTransaction(party).MintItem(client.Stack{Type: s.commodity, Quantity: quantity}, destination).Request()
	return s.commit(s.service, request).CreatedItemIds[0]
}

func newPayment(payer, payee client.Party, amount int64) *meridianv1.Request {
	return newTransaction(payer).Pay(payer.Account, payee.Account, currency, amount).Request()
}

func newMove(owner client.Party, itemID uint64, destination client.Destination) *meridianv1.Request {
	return newTransaction(owner).MoveItem(owner.Account, itemID, destination).Request()
}

// newLoot mints an item for player and a tax for corporation.
func (s *scenario) newLoot(player, corporation client.Party) *meridianv1.Request {
	return client.NewLoot(player, client.Stack{Type: s.commodity, Quantity: 1}).MintMoney(corporation.Account, currency, 1).Request()
}

func (s *scenario) newBid(buyer client.Party, price, quantity int64) *meridianv1.Request {
	return client.NewPlaceOrder(buyer, &meridianv1.PlaceOrder{Commodity: s.commodity, Side: meridianv1.Side_SIDE_BUY, Price: price, Quantity: quantity})
}

// newAsk mints the stack that the order sells.
func (s *scenario) newAsk(seller client.Party, price, quantity int64) *meridianv1.Request {
	return client.NewPlaceOrder(seller, &meridianv1.PlaceOrder{
		Commodity: s.commodity, Side: meridianv1.Side_SIDE_SELL, Price: price, Quantity: quantity, ItemId: s.mintItem(seller, quantity, 0),
	})
}

// openSession opens a session that does not expire during the test, at a new location.
func (s *scenario) openSession() *client.Session {
	session, err := s.instance.OpenSession(s.Context(), client.SessionOptions{Location: s.createAccount(0).Account, Timeout: waitTimeout})
	s.requireNoError(err)
	return session
}

// checkOut takes all items of party, replacing its Epoch, and returns the party under the new lease.
func (s *scenario) checkOut(session *client.Session, party client.Party) client.Party {
	lease, err := session.Checkout(s.Context(), party.Account, &meridianv1.Checkout{AllItems: true, ReplaceEpoch: party.Epoch})
	s.requireNoError(err)
	return client.NewParty(lease)
}

// caller is a client or a session.
type caller interface {
	Call(ctx context.Context, request *meridianv1.Request) (*meridianv1.Response, error)
}

func (s *scenario) requireNoError(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

// expectCode sends request and fails unless the response has one of codes.
func (s *scenario) expectCode(sender caller, request *meridianv1.Request, codes ...meridianv1.Code) *meridianv1.Response {
	s.Helper()
	response, err := sender.Call(s.Context(), request)
	if !slices.Contains(codes, client.GetCode(err)) {
		s.Fatalf("%v: %v, expected %v", request, err, codes)
	}
	return response
}

func (s *scenario) commit(sender caller, request *meridianv1.Request) *meridianv1.ActionResult {
	s.Helper()
	return s.expectCode(sender, request, codeOK).Action
}

// attempt is a request that runs concurrently with others.
type attempt struct {
	sender   caller
	request  *meridianv1.Request
	response *meridianv1.Response
}

func (a *attempt) getCode() meridianv1.Code { return a.response.GetError().GetCode() }

// startAttempts sends attempts, interval apart. wait fails unless each is committed or rejected, and
// returns how many committed.
func (s *scenario) startAttempts(interval time.Duration, attempts ...*attempt) (wait func() (committedCount int)) {
	var group sync.WaitGroup
	errs := make([]error, len(attempts))
	for index, started := range attempts {
		group.Go(func() {
			time.Sleep(time.Duration(index) * interval)
			started.response, errs[index] = started.sender.Call(s.Context(), started.request)
		})
	}
	return func() (committedCount int) {
		s.Helper()
		group.Wait()
		for index, err := range errs {
			if err == nil {
				committedCount++
			} else if !errors.Is(err, client.ErrRejected) {
				s.Fatalf("%v: %v", attempts[index].request, err)
			}
		}
		return committedCount
	}
}

func (s *scenario) expectCommittedCount(expected int, attempts ...*attempt) {
	s.Helper()
	if committedCount := s.startAttempts(0, attempts...)(); committedCount != expected {
		s.Fatalf("%d of %d concurrent actions committed, expected %d", committedCount, len(attempts), expected)
	}
}

// waitUntil polls check until it returns nil, and fails with its last error after waitTimeout.
func (s *scenario) waitUntil(check func() error) {
	s.Helper()
	deadline := time.Now().Add(waitTimeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			s.Fatal(err)
		}
		time.Sleep(pollInterval)
	}
}

func (s *scenario) listItems(party client.Party) (items []*meridianv1.Item) {
	for page, err := range s.service.ListInventory(s.Context(), party.Account) {
		s.requireNoError(err)
		items = append(items, page.Items...)
	}
	return items
}

func (s *scenario) checkHoldings(party client.Party, expectedBalance, expectedUnits int64) error {
	balance, err := s.service.GetBalance(s.Context(), party.Account, currency)
	s.requireNoError(err)
	var units int64
	for _, item := range s.listItems(party) {
		units += item.Quantity
	}
	if balance != expectedBalance || units != expectedUnits {
		return fmt.Errorf("account %d has balance %d and %d units, expected %d and %d", party.Account, balance, units, expectedBalance, expectedUnits)
	}
	return nil
}

// expectHoldings checks the balance of party and the sum of its items' quantities.
func (s *scenario) expectHoldings(party client.Party, balance, units int64) {
	s.Helper()
	s.requireNoError(s.checkHoldings(party, balance, units))
}

// waitForHoldings is expectHoldings for an account that awaits a settlement.
func (s *scenario) waitForHoldings(party client.Party, balance, units int64) {
	s.Helper()
	s.waitUntil(func() error { return s.checkHoldings(party, balance, units) })
}

func (s *scenario) readBook(party client.Party) *meridianv1.BookView {
	query := &meridianv1.BookQuery{Commodity: s.commodity, Depth: command.MaxBookDepth, Account: party.Account}
	return s.expectCode(s.service, client.NewRead(query), codeOK).Read.Book
}

// listHistory returns all pages of query.
func (s *scenario) listHistory(query *meridianv1.ListHistory) (records []*meridianv1.TransactionRecord) {
	for {
		page := s.expectCode(s.service, &meridianv1.Request{Body: &meridianv1.Request_ListHistory{ListHistory: query}}, codeOK).History
		if records = append(records, page.GetRecords()...); page.GetNext() == nil {
			return records
		}
		query.Before = page.Next
	}
}
