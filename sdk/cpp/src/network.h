// The event loop, its timers and its connections. Only network.cc and tcp_dial.h include Asio.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "clock.h"
#include "meridian/credentials.h"
#include "meridian/v1/ledger.pb.h"

namespace meridian::internal {

// Returns whether address is host:port.
bool is_valid_address(const std::string& address);

// Runs all callbacks of one client on one thread.
class EventLoop {
 public:
  EventLoop();
  ~EventLoop();

  // Precedes all connections. Returns an error message if credentials cannot verify a node, and otherwise "".
  std::string set_credentials(const Credentials& credentials);

  // Returns after stop.
  void run();
  // Any thread may call these.
  void post(std::function<void()> callback);
  void stop();

 private:
  friend class Timer;
  friend class Connection;
  struct State;
  std::unique_ptr<State> state_;
};

// Calls a function at a time. A callback may destroy its timer.
class Timer {
 public:
  Timer(EventLoop& loop, std::function<void()> callback);
  ~Timer();

  // Replaces the deadline. kNever stops the timer.
  void set_deadline(Time deadline);
  // Returns kNever if the timer is stopped or has fired.
  Time get_deadline() const;

 private:
  struct State;
  std::shared_ptr<State> state_;
};

struct ConnectionError {
  std::string message{};
  // The node refused the token, or it failed verification and none has ever passed. No retry helps.
  bool is_credential_error = false;
};

// What the node of a connection has said about itself.
struct NodeState {
  bool must_be_left() const { return is_stopping || advice.should_leave(); }

  // Set once FollowCluster has been sent.
  bool is_followed = false;
  bool is_stopping = false;
  v1::NodeAdvice advice;
};

// A TLS connection of the framed protocol. It sends the token by itself, and fails unless a first frame arrives in time.
class Connection {
 public:
  // A listener is called only from the event loop, never from a method of Connection. It may destroy the connection.
  class Listener {
   public:
    virtual void handle_frame(Connection& source, std::string_view payload) = 0;
    // Input has arrived that ends no frame. received_bytes counts only the TLS records that are complete.
    virtual void handle_partial_frame(Connection&, std::size_t /*received_bytes*/) {}
    virtual void handle_writable(Connection&) {}
    // Is the last call for source.
    virtual void handle_error(Connection& source, const ConnectionError& error) = 0;

   protected:
    ~Listener() = default;
  };

  Connection(EventLoop& loop, std::string address, Listener& listener);
  ~Connection();

  const std::string& get_address() const { return address_; }
  void set_listener(Listener& listener);
  // Makes later dials of the address try the IP address of its latest connection last, so that repeated failures try all.
  void report_failure();
  // Fails the connection unless a frame arrives within timeout.
  void expect_frame(Duration timeout);
  // Pings and calls expect_frame, unless a frame is expected already.
  void expect_ping_answer(Duration timeout);
  // Returns false from send_frame until handle_writable. A caller that waits for it keeps the output bounded.
  bool is_writable() const;
  // Requires is_writable.
  void send_frame(std::string_view payload);
  // Sends payload once the connection is writable, unless an equal one is waiting. An empty one is a ping.
  void queue_frame(std::string_view payload);

  NodeState node;

 private:
  struct State;
  std::string address_;
  std::shared_ptr<State> state_;
};

}  // namespace meridian::internal
