#pragma once

#include "meridian/options.h"
#include "meridian/v1/ledger.pb.h"

namespace meridian::internal {

using AddressList = std::vector<std::string>;

// Orders the addresses that a client may dial: those of its options, and those that its node advises.
class AddressBook {
 public:
  explicit AddressBook(const Options& options);

  // Takes the advice of the node that was dialed at address.
  void apply_advice(const std::string& address, const v1::NodeAdvice& advice);

  // Returns the addresses for one round of dials, the best first.
  AddressList list_all();
  // Returns the other addresses in cyclic order, so that repeated failovers try all of them.
  AddressList list_after(const std::string& address);
  bool has_several() const { return configured_.size() > 1 || advised_.size() > 1; }
  // Returns the address that the client uses while its node is healthy.
  const std::string& get_best() const { return follows_advice() && !advised_.empty() ? advised_.front() : configured_.front(); }
  bool is_preferred(const std::string& address) const { return address == preferred_; }
  bool follows_advice() const { return preferred_.empty() && !ignores_advice_; }

 private:
  std::string preferred_;
  bool ignores_advice_;
  // configured_ starts with preferred_.
  AddressList configured_, advised_;
  // The own_address of the latest advice. The client may have dialed that node under another name.
  std::string home_address_;
  // Set once the client has connected to a node at the address that this advertises.
  bool reaches_advised_ = false;
  std::size_t trial_count_ = 0;
};

}  // namespace meridian::internal
