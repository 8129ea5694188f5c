package shard

import (
	"cmp"
	"fmt"
	"strings"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/internal/ledger/command"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
)

// contractFixture builds the steps of contracts, and forged ones, with a player, an escrow and a recipient on three shards.
type contractFixture struct {
	*testCluster
	player, escrow, recipient uint64
}

func newContractFixture(c *testCluster) *contractFixture {
	f := &contractFixture{c, c.newAccount(1, 0), c.newAccount(2, 0), c.newAccount(3, 0)}
	c.execute(c.parseTransaction(f.escrow, "set_draw_locations {account: %d locations {first: 1 last: 1000}}", f.escrow))
	return f
}

// newStep returns a transaction of kind that requires the escrow's item contractID, unless that is 0. In format, PLAYER, ESCROW
// and RECIPIENT stand for the accounts.
func (f *contractFixture) newStep(kind string, contractID uint64, format string, arguments ...any) *meridianv1.Request {
	names := strings.NewReplacer("PLAYER", fmt.Sprint(f.player), "ESCROW", fmt.Sprint(f.escrow), "RECIPIENT", fmt.Sprint(f.recipient))
	request := f.parseTransaction(f.player, names.Replace(format), arguments...)
	transaction := request.GetAction().GetTransaction()
	if transaction.Kind = kind; contractID != 0 {
		item := &meridianv1.ItemPrecondition{Account: f.escrow, ItemId: contractID}
		transaction.Preconditions = []*meridianv1.Precondition{{Body: &meridianv1.Precondition_Item{Item: item}}}
	}
	return request
}

func (f *contractFixture) newJobStart(kind string, outputType uint32, quantity int64) *meridianv1.Request {
	return f.newStep(kind, 0, "mint_item {account: ESCROW type: 2 quantity: 1 attributes: %q}",
		fmt.Sprintf(`{"Kind":"job","Terms":{"Outputs":[{"Type":%d,"Quantity":%d}]}}`, outputType, quantity))
}

func (f *contractFixture) newJobDelivery(jobID uint64, outputType uint32, quantity int64) *meridianv1.Request {
	return f.newStep("job_delivery", jobID, "mint_item {account: PLAYER type: %d quantity: %d}; burn_item {account: ESCROW item_id: %d all: true}",
		outputType, quantity, jobID)
}

func (f *contractFixture) createItem(request *meridianv1.Request) uint64 {
	return f.execute(request).Action.CreatedItemIds[0]
}

func (f *contractFixture) restartShards() {
	for _, s := range f.shards {
		s.restart()
	}
}

func TestJobMintsExactlyTheOutputsThatItsStartAllowed(t *testing.T) {
	runOnBothProtocols(t, func(t *testing.T, newCluster func(*testing.T) *testCluster) {
		const undefined, tooLarge = meridianv1.Code_CODE_UNDEFINED_TYPE, meridianv1.Code_CODE_STACK_LIMIT_EXCEEDED
		f := newContractFixture(newCluster(t))
		retired, large := f.createItem(f.newJobStart("job_start", undefinedType, 5)), f.createItem(f.newJobStart("job_start", oreType, 500))
		f.execute(f.newPublication(1, strictRules))
		f.restartShards()

		f.requireResult(f.newJobStart("job_start", undefinedType, 5), undefined)
		f.requireResult(f.newJobStart("job_start", oreType, 101), tooLarge)
		f.requireResult(f.newJobDelivery(f.createItem(f.newJobStart("loot", undefinedType, 5)), undefinedType, 5), undefined)
		f.requireResult(f.newJobDelivery(f.createItem(f.newJobStart("job_start", oreType, 5)), undefinedType, 5), undefined)
		f.requireResult(f.newJobDelivery(retired, undefinedType, 6), undefined)
		f.requireResult(f.newJobDelivery(retired, oreType, 500), tooLarge)
		f.requireResult(f.newStep("job_delivery", retired, "mint_item {account: PLAYER type: 4 quantity: 5}"), undefined)
		f.requireResult(f.newStep("job_delivery", 0, "mint_item {account: PLAYER type: 4 quantity: 5}"), undefined)
		f.requireResult(f.newStep("job_delivery", retired,
			"mint_item {account: PLAYER type: 4 quantity: 5}; mint_item {account: RECIPIENT type: 4 quantity: 5}; burn_item {account: ESCROW item_id: %d all: true}",
			retired), undefined)

		f.execute(f.newJobDelivery(retired, undefinedType, 5))
		f.execute(f.newJobDelivery(large, oreType, 500))
		f.requireResult(f.newJobDelivery(large, oreType, 500), meridianv1.Code_CODE_ITEM_NOT_OWNED)
	})
}

func TestShardsOfAJobAgreeAcrossEntryVersions(t *testing.T) {
	f := newContractFixture(newTestCluster(t))
	f.entryVersion = command.EntryVersion8
	earlierJob := f.createItem(f.newJobStart("job_start", undefinedType, 5))
	f.execute(f.newPublication(1, strictRules))
	submitAcrossVersions := func(request *meridianv1.Request, coordinatorVersion, otherVersion byte, expected meridianv1.Code) {
		t.Helper()
		f.entryVersion = coordinatorVersion
		waiter := f.submit(request)
		f.entryVersion = otherVersion
		f.deliverAmong()
		f.requireCode(waiter, expected)
	}
	submitAcrossVersions(f.newJobDelivery(earlierJob, undefinedType, 5), command.EntryVersion9, command.EntryVersion8, meridianv1.Code_CODE_UNDEFINED_TYPE)
	submitAcrossVersions(f.newJobStart("job_start", undefinedType, 5), command.EntryVersion9, command.EntryVersion8, meridianv1.Code_CODE_UNDEFINED_TYPE)
	// An earlier entry does not check the outputs, so it must store no exemption either.
	submitAcrossVersions(f.newJobStart("job_start", undefinedType, 5), command.EntryVersion8, command.EntryVersion9, meridianv1.Code_CODE_OK)
	f.requireResult(f.newJobDelivery(f.responses[f.waiterCount].Action.CreatedItemIds[0], undefinedType, 5), meridianv1.Code_CODE_UNDEFINED_TYPE)
}

