#include "address_book.h"

#include "clock.h"

namespace meridian::internal {
namespace {

// Concatenates lists, without repeated and empty addresses.
AddressList join_addresses(std::initializer_list<AddressList> lists) {
  AddressList joined;
  for (const AddressList& list : lists) {
    for (const std::string& address : list) {
      if (!address.empty() && std::ranges::count(joined, address) == 0) joined.push_back(address);
    }
  }
  return joined;
}

}  // namespace

AddressBook::AddressBook(const Options& options)
    : preferred_(options.preferred_address), ignores_advice_(options.disable_routing) {
  AddressList shuffled = options.credentials.addresses;
  std::ranges::shuffle(shuffled, get_random_engine());
  configured_ = join_addresses({{preferred_}, shuffled});
}

void AddressBook::apply_advice(const std::string& address, const v1::NodeAdvice& advice) {
  if (ignores_advice_) return;
  advised_ = join_addresses({AddressList(advice.addresses().begin(), advice.addresses().end())});
  home_address_ = advice.own_address();
  reaches_advised_ = reaches_advised_ || address == advice.own_address();
}

// Behind a load balancer each advised address may cost a timeout, so a client that has reached none tries only one, and that
// last. It prefers another node's.
AddressList AddressBook::list_all() {
  if (reaches_advised_ || advised_.empty()) return join_addresses({{preferred_}, advised_, configured_});
  AddressList trials = advised_;
  std::erase(trials, home_address_);
  if (trials.empty()) trials = advised_;
  return join_addresses({configured_, {trials[trial_count_++ % trials.size()]}});
}

AddressList AddressBook::list_after(const std::string& address) {
  AddressList others = list_all();
  std::ranges::rotate(others, std::ranges::find(others, address));
  std::erase(others, address);
  return others;
}

}  // namespace meridian::internal
