#pragma once

#include <map>

#include "engine.h"
#include "notification_filter.h"
#include "session_state.h"

namespace meridian::internal {

// Renews a client's sessions, keeps their subscriptions, and reports what they lose. Only the I/O thread uses it.
class SessionManager final : public Engine::Observer {
 public:
  // engine may be constructed later.
  SessionManager(EventLoop& loop, Engine& engine) : loop_(loop), engine_(engine) {}

  // Takes a call of OpenSession that has ended. With notifications, its handler is held until the subscription has started, so
  // that no checkout precedes that.
  void start_session(std::shared_ptr<SessionState> state, Call& opening);
  // Takes a call of the session that has ended with a 3xx code.
  void report_fence(const std::shared_ptr<SessionState>& state, const Result& result);
  // Stops the renewal and the subscription.
  void remove_session(const SessionState& state);
  // Removes all sessions. Those that the game does not have yet end with failure.
  void remove_all_sessions(const std::shared_ptr<const v1::Response>& failure);

  void handle_new_connection() override;
  void handle_notifications(const std::shared_ptr<const v1::NotificationBatch>& batch) override;

 private:
  // The location and the incarnation.
  using Key = std::pair<std::uint64_t, std::uint64_t>;

  struct Entry {
    Entry(SessionManager& manager, std::shared_ptr<SessionState> session_state, Duration session_timeout);

    std::shared_ptr<SessionState> state;
    Duration renewal_interval;
    // Keeps instances that start or recover together from renewing, and changing nodes, together.
    Duration renewal_phase;
    Timer renewal_timer, subscription_timer;
    // These count consecutive failures.
    unsigned failed_renewal_count = 0;
    std::uint64_t subscription_id;
    // The latest call of Subscribe.
    std::uint64_t subscribe_tag = 0;
    // The call of OpenSession, while it is held.
    CallList opening;
    NotificationFilter filter;
  };

  Entry* find_entry(const v1::Session& id);
  std::uint64_t send_call(Entry& entry, v1::Request request, void (SessionManager::*handle)(Entry&, const Call&));
  void post_callback(const std::shared_ptr<SessionState>& state, std::function<void(const SessionOptions&)> callback);
  void schedule_renewal(Entry& entry);
  void send_renewal(Entry& entry);
  void finish_renewal(Entry& entry, const Call& renewal);
  void send_subscribe(Entry& entry);
  void finish_subscribe(Entry& entry, const Call& subscribe);
  void report_notification(Entry& entry, std::shared_ptr<const v1::Notification> notification);
  void report_lost_lease(const std::shared_ptr<SessionState>& state, std::uint64_t account, std::uint64_t epoch);
  // Destroys entry.
  void end_session(Entry& entry, const std::shared_ptr<const v1::Response>& failure);

  EventLoop& loop_;
  Engine& engine_;
  std::map<Key, Entry> entries_;
  std::uint64_t last_subscription_id_ = 0;
};

}  // namespace meridian::internal
