#pragma once

#include <algorithm>
#include <chrono>
#include <random>

namespace meridian::internal {

using namespace std::chrono_literals;

using Clock = std::chrono::steady_clock;
using Time = Clock::time_point;
using Duration = Clock::duration;

constexpr Time kNever = Time::max();

// Returns the generator for jitter. Request IDs do not use it.
inline std::minstd_rand& get_random_engine() {
  thread_local std::minstd_rand engine(std::random_device{}());
  return engine;
}

// Returns a random duration from 0 to limit.
inline Duration draw_duration(Duration limit) {
  return Duration(std::uniform_int_distribution<Duration::rep>(0, limit.count())(get_random_engine()));
}

// Returns a random duration from delay to 1.5 times delay.
inline Duration add_jitter(Duration delay) { return delay + draw_duration(delay / 2); }

// Returns the delay after attempt_count failed attempts, before jitter.
inline Duration compute_backoff(Duration min_backoff, Duration max_backoff, int attempt_count) {
  const int factor = 1 << std::clamp(attempt_count - 1, 0, 16);
  return min_backoff > max_backoff / factor ? max_backoff : min_backoff * factor;
}

}  // namespace meridian::internal
