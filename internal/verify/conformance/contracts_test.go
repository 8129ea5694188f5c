package conformance

import (
	"maps"
	"slices"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/client/contract"
)

func expectSameSteps(t *testing.T, subject string, actual, expected builtSteps) {
	t.Helper()
	if actualNames, expectedNames := slices.Sorted(maps.Keys(actual)), slices.Sorted(maps.Keys(expected)); !slices.Equal(actualNames, expectedNames) {
		t.Errorf("%s: the builders succeed for %v, expected %v", subject, actualNames, expectedNames)
		return
	}
	for name := range expected {
		if built, reference := decodeProto[meridianv1.Request](actual[name]), decodeProto[meridianv1.Request](expected[name]); !built.EqualVT(reference) {
			t.Errorf("%s: %s is {%.3000v}, expected {%.3000v}", subject, name, built, reference)
		}
	}
}

func TestContractOffersAgreeWithThoseOfTheGoSDK(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		expectSameSteps(t, "offers", startDriver(t, tested).runCommand(message{Name: "build_contract_offers"}).Requests, buildContractOffers())
	})
}

// Any other request, such as GetCatalog, would make the read wait for a shard that the contract does not need.
func TestReadOfAJobNeedsOnlyItsEscrow(t *testing.T) {
	runInParallel(t, func(t *testing.T, tested sdk) {
		const escrowAccount, terms = 3, `{"Kind":"job","Terms":{"Owner":7,"Outputs":[{"Type":1,"Quantity":50}]}}`
		c, job := startScriptedCluster(t, 1), &meridianv1.Item{Id: 4, Type: contractType, Quantity: 1, Attributes: []byte(terms)}
		steps := c.connectDriver(tested, clientOptions{}).sendCommand(message{Name: "build_contract_steps", Account: escrowAccount, IDs: []uint64{job.Id}})
		waitUntil(t, "the job's steps", func() bool {
			for _, received := range c.collectAttempts(0) {
				queries, view := received.GetRead().GetAccounts(), &meridianv1.AccountView{Account: escrowAccount}
				if len(queries) != 1 || queries[0].Account != escrowAccount {
					t.Fatalf("request {%v}, expected only reads of account %d", received.Request, escrowAccount)
				}
				if len(queries[0].ItemIds) > 0 {
					view.Items = []*meridianv1.Item{job}
				}
				received.sendResponse(&meridianv1.Response{Read: &meridianv1.ReadResult{Accounts: []*meridianv1.AccountView{view}}})
			}
			return len(steps.reply) > 0
		})
		if steps.expectSuccess().Requests["delivery"] == nil {
			t.Error("no delivery was built, expected that of the job")
		}
	})
}

// storedContracts has attributes that the Go SDK writes or refuses, with the number of steps that can be built for each.
var storedContracts = map[string]int{
	`{"Kind":"exchange","Terms":{"Issuer":7,"Currency":1,"Price":9223372036854775807,"Reward":3,"ExpireTime":"2031-02-28T23:59:59.1234567-05:30",` +
		`"Requested":[{"Type":10,"Quantity":11,"Attributes":null},{"Type":4294967295,"Quantity":13,"Attributes":"YT8/Pz4="}]}}`: 3,
	`{"Kind":"exchange","Terms":{"Issuer":8,"Currency":1,"Price":2,"Reward":3}}`:                                                                5,
	`{"Kind":"exchange","Terms":{"Issuer":7,"Currency":0,"Price":0,"Reward":0}}`:                                                                5,
	`{"Kind":"job","Terms":{"Owner":18446744073709551614,"Outputs":null,"FinishTime":"0001-01-01T00:00:00Z"}}`:                                  2,
	`{"Kind":"job","Terms":{"Owner":7,"Outputs":[{"Type":1,"Quantity":2,"Attributes":""}],"FinishTime":"9999-12-31T23:59:59.999999999-08:00"}}`: 2,
	`{"Kind":"job","Terms":{"Owner":7,"FinishTime":"1500-01-01T00:00:00+14:00"}}`:                                                               2,
	// These times have more digits than a time of C#, or lie at and beyond the end of a time of C++.
	`{"Kind":"job","Terms":{"Owner":7,"FinishTime":"2031-01-01T00:00:00.123456789Z"}}`:           2,
	`{"Kind":"job","Terms":{"Owner":7,"FinishTime":"2262-04-11T23:47:16.85477580Z"}}`:            2,
	`{"Kind":"exchange","Terms":{"Issuer":7,"ExpireTime":"2031-01-01T00:00:00.00000009+01:00"}}`: 6,

	``: 0, `[]`: 0, `{"Kind":"job"`: 0, "\xff": 0, `{"Kind":"auction","Terms":{}}`: 0, `{"Kind":1}`: 0, `{"Kind":"job","Terms":[]}`: 0,
	`{"Kind":"job","Terms":{"Owner":-1}}`: 0, `{"Kind":"job","Terms":{"Owner":"7"}}`: 0, `{"Kind":"job","Terms":{"Owner":1.5}}`: 0,
	`{"Kind":"job","Terms":{"Outputs":{}}}`: 0, `{"Kind":"job","Terms":{"Outputs":[{"Type":4294967296}]}}`: 0,
	`{"Kind":"job","Terms":{"Outputs":[{"Attributes":"?"}]}}`: 0, `{"Kind":"job","Terms":{"FinishTime":"2031-02-30T00:00:00Z"}}`: 0,
	`{"Kind":"courier","Terms":{"Shipment":1}}`: 0, `{"Kind":"courier","Terms":{"Deadline":1}}`: 0,
}

