package acceptance

import (
	"errors"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/client/contract"
)

const (
	contractType = 1<<32 - 2
	packageType  = 1<<32 - 3
)

// player is an account with the session that holds its lease.
type player struct {
	client.Party
	session *client.Session
}

func (s *scenario) createPlayer(balance int64) player {
	party, session := s.createAccount(balance), s.openSession()
	return player{s.checkOut(session, party), session}
}

func (s *scenario) createEscrow() contract.Escrow {
	party := s.createAccount(0)
	s.shareAccount(party)
	return contract.Escrow{Account: party.Account, ContractType: contractType}
}

func (s *scenario) mintGoods(owner player, quantity int64) *meridianv1.Item {
	return s.locateItem(s.commit(owner.session, client.NewLoot(owner.Party, client.Stack{Type: s.commodity, Quantity: quantity}).Request()).CreatedItemIds[0]).Item
}

func (s *scenario) getRequest(transaction *client.Transaction, err error) *meridianv1.Request {
	s.Helper()
	s.requireNoError(err)
	return transaction.Request()
}

func readContract[T contract.Terms](s *scenario, escrow contract.Escrow, contractID uint64) *contract.Contract[T] {
	open, err := contract.Read[T](s.Context(), s.instance, escrow, contractID)
	s.requireNoError(err)
	return open
}

func offerContract[T contract.Terms](s *scenario, issuer player, escrow contract.Escrow, offer *meridianv1.Request) *contract.Contract[T] {
	return readContract[T](s, escrow, s.commit(issuer.session, offer).CreatedItemIds[0])
}

func testItemExchange(s *scenario) {
	escrow, seller, buyer := s.createEscrow(), s.createPlayer(100), s.createPlayer(100)
	terms := contract.Exchange{Currency: currency, Price: 30, Reward: 5, Requested: []client.Stack{{Type: s.commodity, Quantity: 2}}}
	offerExchange := func(expireTime time.Time) *contract.Contract[contract.Exchange] {
		terms.ExpireTime = expireTime
		return offerContract[contract.Exchange](s, seller, escrow, s.getRequest(contract.NewExchangeOffer(seller.Party, escrow, terms, s.mintGoods(seller, 100))))
	}
	expired, payment := offerExchange(time.Now().Add(-time.Hour)), s.mintGoods(buyer, 10)
	s.expectCode(buyer.session, s.getRequest(contract.NewExchangeAcceptance(buyer.Party, expired, payment)), codePreconditionFailed)
	s.commit(buyer.session, s.getRequest(contract.NewExchangeCancellation(buyer.Party, expired)))
	s.expectHoldings(seller.Party, 100, 100)

	open := offerExchange(time.Now().Add(time.Hour))
	s.expectCode(buyer.session, s.getRequest(contract.NewExchangeCancellation(buyer.Party, open)), codePreconditionFailed)
	if _, err := contract.Read[contract.Job](s.Context(), s.instance, escrow, open.Item.Id); !errors.Is(err, contract.ErrNotFound) {
		s.Fatalf("reading an exchange as a job returned %v, expected ErrNotFound", err)
	}
	if _, err := contract.NewExchangeAcceptance(buyer.Party, open, &meridianv1.Item{Id: payment.Id, Type: packageType, Quantity: 2}); err == nil {
		s.Fatal("an acceptance with another item type was built, expected an error")
	}
	s.commit(buyer.session, s.getRequest(contract.NewExchangeAcceptance(buyer.Party, open, payment)))
	s.expectHoldings(seller.Party, 125, 102)
	s.expectHoldings(buyer.Party, 75, 108)

	// An issuer who accepts pays nobody.
	own := offerExchange(time.Time{})
	s.commit(seller.session, s.getRequest(contract.NewExchangeAcceptance(seller.Party, own, s.mintGoods(seller, 10))))
	s.expectHoldings(seller.Party, 125, 212)

	open, payment = offerExchange(time.Time{}), s.locateItem(payment.Id).Item
	s.expectCommittedCount(1,
		&attempt{sender: buyer.session, request: s.getRequest(contract.NewExchangeAcceptance(buyer.Party, open, payment))},
		&attempt{sender: seller.session, request: s.getRequest(contract.NewExchangeCancellation(seller.Party, open))})
	s.expectHoldings(client.Party{Account: escrow.Account}, 0, 0)
}

