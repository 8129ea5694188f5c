// The C++ SDK of the Meridian ledger. It owns batching, retries, failover, routing and session renewal, and reports one of three
// outcomes for every call. docs/engine-sdks.md is the manual.
#pragma once

#include <chrono>
#include <memory>
#include <string>

#include "meridian/options.h"
#include "meridian/result.h"
#include "meridian/session.h"

namespace meridian {

// Gets the session, or null unless the result is committed.
using SessionHandler = std::function<void(const Result&, std::unique_ptr<Session>)>;

// A connection to a cluster, served by one I/O thread of its own.
//
// A tick calls run_handlers, any number of submits, and flush. None of them waits for the network. Handlers and callbacks run
// only inside run_handlers, run_until_idle and close, which one thread at a time may call. Any thread may call the other methods.
class Client {
 public:
  // Returns a client that connects in the background, or an error for an invalid option or certificate.
  static Expected<std::unique_ptr<Client>> create(Options options);
  // Closes the client, and discards the handlers that have not run.
  ~Client();
  Client(const Client&) = delete;
  Client& operator=(const Client&) = delete;

  // Queues request for the next flush. If that is accepted, request is left empty, and handler gets exactly one result.
  //
  // An action without a request_id gets a new one. An action that has one may have been sent before, so a stale lease leaves its
  // outcome unknown. Calls in flight are unordered.
  SubmitStatus submit(v1::Request&& request, Handler handler);

  // Has the I/O thread send the queued requests as one batch.
  void flush();

  // Runs the handlers of the calls that have ended, and returns their number. It starts none but the first after max_duration.
  std::size_t run_handlers(std::chrono::nanoseconds max_duration = std::chrono::nanoseconds::max());

  // Is submit for the location's next incarnation. It commits once the earlier ones can commit on no shard. After an unknown
  // outcome, call it again: it continues the earlier call, whose delayed copies therefore cannot revoke the result.
  SubmitStatus open_session(SessionOptions options, SessionHandler handler);

  // Returns the number of calls whose handlers have not run.
  std::size_t get_pending_count() const;

  // Returns the node to which the client is connected, or "".
  std::string get_address() const;

  // The following methods block. They are for services, and for the start and the end of a game server.

  // Returns the node's address. It fails at once if the cluster refuses the credentials, and else after Options::request_timeout.
  Expected<std::string> wait_until_connected();

  // Submits, flushes and waits for the result. A request that submit would refuse gets code 100, 101, 200 or 201.
  Result call(v1::Request&& request);

  // Flushes and runs handlers until no call is pending, including those that the handlers submit.
  void run_until_idle();

  // Ends the connections and the renewal of sessions. The outcome of each pending call is unknown, and its handler runs before
  // close returns.
  void close();

 private:
  explicit Client(std::shared_ptr<internal::Core> core) : core_(std::move(core)) {}

  std::shared_ptr<internal::Core> core_;
};

}  // namespace meridian
