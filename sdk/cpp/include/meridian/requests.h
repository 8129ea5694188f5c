// Builders of the requests other than transactions.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "meridian/v1/ledger.pb.h"

namespace meridian {

// An account in an action, with the lease that the action names for it. epoch is 0 for a service caller, and for an account that
// only receives.
struct Party {
  std::uint64_t account = 0, epoch = 0;
};

// Returns the 16 bytes of a new UUIDv7. Use it to store an ID before its action is submitted.
std::string make_request_id();

// Returns an action of actor that has no body yet. It names the lease of actor, if there is one.
v1::Request make_action(Party actor);

// Adds the lease of party to action, if it has one.
void add_lease(v1::Action& action, Party party);

// What a checkout puts in escrow.
struct Checkout {
  std::vector<std::uint64_t> item_ids{};
  bool all_items = false;
  // In a handoff, the epoch that the player came from, so that a delayed checkout cannot take the player back.
  std::uint64_t replace_epoch = 0;
};

// Takes the next lease of account. Its epoch is in the result.
v1::Request make_checkout(std::uint64_t account, const Checkout& checkout);
// These add items to the lease of actor, and take items out of it.
v1::Request make_extend_lease(Party actor, const std::vector<std::uint64_t>& item_ids);
v1::Request make_return(Party actor, const std::vector<std::uint64_t>& item_ids);
// Returns all items and ends the lease of actor.
v1::Request make_release(Party actor);

v1::Request make_place_order(Party actor, v1::PlaceOrder order);
v1::Request make_cancel_orders(Party actor, v1::CancelOrders cancellation);
v1::Request make_amend_order(Party actor, v1::AmendOrder amendment);

// These read one account, and accounts with a book at one instant.
v1::Request make_read(v1::AccountQuery account);
v1::Request make_read(v1::BookQuery book, std::vector<v1::AccountQuery> accounts = {});
// Reads the best bid and ask of commodity in the markets from first_market on, at one instant. If the result's next_market is
// not 0, it is the first_market of the next page.
v1::Request make_read_best_prices(std::uint32_t commodity, std::uint32_t first_market = 0);

// Asks for the result of an action, and closes request_id if there is none.
v1::Request make_resolve(std::uint64_t actor, std::string request_id);
// Is that request for an action that the caller has sent. It names whether the action has a session.
v1::Request make_resolve(const v1::Action& action);

}  // namespace meridian
