#pragma once

#include <chrono>
#include <cstddef>
#include <functional>
#include <string>

#include "meridian/credentials.h"

namespace meridian {

// Controls the retries after a 2xx code.
struct RetryPolicy {
  // The delay doubles from min_backoff to max_backoff, with jitter, and is never below the response's retry_after_ms.
  std::chrono::milliseconds min_backoff{10};
  std::chrono::milliseconds max_backoff{1000};
  // Ends a call at the 2xx code of that attempt. 0 means no limit.
  int max_attempt_count = 0;
};

// Configures a Client. Only credentials is required.
struct Options {
  Credentials credentials{};
  // The node that the client uses while it is healthy. The default is the one that the cluster advises.
  std::string preferred_address{};
  // Keeps the client to one connection, and to the configured addresses. By default it also uses the addresses that the nodes
  // advertise. Set it if those are unreachable, as behind a load balancer.
  bool disable_routing = false;
  // How long a call is retried before its outcome is unknown, unless the request sets timeout_ms.
  std::chrono::milliseconds request_timeout{30'000};
  // How long the node may answer neither calls nor pings before another is tried. Up to a quarter of it is added as jitter.
  std::chrono::milliseconds failover_timeout{200};
  // These bound the calls whose handlers have not run. Session calls are exempt.
  std::size_t max_pending_count = 8192;
  std::size_t max_pending_bytes = 64 << 20;
  RetryPolicy retry{};
  // Runs first on the I/O thread, where the game may set its name, affinity and priority. On a saturated Linux host, the policy
  // SCHED_BATCH keeps that thread from preempting the tick when flush wakes it (journal/design/cpp-sdk.md).
  std::function<void()> on_io_thread_start{};
};

}  // namespace meridian
