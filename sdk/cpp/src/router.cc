#include "router.h"

namespace meridian::internal {
namespace {

// A short-lived client opens no direct link.
constexpr std::size_t kMinRoutedCallCount = 32;
// kMinRefreshInterval applies after a sign that a leader has changed.
constexpr Duration kRefreshInterval = 4s, kMinRefreshInterval = 250ms;
// Below this round trip between the nodes, the packets of a split batch cost more than forwarding does.
constexpr Duration kMinRoundTrip = 300us;
// A cluster with more nodes that lead shards gets no direct links.
constexpr int kMaxLeaderCount = 64;
constexpr Duration kBusyDelay = 2s;
constexpr int kOverdueRoundTripCount = 10;
constexpr Duration kMinOverdueDelay = 250ms;
// A suspension doubles while failures recur.
constexpr Duration kMinSuspension = 1s, kMaxSuspension = 1min;
// Spaces the handshakes of a client, since thousands may start together.
constexpr Duration kDialInterval = 50ms;
// Spaces the scans for overdue calls, so that a backlog cannot make them expensive.
constexpr Duration kOverdueScanDelayPerCall = 1us;

}  // namespace

Router::Router(EventLoop& loop, CallTable& table, Connection::Listener& listener, bool is_disabled)
    : table_(table),
      listener_(listener),
      is_disabled_(is_disabled),
      dialer_(loop, [this](std::unique_ptr<Connection> dialed, const ConnectionError&) { finish_dialing(std::move(dialed)); }) {}

Leader* Router::find_leader(const Connection& connection) {
  if (renewal_link_.connection.get() == &connection) return &renewal_link_;
  for (const auto* list : {&leaders_, &retired_links_}) {
    for (const auto& leader : *list) {
      if (leader->connection.get() == &connection) return leader.get();
    }
  }
  return nullptr;
}

void Router::retire_link(std::unique_ptr<Connection> connection, Time expiry_time) {
  Leader& retired = *retired_links_.emplace_back(std::make_unique<Leader>());
  retired.connection = std::move(connection);
  retired.expiry_time = expiry_time;
  for (Call& call : table_.get_calls()) {
    if (call.state == CallState::kSent && !call.leader && call.kind != CallKind::kSession) table_.set_leader(call, retired);
  }
  close_unused_retired_links();
}

void Router::close_unused_retired_links() {
  std::erase_if(retired_links_, [this](const auto& retired) {
    return std::ranges::find(table_.get_calls(), retired.get(), &Call::leader) == table_.get_calls().end();
  });
}

void Router::ping_retired_links(Duration timeout) {
  for (const auto& retired : retired_links_) retired->connection->expect_ping_answer(timeout);
}

std::unique_ptr<Connection> Router::replace_renewal_link(std::unique_ptr<Connection> connection) {
  auto previous = std::exchange(renewal_link_.connection, std::move(connection));
  renewal_link_.queue.clear();
  if (has_renewal_link()) renewal_link_.connection->set_listener(listener_);
  for (Call& call : table_.get_calls()) {
    if (call.is_renewal && (call.state == CallState::kSent || call.leader)) table_.queue_call(call);
  }
  return previous;
}

void Router::route_renewals(Time now) {
  // Renewals are at the front of that queue.
  for (SendQueue& queue = table_.get_home_queue(); has_renewal_link() && !queue.empty(); queue.pop_front()) {
    Call* call = table_.find_call(queue.front());
    if (call && !call->is_renewal) break;
    if (!call || call->state != CallState::kQueued) continue;
    table_.set_leader(*call, renewal_link_);
    renewal_link_.queue.push_back(call->tag);
  }
  send_batch(renewal_link_, now);
}

void Router::append_refresh(std::string& batch, Time now) {
  if (is_disabled_ || call_count_ < kMinRoutedCallCount || now < refresh_time_ + refresh_delay_) return;
  refresh_time_ = now;
  refresh_delay_ = add_jitter(kRefreshInterval);
  append_get_routes(batch);
}

void Router::append_get_routes(std::string& batch) const {
  v1::RequestBatch addition;
  v1::Request& request = *addition.add_requests();
  request.set_tag(kRoutesTag);
  request.mutable_get_routes()->set_known_digest(digest_);
  addition.AppendToString(&batch);
}

void Router::invalidate_routes() { refresh_delay_ = kMinRefreshInterval; }

void Router::record_busy(Time now) { busy_end_time_ = now + kBusyDelay; }

void Router::apply_routes(const v1::Routes& routes, Time now) {
  home_address_ = routes.own_address();
  round_trip_ = std::chrono::microseconds(routes.round_trip_us());
  if (routes.digest() != digest_ && routes.last_slots_size() == routes.leader_indexes_size()) {
    digest_ = routes.digest();
    replace_leaders(routes, now);
    last_slots_.assign(routes.last_slots().begin(), routes.last_slots().end());
    shard_leaders_.clear();
    for (const std::uint32_t index : routes.leader_indexes()) {
      shard_leaders_.push_back(index > 0 && index <= leaders_.size() ? leaders_[index - 1].get() : nullptr);
    }
  }
  dial_next_leader(now);
}

void Router::replace_leaders(const v1::Routes& routes, Time now) {
  auto previous = std::exchange(leaders_, {});
  if (routes.addresses_size() <= kMaxLeaderCount) {
    for (const std::string& address : routes.addresses()) {
      const auto known = std::ranges::find_if(previous, [&](const auto& leader) { return leader && leader->address == address; });
      leaders_.push_back(known == previous.end() ? std::make_unique<Leader>(Leader{address}) : std::move(*known));
    }
  }
  for (const auto& removed : previous) {
    if (!removed) continue;
    if (removed->connection) close_link(*removed, now);
    if (removed.get() == dialed_leader_) dialer_.cancel();
  }
}

bool Router::is_worthwhile(Time now) const { return round_trip_ >= kMinRoundTrip && now >= busy_end_time_; }

bool Router::is_eligible(const Leader& leader, Time now) const {
  return now >= leader.resume_time && leader.address != home_address_;
}

void Router::dial_next_leader(Time now) {
  if (dialer_.is_running() || !is_worthwhile(now)) return;
  // Each client starts behind its home node, so that their handshakes spread over the nodes.
  const auto home = std::ranges::find(leaders_, home_address_, [](const auto& leader) { return leader->address; });
  const auto home_index = static_cast<std::size_t>(home - leaders_.begin());
  for (std::size_t offset = 1; offset <= leaders_.size(); offset++) {
    Leader& next = *leaders_[(home_index + offset) % leaders_.size()];
    if (next.connection || !is_eligible(next, now)) continue;
    dialed_leader_ = &next;
    return dialer_.start({.addresses = {next.address}, .start_delay = add_jitter(kDialInterval)});
  }
}

void Router::finish_dialing(std::unique_ptr<Connection> dialed) {
  const Time now = Clock::now();
  if (dialed) {
    dialed->set_listener(listener_);
    dialed_leader_->connection = std::move(dialed);
  } else {
    suspend_leader(*dialed_leader_, now);
  }
  dial_next_leader(now);
}

Leader* Router::choose_leader(const Call& call, Time now) const {
  if (call.result.attempt_count > 0 || call.is_deferred || call.state != CallState::kQueued) return nullptr;
  const auto shard = static_cast<std::size_t>(std::ranges::lower_bound(last_slots_, call.slot) - last_slots_.begin());
  Leader* leader = shard < shard_leaders_.size() ? shard_leaders_[shard] : nullptr;
  return leader && leader->connection && is_eligible(*leader, now) ? leader : nullptr;
}

Time Router::route_calls(Time now) {
  call_count_ += table_.get_home_queue().size();
  if (!is_worthwhile(now)) return kNever;
  const std::size_t routed_count = std::erase_if(table_.get_home_queue(), [&](std::uint64_t tag) {
    Call* call = table_.find_call(tag);
    Leader* leader = call ? choose_leader(*call, now) : nullptr;
    if (!leader) return false;
    table_.set_leader(*call, *leader);
    call->route_time = now;
    leader->queue.push_back(tag);
    return true;
  });
  if (routed_count == 0) return kNever;
  for (const auto& leader : leaders_) send_batch(*leader, now);
  return now + get_overdue_delay();
}

void Router::send_batch(Leader& leader, Time now) {
  if (leader.queue.empty() || !leader.connection->is_writable()) return;
  std::string batch;
  if (!std::exchange(leader.has_sent_get_routes, true)) append_get_routes(batch);
  table_.append_calls(batch, leader.queue, &leader, now);
  if (!batch.empty()) leader.connection->send_frame(batch);
}

Duration Router::get_overdue_delay() const { return std::max(kMinOverdueDelay, kOverdueRoundTripCount * round_trip_); }

Time Router::recall_overdue_calls(Time now, Duration timer_delay) {
  if (table_.get_direct_count() == 0) return kNever;
  const Duration overdue_delay = get_overdue_delay();
  // This process was paused or starved, so responses may be waiting unread.
  if (timer_delay > overdue_delay / 4) overdue_scan_time_ = now + overdue_delay / 4;
  if (now < overdue_scan_time_) return overdue_scan_time_;
  Time oldest_time = now;
  for (Call& call : table_.get_calls()) {
    if (!call.leader || now < call.leader->expiry_time) continue;
    if (now - call.route_time < overdue_delay) {
      oldest_time = std::min(oldest_time, call.route_time);
    } else {
      suspend_leader(*call.leader, now);
      table_.queue_call(call);
    }
  }
  overdue_scan_time_ = std::max(oldest_time + overdue_delay, now + std::ssize(table_.get_calls()) * kOverdueScanDelayPerCall);
  return overdue_scan_time_;
}

void Router::suspend_leader(Leader& leader, Time now) {
  invalidate_routes();
  if (now < leader.resume_time) return;
  // A leader that has worked for several times as long as it was last avoided starts anew.
  if (now - leader.resume_time > 4 * leader.suspension) leader.suspension = {};
  leader.suspension = std::clamp(2 * leader.suspension, kMinSuspension, kMaxSuspension);
  leader.resume_time = now + add_jitter(leader.suspension);
}

void Router::close_link(Leader& leader, Time now) {
  leader.connection.reset();
  leader.queue.clear();
  leader.has_sent_get_routes = false;
  suspend_leader(leader, now);
  for (Call& call : table_.get_calls()) {
    if (call.leader == &leader) table_.queue_call(call);
  }
}

}  // namespace meridian::internal
