#include "meridian/contract.h"

#include "call.h"
#include "contract_terms.h"
#include "meridian/queries.h"

namespace meridian::contract {
namespace {

using std::to_string;

// Makes transaction mint a contract and move the issuer's goods into it. Returns the inside of the contract.
template <typename Terms>
Destination add_contract(Transaction& transaction, Escrow escrow, const Terms& terms, std::uint64_t issuer,
                         const std::vector<v1::Item>& goods) {
  transaction.mint_item({escrow.contract_type, 1, encode_terms(terms)}, {escrow.account});
  const Destination inside{escrow.account, transaction.refer_to_created_item()};
  for (const v1::Item& item : goods) transaction.require_item_and_contents(issuer, item).move_item(issuer, item.id(), inside);
  return inside;
}

// Starts a transaction that requires the contract unchanged.
template <typename Terms>
Transaction begin_step(const Contract<Terms>& open, Party actor, const std::string& step) {
  Transaction transaction(actor, get_kind(open.terms) + "_" + step);
  transaction.draw_on(open.escrow.account).require_item_and_contents(open.escrow.account, open.item);
  return transaction;
}

// Makes transaction give the contents to recipient and burn the contract.
template <typename Terms>
Transaction end_contract(const Contract<Terms>& open, Transaction transaction, std::uint64_t recipient) {
  for (const v1::Item& item : open.contents) transaction.move_item(open.escrow.account, item.id(), {recipient});
  transaction.burn_stack(open.escrow.account, open.item.id());
  return transaction;
}

// Adds a payment for each of amounts that is not 0. The ledger adds them up without overflow.
void add_payments(Transaction& transaction, std::uint64_t payer, std::uint64_t payee, std::uint32_t currency,
                  std::initializer_list<std::int64_t> amounts) {
  for (const std::int64_t amount : amounts) {
    if (amount != 0) transaction.pay(payer, payee, currency, amount);
  }
}

// These reject, when a contract is offered, values that only a later step would use.
void require_non_negative(const std::string& name, std::int64_t amount, std::uint32_t currency) {
  if (amount == 0 || (amount > 0 && currency != 0)) return;
  throw std::invalid_argument(name + " is " + to_string(amount) + " in currency " + to_string(currency) +
                              ", expected 0, or a positive amount and a currency");
}

std::string format_units(std::int64_t quantity, std::uint32_t type) {
  return to_string(quantity) + " units of type " + to_string(type);
}

void require_stacks(const std::string& name, const std::vector<Stack>& stacks) {
  for (const Stack& stack : stacks) {
    if (stack.type == 0 || stack.quantity <= 0)
      throw std::invalid_argument(name + " has " + format_units(stack.quantity, stack.type) + ", expected positive values");
  }
}

// Removes the package from the contents of a contract that has not been accepted, and returns its ID. Otherwise returns 0.
std::uint64_t remove_package(Contract<Courier>& open) {
  // The goods have changed accounts, so only the package has version 1.
  const auto found = std::ranges::find_if(
      open.contents, [&](const v1::Item& item) { return item.version() == 1 && item.type() == open.terms.package_type; });
  if (found == open.contents.end()) return 0;
  const std::uint64_t package_id = found->id();
  open.contents.erase(found);
  return package_id;
}

v1::Item make_item(std::uint64_t id, std::uint64_t version, std::uint64_t contents_version) {
  v1::Item item;
  item.set_id(id);
  item.set_version(version);
  item.set_contents_version(contents_version);
  return item;
}

// If the contents change after the contract was read, the next step is rejected.
template <typename Terms>
void read_contents(Client& client, Contract<Terms> open, const ReadHandler<Terms>& handler) {
  const std::uint64_t account = open.escrow.account, contract_id = open.item.id();
  const SubmitStatus status =
      list_items(client, account, {contract_id}, [open = std::move(open), handler](const Result& page, bool is_last) mutable {
        if (!page.is_committed()) return handler(page, std::nullopt);
        const auto& items = page.response->read().accounts(0).items();
        open.contents.insert(open.contents.end(), items.begin(), items.end());
        if (is_last) handler(page, std::move(open));
      });
  if (status != SubmitStatus::kAccepted) handler(internal::make_refusal(status, {}), std::nullopt);
}

}  // namespace

template <typename Terms>
SubmitStatus read_contract(Client& client, Escrow escrow, std::uint64_t contract_id, ReadHandler<Terms> handler) {
  if (!handler) return SubmitStatus::kIncomplete;
  v1::AccountQuery query;
  query.set_account(escrow.account);
  query.add_item_ids(contract_id);
  return client.submit(make_read(std::move(query)), [&client, escrow, handler = std::move(handler)](const Result& result) {
    if (!result.is_committed() || result.response->read().accounts(0).items().empty()) return handler(result, std::nullopt);
    const v1::Item& item = result.response->read().accounts(0).items(0);
    std::optional<Terms> terms = item.type() == escrow.contract_type ? decode_terms<Terms>(item.attributes()) : std::nullopt;
    if (!terms) return handler(result, std::nullopt);
    read_contents<Terms>(client, {.escrow = escrow, .item = item, .terms = std::move(*terms)}, handler);
  });
}

template SubmitStatus read_contract(Client&, Escrow, std::uint64_t, ReadHandler<Exchange>);
template SubmitStatus read_contract(Client&, Escrow, std::uint64_t, ReadHandler<Courier>);
template SubmitStatus read_contract(Client&, Escrow, std::uint64_t, ReadHandler<Job>);

Transaction make_exchange_offer(Party issuer, Escrow escrow, Exchange terms, const std::vector<v1::Item>& goods) {
  require_non_negative("price", terms.price, terms.currency);
  require_stacks("requested", terms.requested);
  terms.issuer = issuer.account;
  Transaction offer(issuer, "exchange_offer");
  add_contract(offer, escrow, terms, issuer.account, goods);
  add_payments(offer, issuer.account, escrow.account, terms.currency, {terms.reward});
  return offer;
}

Transaction make_exchange_acceptance(Party acceptor, const Contract<Exchange>& open, const std::vector<v1::Item>& stacks) {
  const Exchange& terms = open.terms;
  const std::string expectation = ", but contract " + to_string(open.item.id()) + " requests ";
  if (stacks.size() != terms.requested.size()) {
    throw std::invalid_argument("stacks has " + to_string(stacks.size()) + " elements" + expectation +
                                to_string(terms.requested.size()));
  }
  Transaction acceptance = begin_step(open, acceptor, "acceptance");
  acceptance.require_time({}, terms.expire_time);
  for (std::size_t index = 0; index < stacks.size(); index++) {
    const v1::Item& stack = stacks[index];
    const Stack& requested = terms.requested[index];
    if (stack.type() != requested.type || stack.quantity() < requested.quantity || stack.attributes() != requested.attributes) {
      throw std::invalid_argument("stacks[" + to_string(index) + "] has " + format_units(stack.quantity(), stack.type()) +
                                  expectation + format_units(requested.quantity, requested.type) +
                                  (stack.attributes() == requested.attributes ? "" : " with other attributes"));
    }
    acceptance.require_item_and_contents(acceptor.account, stack);
    if (stack.quantity() == requested.quantity) {
      acceptance.move_item(acceptor.account, stack.id(), {terms.issuer});
    } else {
      acceptance.split_item(acceptor.account, stack.id(), requested.quantity, {terms.issuer});
    }
  }
  add_payments(acceptance, acceptor.account, terms.issuer, terms.currency, {terms.price});
  add_payments(acceptance, open.escrow.account, acceptor.account, terms.currency, {terms.reward});
  return end_contract(open, std::move(acceptance), acceptor.account);
}

Transaction make_exchange_cancellation(Party actor, const Contract<Exchange>& open) {
  const Exchange& terms = open.terms;
  Transaction cancellation = begin_step(open, actor, "cancellation");
  if (actor.account != terms.issuer) {
    if (!terms.expire_time) {
      throw std::invalid_argument("actor is " + to_string(actor.account) + ", but contract " + to_string(open.item.id()) +
                                  " never expires and has issuer " + to_string(terms.issuer));
    }
    cancellation.require_time(terms.expire_time, {});
  }
  add_payments(cancellation, open.escrow.account, terms.issuer, terms.currency, {terms.reward});
  return end_contract(open, std::move(cancellation), terms.issuer);
}

Transaction make_courier_offer(Party issuer, Escrow escrow, Courier terms, const std::vector<v1::Item>& goods) {
  if (goods.empty() || !terms.deadline)
    throw std::invalid_argument("goods or deadline is empty, expected at least one item and a time");
  require_non_negative("collateral", terms.collateral, terms.currency);
  terms.issuer = issuer.account;
  if (terms.recipient == 0) terms.recipient = issuer.account;
  terms.shipment.reset();
  Transaction offer(issuer, "courier_offer");
  const Destination inside = add_contract(offer, escrow, terms, issuer.account, goods);
  offer.mint_item({terms.package_type, 1}, inside);
  add_payments(offer, issuer.account, escrow.account, terms.currency, {terms.reward});
  return offer;
}

Transaction make_courier_acceptance(Party courier, const Contract<Courier>& open, std::uint64_t container_id) {
  const std::uint64_t escrow = open.escrow.account;
  Contract<Courier> accepted = open;
  const std::uint64_t package_id = remove_package(accepted);
  if (package_id == 0 || accepted.contents.empty())
    throw std::invalid_argument("contract " + to_string(open.item.id()) + " has been accepted or has ended");
  const v1::Item& seal = accepted.contents.front();
  accepted.terms.shipment = {courier.account, package_id, seal.id(), seal.version() + 1};
  Transaction acceptance = begin_step(open, courier, "acceptance");
  acceptance.require_time({}, open.terms.deadline).set_attributes(escrow, open.item.id(), encode_terms(accepted.terms));
  for (const v1::Item& item : accepted.contents) acceptance.move_item(escrow, item.id(), {escrow, package_id});
  acceptance.move_item(escrow, package_id, {courier.account, container_id});
  add_payments(acceptance, courier.account, escrow, open.terms.currency, {open.terms.collateral});
  return acceptance;
}

Transaction make_courier_delivery(Party courier, const Contract<Courier>& open, const v1::Item& carried) {
  const Courier& terms = open.terms;
  const Shipment shipment = terms.shipment.value_or(Shipment());
  if (!terms.shipment || shipment.courier != courier.account || shipment.package_id != carried.id() || carried.version() == 0) {
    throw std::invalid_argument("account " + to_string(courier.account) + " delivers item " + to_string(carried.id()) +
                                " at version " + to_string(carried.version()) + ", but contract " + to_string(open.item.id()) +
                                " has courier " + to_string(shipment.courier) + " and package " + to_string(shipment.package_id));
  }
  Transaction delivery = begin_step(open, courier, "delivery");
  delivery.require_time({}, terms.deadline)
      .require_item_and_contents(courier.account, make_item(carried.id(), carried.version(), 1))
      .require_item(courier.account, make_item(shipment.seal_id, shipment.seal_version, 0))
      .move_item(courier.account, carried.id(), {terms.recipient});
  add_payments(delivery, open.escrow.account, courier.account, terms.currency, {terms.reward, terms.collateral});
  return end_contract(open, std::move(delivery), terms.issuer);
}

Transaction make_courier_cancellation(Party actor, const Contract<Courier>& open) {
  const Courier& terms = open.terms;
  Transaction cancellation = begin_step(open, actor, "cancellation");
  if (actor.account != (terms.shipment ? terms.shipment->courier : terms.issuer)) cancellation.require_time(terms.deadline, {});
  Contract<Courier> remainder = open;
  if (const std::uint64_t package_id = remove_package(remainder)) cancellation.burn_stack(open.escrow.account, package_id);
  add_payments(cancellation, open.escrow.account, terms.issuer, terms.currency,
               {terms.reward, terms.shipment ? terms.collateral : 0});
  return end_contract(remainder, std::move(cancellation), terms.issuer);
}

Transaction make_job_start(Party owner, Escrow escrow, const Craft& craft, TimeBound finish_time,
                           const std::vector<v1::Item>& tools) {
  require_stacks("outputs", craft.outputs);
  Transaction start(owner, "job_start");
  for (const Ingredient& input : craft.inputs) start.burn_item(owner.account, input.item_id, input.quantity);
  if (craft.fee != 0) start.burn_money(owner.account, craft.currency, craft.fee);
  add_contract(start, escrow, Job{owner.account, craft.outputs, finish_time}, owner.account, tools);
  return start;
}

Transaction make_job_delivery(Party actor, const Contract<Job>& open) {
  Transaction delivery = begin_step(open, actor, "delivery");
  delivery.require_time(open.terms.finish_time, {});
  for (const Stack& output : open.terms.outputs) delivery.mint_item(output, {open.terms.owner});
  return end_contract(open, std::move(delivery), open.terms.owner);
}

Transaction make_job_cancellation(std::uint64_t owner_epoch, const Contract<Job>& open) {
  return end_contract(open, begin_step(open, {open.terms.owner, owner_epoch}, "cancellation"), open.terms.owner);
}

}  // namespace meridian::contract
