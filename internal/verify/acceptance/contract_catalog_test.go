package acceptance

import (
	"errors"
	"testing"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/client/contract"
	"github.com/dovetailforge/meridian/internal/admin/localcluster"
	"github.com/dovetailforge/meridian/internal/admin/localcluster/clustertest"
	"github.com/dovetailforge/meridian/internal/verify/knownissue"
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

func TestKnownIssueCatalogBlocksTheDeliveryOfAContract(t *testing.T) {
	s := startCatalogScenario(t)
	// expectBlocked passes while the delivery gets code.
	expectBlocked := func(sender player, delivery *meridianv1.Request, code meridianv1.Code, subject string) {
		var violation error
		if s.expectCode(sender.session, delivery, code, codeOK).GetError() != nil {
			violation = errors.New("a catalog prevents the delivery of " + subject)
		}
		knownissue.ExpectFailure(t, violation)
	}
	issuer, courier, owner := s.createPlayer(100), s.createPlayer(100), s.createPlayer(0)
	accepted := s.acceptShipment(courier, s.offerShipment(issuer, s.createEscrow(), time.Now().Add(time.Hour)))
	newJobDelivery := s.startFinishedJob(owner, 50)
	s.publishRules(1)
	expectBlocked(owner, newJobDelivery(), meridianv1.Code_CODE_UNDEFINED_TYPE, "a job whose output is no longer listed")
	s.publishRules(2, &meridianv1.ItemTypeRule{Type: s.commodity, MaxStack: 20, Transferable: new(false)})
	expectBlocked(owner, newJobDelivery(), meridianv1.Code_CODE_STACK_LIMIT_EXCEEDED, "a job whose output exceeds max_stack")
	expectBlocked(courier, s.newDelivery(courier, accepted), meridianv1.Code_CODE_NOT_TRANSFERABLE, "a package whose goods have become bound")

	// These are the documented remedies.
	delivery := s.newDelivery(player{Party: client.Party{Account: courier.Account}}, accepted)
	s.commit(courier.session, client.NewRelease(courier.Party))
	s.commit(s.dialLedger("operator", client.Options{}), delivery)
	s.expectHoldings(courier.Party, 110, 0)
	s.publishRules(3, &meridianv1.ItemTypeRule{Type: s.commodity})
	s.commit(owner.session, newJobDelivery())
	s.expectHoldings(owner.Party, 0, 50)
}
