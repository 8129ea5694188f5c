#pragma once

#include "address_book.h"
#include "dialer.h"

namespace meridian::internal {

// Finds a better node than that of a working home link: after is_stopping, on the cluster's advice, or to return after a
// failover.
class Relocator {
 public:
  // Gets the connection that should become the home link. It returns false to postpone the move.
  using Callback = std::function<bool(std::unique_ptr<Connection>)>;

  Relocator(EventLoop& loop, AddressBook& book, const Dialer::Probe& probe, Callback callback);

  // Replaces any earlier plan. Call it whenever home, which may be null, or what its node says has changed.
  void plan_move(const Connection* home);
  // Takes a home link that ends other than by a move. Its node is avoided for a while.
  void record_failure(const Connection& home);

 private:
  void schedule_move(Duration delay, Duration retry_delay);
  AddressList list_targets();
  bool is_better(const NodeState& next) const;
  void finish_dialing(std::unique_ptr<Connection> dialed);

  AddressBook& book_;
  const Dialer::Probe& probe_;
  Callback callback_;
  Dialer dialer_;
  const Connection* home_ = nullptr;
  Duration retry_delay_{};
  std::size_t attempt_count_ = 0;
  std::string failed_address_;
  Time failure_time_;
};

}  // namespace meridian::internal
