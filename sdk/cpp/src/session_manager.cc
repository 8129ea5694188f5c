#include "session_manager.h"

#include <bit>

namespace meridian::internal {
namespace {

constexpr int kRenewalsPerTimeout = 4;
constexpr std::size_t kMaxLostLeaseCount = 1 << 16;

constexpr Duration kMinResubscribeDelay = 100ms;

std::shared_ptr<const v1::Response> wrap_error(const v1::Error& error) { return make_failure(error.code(), error.message()); }

}  // namespace

SessionManager::Entry::Entry(SessionManager& manager, std::shared_ptr<SessionState> session_state, Duration session_timeout)
    : state(std::move(session_state)),
      renewal_interval(session_timeout / kRenewalsPerTimeout),
      renewal_phase(draw_duration(session_timeout)),
      renewal_timer(manager.loop_, [this, &manager] { manager.send_renewal(*this); }),
      subscription_timer(manager.loop_, [this, &manager] { manager.send_subscribe(*this); }),
      subscription_id(++manager.last_subscription_id_) {}

void SessionManager::start_session(std::shared_ptr<SessionState> state, Call& opening) {
  if (!opening.result.is_committed()) return;
  const v1::SessionResult& opened = opening.result.response->session();
  state->id = opened.session();
  const Duration timeout = opened.timeout_ms() == 0 ? state->timeout : std::chrono::milliseconds(opened.timeout_ms());
  Entry& entry = entries_.try_emplace({state->id.location(), state->id.incarnation()}, *this, state, timeout).first->second;
  schedule_renewal(entry);
  if (!state->has_notifications) return;
  Call& held = entry.opening.emplace_back();
  held.result = opening.result;
  held.handler = std::exchange(opening.handler, nullptr);
  held.counted_bytes = opening.counted_bytes;
  send_subscribe(entry);
}

SessionManager::Entry* SessionManager::find_entry(const v1::Session& id) {
  const auto found = entries_.find({id.location(), id.incarnation()});
  return found == entries_.end() ? nullptr : &found->second;
}

void SessionManager::remove_session(const SessionState& state) { entries_.erase({state.id.location(), state.id.incarnation()}); }

void SessionManager::remove_all_sessions(const std::shared_ptr<const v1::Response>& failure) {
  while (!entries_.empty()) {
    Entry& entry = entries_.begin()->second;
    entry.state->is_live = false;
    end_session(entry, failure);
  }
}

void SessionManager::end_session(Entry& entry, const std::shared_ptr<const v1::Response>& failure) {
  const bool was_live = entry.state->is_live.exchange(false);
  if (!entry.opening.empty()) {
    // The open has committed, and has revoked the earlier session.
    entry.opening.front().result.outcome = Outcome::kUnknown;
    entry.opening.front().result.response = failure;
    engine_.post_calls(std::move(entry.opening));
  } else if (was_live) {
    // Any other code does not show the session's end, so no attempt of its calls may follow on_revoked.
    if (failure->error().code() != v1::CODE_SESSION_REVOKED) {
      entry.state->is_renewal_refused = true;
      engine_.fail_stopped_calls();
    }
    post_callback(entry.state, [failure](const SessionOptions& options) {
      if (options.on_revoked) options.on_revoked(failure->error());
    });
  }
  remove_session(*entry.state);
}

// handle runs unless the session is removed first.
std::uint64_t SessionManager::send_call(Entry& entry, v1::Request request, void (SessionManager::*handle)(Entry&, const Call&)) {
  return engine_.send_call(std::move(request), [this, state = entry.state, handle](Call& ended) {
    if (Entry* found = find_entry(state->id)) (this->*handle)(*found, ended);
  });
}

void SessionManager::post_callback(const std::shared_ptr<SessionState>& state,
                                   std::function<void(const SessionOptions&)> callback) {
  engine_.post_callback([state, callback = std::move(callback)] {
    if (const auto options = state->options.lock()) callback(*options);
  });
}

void SessionManager::schedule_renewal(Entry& entry) {
  const Time now = Clock::now();
  entry.renewal_timer.set_deadline(now + entry.renewal_interval -
                                   (now.time_since_epoch() + entry.renewal_phase) % entry.renewal_interval);
}

void SessionManager::send_renewal(Entry& entry) {
  v1::Request request;
  // A short timeout replaces an attempt that is stuck on its way, well before the session expires.
  request.set_timeout_ms(std::max(1u, static_cast<std::uint32_t>(entry.renewal_interval / 1ms)));
  *request.mutable_renew_session()->mutable_session() = entry.state->id;
  send_call(entry, std::move(request), &SessionManager::finish_renewal);
}

void SessionManager::finish_renewal(Entry& entry, const Call& renewal) {
  switch (renewal.result.outcome) {
    case Outcome::kCommitted:
      // In a slow cluster, the dials of thousands of clients may still be waiting.
      if (std::exchange(entry.failed_renewal_count, 0) > 0) engine_.cancel_node_change();
      return schedule_renewal(entry);
    case Outcome::kRejected:
      return end_session(entry, renewal.result.response);
    case Outcome::kUnknown:
      // A node that reaches other shards, but not this session's, is never suspected. The shard may also have no majority, so the
      // intervals between changes of the node double.
      if (std::has_single_bit(++entry.failed_renewal_count)) engine_.try_next_node(entry.renewal_interval / 2);
      return send_renewal(entry);
  }
}

void SessionManager::report_fence(const std::shared_ptr<SessionState>& state, const Result& result) {
  if (result.get_code() == v1::CODE_SESSION_REVOKED) {
    if (Entry* entry = find_entry(state->id)) end_session(*entry, result.response);
    return;
  }
  const v1::Error& error = result.response->error();
  const std::uint64_t epoch = find_stale_epoch(result.make_retry(), error);
  if (epoch != 0 && epoch <= error.current_epoch()) report_lost_lease(state, error.account(), epoch);
}

void SessionManager::report_lost_lease(const std::shared_ptr<SessionState>& state, std::uint64_t account, std::uint64_t epoch) {
  if (state->lost_leases.size() >= kMaxLostLeaseCount) state->lost_leases.clear();
  if (!state->lost_leases.emplace(account, epoch).second) return;
  post_callback(state, [account, epoch](const SessionOptions& options) {
    v1::Lease lease;
    lease.set_account(account);
    lease.set_epoch(epoch);
    if (options.on_lease_lost) options.on_lease_lost(lease);
  });
}

void SessionManager::handle_new_connection() {
  // Sending starts only after the cancellations, or the first batch would repeat calls with older timestamps.
  for (auto& [key, entry] : entries_) engine_.cancel_call(entry.subscribe_tag);
  for (auto& [key, entry] : entries_) {
    if (entry.state->has_notifications) send_subscribe(entry);
  }
}

void SessionManager::send_subscribe(Entry& entry) {
  entry.subscription_timer.set_deadline(kNever);
  engine_.cancel_call(entry.subscribe_tag);
  v1::Request request;
  *request.mutable_subscribe()->mutable_session() = entry.state->id;
  request.mutable_subscribe()->set_subscription_id(entry.subscription_id);
  request.mutable_subscribe()->set_resume_timestamp(entry.filter.get_resume_timestamp());
  entry.subscribe_tag = send_call(entry, std::move(request), &SessionManager::finish_subscribe);
}

void SessionManager::finish_subscribe(Entry& entry, const Call& subscribe) {
  const Result& result = subscribe.result;
  if (result.is_committed()) {
    entry.filter.advance_resume_timestamp(result.response->timestamp());
    engine_.post_calls(std::exchange(entry.opening, {}));
  } else if (result.outcome == Outcome::kRejected || !entry.opening.empty()) {
    end_session(entry, result.response);
  } else {
    send_subscribe(entry);
  }
}

void SessionManager::handle_notifications(const std::shared_ptr<const v1::NotificationBatch>& batch) {
  Entry* entry = find_entry(batch->session());
  if (!entry || !entry->state->has_notifications || batch->subscription_id() != entry->subscription_id) return;
  // A session that the game does not have yet leases nothing.
  if (entry->opening.empty()) {
    if (!batch->gaps().empty()) {
      post_callback(entry->state, [batch](const SessionOptions& options) {
        options.on_gap({{batch->gaps().begin(), batch->gaps().end()}});
      });
    }
    for (const v1::Notification& notification : batch->notifications()) {
      if (entry->filter.admit_notification(notification)) report_notification(*entry, {batch, &notification});
    }
  }
  entry->filter.advance_resume_timestamp(batch->resume_timestamp());
  if (!batch->has_error()) return;
  if (get_code_class(batch->error().code()) == CodeClass::kNoResult) {
    const Duration delay = std::max<Duration>(kMinResubscribeDelay, batch->error().retry_after_ms() * 1ms);
    entry->subscription_timer.set_deadline(Clock::now() + add_jitter(delay));
  } else {
    end_session(*entry, wrap_error(batch->error()));
  }
}

void SessionManager::report_notification(Entry& entry, std::shared_ptr<const v1::Notification> notification) {
  if (notification->lease_ended()) report_lost_lease(entry.state, notification->account(), notification->epoch());
  if (entry.state->queued_notification_count < entry.state->max_queued_notification_count) {
    entry.state->queued_notification_count++;
    post_callback(entry.state, [state = entry.state, notification](const SessionOptions& options) {
      state->queued_notification_count--;
      options.on_notification(*notification);
    });
  } else if (!entry.state->is_overflow_queued.exchange(true)) {
    post_callback(entry.state, [state = entry.state](const SessionOptions& options) {
      state->is_overflow_queued = false;
      Gap gap;
      gap.ranges.emplace_back().set_last(kSlotCount - 1);
      options.on_gap(gap);
    });
  }
}

}  // namespace meridian::internal
