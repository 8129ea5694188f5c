package conformance

import (
	"encoding/json"
	"maps"
	"slices"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/client/contract"
)

// normalizeTerms returns the attributes of a contract in one encoding, since JSON has many for the same terms.
func normalizeTerms(t *testing.T, attributes []byte) []byte {
	var stored struct {
		Kind  string
		Terms any
	}
	if json.Unmarshal(attributes, &stored) != nil {
		return attributes
	}
	var exchange contract.Exchange
	var courier contract.Courier
	var job contract.Job
	stored.Terms = map[string]any{"exchange": &exchange, "courier": &courier, "job": &job}[stored.Kind]
	requireNoError(t, json.Unmarshal(attributes, &stored))
	exchange.ExpireTime, courier.Deadline, job.FinishTime = exchange.ExpireTime.UTC(), courier.Deadline.UTC(), job.FinishTime.UTC()
	normalized, err := json.Marshal(stored)
	requireNoError(t, err)
	return normalized
}

func decodeNormalized(t *testing.T, encoded []byte) *meridianv1.Request {
	request := decodeProto[meridianv1.Request](encoded)
	for _, operation := range request.GetAction().GetTransaction().GetOperations() {
		if mint := operation.GetMintItem(); mint != nil {
			mint.Attributes = normalizeTerms(t, mint.Attributes)
		} else if update := operation.GetSetAttributes(); update != nil {
			update.Attributes = normalizeTerms(t, update.Attributes)
		}
	}
	return request
}

// buildWithEach requires that all drivers build the same requests for command, and returns those of the last.
func buildWithEach(t *testing.T, drivers []*driver, command message) (requests map[string][]byte) {
	t.Helper()
	for index, d := range drivers {
		previous := requests
		if requests = d.runCommand(command).Requests; index > 0 && !slices.Equal(slices.Sorted(maps.Keys(requests)), slices.Sorted(maps.Keys(previous))) {
			t.Fatalf("%s: the SDKs built %d and %d requests, expected the same names", command.Name, len(previous), len(requests))
		}
		for name, encoded := range previous {
			if left, right := decodeNormalized(t, encoded), decodeNormalized(t, requests[name]); !left.EqualVT(right) {
				t.Fatalf("%s: the SDKs built different requests for %s:\n%v\n%v", command.Name, name, left, right)
			}
		}
	}
	return requests
}

func TestBuildersOfAllSDKsAgree(t *testing.T) {
	t.Parallel()
	if len(listCppBuilds()) == 0 {
		t.Skip("MERIDIAN_CPP_BUILDS is empty, so there is only one SDK")
	}
	var drivers []*driver
	for _, tested := range listSDKs() {
		drivers = append(drivers, startDriver(t, tested))
	}
	buildWithEach(t, drivers, message{Name: "build_requests"})
	for _, amount := range []int64{-1, 0, 1<<63 - 1} {
		for _, nanoseconds := range []int64{0, 1, 1_800_000_000_123_400_000} {
			buildWithEach(t, drivers, message{
				Name: "build_offers", Account: largeID, Epoch: 2, Escrow: 3, Item: encodeProto(newItem(4, 5, 6, 7)), Time: nanoseconds, Amount: amount,
			})
		}
	}
}

// contractScenario runs contracts between two accounts. Every driver builds each step, and that of the last one commits.
type contractScenario struct {
	*realCluster
	t                       *testing.T
	drivers                 []*driver
	escrow, issuer, partner client.Party
}

