// Builders of a game's everyday transactions.
#pragma once

#include "meridian/transaction.h"

namespace meridian {

// Mints stacks into the account of player.
Transaction make_loot(Party player, const std::vector<Stack>& stacks);

// Returns a container to mint at the top level of an account. It is at location, and so is everything inside it.
// game_attributes follow the location in its attributes.
Stack make_hangar(std::uint32_t type, std::uint64_t location, const std::string& game_attributes = {});

// What one party of a trade gives.
struct Offer {
  Party party{};
  // As the other party saw them in a read. The trade is rejected if one of them, or anything inside it, has changed since.
  std::vector<v1::Item> items{};
  std::uint32_t currency = 0;
  std::int64_t amount = 0;
};

// Exchanges two offers. The party of first is the actor.
Transaction make_trade(const Offer& first, const Offer& second);

// A quantity taken from a stack.
struct Ingredient {
  std::uint64_t item_id = 0;
  std::int64_t quantity = 0;
};

// One run of a recipe.
struct Craft {
  std::vector<Ingredient> inputs{};
  std::vector<Stack> outputs{};
  // fee is burned from the wallet of currency, unless it is 0.
  std::uint32_t currency = 0;
  std::int64_t fee = 0;
};

// Burns the inputs and the fee of craft and mints its outputs, in the account of player.
Transaction make_craft(Party player, const Craft& craft);

// The destruction of a ship. Each item in the hull must be dropped or destroyed, itself or as the content of a dropped container,
// unless destroys_remainder is set.
struct Kill {
  std::uint64_t hull_id = 0;
  // These move, with their contents, into a new item of wreck_type that location owns.
  std::vector<std::uint64_t> dropped_item_ids{};
  // These are split off their stacks into the wreck. The rest of each stack is still in the hull.
  std::vector<Ingredient> dropped_units{};
  bool destroys_remainder = false;
  // These are burned in order, so a container comes after its contents.
  std::vector<std::uint64_t> destroyed_item_ids{};
  std::uint64_t location = 0;
  std::uint32_t wreck_type = 0;
  std::vector<std::uint64_t> attackers{};
};

// Destroys the ship of victim. The wreck is the result's first created item.
Transaction make_kill(Party victim, const Kill& kill);

// Makes claimant the holder of key in location, if previous_holder (0 for nobody) still holds it.
Transaction make_claim(Party claimant, Party location, std::uint64_t key, std::uint64_t previous_holder);

}  // namespace meridian
