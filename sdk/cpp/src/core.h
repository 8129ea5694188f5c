#pragma once

#include <thread>

#include "session_manager.h"
#include "session_opener.h"

namespace meridian::internal {

// The state that a Client shares with its Sessions, and the hand-over of calls between the game's threads and the I/O thread.
class Core {
 public:
  explicit Core(Options options) : options_(std::move(options)) {}

  // Starts the I/O thread, or returns what is wrong with the options. The other methods require its success.
  std::string start();

  // These are the methods of Client.
  SubmitStatus submit(v1::Request& request, Handler handler, CallHooks hooks);
  Result call(v1::Request& request, CallHooks hooks);
  void flush();
  std::size_t run_handlers(Duration max_duration);
  void run_until_idle();
  Expected<std::string> wait_until_connected();
  std::size_t get_pending_count();
  std::string get_address();

  // Ends the I/O thread, and leaves the results of all calls to run_handlers or discard_handlers.
  void stop();
  void discard_handlers() { discard_calls(mailbox_.completed); }

  SessionOpener& get_opener() { return opener_; }
  // Only the I/O thread may call get_sessions, for example through post.
  SessionManager& get_sessions() { return worker_->sessions; }
  void post(std::function<void()> callback) { loop_.post(std::move(callback)); }

 private:
  // What only the I/O thread uses.
  struct Worker {
    explicit Worker(Core& core) : sessions(core.loop_, engine), engine(core.loop_, core.options_, core.mailbox_, sessions) {}
    SessionManager sessions;
    Engine engine;
  };

  SubmitStatus queue_call(v1::Request& request, CallList added);
  CallList take_submitted_calls();
  void discard_calls(CallList& calls);

  const Options options_;
  Mailbox mailbox_;
  SessionOpener opener_;
  EventLoop loop_;
  std::unique_ptr<Worker> worker_;
  std::thread thread_;
};

}  // namespace meridian::internal
