// client/contract has the reasons for the order and the number of these operations.
#include "meridian/contracts.h"

#include <algorithm>

#include "call.h"
#include "contract_terms.h"
#include "meridian/queries.h"

namespace meridian {
namespace {

constexpr std::size_t kMaxOperationCount = 1000;
// A key that no game is expected to claim in an escrow. It spells "contract" in ASCII.
constexpr std::uint64_t kReservedClaimKey = 0x636f6e7472616374;

// Returns transaction, or the first of errors that is not empty.
Expected<Transaction> finish_offer(Transaction& transaction, std::initializer_list<std::string> errors) {
  for (const std::string& error : errors) {
    if (!error.empty()) return {.error = error};
  }
  return {std::move(transaction)};
}

// These return the reason why a later step could not be built or commit, or "".
std::string check_step_size(const char* step, std::size_t operation_count) {
  if (operation_count <= kMaxOperationCount) return "";
  return std::string("the contract's ") + step + " would have " + std::to_string(operation_count) +
         " operations, expected at most 1000";
}

std::string check_amount(const char* name, std::int64_t amount, std::uint32_t currency) {
  if (amount == 0 || (amount > 0 && currency != 0)) return "";
  return std::string(name) + " is " + std::to_string(amount) + " in currency " + std::to_string(currency) +
         ", expected 0, or a positive amount and a currency";
}

std::string check_stacks(const char* name, const std::vector<Stack>& stacks) {
  const auto invalid = std::ranges::find_if(stacks, [](const Stack& stack) { return stack.type == 0 || stack.quantity <= 0; });
  if (invalid == stacks.end()) return "";
  return std::string(name) + "[" + std::to_string(invalid - stacks.begin()) + "] has type " + std::to_string(invalid->type) +
         " and quantity " + std::to_string(invalid->quantity) + ", expected positive values";
}

Expected<Transaction> make_contract_error(const Contract& open, const std::string& cause) {
  return {.error = "contract " + std::to_string(open.item.id()) + " " + cause};
}

// Calls build with the stored terms of open, if they are of the type Kind.
template <typename Kind>
Expected<Transaction> build_step(const Contract& open, auto build) {
  std::optional<Terms> terms = open.get_terms();
  if (Kind* fields = terms ? std::get_if<Kind>(&*terms) : nullptr) return build(*fields);
  return make_contract_error(open, std::string("is no ") + internal::get_contract_kind(Kind()) + " contract");
}

// Returns the inside of the new contract.
Destination mint_contract(Transaction& transaction, Escrow escrow, const Terms& terms) {
  transaction.mint_item({escrow.contract_type, 1, internal::encode_terms(terms)}, {escrow.account});
  return {escrow.account, transaction.refer_to_created_item()};
}

void add_goods(Transaction& transaction, std::uint64_t issuer, const std::vector<v1::Item>& goods, Destination inside) {
  for (const v1::Item& item : goods) transaction.require_item_and_contents(issuer, item).move_item(issuer, item.id(), inside);
}

// The ledger adds the amounts up without overflow.
void add_payments(Transaction& transaction, std::uint64_t payer, std::uint64_t payee, std::uint32_t currency,
                  std::initializer_list<std::int64_t> amounts) {
  for (const std::int64_t amount : amounts) {
    if (amount != 0 && payer != payee) transaction.pay(payer, payee, currency, amount);
  }
}

// Starts a transaction that requires the contract unchanged.
Transaction begin_step(Party actor, const Contract& open, const char* kind) {
  Transaction step(actor, kind);
  step.draw_on(open.escrow.account).require_item_and_contents(open.escrow.account, open.item);
  return step;
}

// Makes step give contents to recipient and burn the contract.
Expected<Transaction> end_contract(Transaction& step, const Contract& open, const std::vector<v1::Item>& contents,
                                   std::uint64_t recipient) {
  for (const v1::Item& item : contents) step.move_item(open.escrow.account, item.id(), {recipient});
  return {std::move(step.burn_stack(open.escrow.account, open.item.id()))};
}

// Includes the update of the terms and two moves of the package.
std::size_t count_acceptance_operations(std::size_t goods_count, const Courier& terms) {
  return goods_count + (terms.collateral != 0) + 3;
}

// Removes the package from the contents of a contract that has not been accepted, and returns its ID or 0.
std::uint64_t take_package(std::vector<v1::Item>& contents, const Courier& terms) {
  // The goods have changed accounts, so only the package has version 1.
  const auto package = std::ranges::find_if(
      contents, [&](const v1::Item& item) { return item.version() == 1 && item.type() == terms.package_type; });
  if (package == contents.end()) return 0;
  const std::uint64_t package_id = package->id();
  contents.erase(package);
  return package_id;
}

v1::Item describe_item(std::uint64_t id, std::uint64_t version, std::uint64_t contents_version) {
  v1::Item item;
  item.set_id(id);
  item.set_version(version);
  item.set_contents_version(contents_version);
  return item;
}

}  // namespace

SubmitStatus read_contract(Client& client, Escrow escrow, std::uint64_t contract_id, ContractHandler handler) {
  if (!handler) return SubmitStatus::kIncomplete;
  v1::AccountQuery query;
  query.set_account(escrow.account);
  query.add_item_ids(contract_id);
  return client.submit(make_read(std::move(query)), [&client, escrow, handler = std::move(handler)](const Result& result) {
    if (!result.is_committed() || result.response->read().accounts(0).items().empty()) return handler(result, std::nullopt);
    Contract open{escrow, result.response->read().accounts(0).items(0)};
    if (open.item.type() != escrow.contract_type || !open.get_terms()) return handler(result, std::nullopt);
    // If the contents change after the first read, the next step is rejected.
    const SubmitStatus status =
        list_items(client, escrow.account, {open.item.id()}, [open, handler](const Result& page, bool is_last) mutable {
          if (!page.is_committed()) return handler(page, std::nullopt);
          for (const v1::Item& item : page.response->read().accounts(0).items()) open.contents.push_back(item);
          if (is_last) handler(page, std::move(open));
        });
    if (status != SubmitStatus::kAccepted) handler(internal::make_refusal(status, result.make_retry()), std::nullopt);
  });
}

Expected<Transaction> make_exchange_offer(Party issuer, Escrow escrow, Exchange terms, const std::vector<v1::Item>& goods) {
  terms.issuer = issuer.account;
  Transaction offer(issuer, "exchange_offer");
  const Destination inside = mint_contract(offer, escrow, terms);
  // Each move of the empty contract counts toward the item limit, as a requested stack does in the acceptance.
  for (std::size_t index = 0; !goods.empty() && index < terms.requested.size(); index++) {
    offer.draw_on(escrow.account).move_item(escrow.account, inside.container_id, {escrow.account});
  }
  add_goods(offer, issuer.account, goods, inside);
  add_payments(offer, issuer.account, escrow.account, terms.currency, {terms.reward});
  const std::size_t operation_count = terms.requested.size() + goods.size() + (terms.price != 0) + (terms.reward != 0) + 1;
  return finish_offer(offer, {check_step_size("acceptance", operation_count), check_amount("price", terms.price, terms.currency),
                              check_stacks("requested", terms.requested)});
}

Expected<Transaction> make_exchange_acceptance(Party acceptor, const Contract& open, const std::vector<v1::Item>& stacks) {
  return build_step<Exchange>(open, [&](const Exchange& terms) {
    if (stacks.size() != terms.requested.size()) {
      return make_contract_error(open, "requests " + std::to_string(terms.requested.size()) + " stacks, but stacks has " +
                                           std::to_string(stacks.size()));
    }
    Transaction acceptance = begin_step(acceptor, open, "exchange_acceptance");
    acceptance.require_time({}, terms.expire_time);
    for (std::size_t index = 0; index < stacks.size(); index++) {
      const v1::Item& stack = stacks[index];
      const Stack& requested = terms.requested[index];
      if (std::ranges::count(stacks, stack.id(), &v1::Item::id) > 1) {
        return make_contract_error(open, "needs different stacks, but stacks repeats item " + std::to_string(stack.id()));
      }
      if (stack.type() != requested.type || stack.quantity() < requested.quantity || stack.attributes() != requested.attributes) {
        return make_contract_error(open, "requests " + std::to_string(requested.quantity) + " units of type " +
                                             std::to_string(requested.type) + ", but stacks[" + std::to_string(index) +
                                             "] has fewer, another type or other attributes");
      }
      if (stack.quantity() == requested.quantity) {
        acceptance.require_empty_item(acceptor.account, stack).move_item(acceptor.account, stack.id(), {terms.issuer});
      } else {
        acceptance.require_item_and_contents(acceptor.account, stack)
            .split_item(acceptor.account, stack.id(), requested.quantity, {terms.issuer});
      }
    }
    add_payments(acceptance, acceptor.account, terms.issuer, terms.currency, {terms.price});
    add_payments(acceptance, open.escrow.account, acceptor.account, terms.currency, {terms.reward});
    return end_contract(acceptance, open, open.contents, acceptor.account);
  });
}

Expected<Transaction> make_exchange_cancellation(Party actor, const Contract& open) {
  return build_step<Exchange>(open, [&](const Exchange& terms) {
    Transaction cancellation = begin_step(actor, open, "exchange_cancellation");
    if (actor.account != terms.issuer) {
      if (!terms.expire_time)
        return make_contract_error(open, "never expires, and actor " + std::to_string(actor.account) + " is not its issuer");
      cancellation.require_time(terms.expire_time, {});
    }
    add_payments(cancellation, open.escrow.account, terms.issuer, terms.currency, {terms.reward});
    return end_contract(cancellation, open, open.contents, terms.issuer);
  });
}

Expected<Transaction> make_courier_offer(Party issuer, Escrow escrow, Courier terms, const std::vector<v1::Item>& goods) {
  if (goods.empty() || !terms.deadline)
    return {.error = "goods is empty or deadline is unset, expected at least one item and a time"};
  terms.issuer = issuer.account;
  if (terms.recipient == 0) terms.recipient = issuer.account;
  terms.shipment.reset();
  Transaction offer(issuer, "courier_offer");
  // The precondition makes the offer a draw, so that it commits only if its sender could cancel it.
  offer.draw_on(escrow.account).require_claim(escrow.account, kReservedClaimKey, 0);
  // The contract is filled in the issuer's account and then sent, so the offer moves as many items as the acceptance.
  const Destination inside = mint_contract(offer, {issuer.account, escrow.contract_type}, terms);
  add_goods(offer, issuer.account, goods, inside);
  offer.mint_item({terms.package_type, 1}, inside).move_item(issuer.account, inside.container_id, {escrow.account});
  add_payments(offer, issuer.account, escrow.account, terms.currency, {terms.reward});
  return finish_offer(offer, {check_step_size("acceptance", count_acceptance_operations(goods.size(), terms)),
                              check_amount("collateral", terms.collateral, terms.currency)});
}

Expected<Transaction> make_courier_acceptance(Party courier, const Contract& open, std::uint64_t container_id) {
  return build_step<Courier>(open, [&](Courier& terms) -> Expected<Transaction> {
    std::vector<v1::Item> goods = open.contents;
    const std::uint64_t escrow = open.escrow.account, package_id = take_package(goods, terms);
    if (package_id == 0 || goods.empty()) return make_contract_error(open, "has been accepted or has ended");
    if (!terms.deadline) return make_contract_error(open, "has no deadline");
    terms.shipment = {courier.account, package_id, goods[0].id(), goods[0].version() + 1};
    Transaction acceptance = begin_step(courier, open, "courier_acceptance");
    acceptance.require_time({}, terms.deadline).set_attributes(escrow, open.item.id(), internal::encode_shipment(open, terms));
    // Inside the contract, the package would put the goods one level deeper than the offer did.
    if (count_acceptance_operations(goods.size(), terms) <= kMaxOperationCount)
      acceptance.move_item(escrow, package_id, {escrow});
    for (const v1::Item& item : goods) acceptance.move_item(escrow, item.id(), {escrow, package_id});
    acceptance.move_item(escrow, package_id, {courier.account, container_id});
    add_payments(acceptance, courier.account, escrow, terms.currency, {terms.collateral});
    return {std::move(acceptance)};
  });
}

Expected<Transaction> make_courier_delivery(Party courier, const Contract& open, const v1::Item& package) {
  return build_step<Courier>(open, [&](const Courier& terms) {
    const std::optional<Shipment>& shipment = terms.shipment;
    if (!shipment || shipment->courier != courier.account || shipment->package_id != package.id() || package.version() == 0) {
      return make_contract_error(open, "has no shipment of account " + std::to_string(courier.account) + " with item " +
                                           std::to_string(package.id()) + ", or the version of package is 0");
    }
    Transaction delivery = begin_step(courier, open, "courier_delivery");
    delivery.require_time({}, terms.deadline)
        .require_item_and_contents(courier.account, describe_item(package.id(), package.version(), 1))
        .require_item(courier.account, describe_item(shipment->seal_id, shipment->seal_version, 0))
        .move_item(courier.account, package.id(), {terms.recipient});
    add_payments(delivery, open.escrow.account, courier.account, terms.currency, {terms.reward, terms.collateral});
    return end_contract(delivery, open, open.contents, terms.issuer);
  });
}

Expected<Transaction> make_courier_cancellation(Party actor, const Contract& open) {
  return build_step<Courier>(open, [&](const Courier& terms) {
    Transaction cancellation = begin_step(actor, open, "courier_cancellation");
    if (actor.account != (terms.shipment ? terms.shipment->courier : terms.issuer))
      cancellation.require_time(terms.deadline.value_or(TimeBound::value_type::max()), {});
    std::vector<v1::Item> goods = open.contents;
    if (const std::uint64_t package_id = take_package(goods, terms)) cancellation.burn_stack(open.escrow.account, package_id);
    add_payments(cancellation, open.escrow.account, terms.issuer, terms.currency,
                 {terms.reward, terms.shipment ? terms.collateral : 0});
    return end_contract(cancellation, open, goods, terms.issuer);
  });
}

Expected<Transaction> make_job_start(Party owner, Escrow escrow, const Craft& craft, TimeBound finish_time,
                                     const std::vector<v1::Item>& tools) {
  Transaction start(owner, "job_start");
  for (const Ingredient& input : craft.inputs) start.burn_item(owner.account, input.item_id, input.quantity);
  if (craft.fee != 0) start.burn_money(owner.account, craft.currency, craft.fee);
  add_goods(start, owner.account, tools, mint_contract(start, escrow, Job{owner.account, craft.outputs, finish_time}));
  return finish_offer(
      start, {check_stacks("outputs", craft.outputs), check_step_size("delivery", craft.outputs.size() + tools.size() + 1)});
}

Expected<Transaction> make_job_delivery(Party actor, const Contract& open) {
  return build_step<Job>(open, [&](const Job& terms) {
    Transaction delivery = begin_step(actor, open, "job_delivery");
    delivery.require_time(terms.finish_time, {});
    for (const Stack& output : terms.outputs) delivery.mint_item(output, {terms.owner});
    return end_contract(delivery, open, open.contents, terms.owner);
  });
}

Expected<Transaction> make_job_cancellation(std::uint64_t owner_epoch, const Contract& open) {
  return build_step<Job>(open, [&](const Job& terms) {
    Transaction cancellation = begin_step({terms.owner, owner_epoch}, open, "job_cancellation");
    return end_contract(cancellation, open, open.contents, terms.owner);
  });
}

}  // namespace meridian
