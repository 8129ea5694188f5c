#include "meridian/requests.h"

namespace meridian {

v1::Request make_action(Party actor) {
  v1::Request request;
  request.mutable_action()->set_actor(actor.account);
  add_lease(*request.mutable_action(), actor);
  return request;
}

void add_lease(v1::Action& action, Party party) {
  if (party.epoch == 0) return;
  v1::Lease& lease = *action.add_leases();
  lease.set_account(party.account);
  lease.set_epoch(party.epoch);
}

v1::Request make_checkout(std::uint64_t account, const Checkout& checkout) {
  v1::Request request = make_action({account});
  v1::Checkout& body = *request.mutable_action()->mutable_checkout();
  body.mutable_item_ids()->Add(checkout.item_ids.begin(), checkout.item_ids.end());
  body.set_all_items(checkout.all_items);
  body.set_replace_epoch(checkout.replace_epoch);
  return request;
}

v1::Request make_extend_lease(Party actor, const std::vector<std::uint64_t>& item_ids) {
  v1::Request request = make_action(actor);
  request.mutable_action()->mutable_extend_lease()->mutable_item_ids()->Add(item_ids.begin(), item_ids.end());
  return request;
}

v1::Request make_return(Party actor, const std::vector<std::uint64_t>& item_ids) {
  v1::Request request = make_action(actor);
  request.mutable_action()->mutable_return_()->mutable_item_ids()->Add(item_ids.begin(), item_ids.end());
  return request;
}

v1::Request make_release(Party actor) {
  v1::Request request = make_action(actor);
  request.mutable_action()->mutable_return_()->set_release(true);
  return request;
}

v1::Request make_place_order(Party actor, v1::PlaceOrder order) {
  v1::Request request = make_action(actor);
  *request.mutable_action()->mutable_place_order() = std::move(order);
  return request;
}

v1::Request make_cancel_orders(Party actor, v1::CancelOrders cancellation) {
  v1::Request request = make_action(actor);
  *request.mutable_action()->mutable_cancel_orders() = std::move(cancellation);
  return request;
}

v1::Request make_amend_order(Party actor, v1::AmendOrder amendment) {
  v1::Request request = make_action(actor);
  *request.mutable_action()->mutable_amend_order() = std::move(amendment);
  return request;
}

v1::Request make_read(v1::AccountQuery account) {
  v1::Request request;
  *request.mutable_read()->add_accounts() = std::move(account);
  return request;
}

v1::Request make_read(v1::BookQuery book, std::vector<v1::AccountQuery> accounts) {
  v1::Request request;
  *request.mutable_read()->mutable_book() = std::move(book);
  for (v1::AccountQuery& account : accounts) *request.mutable_read()->add_accounts() = std::move(account);
  return request;
}

v1::Request make_read_best_prices(std::uint32_t commodity, std::uint32_t first_market) {
  constexpr std::uint32_t kMaxMarketPageSize = 4096;
  v1::BookQuery book;
  book.set_commodity(commodity);
  book.set_market(first_market);
  book.set_market_limit(kMaxMarketPageSize);
  return make_read(std::move(book));
}

v1::Request make_resolve(std::uint64_t actor, std::string request_id) {
  v1::Request request;
  request.mutable_resolve_request()->set_actor(actor);
  request.mutable_resolve_request()->set_request_id(std::move(request_id));
  return request;
}

v1::Request make_resolve(const v1::Action& action) {
  v1::Request request = make_resolve(action.actor(), action.request_id());
  request.mutable_resolve_request()->set_with_session(action.has_session());
  request.mutable_resolve_request()->set_without_session(!action.has_session());
  return request;
}

}  // namespace meridian
