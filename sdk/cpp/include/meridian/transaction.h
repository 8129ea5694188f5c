#pragma once

#include <chrono>
#include <optional>

#include "meridian/requests.h"

namespace meridian {

// An instant of the cluster's time, or no bound.
using TimeBound = std::optional<std::chrono::sys_time<std::chrono::nanoseconds>>;

// Where an item goes: a container of account, or with 0 its top level.
struct Destination {
  std::uint64_t account = 0, container_id = 0;
};

// An item to mint.
struct Stack {
  std::uint32_t type = 0;
  std::int64_t quantity = 0;
  std::string attributes{};
};

// The locations from first to last inclusive.
struct LocationRange {
  std::uint64_t first = 0, last = 0;
};

// Builds a general transaction. Operations apply in the order of the calls: change an item before you move it to another account.
// The ID of an item or a container in an operation may be a result of refer_to_created_item.
class Transaction {
 public:
  Transaction(Party actor, std::string kind);
  // An empty builder, as in an Expected with an error.
  Transaction() = default;

  // Returns the request, and leaves the builder empty.
  v1::Request take_request() { return std::move(request_); }

  // Returns a value that stands for the item that the latest operation creates: a mint_item, or a split_item inside one account.
  std::uint64_t refer_to_created_item() const;

  // Names the lease of party, if it has one.
  Transaction& add_party(Party party);
  // Lets an instance use the shared account without its lease, if set_draw_locations has allowed the session's location to.
  Transaction& draw_on(std::uint64_t account);
  // Sets the reason code under which mints and burns are counted.
  Transaction& set_reason(std::uint32_t reason);
  // Sets bytes that the history keeps with the transaction.
  Transaction& set_metadata(std::string metadata);
  // Indexes the transaction under accounts that it does not change.
  Transaction& add_related_accounts(const std::vector<std::uint64_t>& accounts);

  Transaction& mint_item(const Stack& stack, Destination destination);
  // Adds units to a stack with their type and attributes. The result's created_item_ids includes an ID that no longer exists.
  Transaction& mint_into_stack(std::uint64_t account, std::uint64_t item_id, const Stack& units);
  Transaction& burn_item(std::uint64_t account, std::uint64_t item_id, std::int64_t quantity);
  // Destroys a whole stack, which must contain nothing by then.
  Transaction& burn_stack(std::uint64_t account, std::uint64_t item_id);
  Transaction& burn_with_contents(std::uint64_t account, std::uint64_t item_id);
  // Moves an item with everything that it contains.
  Transaction& move_item(std::uint64_t account, std::uint64_t item_id, Destination destination);
  // Moves quantity units to a new stack.
  Transaction& split_item(std::uint64_t account, std::uint64_t item_id, std::int64_t quantity, Destination destination);
  // Adds the stack source_item_id to item_id, and deletes it.
  Transaction& merge_items(std::uint64_t account, std::uint64_t item_id, std::uint64_t source_item_id);
  Transaction& set_attributes(std::uint64_t account, std::uint64_t item_id, std::string attributes);

  Transaction& mint_money(std::uint64_t account, std::uint32_t currency, std::int64_t amount);
  Transaction& burn_money(std::uint64_t account, std::uint32_t currency, std::int64_t amount);
  // Destroys as much of max_amount as the wallet has. The result's burned_amounts says how much that was.
  Transaction& burn_money_up_to(std::uint64_t account, std::uint32_t currency, std::int64_t max_amount);
  Transaction& pay(std::uint64_t account, std::uint64_t to_account, std::uint32_t currency, std::int64_t amount);
  // Records holder under key in account. Holder 0 clears the claim.
  Transaction& set_claim(std::uint64_t account, std::uint64_t key, std::uint64_t holder);
  // Replaces the locations whose instances may draw on account. Only a service or an operator may send it.
  Transaction& set_draw_locations(std::uint64_t account, const std::vector<LocationRange>& locations);

  // Requires that account owns item, with its version and quantity where they are not 0.
  Transaction& require_item(std::uint64_t account, const v1::Item& item);
  // Also requires that nothing inside item has changed, at any depth, since it was read.
  Transaction& require_item_and_contents(std::uint64_t account, const v1::Item& item);
  // Also requires that item contains nothing.
  Transaction& require_empty_item(std::uint64_t account, const v1::Item& item);
  // Requires that key in account has holder, or no holder if it is 0.
  Transaction& require_claim(std::uint64_t account, std::uint64_t key, std::uint64_t holder);
  // Requires a commit at or after start, and before end.
  Transaction& require_time(TimeBound start, TimeBound end);

 private:
  v1::Transaction& get_body() { return *request_.mutable_action()->mutable_transaction(); }
  v1::BurnItem& add_item_burn(std::uint64_t account, std::uint64_t item_id);
  v1::BurnMoney& add_money_burn(std::uint64_t account, std::uint32_t currency, std::int64_t amount);
  v1::ItemPrecondition& add_item_precondition(std::uint64_t account, const v1::Item& item);

  v1::Request request_;
};

}  // namespace meridian
