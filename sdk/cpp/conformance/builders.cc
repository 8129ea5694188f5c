// Calls every builder with the arguments that internal/verify/conformance/go_builders_test.go gives those of the Go SDK.
#include "builders.h"

#include "meridian/mechanics.h"

using namespace meridian;

namespace {

v1::Request build_every_operation(Party actor, Party other) {
  Transaction all(actor, "all");
  all.add_party(other)
      .add_party({10})
      .draw_on(11)
      .draw_on(12)
      .draw_on(11)
      .set_reason(13)
      .set_metadata("meta")
      .add_related_accounts({14, 15});
  all.mint_item({16, 17, "new"}, {7, 18});
  const std::uint64_t created = all.refer_to_created_item();
  all.mint_item({19, 20}, {7, created}).mint_into_stack(7, kLargeId, {21, 22, "units"});
  all.burn_item(7, created, 23)
      .burn_stack(7, 24)
      .burn_with_contents(7, 25)
      .move_item(7, 26, {8, 27})
      .move_item(7, created, {7, created});
  all.split_item(7, 28, 29, {8, 30})
      .split_item(7, created, 31, {7, created})
      .merge_items(7, 32, 33)
      .merge_items(7, created, created);
  all.set_attributes(7, 34, "old").set_attributes(7, created, "");
  all.mint_money(7, 1, INT64_MAX).burn_money(7, 2, 35).burn_money_up_to(7, 3, 36).pay(7, 8, 4, 37).set_claim(9, 38, 39);
  all.set_draw_locations(11, {{40, 41}, {42, 43}}).require_claim(9, 44, 45);
  for (const v1::Item& item : {make_item(46, 47, 48, 49), make_item(50, 0, 0, 51), make_item(52, 53, 0, 0)}) {
    all.require_item(7, item).require_item_and_contents(8, item).require_empty_item(9, item);
  }
  all.require_time({}, {})
      .require_time(make_time(5400), {})
      .require_time({}, make_time(5500))
      .require_time(make_time(-5600), make_time(5700));
  return all.take_request();
}

}  // namespace

Message build_requests() {
  const Party actor{7, 3}, other{8, 4};
  v1::PlaceOrder order;
  order.set_price(-1);
  order.set_side(v1::SIDE_SELL);
  v1::CancelOrders cancellation;
  cancellation.set_market(9);
  cancellation.set_commodity(1);
  cancellation.add_order_ids(2);
  cancellation.add_order_ids(3);
  v1::AmendOrder amendment;
  amendment.set_price(2);
  v1::BookQuery book;
  book.set_commodity(4);
  v1::AccountQuery query;
  query.set_account(5);
  Kill kill{1, {2, 3}, {{4, 5}}, false, {6}, 9, 10, {11, 12}}, total_kill = kill;
  total_kill.destroys_remainder = true;
  return {
      {"operations", encode_proto(build_every_operation(actor, other))},
      {"checkout", encode_proto(make_checkout(7, {{1, 2}, true, 3}))},
      {"extend_lease", encode_proto(make_extend_lease(actor, {1, 2}))},
      {"return", encode_proto(make_return(actor, {1, 2}))},
      {"release", encode_proto(make_release(actor))},
      {"place_order", encode_proto(make_place_order(actor, order))},
      {"cancel_orders", encode_proto(make_cancel_orders(actor, cancellation))},
      {"amend_order", encode_proto(make_amend_order(actor, amendment))},
      {"read_account", encode_proto(make_read(query))},
      {"read_book", encode_proto(make_read(book, {query}))},
      {"best_prices", encode_proto(make_read_best_prices(4, 9))},
      {"hangars", encode_proto(make_loot(actor, {make_hangar(1, kLargeId), make_hangar(2, 3, "a")}).take_request())},
      {"resolve", encode_proto(make_resolve(7, "0123456789abcdef"))},
      {"loot", encode_proto(make_loot(actor, {{1, 2, "a"}, {3, 4}}).take_request())},
      {"trade",
       encode_proto(make_trade({actor, {make_item(1, 2, 3, 4)}}, {other, {make_item(5, 6, 7, 8)}, 9, 10}).take_request())},
      {"craft", encode_proto(make_craft(actor, {{{1, 2}}, {{3, 4}}, 5, 6}).take_request())},
      {"free_craft", encode_proto(make_craft(actor, {{{1, 2}}, {{3, 4}}}).take_request())},
      {"kill", encode_proto(make_kill(actor, kill).take_request())},
      {"total_kill", encode_proto(make_kill(actor, total_kill).take_request())},
      {"claim", encode_proto(make_claim(actor, other, 1, 2).take_request())},
  };
}