func TestKnownIssueCatalogBlocksAContractFromBeforeTheUpgrade(t *testing.T) {
	f := newContractFixture(newTestCluster(t))
	f.entryVersion = command.EntryVersion8
	jobID := f.createItem(f.newJobStart("job_start", oreType, 500))
	f.entryVersion = EntryVersion
	f.execute(f.newPublication(1, strictRules))
	delivery := f.submit(f.newJobDelivery(jobID, oreType, 500))
	f.deliverAmong()
	var violation error
	if refusal := f.responses[delivery].Error; refusal != nil {
		violation = fmt.Errorf("the delivery got {%v}, expected a commit", refusal)
	}
	knownissue.ExpectFailure(t, violation)
}

// createPackage returns a contract in the escrow, and a package of packageType with a bound stack in account.
func (f *contractFixture) createPackage(account uint64, packageType uint32) (contractID, packageID, goodsID uint64) {
	created := f.execute(f.newStep("test", 0, "mint_item {account: ESCROW type: 2 quantity: 1}; mint_item {account: %d type: %d quantity: 1};"+
		"mint_item {account: %[1]d type: 3 quantity: 9 container_operation: 2}", account, packageType)).Action.CreatedItemIds
	return created[0], created[1], created[2]
}

func TestCourierDeliversOnlyTheUnchangedPackageOfItsContract(t *testing.T) {
	const boundPackageType = 5
	const rules = strictRules + " item_types {type: 5 transferable: false container: true}"
	const handOver = "move_item {account: PLAYER item_id: %[1]d to_account: RECIPIENT}"
	// In the operations, the arguments are the package, its goods, and the player's own bound stack and bound package.
	for name, test := range map[string]struct {
		acceptanceKind, between, deliveryKind, delivery string
		hasOtherContract, isAllowed                     bool
	}{
		"unchanged":               {isAllowed: true},
		"moved inside an account": {between: "move_item {account: PLAYER item_id: %[1]d container_id: %[4]d}", isAllowed: true},
		"taken as loot":           {acceptanceKind: "loot"},
		"given as a gift":         {deliveryKind: "gift"},
		"for another contract":    {hasOtherContract: true},
		"filled before":           {between: "move_item {account: PLAYER item_id: %[3]d container_id: %[1]d}"},
		"goods merged before":     {between: "merge_items {account: PLAYER item_id: %[2]d source_item_id: %[3]d}"},
		"package merged before":   {between: "merge_items {account: PLAYER item_id: %[1]d source_item_id: %[4]d}"},
		"filled in the delivery":  {delivery: "move_item {account: PLAYER item_id: %[3]d container_id: %[1]d};" + handOver},
		"with another item":       {delivery: handOver + "; move_item {account: PLAYER item_id: %[3]d to_account: RECIPIENT}"},
		"only its goods":          {delivery: "move_item {account: PLAYER item_id: %[2]d to_account: RECIPIENT}"},
		"inside another item":     {between: "move_item {account: PLAYER item_id: %[1]d container_id: %[4]d}", delivery: "move_item {account: PLAYER item_id: %[4]d to_account: RECIPIENT}"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newContractFixture(newTestCluster(t))
			contractID, packageID, goodsID := f.createPackage(f.escrow, boundPackageType)
			itemIDs := []any{packageID, goodsID, f.mintItem(f.player, boundType, 1), f.mintItem(f.player, boundPackageType, 1)}
			f.execute(f.newStep(cmp.Or(test.acceptanceKind, "courier_acceptance"), contractID, "move_item {account: ESCROW item_id: %d to_account: PLAYER}", packageID))
			f.execute(f.newPublication(1, rules))
			if test.between != "" {
				f.execute(f.newStep("test", 0, test.between, itemIDs...))
			}
			if f.restartShards(); test.hasOtherContract {
				contractID = f.mintItem(f.escrow, shipType, 1)
			}
			delivery := f.newStep(cmp.Or(test.deliveryKind, "courier_delivery"), contractID, cmp.Or(test.delivery, handOver), itemIDs...)
			if !test.isAllowed {
				f.requireResult(delivery, meridianv1.Code_CODE_NOT_TRANSFERABLE)
				return
			}
			f.execute(delivery)
			f.player, f.recipient = f.recipient, f.player
			f.requireResult(f.newStep("courier_delivery", contractID, handOver, packageID), meridianv1.Code_CODE_NOT_TRANSFERABLE)
		})
	}
}

func TestPackageFromALeasedAccountHasNoExemption(t *testing.T) {
	i := newTestInstance(t)
	f := &contractFixture{i.testCluster, i.other, i.player, i.newAccount(3, 0)}
	contractID, packageID, _ := f.createPackage(f.escrow, shipType)
	acceptance := f.newStep("courier_acceptance", contractID, "move_item {account: ESCROW item_id: %d to_account: PLAYER}", packageID)
	acceptance.GetAction().Actor = f.escrow
	f.execute(withLease(acceptance, i.session, 1))
	f.execute(f.newPublication(1, strictRules))
	f.requireResult(f.newStep("courier_delivery", contractID, "move_item {account: PLAYER item_id: %d to_account: RECIPIENT}", packageID),
		meridianv1.Code_CODE_NOT_TRANSFERABLE)
}
