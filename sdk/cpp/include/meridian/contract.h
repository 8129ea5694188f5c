// Builders of three contracts between players: an item exchange, a courier contract and an industry job. docs/sdk.md describes
// their steps. A contract that one SDK offers can be continued with the other.
//
// A contract is an item in a shared account. Its attributes hold its terms, and it contains its goods. Each step requires the
// item unchanged since it was read, so of two steps that race, one is rejected with code 403 or 406.
//
// A builder throws std::invalid_argument if its arguments do not fit the contract.
#pragma once

#include "meridian/client.h"
#include "meridian/mechanics.h"

namespace meridian::contract {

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

// The package of an accepted courier contract. It is unopened while its contents version is 1. That value also starts again in a
// new account, so one item in it is the seal: its version grows if it leaves the courier's account.
struct Shipment {
  std::uint64_t courier = 0, package_id = 0, seal_id = 0, seal_version = 0;
};

// The courier deposits collateral and gets the goods in a package. For its unopened delivery before deadline the courier gets
// reward and collateral. From then on both are the issuer's.
struct Courier {
  // make_courier_offer sets issuer. recipient gets the package, and is the issuer if it is 0.
  std::uint64_t issuer = 0, recipient = 0;
  std::uint32_t currency = 0;
  std::int64_t reward = 0, collateral = 0;
  TimeBound deadline{};
  std::uint32_t package_type = 0;
  // Set by make_courier_acceptance.
  std::optional<Shipment> shipment{};
};

// make_job_start sets these terms.
struct Job {
  std::uint64_t owner = 0;
  std::vector<Stack> outputs{};
  TimeBound finish_time{};
};

// An open contract, as it was read. Terms is Exchange, Courier or Job.
template <typename Terms>
struct Contract {
  Escrow escrow{};
  v1::Item item{};
  // The items directly in item.
  std::vector<v1::Item> contents{};
  Terms terms{};
};

// Gets the last read and the contract. If the read is committed but there is no contract, the escrow has none of that ID and
// kind.
template <typename Terms>
using ReadHandler = std::function<void(const Result&, std::optional<Contract<Terms>>)>;

// Reads the contract contract_id, which is the first created item of the transaction that offered it. It does not block.
template <typename Terms>
SubmitStatus read_contract(Client& client, Escrow escrow, std::uint64_t contract_id, ReadHandler<Terms> handler);

// Puts goods, as the issuer read them, and the reward in escrow.
Transaction make_exchange_offer(Party issuer, Escrow escrow, Exchange terms, const std::vector<v1::Item>& goods);
// Completes the exchange before it expires. stacks has, for each requested stack, a different one of the acceptor's, as it was
// read, with that type, those attributes and at least that quantity.
Transaction make_exchange_acceptance(Party acceptor, const Contract<Exchange>& open, const std::vector<v1::Item>& stacks);
// Returns the goods and the reward to the issuer. Another actor can cancel only an exchange that has expired.
Transaction make_exchange_cancellation(Party actor, const Contract<Exchange>& open);

// Puts goods, as the issuer read them, and the reward in escrow.
Transaction make_courier_offer(Party issuer, Escrow escrow, Courier terms, const std::vector<v1::Item>& goods);
// Takes the collateral, and puts the package into the courier's container container_id, or with 0 at the top level.
Transaction make_courier_acceptance(Party courier, const Contract<Courier>& open, std::uint64_t container_id);
// Hands over carried, which is the package as the courier read it.
Transaction make_courier_delivery(Party courier, const Contract<Courier>& open, const v1::Item& carried);
// Gives the issuer the reward, and the goods or else the collateral. Before the deadline, only the issuer can cancel a contract
// that nobody has accepted, and only the courier one that was accepted.
Transaction make_courier_cancellation(Party actor, const Contract<Courier>& open);

// Burns the inputs and the fee of craft, and puts tools, such as a blueprint, in escrow until the job ends.
Transaction make_job_start(Party owner, Escrow escrow, const Craft& craft, TimeBound finish_time,
                           const std::vector<v1::Item>& tools);
// From the finish time on, mints the outputs for the owner and returns the tools, whoever the actor is.
Transaction make_job_delivery(Party actor, const Contract<Job>& open);
// Returns the tools, but not the inputs. owner_epoch is the owner's lease, or 0 for a service.
Transaction make_job_cancellation(std::uint64_t owner_epoch, const Contract<Job>& open);

}  // namespace meridian::contract
