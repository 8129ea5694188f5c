#pragma once

#include <atomic>
#include <set>

#include "meridian/session.h"

namespace meridian::internal {

// The part of a session that both threads use. The I/O thread sets id before the game gets the Session.
struct SessionState {
  explicit SessionState(const std::shared_ptr<const SessionOptions>& owned)
      : options(owned),
        timeout(owned->timeout),
        has_notifications(owned->on_notification),
        max_queued_notification_count(owned->max_queued_notification_count) {}

  // The Session owns the callbacks, so that none runs after its end, and the I/O thread never destroys what they capture.
  std::weak_ptr<const SessionOptions> options;
  std::chrono::milliseconds timeout;
  bool has_notifications;
  std::size_t max_queued_notification_count;
  v1::Session id{};
  std::atomic<bool> is_live = true, is_renewal_refused = false;

  // The calls of on_notification, and the call of on_gap for an overflow of those, that are queued for the game's thread.
  std::atomic<std::size_t> queued_notification_count = 0;
  std::atomic<bool> is_overflow_queued = false;
  // The accounts and epochs that were passed to on_lease_lost. Only the I/O thread uses it.
  std::set<std::pair<std::uint64_t, std::uint64_t>> lost_leases;
};

}  // namespace meridian::internal
