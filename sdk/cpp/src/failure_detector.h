#pragma once

#include <algorithm>

#include "call.h"

namespace meridian::internal {

// Decides when the node of the home link is at fault. Slow or overloaded shards are never evidence: every client would then
// reconnect and resend at once, which turns a brief stall into a lasting overload.
class FailureDetector {
 public:
  enum class Decision { kWait, kPing, kFailOver };
  struct Check {
    Decision decision;
    Time next_time;
  };

  explicit FailureDetector(Duration failover_timeout) : silence_timeout_(add_timeout_jitter(failover_timeout)) {}

  bool is_suspecting() const { return suspicion_ != Suspicion::kNone; }
  bool is_silent() const { return suspicion_ == Suspicion::kSilent; }
  bool has_repeated_suspicions() const { return recent_suspicion_count_ > 1; }
  // Returns the silence after which to ping.
  Duration get_ping_delay() const { return get_timeout() / 3; }
  Time get_ping_time() const { return liveness_time_ + get_ping_delay(); }

  // Takes the code of a response.
  void record_code(Time now, v1::Code code);
  // Notes that a shard answered, or that there was nothing to wait for until now.
  void record_progress(Time now);
  // Notes the answer to a ping, or the progress of a large transfer.
  void record_liveness(Time now);
  // The time between these two has no pending call, and does not count as silence. The silence before it still counts, because
  // the last call may have ended by its own timeout.
  void begin_idle_interval(Time now) { idle_time_ = now; }
  void end_idle_interval(Time now);
  // Notes that no node accepted a connection. All of them will be slow when they return.
  void record_outage(Time now);
  // Takes ResponseBatch.min_failover_timeout_ms.
  void set_min_timeout(Duration timeout) { min_timeout_ = add_timeout_jitter(timeout); }
  // timer_delay is how late this check runs.
  Check check_node(Time now, Duration timer_delay, bool has_other_nodes);

 private:
  enum class Suspicion {
    kNone,
    // The node answers no ping: it is paused, unreachable or cut off from all peers.
    kSilent,
    // The node answers, but reaches none of the shards that calls need.
    kPartitioned,
  };

  // Returns a random duration from timeout to 1.25 times timeout.
  static Duration add_timeout_jitter(Duration timeout) { return timeout + draw_duration(timeout / 4); }
  void reset_timeouts_if_stable(Time now);
  Duration get_timeout() const { return std::max(silence_timeout_ * (1 << recent_suspicion_count_), min_timeout_); }
  Check start_suspicion(Time now, Suspicion cause);

  Duration silence_timeout_;
  Duration min_timeout_{};
  // The time of the last answer to a ping, or of the last progress.
  Time liveness_time_;
  // When the node first reported an unreachable shard after the last progress.
  Time unreachable_time_ = kNever;
  // When the node was last silent for silence_timeout_.
  Time slow_time_;
  Time idle_time_ = Clock::now();
  bool has_pinged_ = false;
  Suspicion suspicion_ = Suspicion::kNone;
  Time suspicion_time_;
  int recent_suspicion_count_ = 0;
};

}  // namespace meridian::internal
