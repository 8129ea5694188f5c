#pragma once

#include <queue>
#include <vector>

#include "call_table.h"
#include "meridian/options.h"

namespace meridian::internal {

// Keeps retries from multiplying an overload. A retry costs one token. Answers earn tokens, and an answered retry earns two, so a
// backlog drains at a doubling rate once the cluster recovers. Without a token a call waits; it does not fail.
class RetryBudget {
 public:
  explicit RetryBudget(std::size_t max_pending_count);
  void add_answer(bool is_retry);
  // Fails unless reserved_count tokens would remain.
  bool take_token(Time now, int reserved_count);

 private:
  double token_count_, capacity_;
  Time refill_time_;
};

// Holds the calls that await a retry.
//
// Those that an outage has delayed form the backlog. Retried together when it ends, they would overload the cluster, so they are
// sent as deferred requests, a window at a time and the oldest first. Only the last tokens go to the calls in turn, so that old
// calls for a shard that is still down cannot starve the others.
class RetryScheduler {
 public:
  RetryScheduler(CallTable& table, const Options& options);

  // Takes a call whose attempt got a 2xx code, and returns the time at which to call queue_due_retries.
  Time schedule_retry(Call& call, Time now, Duration retry_after);
  // Makes the call await a retry at retry_time, if it belongs in the backlog.
  bool add_to_backlog(Call& call, Time now, Time retry_time);
  // Counts a response without a 2xx code.
  void add_answer(bool is_retry);
  // Queues the retries that should not wait for a batch, and returns the time at which to call it again.
  Time queue_due_retries(Time now);
  // Queues the due retries, for a batch that is about to be sent.
  void queue_retries_for_batch(Time now);

 private:
  // An entry is obsolete once its call has left the wait after attempt_count attempts.
  struct Entry {
    Time time;
    std::uint64_t tag;
    int attempt_count;
    auto operator<=>(const Entry&) const = default;
  };
  using Heap = std::priority_queue<Entry, std::vector<Entry>, std::greater<>>;

  bool is_backlog_empty() const { return backlog_.empty() && backlog_by_age_.empty() && table_.get_deferred_count() == 0; }
  bool is_delayed_by_outage(const Call& call, Time now) const;
  // Returns null if entry is obsolete.
  Call* find_waiting_call(const Entry& entry);
  Time queue_limited_retries(Time now);
  Time queue_backlog_retries(Time now);
  Time queue_retries(Heap& retries, Time now, RetryBudget* budget, int reserved_token_count = 0);

  CallTable& table_;
  RetryPolicy policy_;
  RetryBudget budget_, backlog_budget_;
  Heap free_retries_, budgeted_retries_;
  // At the end of its backoff, a call moves from backlog_ to both others. Sending it makes one of those entries obsolete.
  Heap backlog_, backlog_by_age_, backlog_by_due_time_;
  // The greatest size of the backlog since it was last empty.
  std::size_t backlog_peak_count_ = 0;
  Time last_batch_time_;
};

}  // namespace meridian::internal
