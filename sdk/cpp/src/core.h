#pragma once

#include <thread>

#include "session_manager.h"

namespace meridian::internal {

// The state that a Client shares with its Sessions, and the hand-over of calls between the game's threads and the I/O thread.
class Core {
 public:
  explicit Core(Options options);

  using IoHandler = std::function<void(Call&)>;

  // These are the methods of Client. io_handler may be empty.
  SubmitStatus submit(v1::Request& request, Handler handler, IoHandler io_handler);
  Result call(v1::Request& request, IoHandler io_handler);
  void flush();
  std::size_t run_handlers(Duration max_duration);
  void run_until_idle();
  void wait_until_connected();
  std::size_t get_pending_count();
  std::string get_address();

  // Ends the I/O thread, and leaves the results of all calls to run_handlers or discard_handlers.
  void stop();
  void discard_handlers() { discard_calls(mailbox_.completed); }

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
  EventLoop loop_;
  std::unique_ptr<Worker> worker_;
  std::thread thread_;
};

}  // namespace meridian::internal
