#include "relocator.h"

namespace meridian::internal {
namespace {

// The longest wait after is_stopping.
constexpr Duration kMaxDepartureDelay = 500ms;
// The least time before the client returns to a node that failed, or tries again to reach its best node.
constexpr Duration kReturnDelay = 10s;
// For an advised node, this many times move_within_ms replaces kReturnDelay if that is shorter.
constexpr int kReturnWindowCount = 4;

}  // namespace

Relocator::Relocator(EventLoop& loop, AddressBook& book, const Dialer::Probe& probe, Callback callback)
    : book_(book),
      probe_(probe),
      callback_(std::move(callback)),
      dialer_(loop, [this](std::unique_ptr<Connection> dialed, const ConnectionError&) { finish_dialing(std::move(dialed)); }) {}

void Relocator::record_failure(const Connection& home) {
  const std::string& own_address = home.node.advice.own_address();
  failed_address_ = own_address.empty() ? home.get_address() : own_address;
  failure_time_ = Clock::now();
}

void Relocator::plan_move(const Connection* home) {
  dialer_.cancel();
  home_ = home;
  if (!home) return;
  const v1::NodeAdvice& advice = home->node.advice;
  if (!advice.own_address().empty()) book_.apply_advice(home->get_address(), advice);
  const Duration window = advice.move_within_ms() * 1ms;
  const std::string& best = book_.get_best();
  if (home->node.is_stopping) return schedule_move(draw_duration(kMaxDepartureDelay), kMinDialStagger);
  if (advice.should_leave()) return schedule_move(draw_duration(window), 2 * kMinDialStagger);
  if (best == home->get_address() || best == advice.own_address()) return;
  if (window == 0s || book_.is_preferred(best)) return schedule_move(add_jitter(kReturnDelay), kReturnDelay);
  // The node may have a fault that only this client sees. The more the move gains, the shorter is the window, and so the wait.
  const Time now = Clock::now();
  const Time return_time = best == failed_address_ ? failure_time_ + std::min(kReturnWindowCount * window, kReturnDelay) : now;
  schedule_move(std::max(return_time, now) - now + draw_duration(window), std::min(window, kReturnDelay));
}

void Relocator::schedule_move(Duration delay, Duration retry_delay) {
  retry_delay_ = retry_delay;
  // Any node is better than one that stops.
  dialer_.start({list_targets(), kMinDialStagger, delay, home_->node.is_stopping ? nullptr : &probe_});
}

AddressList Relocator::list_targets() {
  if (!home_->node.must_be_left()) return {book_.get_best()};
  AddressList targets = book_.list_all();
  std::erase(targets, home_->get_address());
  // The dialed address is the last, for a load balancer.
  targets.push_back(home_->get_address());
  if (home_->node.is_stopping) return targets;
  // Only the new node's advice shows whether it is any better, so each attempt starts at another address.
  std::erase(targets, home_->node.advice.own_address());
  if (!targets.empty()) std::ranges::rotate(targets, targets.begin() + static_cast<int>(attempt_count_++ % targets.size()));
  return targets;
}

// It requires the consent of the next node, so two nodes that disagree do not pass a client back and forth.
bool Relocator::is_better(const NodeState& next) const {
  if (home_->node.is_stopping) return true;
  if (next.must_be_left()) return false;
  return home_->node.must_be_left() || !book_.follows_advice() || next.advice.addresses().empty() ||
         next.advice.addresses(0) == next.advice.own_address();
}

void Relocator::finish_dialing(std::unique_ptr<Connection> dialed) {
  if (dialed && is_better(dialed->node) && callback_(std::move(dialed))) return;
  schedule_move(add_jitter(retry_delay_), home_->node.is_stopping ? retry_delay_ : std::min(2 * retry_delay_, kReturnDelay));
}

}  // namespace meridian::internal
