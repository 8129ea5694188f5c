// Calls the contract builders with the arguments that internal/verify/conformance/go_contracts_test.go gives those of the Go SDK.
#include "builders.h"

using namespace meridian;

namespace {

constexpr Party kIssuer{7, 3}, kTaker{8, 4};

struct BuiltSteps {
  Message requests = Message::object();

  void add(const std::string& name, Expected<Transaction> built) {
    if (built) requests[name] = encode_proto(built.value.take_request());
  }
};

std::vector<v1::Item> make_stacks(const Exchange& terms, std::uint64_t id_step, std::int64_t surplus) {
  std::vector<v1::Item> stacks;
  for (const Stack& requested : terms.requested) {
    stacks.push_back(make_item(100 + id_step * stacks.size(), 2, requested.quantity + std::ssize(stacks) + surplus, 3));
    stacks.back().set_type(requested.type);
    stacks.back().set_attributes(requested.attributes);
  }
  return stacks;
}

}  // namespace

Message build_contract_offers() {
  BuiltSteps built;
  const Escrow escrow{9, kContractType};
  const TimeBound deadline = make_time(1'900'000'000'120'000'500);
  const std::vector<v1::Item> goods{make_item(1, 2, 3, 4), make_item(5, 6, 7, 8)};
  const std::vector<Stack> stacks{{10, 11}, {12, 13, "a?\?\?>"}};
  built.add("exchange", make_exchange_offer(kIssuer, escrow, {0, 1, 2, 3, stacks, deadline}, goods));
  built.add("gift", make_exchange_offer(kIssuer, escrow, {}, goods));
  built.add("purchase", make_exchange_offer(kIssuer, escrow, {.currency = 1, .reward = 3, .requested = stacks}, {}));
  built.add("price_without_currency", make_exchange_offer(kIssuer, escrow, {.price = 2}, goods));
  built.add("empty_stack", make_exchange_offer(kIssuer, escrow, {.requested = {Stack{1}}}, {}));
  built.add("courier_without_deadline", make_courier_offer(kIssuer, escrow, {.package_type = 4}, goods));
  built.add("courier_with_default_deadline",
            make_courier_offer(kIssuer, escrow, {.deadline = TimeBound(), .package_type = 4}, goods));
  Courier courier{0, 0, 1, 2, 3, std::chrono::floor<std::chrono::minutes>(*deadline), 4};
  built.add("courier", make_courier_offer(kIssuer, escrow, courier, goods));
  built.add("courier_without_goods", make_courier_offer(kIssuer, escrow, courier, {}));
  courier.recipient = kLargeId;
  const Craft craft{{{1, 2}}, stacks, 5, 6};
  built.add("job", make_job_start(kIssuer, escrow, craft, deadline, goods));
  built.add("empty_job", make_job_start(kIssuer, escrow, {}, {}));
  for (const std::size_t excess : {0u, 1u}) {
    const std::string name = excess == 0 ? "largest" : "oversized";
    built.add(name + "_exchange",
              make_exchange_offer(kIssuer, escrow, {.currency = 1, .price = 2}, std::vector(998 + excess, goods[0])));
    built.add(name + "_courier", make_courier_offer(kIssuer, escrow, courier, std::vector(996 + excess, goods[0])));
    built.add(name + "_job", make_job_start(kIssuer, escrow, craft, deadline, std::vector(997 + excess, goods[0])));
  }
  return built.requests;
}

// The builders of the other kinds return errors, so they add nothing.
Message build_contract_steps(const Contract& open) {
  BuiltSteps built;
  const Terms terms = *open.get_terms();
  const Exchange exchange = std::holds_alternative<Exchange>(terms) ? std::get<Exchange>(terms) : Exchange();
  built.add("acceptance", make_exchange_acceptance(kTaker, open, make_stacks(exchange, 1, 0)));
  built.add("acceptance_with_repeat", make_exchange_acceptance(kTaker, open, make_stacks(exchange, 0, 0)));
  built.add("acceptance_with_too_few_units", make_exchange_acceptance(kTaker, open, make_stacks(exchange, 1, -1)));
  built.add("acceptance_without_stacks", make_exchange_acceptance(kTaker, open));
  built.add("cancellation", make_exchange_cancellation(kIssuer, open));
  built.add("cancellation_by_taker", make_exchange_cancellation(kTaker, open));
  const Courier* courier = std::get_if<Courier>(&terms);
  const v1::Item package = make_item(courier && courier->shipment ? courier->shipment->package_id : 1, 3, 1, 5);
  built.add("acceptance", make_courier_acceptance(kTaker, open, 6));
  built.add("delivery", make_courier_delivery(kTaker, open, package));
  built.add("delivery_by_issuer", make_courier_delivery(kIssuer, open, package));
  built.add("cancellation", make_courier_cancellation(kIssuer, open));
  built.add("cancellation_by_taker", make_courier_cancellation(kTaker, open));
  built.add("delivery", make_job_delivery(kTaker, open));
  built.add("cancellation", make_job_cancellation(5, open));
  return built.requests;
}