func (s *scenario) offerShipment(issuer player, escrow contract.Escrow, deadline time.Time) *contract.Contract[contract.Courier] {
	terms := contract.Courier{Currency: currency, Reward: 10, Collateral: 60, Deadline: deadline, PackageType: packageType}
	offer := s.getRequest(contract.NewCourierOffer(issuer.Party, escrow, terms, s.mintGoods(issuer, 20), s.mintGoods(issuer, 30)))
	return offerContract[contract.Courier](s, issuer, escrow, offer)
}

func (s *scenario) acceptShipment(courier player, open *contract.Contract[contract.Courier]) *contract.Contract[contract.Courier] {
	s.commit(courier.session, s.getRequest(contract.NewCourierAcceptance(courier.Party, open, 0)))
	return readContract[contract.Courier](s, open.Escrow, open.Item.Id)
}

func (s *scenario) newDelivery(courier player, accepted *contract.Contract[contract.Courier]) *meridianv1.Request {
	return s.getRequest(contract.NewCourierDelivery(courier.Party, accepted, s.locateItem(accepted.Terms.Shipment.PackageID).Item))
}

func testCourierDelivers(s *scenario) {
	escrow, issuer, courier := s.createEscrow(), s.createPlayer(100), s.createPlayer(200)
	expired := s.offerShipment(issuer, escrow, time.Now().Add(-time.Hour))
	s.expectCode(courier.session, s.getRequest(contract.NewCourierAcceptance(courier.Party, expired, 0)), codePreconditionFailed)
	s.commit(s.service, contract.NewCourierCancellation(client.Party{Account: escrow.Account}, expired).Request())
	s.expectHoldings(issuer.Party, 100, 50)

	open := s.offerShipment(issuer, escrow, time.Now().Add(time.Hour))
	accepted := s.acceptShipment(courier, open)
	s.expectCode(issuer.session, contract.NewCourierCancellation(issuer.Party, open).Request(), codePreconditionFailed)
	s.expectCode(issuer.session, contract.NewCourierCancellation(issuer.Party, accepted).Request(), codePreconditionFailed)
	cargoHold := client.Destination{Account: courier.Account, ContainerID: s.mintGoods(courier, 1).Id}
	s.commit(courier.session, newMove(courier.Party, accepted.Terms.Shipment.PackageID, cargoHold))
	s.commit(courier.session, s.newDelivery(courier, accepted))
	s.expectHoldings(issuer.Party, 90, 101)
	s.expectHoldings(courier.Party, 210, 1)
	s.expectHoldings(client.Party{Account: escrow.Account}, 0, 0)
}

func testCourierSteals(s *scenario) {
	escrow, issuer, courier, accomplice := s.createEscrow(), s.createPlayer(100), s.createPlayer(100), s.createAccount(0)
	accepted := s.acceptShipment(courier, s.offerShipment(issuer, escrow, time.Now().Add(time.Hour)))
	shipment := accepted.Terms.Shipment
	s.commit(courier.session, newMove(courier.Party, shipment.SealID+1, getTopLevel(courier.Party)))
	s.expectCode(courier.session, s.newDelivery(courier, accepted), codePreconditionFailed)
	// Another account resets the package's contents version.
	s.commit(courier.session, newMove(courier.Party, shipment.PackageID, getTopLevel(accomplice)))
	s.commit(s.service, newMove(accomplice, shipment.PackageID, getTopLevel(courier.Party)))
	s.expectCode(courier.session, s.newDelivery(courier, accepted), codePreconditionFailed)
	s.commit(courier.session, contract.NewCourierCancellation(courier.Party, accepted).Request())
	s.expectHoldings(issuer.Party, 160, 0)
	s.expectHoldings(courier.Party, 40, 51)
}

