#pragma once

#include <algorithm>
#include <unordered_map>

#include "meridian/v1/notification.pb.h"

namespace meridian::internal {

// Drops the notifications that a failover repeats.
class NotificationFilter {
 public:
  std::int64_t get_resume_timestamp() const { return resume_timestamp_; }

  // Returns whether notification is new, and remembers it if so.
  bool admit_notification(const v1::Notification& notification) {
    if (notification.timestamp() <= resume_timestamp_) return false;
    const Position position{notification.timestamp(), notification.transaction_id()};
    Position& last = last_positions_[notification.account()];
    return std::exchange(last, std::max(last, position)) < position;
  }

  void advance_resume_timestamp(std::int64_t timestamp) {
    if (timestamp <= resume_timestamp_) return;
    resume_timestamp_ = timestamp;
    std::erase_if(last_positions_, [timestamp](const auto& entry) { return entry.second.first <= timestamp; });
  }

 private:
  // The timestamp and the ID of a transaction.
  using Position = std::pair<std::int64_t, std::uint64_t>;

  std::int64_t resume_timestamp_ = 0;
  // For each account, the last notification above resume_timestamp_.
  std::unordered_map<std::uint64_t, Position> last_positions_;
};

}  // namespace meridian::internal
