#include "meridian/transaction.h"

#include <algorithm>

namespace meridian {
namespace {

// The upper half of each result of refer_to_created_item, and of no item ID.
constexpr std::uint64_t kReferencePrefix = 0xC000'0000;

// The two fields by which an operation names an item. At most one is not 0.
struct ItemName {
  std::uint64_t id;
  std::uint32_t operation;
};

ItemName parse_item_name(std::uint64_t name) {
  return name >> 32 == kReferencePrefix ? ItemName{0, static_cast<std::uint32_t>(name)} : ItemName{name, 0};
}

template <typename Operation>
Operation& set_subject(Operation* operation, std::uint64_t account, std::uint64_t item_id) {
  const ItemName name = parse_item_name(item_id);
  operation->set_account(account);
  operation->set_item_id(name.id);
  operation->set_item_operation(name.operation);
  return *operation;
}

template <typename Operation>
void set_container(Operation& operation, Destination destination) {
  const ItemName name = parse_item_name(destination.container_id);
  operation.set_container_id(name.id);
  operation.set_container_operation(name.operation);
}

template <typename Operation>
Operation& set_money(Operation* operation, std::uint64_t account, std::uint32_t currency, std::int64_t amount) {
  operation->set_account(account);
  operation->set_currency(currency);
  operation->set_amount(amount);
  return *operation;
}

template <typename Message>
void set_holder(Message* message, std::uint64_t account, std::uint64_t key, std::uint64_t holder) {
  message->set_account(account);
  message->set_key(key);
  message->set_holder(holder);
}

std::int64_t encode_time_bound(TimeBound bound) {
  return bound ? std::max<std::int64_t>(1, bound->time_since_epoch().count()) : 0;
}

}  // namespace

Transaction::Transaction(Party actor, std::string kind) : request_(make_action(actor)) { get_body().set_kind(std::move(kind)); }

std::uint64_t Transaction::refer_to_created_item() const {
  return kReferencePrefix << 32 | static_cast<std::uint32_t>(request_.action().transaction().operations_size());
}

Transaction& Transaction::add_party(Party party) {
  add_lease(*request_.mutable_action(), party);
  return *this;
}

Transaction& Transaction::draw_on(std::uint64_t account) {
  if (std::ranges::count(get_body().shared_accounts(), account) == 0) get_body().add_shared_accounts(account);
  return *this;
}

Transaction& Transaction::set_reason(std::uint32_t reason) {
  get_body().set_reason(reason);
  return *this;
}

Transaction& Transaction::set_metadata(std::string metadata) {
  get_body().set_metadata(std::move(metadata));
  return *this;
}

Transaction& Transaction::add_related_accounts(const std::vector<std::uint64_t>& accounts) {
  get_body().mutable_related_accounts()->Add(accounts.begin(), accounts.end());
  return *this;
}

Transaction& Transaction::mint_item(const Stack& stack, Destination destination) {
  v1::MintItem& mint = *get_body().add_operations()->mutable_mint_item();
  mint.set_account(destination.account);
  mint.set_type(stack.type);
  mint.set_quantity(stack.quantity);
  if (!stack.attributes.empty()) mint.set_attributes(stack.attributes);
  set_container(mint, destination);
  return *this;
}

Transaction& Transaction::mint_into_stack(std::uint64_t account, std::uint64_t item_id, const Stack& units) {
  mint_item(units, {account});
  return merge_items(account, item_id, refer_to_created_item());
}

v1::BurnItem& Transaction::add_item_burn(std::uint64_t account, std::uint64_t item_id) {
  return set_subject(get_body().add_operations()->mutable_burn_item(), account, item_id);
}

Transaction& Transaction::burn_item(std::uint64_t account, std::uint64_t item_id, std::int64_t quantity) {
  add_item_burn(account, item_id).set_quantity(quantity);
  return *this;
}

Transaction& Transaction::burn_stack(std::uint64_t account, std::uint64_t item_id) {
  add_item_burn(account, item_id).set_all(true);
  return *this;
}

Transaction& Transaction::burn_with_contents(std::uint64_t account, std::uint64_t item_id) {
  v1::BurnItem& burn = add_item_burn(account, item_id);
  burn.set_all(true);
  burn.set_with_contents(true);
  return *this;
}

Transaction& Transaction::move_item(std::uint64_t account, std::uint64_t item_id, Destination destination) {
  v1::MoveItem& move = set_subject(get_body().add_operations()->mutable_move_item(), account, item_id);
  move.set_to_account(destination.account);
  set_container(move, destination);
  return *this;
}

Transaction& Transaction::split_item(std::uint64_t account, std::uint64_t item_id, std::int64_t quantity,
                                     Destination destination) {
  v1::SplitItem& split = set_subject(get_body().add_operations()->mutable_split_item(), account, item_id);
  split.set_quantity(quantity);
  split.set_to_account(destination.account);
  set_container(split, destination);
  return *this;
}

Transaction& Transaction::merge_items(std::uint64_t account, std::uint64_t item_id, std::uint64_t source_item_id) {
  v1::MergeItems& merge = set_subject(get_body().add_operations()->mutable_merge_items(), account, item_id);
  const ItemName source = parse_item_name(source_item_id);
  merge.set_source_item_id(source.id);
  merge.set_source_operation(source.operation);
  return *this;
}

Transaction& Transaction::set_attributes(std::uint64_t account, std::uint64_t item_id, std::string attributes) {
  set_subject(get_body().add_operations()->mutable_set_attributes(), account, item_id).set_attributes(std::move(attributes));
  return *this;
}

Transaction& Transaction::mint_money(std::uint64_t account, std::uint32_t currency, std::int64_t amount) {
  set_money(get_body().add_operations()->mutable_mint_money(), account, currency, amount);
  return *this;
}

v1::BurnMoney& Transaction::add_money_burn(std::uint64_t account, std::uint32_t currency, std::int64_t amount) {
  return set_money(get_body().add_operations()->mutable_burn_money(), account, currency, amount);
}

Transaction& Transaction::burn_money(std::uint64_t account, std::uint32_t currency, std::int64_t amount) {
  add_money_burn(account, currency, amount);
  return *this;
}

Transaction& Transaction::burn_money_up_to(std::uint64_t account, std::uint32_t currency, std::int64_t max_amount) {
  add_money_burn(account, currency, max_amount).set_up_to(true);
  return *this;
}

Transaction& Transaction::pay(std::uint64_t account, std::uint64_t to_account, std::uint32_t currency, std::int64_t amount) {
  set_money(get_body().add_operations()->mutable_pay(), account, currency, amount).set_to_account(to_account);
  return *this;
}

Transaction& Transaction::set_claim(std::uint64_t account, std::uint64_t key, std::uint64_t holder) {
  set_holder(get_body().add_operations()->mutable_set_claim(), account, key, holder);
  return *this;
}

Transaction& Transaction::set_draw_locations(std::uint64_t account, const std::vector<LocationRange>& locations) {
  v1::SetDrawLocations& setting = *get_body().add_operations()->mutable_set_draw_locations();
  setting.set_account(account);
  for (const LocationRange& range : locations) {
    v1::LocationRange& added = *setting.add_locations();
    added.set_first(range.first);
    added.set_last(range.last);
  }
  return *this;
}

v1::ItemPrecondition& Transaction::add_item_precondition(std::uint64_t account, const v1::Item& item) {
  v1::ItemPrecondition& condition = *get_body().add_preconditions()->mutable_item();
  condition.set_account(account);
  condition.set_item_id(item.id());
  if (item.version() != 0) condition.set_version(item.version());
  if (item.quantity() != 0) condition.set_quantity(item.quantity());
  return condition;
}

Transaction& Transaction::require_item(std::uint64_t account, const v1::Item& item) {
  add_item_precondition(account, item);
  return *this;
}

Transaction& Transaction::require_item_and_contents(std::uint64_t account, const v1::Item& item) {
  v1::ItemPrecondition& condition = add_item_precondition(account, item);
  if (item.version() != 0 && item.contents_version() != 0) condition.set_contents_version(item.contents_version());
  return *this;
}

Transaction& Transaction::require_empty_item(std::uint64_t account, const v1::Item& item) {
  add_item_precondition(account, item).set_is_empty(true);
  return *this;
}

Transaction& Transaction::require_claim(std::uint64_t account, std::uint64_t key, std::uint64_t holder) {
  set_holder(get_body().add_preconditions()->mutable_claim(), account, key, holder);
  return *this;
}

Transaction& Transaction::require_time(TimeBound start, TimeBound end) {
  if (!start && !end) return *this;
  v1::TimePrecondition& condition = *get_body().add_preconditions()->mutable_time();
  condition.set_start_time(encode_time_bound(start));
  condition.set_end_time(encode_time_bound(end));
  return *this;
}

}  // namespace meridian
