#include "failure_detector.h"

namespace meridian::internal {
namespace {

// A node may report only unreachable shards for this many timeouts.
constexpr int kUnreachableFactor = 6;
// The timeouts double with each recent suspicion.
constexpr int kMaxSuspicionCount = 5, kOutageSuspicionCount = 4;
// They are reset after kStableFactor times their present length, plus kSuspicionResetDelay.
constexpr int kStableFactor = 3;
constexpr Duration kSuspicionResetDelay = 5s;

}  // namespace

void FailureDetector::record_code(Time now, v1::Code code) {
  // A node can produce 1xx and 2xx codes without any shard.
  if (const CodeClass code_class = get_code_class(code);
      code_class != CodeClass::kRefused && code_class != CodeClass::kNoResult) {
    record_progress(now);
  } else if (code == v1::CODE_UNAVAILABLE || code == v1::CODE_NO_QUORUM) {
    unreachable_time_ = std::min(unreachable_time_, now);
  }
}

void FailureDetector::record_progress(Time now) {
  unreachable_time_ = kNever;
  suspicion_ = Suspicion::kNone;
  record_liveness(now);
}

void FailureDetector::record_liveness(Time now) {
  liveness_time_ = now;
  has_pinged_ = false;
  if (suspicion_ == Suspicion::kSilent) suspicion_ = Suspicion::kNone;
  reset_timeouts_if_stable(now);
}

void FailureDetector::end_idle_interval(Time now) {
  const Duration idle_duration = now - idle_time_;
  liveness_time_ = std::min(now, liveness_time_ + idle_duration);
  if (unreachable_time_ != kNever) unreachable_time_ = std::min(now, unreachable_time_ + idle_duration);
  reset_timeouts_if_stable(now);
}

void FailureDetector::reset_timeouts_if_stable(Time now) {
  const Duration stable_duration = kStableFactor * silence_timeout_ * (1 << recent_suspicion_count_) + kSuspicionResetDelay;
  if (now - std::max(suspicion_time_, slow_time_) > stable_duration) recent_suspicion_count_ = 0;
}

void FailureDetector::record_outage(Time now) {
  suspicion_time_ = now;
  recent_suspicion_count_ = kOutageSuspicionCount;
}

FailureDetector::Check FailureDetector::check_node(Time now, Duration timer_delay, bool has_other_nodes) {
  const Duration timeout = get_timeout(), ping_delay = get_ping_delay();
  // This process was paused or starved, so responses may be waiting unread.
  if (timer_delay > ping_delay / 2) liveness_time_ += timer_delay;
  const Duration silence = now - liveness_time_;
  if (silence >= silence_timeout_) slow_time_ = now;
  if (has_other_nodes && std::max(unreachable_time_, suspicion_time_) <= now - kUnreachableFactor * timeout) {
    return start_suspicion(now, Suspicion::kPartitioned);
  }
  if (silence < ping_delay) return {Decision::kWait, liveness_time_ + ping_delay};
  if (!std::exchange(has_pinged_, true)) liveness_time_ = now - ping_delay;
  const Time failover_time = std::max(liveness_time_, suspicion_time_) + timeout;
  if (now >= failover_time) return start_suspicion(now, Suspicion::kSilent);
  // The ping is repeated, because a node that was cut off dropped the earlier one.
  return {Decision::kPing, std::min(now + ping_delay, failover_time)};
}

FailureDetector::Check FailureDetector::start_suspicion(Time now, Suspicion cause) {
  const Time next_time = now + get_ping_delay();
  suspicion_ = cause;
  suspicion_time_ = now;
  recent_suspicion_count_ = std::min(recent_suspicion_count_ + 1, kMaxSuspicionCount);
  return {Decision::kFailOver, next_time};
}

}  // namespace meridian::internal
