// The steps from a host name to a TCP connection.
#pragma once

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/post.hpp>
#include <deque>
#include <list>
#include <map>
#include <mutex>
#include <thread>
#include <vector>

#include "network.h"

namespace meridian::internal {

using Tcp = asio::ip::tcp;

// Resolves each host name on a thread of its own. Asio's resolver has one thread, which its destructor joins, so a lookup that
// hangs would block the others and the client's end.
class Resolver {
 public:
  using Callback = std::function<void(asio::error_code, const std::vector<Tcp::endpoint>&)>;

  explicit Resolver(asio::io_context& context) : context_(context) { channel_->owner = this; }
  ~Resolver() {
    const std::lock_guard lock(channel_->mutex);
    channel_->owner = nullptr;
  }

  // Runs callback on the event loop. The dials of one host and port share a lookup that is in progress.
  void resolve_host(const std::string& host, const std::string& port, Callback callback) {
    std::vector<Callback>& waiting = callbacks_[{host, port}];
    waiting.push_back(std::move(callback));
    if (waiting.size() == 1) std::thread(run_lookup, channel_, Key{host, port}).detach();
  }

 private:
  using Key = std::pair<std::string, std::string>;
  // Outlives the resolver while a lookup runs.
  struct Channel {
    std::mutex mutex;
    Resolver* owner = nullptr;
  };

  static void run_lookup(const std::shared_ptr<Channel>& channel, const Key& key) {
    asio::io_context unused;
    asio::error_code error;
    const auto results = Tcp::resolver(unused).resolve(key.first, key.second, Tcp::resolver::numeric_service, error);
    const std::vector<Tcp::endpoint> endpoints(results.begin(), results.end());
    const std::lock_guard lock(channel->mutex);
    if (!channel->owner) return;
    asio::post(channel->owner->context_, [owner = channel->owner, key, error, endpoints] {
      const auto finished = owner->callbacks_.extract(key);
      for (const Callback& callback : finished.mapped()) callback(error, endpoints);
    });
  }

  asio::io_context& context_;
  std::shared_ptr<Channel> channel_ = std::make_shared<Channel>();
  std::map<Key, std::vector<Callback>> callbacks_;
};

// Returns endpoints in the order in which to try them: that of the resolver, but alternating between IPv6 and IPv4, so that an
// unreachable family delays the other by one attempt, and starting after failed.
inline std::vector<Tcp::endpoint> order_endpoints(const std::vector<Tcp::endpoint>& endpoints, const Tcp::endpoint& failed) {
  std::deque<Tcp::endpoint> families[2];
  for (const Tcp::endpoint& endpoint : endpoints) families[endpoint.protocol() != endpoints[0].protocol()].push_back(endpoint);
  std::vector<Tcp::endpoint> ordered;
  while (ordered.size() < endpoints.size()) {
    for (auto& family : families) {
      if (family.empty()) continue;
      ordered.push_back(family.front());
      family.pop_front();
    }
  }
  if (const auto found = std::ranges::find(ordered, failed); found != ordered.end()) std::ranges::rotate(ordered, found + 1);
  return ordered;
}

// Connects to the first of several endpoints that accepts. Each attempt starts after a delay, or as soon as another fails.
class TcpDial : public std::enable_shared_from_this<TcpDial> {
 public:
  // It allows one retransmission, and keeps a machine without power from prolonging a round of dials.
  static constexpr Duration kTimeout = 1500ms;
  // Gets the connected socket, or the error of the last attempt. It may cancel the dial, and runs at most once.
  using Callback = std::function<void(asio::error_code, Tcp::socket&, const Tcp::endpoint&)>;

  // endpoints is not empty.
  TcpDial(EventLoop& loop, asio::io_context& context, std::vector<Tcp::endpoint> endpoints, Callback callback)
      : context_(context),
        endpoints_(std::move(endpoints)),
        callback_(std::move(callback)),
        timer_(loop, [this] { start_attempt(); }) {}

  // The caller starts the first attempt.
  void start_attempt() {
    if (sockets_.size() == endpoints_.size()) return;
    const Tcp::endpoint& endpoint = endpoints_[sockets_.size()];
    Tcp::socket& socket = sockets_.emplace_back(context_);
    // The last attempt has at least half of kTimeout.
    timer_.set_deadline(Clock::now() + std::min<Duration>(kMaxAttemptDelay, kTimeout / 2 / std::ssize(endpoints_)));
    socket.async_connect(endpoint, [self = shared_from_this(), &socket, &endpoint](asio::error_code error) {
      if (!self->callback_) return;
      if (error && ++self->failed_count_ < self->endpoints_.size()) return self->start_attempt();
      std::exchange(self->callback_, nullptr)(error, socket, endpoint);
      self->cancel();
    });
  }

  void cancel() {
    callback_ = nullptr;
    timer_.set_deadline(kNever);
    asio::error_code ignored;
    for (Tcp::socket& socket : sockets_) socket.close(ignored);
  }

 private:
  static constexpr Duration kMaxAttemptDelay = 250ms;

  asio::io_context& context_;
  const std::vector<Tcp::endpoint> endpoints_;
  Callback callback_;
  Timer timer_;
  std::list<Tcp::socket> sockets_;
  std::size_t failed_count_ = 0;
};

}  // namespace meridian::internal
