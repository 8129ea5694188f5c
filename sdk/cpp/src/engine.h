#pragma once

#include "home_link.h"
#include "mailbox.h"
#include "retry_scheduler.h"
#include "router.h"

namespace meridian::internal {

// Sends calls until they have results. Only the I/O thread uses it, so it has no lock.
//
// A call has no timer of its own. One timer, which runs only while calls are pending, drives retries, deadlines and failover.
class Engine final : HomeLink::Listener {
 public:
  // Gets the events of the home link that belong to no call.
  class Observer {
   public:
    virtual void handle_new_connection() = 0;
    virtual void handle_notifications(const std::shared_ptr<const v1::NotificationBatch>& batch) = 0;

   protected:
    ~Observer() = default;
  };

  Engine(EventLoop& loop, const Options& options, Mailbox& mailbox, Observer& observer);

  // Follows a failed renewal. It moves the client to another node, or during a large transfer only the renewals.
  void try_next_node(Duration min_age);
  // Follows a successful renewal after failed ones.
  void cancel_node_change() { home_.cancel_probe(); }

  // Takes calls, and sends them as one batch.
  void send_calls(CallList calls);
  // Sends a call of the SDK's own, and returns its tag.
  std::uint64_t send_call(v1::Request request, std::function<void(Call&)> io_handler);
  // Forgets the call, if it is pending.
  void cancel_call(std::uint64_t tag);
  // These queue work for the game's thread, before the handler of the call whose io_handler is running. Only an io_handler and
  // Observer::handle_notifications may call them.
  void post_calls(CallList calls) { deliverable_.splice(deliverable_.end(), calls); }
  void post_callback(std::function<void()> callback);
  // Ends the calls whose session must send nothing more. Only those two may call it.
  void fail_stopped_calls();
  // Ends every pending call, including those of unsent, with a response that the SDK makes itself.
  void fail_calls(v1::Code code, const std::string& message, CallList unsent = {});

 private:
  void handle_frame(Connection& source, std::string_view payload) override;
  void handle_partial_frame(Connection& source, std::size_t received_bytes) override;
  void handle_writable(Connection& source) override;
  void handle_error(Connection& source, const ConnectionError& error) override;
  void handle_link_change() override;
  void retire_connection(std::unique_ptr<Connection> previous) override;
  bool take_renewal_link(std::unique_ptr<Connection>& dialed) override;
  bool has_large_transfer() override;
  void handle_dial_error(const ConnectionError& error) override;

  const Call* find_oldest_upload();
  void select_upload();
  void promote_renewal_link();
  void send_batch(Time now);
  void handle_batch_fields(Connection& source, Leader* leader, const std::shared_ptr<const v1::ResponseBatch>& batch, Time now);
  void match_response(Leader* source, std::shared_ptr<const v1::Response> response, bool is_batch_large, Time now);
  void drop_connection(Connection& failed);
  void resend_calls(Time now);
  void complete_call(Call& call, std::shared_ptr<const v1::Response> response);
  void remove_call(Call& call, CallList& destination);
  void deliver_results();
  void publish_connection_status();
  void arm_timer(Time now, Time deadline);
  void run_maintenance();
  void expire_calls(Time now);

  Mailbox& mailbox_;
  Observer& observer_;
  Duration request_timeout_, failover_timeout_;
  int max_attempt_count_;
  CallTable table_;
  RetryScheduler retries_;
  HomeLink home_;
  Router router_;
  Timer timer_;
  // When timer_ was due, and when to look for calls that are past their deadline.
  Time maintenance_time_, expiry_scan_time_ = kNever;
  // What the home link has received of its present frame.
  std::size_t partial_frame_bytes_ = 0;
  // These identify the one large request for which a change of node waits. upload_tag_ may be 0.
  std::uint64_t upload_tag_ = 0;
  int upload_attempt_count_ = 0;
  ConnectionError dial_error_;
  // The code 102 with which a node has ended a stream since the last new home link. It replaces the error of a round of dials:
  // after a rotation of the authority no node passes verification, so none refuses the token again.
  ConnectionError refusal_;
  // The io_handler of a call in ended_ has not run yet. The calls in deliverable_ are for the mailbox.
  CallList ended_, deliverable_;
  std::string batch_;
};

}  // namespace meridian::internal
