package conformance

import (
	"context"
	"errors"
	"slices"
	"time"

	meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"
	"github.com/dovetailforge/meridian/client"
	"github.com/dovetailforge/meridian/client/contract"
)

// The Go driver's calls of the contract builders. Every other driver passes the same arguments.

const contractType = 902

var contractIssuer, contractTaker = client.Party{Account: 7, Epoch: 3}, client.Party{Account: 8, Epoch: 4}

// builtSteps has the encoded request of each builder that returned no error.
type builtSteps map[string][]byte

func (b builtSteps) add(name string) func(*client.Transaction, error) {
	return func(transaction *client.Transaction, err error) {
		if err == nil {
			b[name] = encodeProto(transaction.Request())
		}
	}
}

func buildContractOffers() builtSteps {
	built, escrow, deadline := builtSteps{}, contract.Escrow{Account: 9, ContractType: contractType}, time.Unix(1_900_000_000, 120_000_500).UTC()
	goods, stacks := []*meridianv1.Item{newItem(1, 2, 3, 4), newItem(5, 6, 7, 8)}, []client.Stack{{Type: 10, Quantity: 11}, makeStack(12, 13, "a???>")}
	manyGoods := slices.Repeat(goods[:1], meridianv1.MaxOperationCount)
	built.add("exchange")(contract.NewExchangeOffer(contractIssuer, escrow, contract.Exchange{Currency: 1, Price: 2, Reward: 3, Requested: stacks, ExpireTime: deadline}, goods...))
	built.add("gift")(contract.NewExchangeOffer(contractIssuer, escrow, contract.Exchange{}, goods...))
	built.add("purchase")(contract.NewExchangeOffer(contractIssuer, escrow, contract.Exchange{Currency: 1, Reward: 3, Requested: stacks}))
	built.add("price_without_currency")(contract.NewExchangeOffer(contractIssuer, escrow, contract.Exchange{Price: 2}, goods...))
	built.add("empty_stack")(contract.NewExchangeOffer(contractIssuer, escrow, contract.Exchange{Requested: []client.Stack{{Type: 1}}}))
	built.add("courier_without_deadline")(contract.NewCourierOffer(contractIssuer, escrow, contract.Courier{PackageType: 4}, goods...))
	built.add("courier_with_default_deadline")(contract.NewCourierOffer(contractIssuer, escrow, contract.Courier{Deadline: time.Time{}.In(time.FixedZone("", 3600)), PackageType: 4}, goods...))
	courier := contract.Courier{Currency: 1, Reward: 2, Collateral: 3, Deadline: deadline.Truncate(time.Minute), PackageType: 4}
	built.add("courier")(contract.NewCourierOffer(contractIssuer, escrow, courier, goods...))
	built.add("courier_without_goods")(contract.NewCourierOffer(contractIssuer, escrow, courier))
	courier.Recipient = largeID
	craft := client.Craft{Inputs: []client.Ingredient{{ItemID: 1, Quantity: 2}}, Outputs: stacks, Currency: 5, Fee: 6}
	built.add("job")(contract.NewJobStart(contractIssuer, escrow, craft, deadline, goods...))
	built.add("empty_job")(contract.NewJobStart(contractIssuer, escrow, client.Craft{}, time.Time{}))
	// Of each pair, only the first is within the limit of its later step.
	for excess, name := range []string{"largest", "oversized"} {
		built.add(name + "_exchange")(contract.NewExchangeOffer(contractIssuer, escrow, contract.Exchange{Currency: 1, Price: 2}, manyGoods[:998+excess]...))
		built.add(name + "_courier")(contract.NewCourierOffer(contractIssuer, escrow, courier, manyGoods[:996+excess]...))
		built.add(name + "_job")(contract.NewJobStart(contractIssuer, escrow, craft, deadline, manyGoods[:997+excess]...))
	}
	return built
}

// buildContractSteps reads a contract, and builds each of its later steps.
func buildContractSteps(ctx context.Context, ledger *client.Client, escrowAccount, contractID uint64) (builtSteps, error) {
	built, escrow := builtSteps{}, contract.Escrow{Account: escrowAccount, ContractType: contractType}
	exchange, exchangeError := contract.Read[contract.Exchange](ctx, ledger, escrow, contractID)
	if exchange != nil {
		built.addExchangeSteps(exchange)
	}
	courier, courierError := contract.Read[contract.Courier](ctx, ledger, escrow, contractID)
	if courier != nil {
		carried := newItem(1, 3, 1, 5)
		if shipment := courier.Terms.Shipment; shipment != nil {
			carried.Id = shipment.PackageID
		}
		built.add("acceptance")(contract.NewCourierAcceptance(contractTaker, courier, 6))
		built.add("delivery")(contract.NewCourierDelivery(contractTaker, courier, carried))
		built.add("delivery_by_issuer")(contract.NewCourierDelivery(contractIssuer, courier, carried))
		built.add("cancellation")(contract.NewCourierCancellation(contractIssuer, courier), nil)
		built.add("cancellation_by_taker")(contract.NewCourierCancellation(contractTaker, courier), nil)
	}
	job, jobError := contract.Read[contract.Job](ctx, ledger, escrow, contractID)
	if job != nil {
		built.add("delivery")(contract.NewJobDelivery(contractTaker, job), nil)
		built.add("cancellation")(contract.NewJobCancellation(5, job), nil)
	}
	return built, errors.Join(slices.DeleteFunc([]error{exchangeError, courierError, jobError}, func(err error) bool { return errors.Is(err, contract.ErrNotFound) })...)
}

func (b builtSteps) addExchangeSteps(open *contract.Contract[contract.Exchange]) {
	// The first stack has exactly the requested quantity.
	makeStacks := func(idStep uint64, surplus int64) (stacks []*meridianv1.Item) {
		for index, requested := range open.Terms.Requested {
			stack := newItem(100+idStep*uint64(index), 2, requested.Quantity+int64(index)+surplus, 3)
			stack.Type, stack.Attributes = requested.Type, requested.Attributes
			stacks = append(stacks, stack)
		}
		return stacks
	}
	b.add("acceptance")(contract.NewExchangeAcceptance(contractTaker, open, makeStacks(1, 0)...))
	b.add("acceptance_with_repeat")(contract.NewExchangeAcceptance(contractTaker, open, makeStacks(0, 0)...))
	b.add("acceptance_with_too_few_units")(contract.NewExchangeAcceptance(contractTaker, open, makeStacks(1, -1)...))
	b.add("acceptance_without_stacks")(contract.NewExchangeAcceptance(contractTaker, open))
	b.add("cancellation")(contract.NewExchangeCancellation(contractIssuer, open))
	b.add("cancellation_by_taker")(contract.NewExchangeCancellation(contractTaker, open))
}
