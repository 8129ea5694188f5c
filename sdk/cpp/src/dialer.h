#pragma once

#include <vector>

#include "network.h"

namespace meridian::internal {

// Tries addresses in order, overlapping slow dials, until a node has accepted the token.
class Dialer final : Connection::Listener {
 public:
  // Gets a connection, or else null and an error. That is a credential error only if a node of the cluster refused the token, or
  // no node passed verification.
  using Callback = std::function<void(std::unique_ptr<Connection>, const ConnectionError&)>;

  struct Plan {
    // Not empty.
    std::vector<std::string> addresses;
    // How long a dial runs before the next starts beside it. It doubles each time.
    Duration stagger{};
    Duration start_delay{};
    // If not 0, the node must also answer a ping within this time, which it does only once it has caught up.
    Duration ping_timeout{};
  };

  Dialer(EventLoop& loop, Callback callback);

  void start(Plan plan);
  void cancel();
  bool is_running() const { return !plan_.addresses.empty() || !dials_.empty(); }

 private:
  struct Dial {
    std::unique_ptr<Connection> connection;
    bool has_pinged = false;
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
