#include "meridian/mechanics.h"

namespace meridian {
namespace {

void add_offer(Transaction& trade, const Offer& offer, std::uint64_t recipient) {
  const std::uint64_t owner = offer.party.account;
  for (const v1::Item& item : offer.items) trade.require_item_and_contents(owner, item).move_item(owner, item.id(), {recipient});
  if (offer.amount != 0) trade.pay(owner, recipient, offer.currency, offer.amount);
}

}  // namespace

Transaction make_loot(Party player, const std::vector<Stack>& stacks) {
  Transaction loot(player, "loot");
  for (const Stack& stack : stacks) loot.mint_item(stack, {player.account});
  return loot;
}

Stack make_hangar(std::uint32_t type, std::uint64_t location, const std::string& game_attributes) {
  return {type, 1, "location=" + std::to_string(location) + (game_attributes.empty() ? "" : ";") + game_attributes};
}

Transaction make_trade(const Offer& first, const Offer& second) {
  Transaction trade(first.party, "trade");
  trade.add_party(second.party);
  add_offer(trade, first, second.party.account);
  add_offer(trade, second, first.party.account);
  return trade;
}

Transaction make_craft(Party player, const Craft& craft) {
  Transaction transaction(player, "craft");
  for (const Ingredient& input : craft.inputs) transaction.burn_item(player.account, input.item_id, input.quantity);
  for (const Stack& output : craft.outputs) transaction.mint_item(output, {player.account});
  if (craft.fee != 0) transaction.burn_money(player.account, craft.currency, craft.fee);
  return transaction;
}

Transaction make_kill(Party victim, const Kill& kill) {
  Transaction transaction(victim, "kill");
  transaction.add_related_accounts(kill.attackers).mint_item({kill.wreck_type, 1}, {kill.location});
  const Destination wreck{kill.location, transaction.refer_to_created_item()};
  for (const Ingredient& units : kill.dropped_units) transaction.split_item(victim.account, units.item_id, units.quantity, wreck);
  for (const std::uint64_t item_id : kill.dropped_item_ids) transaction.move_item(victim.account, item_id, wreck);
  for (const std::uint64_t item_id : kill.destroyed_item_ids) transaction.burn_stack(victim.account, item_id);
  if (kill.destroys_remainder) {
    transaction.burn_with_contents(victim.account, kill.hull_id);
  } else {
    transaction.burn_stack(victim.account, kill.hull_id);
  }
  return transaction;
}

Transaction make_claim(Party claimant, Party location, std::uint64_t key, std::uint64_t previous_holder) {
  Transaction claim(claimant, "claim");
  claim.add_party(location)
      .require_claim(location.account, key, previous_holder)
      .set_claim(location.account, key, claimant.account);
  return claim;
}

}  // namespace meridian
