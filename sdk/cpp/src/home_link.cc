#include "home_link.h"

#include "call_table.h"

namespace meridian::internal {
namespace {

constexpr Duration kMinReconnectDelay = 20ms, kMaxReconnectDelay = 1s;
// A node must answer the first request of a probe within this many failover timeouts.
constexpr int kProbeFactor = 2;

std::string encode_follow_frame() {
  v1::RequestBatch batch;
  v1::Request& request = *batch.add_requests();
  request.set_tag(kAdviceTag);
  std::random_device device;
  request.mutable_follow_cluster()->set_client_key(std::uniform_int_distribution<std::uint64_t>()(device));
  return batch.SerializeAsString();
}

}  // namespace

HomeLink::HomeLink(EventLoop& loop, const Options& options, Listener& listener)
    : listener_(listener),
      book_(options),
      probe_{kProbeFactor * options.failover_timeout, encode_follow_frame()},
      detector_(options.failover_timeout),
      dialer_(loop, std::bind_front(&HomeLink::finish_dialing, this)),
      prober_(loop,
              [this](std::unique_ptr<Connection> dialed, const ConnectionError&) {
                if (dialed && !listener_.take_renewal_link(dialed)) replace_connection(std::move(dialed));
              }),
      relocator_(loop, book_, probe_, [this](std::unique_ptr<Connection> dialed) {
        // A large transfer could outlast the former connection, and would then start again.
        if (!connection_->node.is_stopping && listener_.has_large_transfer()) return false;
        listener_.retire_connection(std::move(connection_));
        replace_connection(std::move(dialed));
        return true;
      }) {
  start_dialing(book_.list_all());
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
  const auto [decision, next_time] = detector_.check_node(now, timer_delay, book_.has_several());
  if (decision == FailureDetector::Decision::kPing) connection_->queue_frame({});
  if (decision == FailureDetector::Decision::kFailOver) {
    connection_->report_failure();
    AddressList addresses = book_.list_after(connection_->get_address());
    // The fault may be in the TCP connection alone.
    if (detector_.is_silent()) addresses.push_back(connection_->get_address());
    start_dialing(std::move(addresses));
  }
  return next_time;
}

void HomeLink::try_next_node(Duration min_age, bool has_large_transfer, const Connection* renewal_link) {
  if (!connection_ || dialer_.is_running() || prober_.is_running() || Clock::now() - connection_time_ < min_age) return;
  const std::string& failed_address = (has_large_transfer && renewal_link ? *renewal_link : *connection_).get_address();
  AddressList others = book_.list_after(failed_address);
  if (has_large_transfer) others.push_back(failed_address);
  prober_.start({.addresses = std::move(others), .stagger = kOutageDialStagger, .probe = &probe_});
}

void HomeLink::reconnect() {
  AddressList addresses = book_.list_after(connection_->get_address());
  addresses.push_back(connection_->get_address());
  if (!dialer_.is_running()) start_dialing(std::move(addresses));
  replace_connection(nullptr);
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
  dialer_.start({.addresses = book_.list_all(), .stagger = kOutageDialStagger, .start_delay = add_jitter(delay)});
  listener_.handle_dial_error(error);
}

void HomeLink::replace_connection(std::unique_ptr<Connection> next) {
  if (connection_) relocator_.record_failure(*connection_);
  connection_ = std::move(next);
  if (connection_) {
    connection_->set_listener(listener_);
    if (!std::exchange(connection_->node.is_followed, true)) connection_->queue_frame(probe_.follow_frame);
    prober_.cancel();
  }
  plan_move();
  connection_time_ = Clock::now();
  record_progress(connection_time_);
  listener_.handle_link_change();
}

}  // namespace meridian::internal
