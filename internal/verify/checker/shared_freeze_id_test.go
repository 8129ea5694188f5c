package checker_test

import (
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
)

func TestSessionsActionWithTheRequestIDOfAFreezeDoesNotConfirmIt(t *testing.T) {
	cluster := startRecordedCluster(t, localcluster.Options{})
	r := &scenarioRun{t: t, ledger: cluster.dial(t, "operator", client.Options{Recorder: cluster.recorder})}
	owner, requestID := client.Party{Account: buyer}, client.NewRequestID()
	r.commit("mint", client.NewTransaction(owner, "test").MintMoney(buyer, 1, 100).Request())
	r.commit("bid", client.NewPlaceOrder(owner, &meridianv1.PlaceOrder{Commodity: ore, Side: meridianv1.Side_SIDE_BUY, Price: 1, Quantity: 1}))
	r.commit("checkout", setRequestID(requestID, setSession(r.openSession("open"), client.NewCheckout(buyer, &meridianv1.Checkout{}))))
	r.send("read the open bid", meridianv1.Code_CODE_OK, client.NewRead(&meridianv1.BookQuery{Commodity: ore, Depth: 1}))
	r.commit("freeze", setRequestID(requestID, newFreeze(buyer, true)))
	cluster.verify(t)
}