// testContracts has the SDK read contracts from the cluster, and compares its steps with those of the Go SDK.
func (c *realCluster) testContracts(t *testing.T, tested sdk) {
	d, escrow := c.connectDriver(t, tested, "service"), c.newAccount()
	commit := func(transaction *client.Transaction, err error) []uint64 {
		requireNoError(t, err)
		return d.submitRequest(transaction.Request()).expectCommit().Action.CreatedItemIds
	}
	compareSteps := func(subject string, contractID uint64, expectedCount int) {
		expected, err := buildContractSteps(t.Context(), c.service, escrow.Account, contractID)
		if err != nil || len(expected) != expectedCount {
			t.Fatalf("%s: the Go SDK builds %d steps with error %v, expected %d", subject, len(expected), err, expectedCount)
		}
		expectSameSteps(t, subject, d.runCommand(message{Name: "build_contract_steps", Account: escrow.Account, IDs: []uint64{contractID}}).Requests, expected)
	}
	for attributes, stepCount := range storedContracts {
		mint := client.NewLoot(escrow, makeStack(contractType, 1, attributes))
		mint.MintItem(makeStack(1, 2, ""), makeDestination(escrow.Account, mint.ReferToCreatedItem())).MintItem(makeStack(1, 1, attributes), makeDestination(escrow.Account, 0))
		ids := commit(mint, nil)
		if compareSteps(attributes, ids[0], stepCount); stepCount > 0 {
			compareSteps("an item of another type", ids[2], 0)
		}
	}
	compareSteps("a missing item", 1, 0)
	c.checkCourierWithoutDeadline(t, d, escrow)
	// An acceptance stores the terms again. Only the SDK of an earlier release could offer 998 goods.
	for deadline, goodsCount := range map[string]int{"2031-01-01T00:00:00.123456789Z": 1, "2031-01-01T00:00:00-05:30": 998, "9999-01-01T00:00:00Z": 1} {
		mint := client.NewLoot(escrow, makeStack(contractType, 1, `{"Kind":"courier","Terms":{"Issuer":7,"Deadline":"`+deadline+`","PackageType":4}}`))
		inside := makeDestination(escrow.Account, mint.ReferToCreatedItem())
		for range goodsCount {
			mint.MintItem(makeStack(1, 1, ""), inside)
		}
		compareSteps(deadline, commit(mint.MintItem(makeStack(4, 1, ""), inside), nil)[0], 3)
	}

	issuer, taker := client.Party{Account: contractIssuer.Account}, client.Party{Account: contractTaker.Account}
	ids := commit(client.NewLoot(issuer, makeStack(1, 2, ""), makeStack(3, 4, "")).MintMoney(issuer.Account, 1, 2).MintMoney(taker.Account, 1, 3), nil)
	terms := contract.Courier{Recipient: 9, Currency: 1, Reward: 2, Collateral: 3, Deadline: time.Now().Add(time.Hour).UTC().Truncate(time.Microsecond), PackageType: 4}
	shared := contract.Escrow{Account: escrow.Account, ContractType: contractType}
	contractID := commit(contract.NewCourierOffer(issuer, shared, terms, &meridianv1.Item{Id: ids[0]}, &meridianv1.Item{Id: ids[1]}))[0]
	compareSteps("an offered courier contract", contractID, 3)
	open, err := contract.Read[contract.Courier](t.Context(), c.service, shared, contractID)
	requireNoError(t, err)
	commit(contract.NewCourierAcceptance(taker, open, 0))
	compareSteps("an accepted courier contract", contractID, 3)
}

// checkCourierWithoutDeadline stores contracts as an earlier C# SDK could. Nobody can accept one, and only its holder can cancel it.
func (c *realCluster) checkCourierWithoutDeadline(t *testing.T, d *driver, escrow client.Party) {
	const terms = `{"Kind":"courier","Terms":{"Issuer":7,"Recipient":7,"Deadline":"0001-01-01T00:00:00Z","PackageType":4`
	for attributes, steps := range map[string]struct{ refused, permitted string }{
		terms + `}}`: {"cancellation_by_taker", "cancellation"},
		terms + `,"Shipment":{"Courier":8,"PackageID":1,"SealID":2,"SealVersion":3}}}`: {"cancellation", "cancellation_by_taker"},
	} {
		mint := client.NewLoot(escrow, makeStack(contractType, 1, attributes))
		inside := makeDestination(escrow.Account, mint.ReferToCreatedItem())
		ids := d.submitRequest(mint.MintItem(makeStack(4, 1, ""), inside).MintItem(makeStack(1, 1, ""), inside).Request()).expectCommit().Action.CreatedItemIds
		built := d.runCommand(message{Name: "build_contract_steps", Account: escrow.Account, IDs: ids[:1]}).Requests
		if built["acceptance"] != nil {
			t.Errorf("%s: an acceptance was built, expected an error", attributes)
		}
		submitStep := func(name string) pendingReply {
			request := decodeProto[meridianv1.Request](built[name])
			request.GetAction().Leases = nil // The driver is a service.
			return d.submitRequest(request)
		}
		submitStep(steps.refused).expectResult(rejected, meridianv1.Code_CODE_PRECONDITION_FAILED)
		submitStep(steps.permitted).expectCommit()
	}
}
