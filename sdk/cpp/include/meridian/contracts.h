// Builders of three contracts between players: an item exchange, a courier contract and an industry job.
//
// A contract is an item in a shared account, the Escrow. Its attributes hold its terms, in the format of the other SDKs, and it
// contains its goods. Each step requires the item unchanged since it was read, and the last step burns it. Of two steps that
// race, one is therefore rejected. The first created item of an offer is the contract's ID.
#pragma once

#include <variant>

#include "meridian/client.h"
#include "meridian/expected.h"
#include "meridian/mechanics.h"

namespace meridian {

// An account that holds contracts and their money. A service must first let the game's locations draw on it.
struct Escrow {
  std::uint64_t account = 0;
  // An item type that the game uses for nothing else, so that no player can deposit a forged contract.
  std::uint32_t contract_type = 0;
};

// The issuer's goods and reward, for price and the requested stacks.
struct Exchange {
  // Set by make_exchange_offer.
  std::uint64_t issuer = 0;
  std::uint32_t currency = 0;
  std::int64_t price = 0, reward = 0;
  std::vector<Stack> requested{};
  TimeBound expire_time{};
};

// The package of an accepted courier contract. The seal is an item in it, whose version grows if it changes accounts.
struct Shipment {
  std::uint64_t courier = 0, package_id = 0, seal_id = 0, seal_version = 0;
};

// The courier deposits collateral and gets the goods in a package. For its unopened delivery before deadline the courier gets
// reward and collateral. From then on both are the issuer's. The game decides where a delivery may happen.
struct Courier {
  // issuer is set by make_courier_offer. recipient gets the package, and is the issuer if it is 0.
  std::uint64_t issuer = 0, recipient = 0;
  std::uint32_t currency = 0;
  std::int64_t reward = 0, collateral = 0;
  TimeBound deadline{};
  std::uint32_t package_type = 0;
  // Set by make_courier_acceptance.
  std::optional<Shipment> shipment{};
};

// The terms of an industry job, which make_job_start sets.
struct Job {
  std::uint64_t owner = 0;
  std::vector<Stack> outputs{};
  TimeBound finish_time{};
};

// Their JSON must fit the 1 KiB of an item's attributes.
using Terms = std::variant<Exchange, Courier, Job>;

// An open contract, as it was read. Every step follows the terms that item stores.
struct Contract {
  Escrow escrow{};
  v1::Item item{};
  // The items directly in item.
  std::vector<v1::Item> contents{};

  // Returns no value unless item stores a contract.
  std::optional<Terms> get_terms() const;
};

// Gets the result of the last read. If that has committed and contract has no value, the escrow has no such contract.
using ContractHandler = std::function<void(const Result& result, std::optional<Contract> contract)>;

// Reads a contract without blocking. To list an escrow's contracts, filter list_items by its contract_type.
SubmitStatus read_contract(Client& client, Escrow escrow, std::uint64_t contract_id, ContractHandler handler);

// Each builder returns an error for a contract of another kind, and an offer also for terms that a later step could not meet.
// Items are passed as their owner read them.

// Puts goods and the reward in escrow.
Expected<Transaction> make_exchange_offer(Party issuer, Escrow escrow, Exchange terms, const std::vector<v1::Item>& goods);
// Completes the exchange before it expires. stacks has, for each requested stack, a different one of the acceptor's, with that
// type, those attributes and at least that quantity.
Expected<Transaction> make_exchange_acceptance(Party acceptor, const Contract& open, const std::vector<v1::Item>& stacks = {});
// Returns the goods and the reward to the issuer. Another actor can cancel only an exchange that has expired.
Expected<Transaction> make_exchange_cancellation(Party actor, const Contract& open);

// Puts goods and the reward in escrow. It is rejected with code 415 if the goods are 10,000 items or more, contents included.
Expected<Transaction> make_courier_offer(Party issuer, Escrow escrow, Courier terms, const std::vector<v1::Item>& goods);
// Takes the collateral, and puts the package into the courier's container, or with 0 at the top level.
Expected<Transaction> make_courier_acceptance(Party courier, const Contract& open, std::uint64_t container_id = 0);
// Hands over the package. It is rejected with code 403 or 406 if that was opened or has been in another account, and with 406
// from the deadline on.
Expected<Transaction> make_courier_delivery(Party courier, const Contract& open, const v1::Item& package);
// Gives the issuer the reward, with the goods if nobody has accepted them and otherwise with the collateral. Before the deadline,
// only the issuer can cancel a contract that nobody has accepted, and only the courier one that was accepted. A stored contract
// without a deadline never reaches it.
Expected<Transaction> make_courier_cancellation(Party actor, const Contract& open);

// Burns the inputs and the fee of craft, and puts tools, such as a blueprint, in escrow until the job ends.
Expected<Transaction> make_job_start(Party owner, Escrow escrow, const Craft& craft, TimeBound finish_time,
                                     const std::vector<v1::Item>& tools = {});
// Mints the outputs for the owner and returns the tools. It is rejected with code 406 before the finish time.
Expected<Transaction> make_job_delivery(Party actor, const Contract& open);
// Returns the tools, but not the inputs. owner_epoch is the owner's lease, or 0 for a service.
Expected<Transaction> make_job_cancellation(std::uint64_t owner_epoch, const Contract& open);

}  // namespace meridian
