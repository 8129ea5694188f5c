#include "home_link.h"

namespace meridian::internal {
namespace {

// A paused node still accepts TCP connections, so only a timeout reveals it. A node is just as slow when thousands of clients
// reconnect, and each further handshake then slows them all. So dials overlap later if another node has failed too.
constexpr Duration kMinDialStagger = 250ms, kOutageDialStagger = 2s;
constexpr Duration kMinReconnectDelay = 20ms, kMaxReconnectDelay = 1s;
// The least time between attempts to return to the preferred address.
constexpr Duration kPreferredProbeDelay = 10s;

std::vector<std::string> order_addresses(const Options& options) {
  std::vector<std::string> addresses = options.credentials.addresses;
  std::ranges::shuffle(addresses, get_random_engine());
  if (!options.preferred_address.empty()) {
    std::erase(addresses, options.preferred_address);
    addresses.insert(addresses.begin(), options.preferred_address);
  }
  return addresses;
}

}  // namespace

HomeLink::HomeLink(EventLoop& loop, const Options& options, Listener& listener)
    : listener_(listener),
      addresses_(order_addresses(options)),
      failover_timeout_(options.failover_timeout),
      detector_(failover_timeout_, addresses_.size() > 1),
      dialer_(loop, std::bind_front(&HomeLink::finish_dialing, this)),
      prober_(loop, [this](std::unique_ptr<Connection> dialed, const ConnectionError&) {
        if (dialed) replace_connection(std::move(dialed));
      }) {
  start_dialing(addresses_);
}

void HomeLink::record_code(Time now, v1::Code code) {
  detector_.record_code(now, code);
  cancel_needless_dial();
}

void HomeLink::record_progress(Time now) {
  detector_.record_progress(now);
  cancel_needless_dial();
}

void HomeLink::record_liveness(Time now) {
  detector_.record_liveness(now);
  cancel_needless_dial();
}

void HomeLink::cancel_needless_dial() {
  if (connection_ && !detector_.is_suspecting() && dialer_.is_running()) dialer_.cancel();
}

Time HomeLink::check_node(Time now, Duration timer_delay) {
  if (!connection_ || dialer_.is_running()) return now + detector_.get_ping_delay();
  const auto [decision, next_time] = detector_.check_node(now, timer_delay);
  if (decision == FailureDetector::Decision::kPing) connection_->send_ping();
  // With one node, the fault may be in the TCP connection alone.
  if (decision == FailureDetector::Decision::kFailOver)
    start_dialing(addresses_.size() == 1 ? addresses_ : list_other_addresses());
  return next_time;
}

void HomeLink::check_preferred_address(Time now) {
  if (now < preferred_probe_time_ || connection_->get_address() == addresses_.front() || prober_.is_running()) return;
  preferred_probe_time_ = now + add_jitter(kPreferredProbeDelay);
  prober_.start({.addresses = {addresses_.front()}, .ping_timeout = failover_timeout_});
}

void HomeLink::try_next_node(Duration min_age) {
  if (!connection_ || dialer_.is_running() || prober_.is_running() || addresses_.size() == 1) return;
  if (Clock::now() - connection_time_ < min_age) return;
  prober_.start({.addresses = list_other_addresses(), .stagger = kOutageDialStagger, .ping_timeout = failover_timeout_});
}

void HomeLink::reconnect() {
  std::vector<std::string> addresses = list_other_addresses();
  addresses.push_back(connection_->get_address());
  if (!dialer_.is_running()) start_dialing(std::move(addresses));
  replace_connection(nullptr);
}

std::vector<std::string> HomeLink::list_other_addresses() const {
  std::vector<std::string> others = addresses_;
  std::ranges::rotate(others, std::ranges::find(others, connection_->get_address()));
  others.erase(others.begin());
  return others;
}

void HomeLink::start_dialing(std::vector<std::string> addresses) {
  failed_round_count_ = 0;
  dialer_.start(
      {.addresses = std::move(addresses), .stagger = detector_.has_repeated_suspicions() ? kOutageDialStagger : kMinDialStagger});
}

void HomeLink::finish_dialing(std::unique_ptr<Connection> dialed, const ConnectionError& error) {
  if (dialed) return replace_connection(std::move(dialed));
  if (connection_) return;
  detector_.record_outage(Clock::now());
  const Duration delay = compute_backoff(kMinReconnectDelay, kMaxReconnectDelay, ++failed_round_count_);
  dialer_.start({.addresses = addresses_, .stagger = kOutageDialStagger, .start_delay = add_jitter(delay)});
  listener_.handle_dial_error(error);
}

void HomeLink::replace_connection(std::unique_ptr<Connection> next) {
  connection_ = std::move(next);
  if (connection_) {
    connection_->set_listener(listener_);
    prober_.cancel();
  }
  connection_time_ = Clock::now();
  preferred_probe_time_ = connection_time_ + add_jitter(kPreferredProbeDelay);
  record_progress(connection_time_);
  listener_.handle_link_change();
}

}  // namespace meridian::internal
