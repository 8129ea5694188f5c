package acceptance

import (
	"cmp"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/google/uuid"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

func (s *scenario) postJSON(body string) string {
	credentials, err := client.LoadCredentials(s.cluster.CredentialPath("service"))
	s.requireNoError(err)
	config, err := credentials.NewTLSConfig()
	s.requireNoError(err)
	request, err := http.NewRequestWithContext(s.Context(), http.MethodPost, "https://"+s.service.Address()+"/v1/call", strings.NewReader(body))
	s.requireNoError(err)
	request.Header = http.Header{"Authorization": {"Bearer " + credentials.Token}, "Idempotency-Key": {uuid.NewString()}}
	var content []byte
	s.waitUntil(func() error {
		request.Body = io.NopCloser(strings.NewReader(body))
		response, err := (&http.Transport{TLSClientConfig: config, DisableKeepAlives: true}).RoundTrip(request)
		s.requireNoError(err)
		defer response.Body.Close()
		content, err = io.ReadAll(response.Body)
		if response.StatusCode >= http.StatusInternalServerError {
			return fmt.Errorf("%s: %s", response.Status, content)
		} else if response.StatusCode != http.StatusOK || err != nil {
			s.Fatalf("%s: %s %s, %v", body, response.Status, content, err)
		}
		return nil
	})
	return string(content)
}

func testLargeBalanceThroughJSON(s *scenario) {
	const amount = 1<<53 + 1
	payer, payee := s.createAccount(2*amount), s.createAccount(0)
	for index, format := range []string{`"%d"`, `%d`} {
		s.postJSON(fmt.Sprintf(`{"action": {"actor": %[1]d, "transaction": {"kind": "test", "operations": [
			{"pay": {"account": %[1]d, "to_account": %[2]d, "currency": 1, "amount": %[3]s}}]}}}`, payer.Account, payee.Account, fmt.Sprintf(format, int64(amount))))
		expected := fmt.Sprintf(`"%d"`, int64(index+1)*amount)
		if body := s.postJSON(fmt.Sprintf(`{"read": {"accounts": [{"account": %d, "wallets": true}]}}`, payee.Account)); !strings.Contains(body, expected) {
			s.Errorf("read %s, expected the balance %s", body, expected)
		}
	}
	s.expectHoldings(payee, 2*amount, 0)
}

// testDroppedReplies closes connections while their payments are in flight. Half of the payments are
// then sent again, and half are resolved.
func testDroppedReplies(s *scenario) {
	payer, payee := s.createAccount(1000), s.createAccount(0)
	var paidAmount int64
	for round := range 2 * raceRoundCount {
		dropping, payment := s.dialLedger("service", client.Options{}), newPayment(payer, payee, 1)
		s.requireNoError(dropping.Submit(payment, client.HandlerFunc(func(client.Result) {})))
		time.Sleep(time.Duration(round) * 100 * time.Microsecond)
		dropping.Close()
		expectedCode := codeOK
		if round%2 == 1 {
			resolution := client.NewResolve(payer.Account, payment.GetAction().RequestId)
			expectedCode = s.expectCode(s.service, resolution, codeOK, meridianv1.Code_CODE_REQUEST_CLOSED).GetError().GetCode()
		}
		if s.expectCode(s.service, payment, expectedCode); expectedCode == codeOK {
			paidAmount++
		}
	}
	s.expectHoldings(payee, paidAmount, 0)
}

func compareRecords(left, right *meridianv1.TransactionRecord) int {
	return cmp.Or(cmp.Compare(left.Timestamp, right.Timestamp), cmp.Compare(left.TransactionId, right.TransactionId))
}

func (s *scenario) expectStrictOrder(records []*meridianv1.TransactionRecord, direction int) {
	s.Helper()
	for index := 1; index < len(records); index++ {
		if compareRecords(records[index], records[index-1]) != direction {
			s.Fatalf("record %v follows %v, expected a strict order in direction %d", records[index], records[index-1], direction)
		}
	}
}

// readFeed returns the actions of the scenario's accounts after a position, which may be nil.
func (s *scenario) readFeed(after *meridianv1.Position) (records []*meridianv1.TransactionRecord) {
	s.requireNoError(s.service.Feed(s.Context(), &meridianv1.FeedRequest{After: after, StopAtPresent: true}, func(batch *meridianv1.FeedBatch) error {
		records = append(records, slices.DeleteFunc(batch.CloneVT().Records, func(record *meridianv1.TransactionRecord) bool {
			return !slices.Contains(s.accounts, record.Actor) || record.Kind == ".open_session"
		})...)
		return nil
	}))
	return records
}

// testEqualTimestamps commits many deposits in one instant, and puts a cursor between each two of them.
func testEqualTimestamps(s *scenario) {
	const depositCount = 60
	corporation := s.createAccount(0)
	players := []client.Party{s.createAccount(0), s.createAccount(0), s.createAccount(0)}
	var deposits []*attempt
	for index := range depositCount {
		deposits = append(deposits, &attempt{sender: s.service, request: s.newLoot(players[index%len(players)], corporation)})
	}
	s.expectCommittedCount(depositCount, deposits...)
	history, feed := s.listHistory(&meridianv1.ListHistory{Account: corporation.Account, Limit: 1}), s.readFeed(nil)
	s.expectStrictOrder(history, -1)
	s.expectStrictOrder(feed, 1)
	if len(history) != depositCount || len(feed) != depositCount {
		s.Fatalf("%d records in the history and %d in the feed, expected %d", len(history), len(feed), depositCount)
	}
	for index := 0; index < depositCount; index += 10 {
		position := &meridianv1.Position{Timestamp: feed[index].Timestamp, TransactionId: feed[index].TransactionId}
		if resumed := s.readFeed(position); !slices.EqualFunc(resumed, feed[index+1:], (*meridianv1.TransactionRecord).EqualVT) {
			s.Fatalf("%d records after %v, expected the last %d of the feed", len(resumed), position, depositCount-index-1)
		}
	}
}

func testPagesDuringTrades(s *scenario) {
	const pairCount = 30
	player, other := s.createAccount(0), s.createAccount(0)
	var keptIDs []uint64
	var trades []*attempt
	for range pairCount {
		keptIDs = append(keptIDs, s.mintItem(player, 1, 0))
		given, taken := &meridianv1.Item{Id: s.mintItem(player, 1, 0)}, &meridianv1.Item{Id: s.mintItem(other, 1, 0)}
		trade := client.NewTrade(client.Offer{Party: other, Items: []*meridianv1.Item{taken}}, client.Offer{Party: player, Items: []*meridianv1.Item{given}})
		trades = append(trades, &attempt{sender: s.service, request: trade.Request()})
	}
	waitForTrades := s.startAttempts(2*time.Millisecond, trades...)
	for range 3 {
		var lastID uint64
		missingIDs := slices.Clone(keptIDs)
		for hasMore := true; hasMore; {
			page, err := s.service.ReadAccount(s.Context(), &meridianv1.AccountQuery{Account: player.Account, ItemLimit: 7, AfterItemId: lastID})
			s.requireNoError(err)
			for _, item := range page.Items {
				if item.Id <= lastID || page.ItemCount != 2*pairCount {
					s.Fatalf("page %v after item %d, expected higher IDs and %d items in all", page, lastID, 2*pairCount)
				}
				lastID, missingIDs = item.Id, slices.DeleteFunc(missingIDs, func(id uint64) bool { return id == item.Id })
			}
			hasMore = page.HasMoreItems
		}
		history := s.listHistory(&meridianv1.ListHistory{Account: player.Account, Limit: 7})
		s.expectStrictOrder(history, -1)
		mints := slices.DeleteFunc(history, func(record *meridianv1.TransactionRecord) bool { return record.Kind == "trade" })
		if len(missingIDs) > 0 || len(mints) != 2*pairCount {
			s.Fatalf("the pages lack the items %v and have %d of %d mints", missingIDs, len(mints), 2*pairCount)
		}
	}
	if committedCount := waitForTrades(); committedCount != pairCount {
		s.Fatalf("%d trades committed, expected %d", committedCount, pairCount)
	}
}

func testRefusedRequestNeverAppears(s *scenario) {
	player, other := s.createAccount(0), s.createAccount(0)
	session := s.openSession()
	closed := s.newLoot(player, other)
	closed.GetAction().RequestId = client.NewRequestID()
	s.expectCode(s.service, client.NewResolve(player.Account, closed.GetAction().RequestId), meridianv1.Code_CODE_REQUEST_CLOSED)
	s.expectCode(s.service, closed, meridianv1.Code_CODE_REQUEST_CLOSED)
	// The actor's part is valid. The other account's shard refuses its part.
	unfunded := client.NewLoot(player, client.Stack{Type: s.commodity, Quantity: 1}).Pay(other.Account, player.Account, currency, 1)
	s.expectCode(s.service, unfunded.Request(), meridianv1.Code_CODE_INSUFFICIENT_FUNDS)
	s.expectCode(s.dialLedger("reader", client.Options{}), s.newLoot(player, other), meridianv1.Code_CODE_PERMISSION_DENIED)
	s.expectCode(s.service, newPayment(player, other, -1), codeInvalid)
	s.expectCode(session, s.newLoot(client.Party{Account: player.Account, Epoch: 1}, other), meridianv1.Code_CODE_STALE_LEASE)
	records := slices.Concat(s.readFeed(nil), s.listHistory(&meridianv1.ListHistory{Account: player.Account}), s.listHistory(&meridianv1.ListHistory{Account: other.Account}))
	if len(records) > 0 {
		s.Errorf("records %v, expected none", records)
	}
	s.expectHoldings(player, 0, 0)
	s.expectHoldings(other, 0, 0)
}