func testIndustryJob(s *scenario) {
	escrow, owner := s.createEscrow(), s.createPlayer(100)
	craft := client.Craft{
		Inputs:  []client.Ingredient{{ItemID: s.mintGoods(owner, 100).Id, Quantity: 40}},
		Outputs: []client.Stack{{Type: s.commodity, Quantity: 1000}}, Currency: currency, Fee: 7,
	}
	startJob := func(duration time.Duration) *contract.Contract[contract.Job] {
		return offerContract[contract.Job](s, owner, escrow, s.getRequest(contract.NewJobStart(owner.Party, escrow, craft, time.Now().Add(duration), s.mintGoods(owner, 1))))
	}
	running, finished := startJob(time.Hour), startJob(-time.Hour)
	s.expectCode(owner.session, contract.NewJobDelivery(owner.Party, running).Request(), codePreconditionFailed)
	// Only the stored terms count.
	running.Terms.FinishTime, finished.Terms.Outputs[0].Quantity = finished.Terms.FinishTime, 5000
	s.expectCode(owner.session, contract.NewJobDelivery(owner.Party, running).Request(), codePreconditionFailed)
	withoutTerms := *running
	withoutTerms.Item = running.Item.CloneVT()
	withoutTerms.Item.Attributes, withoutTerms.Contents = nil, nil
	s.expectCode(owner.session, contract.NewJobDelivery(owner.Party, &withoutTerms).Request(), meridianv1.Code_CODE_INVALID_ARGUMENT)
	s.expectCommittedCount(1,
		&attempt{sender: owner.session, request: contract.NewJobDelivery(owner.Party, finished).Request()},
		&attempt{sender: s.service, request: contract.NewJobDelivery(client.Party{Account: escrow.Account}, finished).Request()})
	s.commit(owner.session, contract.NewJobCancellation(owner.Epoch, running).Request())
	s.expectHoldings(owner.Party, 86, 1022)
}

func testExchangeTakesNoCargo(s *scenario) {
	escrow, issuer, acceptor := s.createEscrow(), s.createPlayer(0), s.createPlayer(0)
	terms := contract.Exchange{Requested: []client.Stack{{Type: s.commodity, Quantity: 1}}}
	open := offerContract[contract.Exchange](s, issuer, escrow, s.getRequest(contract.NewExchangeOffer(issuer.Party, escrow, terms)))
	crate, cargo := s.mintGoods(acceptor, 1), s.mintGoods(acceptor, 100)
	accept := func(containerID uint64, expected meridianv1.Code) {
		s.commit(acceptor.session, newMove(acceptor.Party, cargo.Id, client.Destination{Account: acceptor.Account, ContainerID: containerID}))
		s.expectCode(acceptor.session, s.getRequest(contract.NewExchangeAcceptance(acceptor.Party, open, s.locateItem(crate.Id).Item)), expected)
	}
	accept(crate.Id, meridianv1.Code_CODE_CONTAINER_NOT_EMPTY)
	accept(0, codeOK)
	s.expectHoldings(issuer.Party, 0, 1)
	s.expectHoldings(acceptor.Party, 0, 100)
}

func testCourierCarriesDeepGoods(s *scenario) {
	const depth = 7
	escrow, issuer, courier := s.createEscrow(), s.createPlayer(0), s.createPlayer(0)
	loot := client.NewLoot(issuer.Party)
	for range depth {
		loot.MintItem(client.Stack{Type: s.commodity, Quantity: 1}, client.Destination{Account: issuer.Account, ContainerOperation: loot.OperationCount()})
	}
	goods := s.locateItem(s.commit(issuer.session, loot.Request()).CreatedItemIds[0]).Item
	terms := contract.Courier{Deadline: time.Now().Add(time.Hour), PackageType: packageType}
	open := offerContract[contract.Courier](s, issuer, escrow, s.getRequest(contract.NewCourierOffer(issuer.Party, escrow, terms, goods)))
	s.commit(courier.session, s.newDelivery(courier, s.acceptShipment(courier, open)))
	s.expectHoldings(issuer.Party, 0, depth+1) // With the package.
}
