package acceptance

import (
	"os/exec"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/client/contract"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
)

// startCatalogScenario has a cluster of its own, since a catalog applies to all accounts.
func startCatalogScenario(t *testing.T) *scenario {
	return newScenario(t, clustertest.Start(t, localcluster.Options{ShardCount: shardCount}), true)
}

// publishRules publishes a catalog with rules and the types of contracts.
func (s *scenario) publishRules(version uint64, rules ...*meridianv1.ItemTypeRule) {
	rules = append(rules, &meridianv1.ItemTypeRule{Type: packageType, LastType: contractType, Container: true})
	s.expectCode(s.dialLedger("operator", client.Options{}), client.NewPublishCatalog(&meridianv1.Catalog{Version: version, ItemTypes: rules}, ""), codeOK)
}

// startFinishedJob returns a function that reads the job again, and builds its delivery of quantity units.
func (s *scenario) startFinishedJob(owner player, quantity int64) (newDelivery func() *meridianv1.Request) {
	escrow, craft := s.createEscrow(), client.Craft{Outputs: []client.Stack{{Type: s.commodity, Quantity: quantity}}}
	jobID := s.commit(owner.session, s.getRequest(contract.NewJobStart(owner.Party, escrow, craft, time.Now().Add(-time.Hour)))).CreatedItemIds[0]
	return func() *meridianv1.Request {
		return contract.NewJobDelivery(owner.Party, readContract[contract.Job](s, escrow, jobID)).Request()
	}
}

func TestStricterCatalogStrandsNoContract(t *testing.T) {
	s := startCatalogScenario(t)
	issuer, courier, owner := s.createPlayer(100), s.createPlayer(100), s.createPlayer(0)
	escrow, deadline := s.createEscrow(), time.Now().Add(time.Hour)
	accepted, open := s.acceptShipment(courier, s.offerShipment(issuer, escrow, deadline)), s.offerShipment(issuer, escrow, deadline)
	newUnlistedDelivery, newOversizedDelivery := s.startFinishedJob(owner, 50), s.startFinishedJob(owner, 50)
	s.publishRules(1)
	s.commit(owner.session, newUnlistedDelivery())
	s.publishRules(2, &meridianv1.ItemTypeRule{Type: s.commodity, MaxStack: 20, Transferable: new(false)})
	s.commit(owner.session, newOversizedDelivery())
	s.expectHoldings(owner.Party, 0, 100)
	s.commit(courier.session, s.newDelivery(courier, accepted))
	s.commit(courier.session, s.newDelivery(courier, s.acceptShipment(courier, open)))
	s.expectHoldings(courier.Party, 120, 0)

	// The catalog applies to what follows, and to a new job before it burns its inputs.
	s.expectCode(issuer.session, newMove(issuer.Party, accepted.Terms.Shipment.PackageID, getTopLevel(courier.Party)), meridianv1.Code_CODE_NOT_TRANSFERABLE)
	craft := client.Craft{Outputs: []client.Stack{{Type: s.commodity, Quantity: 21}}}
	s.expectCode(owner.session, s.getRequest(contract.NewJobStart(owner.Party, escrow, craft, deadline)), meridianv1.Code_CODE_STACK_LIMIT_EXCEEDED)
}

func TestRestoreKeepsTheExemptionsOfContracts(t *testing.T) {
	s := startCatalogScenario(t)
	issuer, courier, owner := s.createPlayer(100), s.createPlayer(100), s.createPlayer(0)
	accepted := s.acceptShipment(courier, s.offerShipment(issuer, s.createEscrow(), time.Now().Add(time.Hour)))
	deliveries := []*meridianv1.Request{s.newDelivery(courier, accepted), s.startFinishedJob(owner, 50)()}
	s.publishRules(1, &meridianv1.ItemTypeRule{Type: s.commodity, MaxStack: 20, Transferable: new(false)})
	location := t.TempDir()
	if output, err := exec.CommandContext(t.Context(), clustertest.GetBinary(t), "backup", location, "--cluster-dir", s.cluster.Directory()).CombinedOutput(); err != nil {
		t.Fatalf("backup: %v: %s", err, output)
	}
	s.requireNoError(s.cluster.Stop())

	restored := newScenario(t, clustertest.Start(t, localcluster.Options{RestoreArguments: []string{location, "--old-cluster-dead"}}), true)
	for _, delivery := range deliveries {
		delivery.GetAction().Leases = nil // A restore ends all sessions, so a service sends it.
		restored.commit(restored.service, delivery)
	}
	restored.expectCode(restored.service, newMove(client.Party{Account: issuer.Account}, accepted.Terms.Shipment.PackageID, getTopLevel(courier.Party)), meridianv1.Code_CODE_NOT_TRANSFERABLE)
}
