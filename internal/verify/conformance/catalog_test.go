package conformance

import (
	"math"
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
)

const boundType, undefinedType = math.MaxUint32 - 1, math.MaxUint32

// testCatalog restricts only types that no other test uses.
var testCatalog = &meridianv1.Catalog{Version: 1, ItemTypes: []*meridianv1.ItemTypeRule{
	{Type: 1, LastType: boundType - 1, Container: true}, {Type: boundType, Transferable: new(false), MaxStack: 1},
}}

func (c *realCluster) publishTestCatalog(t *testing.T) {
	credentials, err := c.LoadCredentials("operator")
	requireNoError(t, err)
	operator, err := client.Dial(t.Context(), client.Options{Credentials: credentials})
	requireNoError(t, err)
	defer operator.Close()
	_, err = operator.Call(t.Context(), client.NewPublishCatalog(testCatalog, ""))
	requireNoError(t, err)
}

// testCatalogRules has an instance read testCatalog, and get the rejection of each rule.
func (c *realCluster) testCatalogRules(t *testing.T, tested sdk) {
	d := c.startInstance(t, tested, c.newAccount())
	lookup := &meridianv1.Request{Body: &meridianv1.Request_GetCatalog{GetCatalog: &meridianv1.GetCatalog{}}}
	if status := d.submitRequest(lookup).expectCommit().Catalog; !status.GetCatalog().EqualVT(testCatalog) {
		t.Fatalf("the status is {%v}, expected the catalog {%v}", status, testCatalog)
	}
	owner := d.checkOut(c.newAccount())
	itemID := d.submitRequest(client.NewLoot(owner, client.Stack{Type: boundType, Quantity: 1}).Request()).expectCommit().Action.CreatedItemIds[0]
	for code, transaction := range map[meridianv1.Code]*client.Transaction{
		meridianv1.Code_CODE_UNDEFINED_TYPE:       client.NewLoot(owner, client.Stack{Type: undefinedType, Quantity: 1}),
		meridianv1.Code_CODE_STACK_LIMIT_EXCEEDED: client.NewLoot(owner, client.Stack{Type: boundType, Quantity: 2}),
		meridianv1.Code_CODE_NOT_TRANSFERABLE:     client.NewTransaction(owner, "gift").MoveItem(owner.Account, itemID, client.Destination{Account: c.newAccount().Account}),
		meridianv1.Code_CODE_NOT_A_CONTAINER:      client.NewLoot(owner).MintItem(client.Stack{Type: 1, Quantity: 1}, client.Destination{Account: owner.Account, ContainerID: itemID}),
	} {
		d.submitRequest(transaction.Request()).expectResult(rejected, code)
	}
}