func (c *realCluster) testContracts(t *testing.T) {
	t.Parallel()
	var drivers []*driver
	for _, tested := range listSDKs() {
		drivers = append(drivers, c.connectDriver(t, tested, "service"))
	}
	for range drivers {
		drivers = append(drivers[1:], drivers[0])
		s := &contractScenario{c, t, drivers, c.newAccount(), c.newAccount(), c.newAccount()}
		c.commitRequest(t, client.NewTransaction(s.issuer, "grant").MintMoney(s.issuer.Account, 1, 100).MintMoney(s.partner.Account, 1, 100).Request())
		future, past := time.Now().Add(time.Hour).UnixNano(), time.Now().Add(-time.Hour).UnixNano()

		s.commitStep(s.offerContract("exchange", future), "acceptance", s.partner, s.mintOre(s.partner, 3))
		s.commitStep(s.offerContract("exchange", 0), "acceptance", s.partner, s.mintOre(s.partner, 2))
		s.commitStep(s.offerContract("exchange", past), "cancellation", s.partner, nil)
		s.expectBalances(130, 70)

		s.commitStep(s.offerContract("courier", future), "cancellation", s.issuer, nil)
		for _, lastStep := range []string{"delivery", "cancellation"} {
			open := s.offerContract("courier", future)
			s.commitStep(open, "acceptance", s.partner, nil)
			view, err := c.service.ReadAccount(t.Context(), &meridianv1.AccountQuery{Account: s.partner.Account, ItemLimit: 1, ItemType: packageType})
			requireNoError(t, err)
			s.commitStep(open, lastStep, s.partner, view.Items[0])
		}
		s.expectBalances(145, 55)

		s.commitStep(s.offerContract("job", past), "delivery", s.partner, nil)
		open := s.offerContract("job", 0)
		s.expectNoContract(message{Kind: "exchange", ItemID: open.ItemID})
		s.commitStep(open, "cancellation", s.issuer, nil)
		s.expectNoContract(open)
		s.expectBalances(135, 55)
	}
}

func (s *contractScenario) mintOre(owner client.Party, quantity int64) *meridianv1.Item {
	itemIDs := s.commitRequest(s.t, client.NewLoot(owner, makeStack(oreType, quantity, oreAttributes)).Request()).Action.CreatedItemIds
	view, err := s.service.ReadAccount(s.t.Context(), &meridianv1.AccountQuery{Account: owner.Account, ItemIds: itemIDs})
	requireNoError(s.t, err)
	return view.Items[0]
}

// offerContract returns the Kind and the ItemID of a contract whose price, collateral or output is 20.
func (s *contractScenario) offerContract(kind string, nanoseconds int64) message {
	offers := buildWithEach(s.t, s.drivers, message{
		Name: "build_offers", Account: s.issuer.Account, Escrow: s.escrow.Account, Item: encodeProto(s.mintOre(s.issuer, 1)), Time: nanoseconds, Amount: 20,
	})
	return message{Kind: kind, ItemID: s.commitRequest(s.t, decodeProto[meridianv1.Request](offers[kind])).Action.CreatedItemIds[0]}
}

func (s *contractScenario) buildSteps(open message, actor client.Party, item *meridianv1.Item) map[string][]byte {
	open.Name, open.Account, open.Escrow, open.Item = "build_steps", actor.Account, s.escrow.Account, encodeProto(item)
	return buildWithEach(s.t, s.drivers, open)
}

func (s *contractScenario) commitStep(open message, step string, actor client.Party, item *meridianv1.Item) {
	s.t.Helper()
	// The SDKs must also agree on what they build, or refuse, for the other arguments.
	s.buildSteps(open, s.issuer, nil)
	s.buildSteps(open, s.escrow, item)
	s.commitRequest(s.t, decodeProto[meridianv1.Request](s.buildSteps(open, actor, item)[step]))
}

func (s *contractScenario) expectNoContract(open message) {
	s.t.Helper()
	if steps := s.buildSteps(open, s.issuer, nil); len(steps) > 0 {
		s.t.Fatalf("item %d has %d steps, expected no %s contract", open.ItemID, len(steps), open.Kind)
	}
}

func (s *contractScenario) expectBalances(issuerBalance, partnerBalance int) {
	s.t.Helper()
	s.expectBalance(s.t, s.issuer, issuerBalance)
	s.expectBalance(s.t, s.partner, partnerBalance)
	s.expectBalance(s.t, s.escrow, 0)
}
