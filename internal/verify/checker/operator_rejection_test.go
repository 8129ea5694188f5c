package checker_test

import (
	"testing"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/verify/checker"
)

func TestBoundCurrencyIsNoReasonToRejectAnOperator(t *testing.T) {
	cluster := startRecordedCluster(t, localcluster.Options{})
	r := &scenarioRun{t: t, ledger: cluster.dial(t, "operator", client.Options{Recorder: cluster.recorder})}
	r.commit("mint", newMoneyMint(seller, 5))
	r.commit("catalog", client.NewPublishCatalog(&meridianv1.Catalog{Version: 1, Currencies: []*meridianv1.CurrencyRule{{Currency: 1, Transferable: new(false)}}}, "test"))
	r.ledger = cluster.dial(t, "service", client.Options{Recorder: cluster.recorder})
	r.send("payment", meridianv1.Code_CODE_NOT_TRANSFERABLE, newPayment(seller, buyer, 1))
	cluster.verify(t)
	events := cluster.readEvents(t)
	for _, event := range events {
		if event.Role == meridianv1.Role_ROLE_SERVICE {
			event.Role = meridianv1.Role_ROLE_OPERATOR
		}
	}
	report, err := checker.VerifyEvents(events, readHistory(t, r.ledger), checker.Options{CompleteRecords: true, NeverUpgraded: true})
	if requireNoError(t, err); report.ViolationCount != 1 {
		t.Errorf("violations %v, expected one for the operator's rejection", report.Violations)
	}
}
