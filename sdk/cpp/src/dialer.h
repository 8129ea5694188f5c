#pragma once

#include <vector>

#include "network.h"

namespace meridian::internal {

// A paused node still accepts TCP connections, so only a timeout reveals it. A node is just as slow when thousands of clients
// reconnect, and each further handshake then slows them all. So dials overlap later if another node has failed too.
constexpr Duration kMinDialStagger = 250ms, kOutageDialStagger = 2s;

// Tries addresses in order, overlapping slow dials, until a node has accepted the token.
class Dialer final : Connection::Listener {
 public:
  // Gets a connection, or else null and an error. That is a credential error only if a node of the cluster refused the token, or
  // no node passed verification.
  using Callback = std::function<void(std::unique_ptr<Connection>, const ConnectionError&)>;

  // Requires an answer to a ping, which a node gives only once it has caught up, and then to a FollowCluster.
  struct Probe {
    Duration timeout;
    // The encoded batch with that request.
    std::string follow_frame;
  };

  struct Plan {
    // Without an address, nothing happens.
    std::vector<std::string> addresses;
    // How long a dial runs before the next starts beside it. It doubles each time.
    Duration stagger{};
    Duration start_delay{};
    const Probe* probe = nullptr;
  };

  Dialer(EventLoop& loop, Callback callback);

  void start(Plan plan);
  void cancel();
  bool is_running() const { return !plan_.addresses.empty() || !dials_.empty(); }

 private:
  struct Dial {
    std::unique_ptr<Connection> connection;
    bool is_greeted = false;
  };

  void dial_next_address();
  std::vector<Dial>::iterator find_dial(const Connection& connection);
  void finish(std::unique_ptr<Connection> connection, ConnectionError error);
  void handle_frame(Connection& source, std::string_view payload) override;
  void handle_error(Connection& source, const ConnectionError& error) override;

  EventLoop& loop_;
  Callback callback_;
  Timer timer_;
  // The addresses that have not been dialed.
  Plan plan_;
  std::vector<Dial> dials_;
  ConnectionError last_error_;
};

}  // namespace meridian::internal
