#pragma once

#include <array>
#include <bitset>
#include <cstdint>
#include <map>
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
  bool take_token(Time now);

 private:
  double token_count_, capacity_;
  Time refill_time_;
};

// Holds the calls that await a retry.
//
// Those that an outage has delayed form the backlog. Retried together when it ends, they would overload the cluster, so they are
// sent as deferred requests, a window at a time and the oldest first. The calls of an unavailable shard are always overdue, and
// would take every token, so the due retries of the slots whose last response was an answer go first.
class RetryScheduler {
 public:
  RetryScheduler(CallTable& table, const Options& options);

  // Takes a call whose attempt got a 2xx code, and returns the time at which to call queue_due_retries.
  Time schedule_retry(Call& call, Time now, Duration retry_after);
  // Makes the call await a retry at retry_time, if it belongs in the backlog.
  bool add_to_backlog(Call& call, Time now, Time retry_time, Duration retry_after = {});
  // Counts a response without a 2xx code.
  void add_answer(const Call& call, v1::Code code);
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
    bool operator>(const Entry& other) const { return time != other.time ? time > other.time : tag > other.tag; }
  };
  using Heap = std::priority_queue<Entry, std::vector<Entry>, std::greater<>>;
  // Has a heap for each group with an entry.
  struct Queue {
    void add_entry(const Call& call, Time time);
    void remove_first_entry(std::size_t group);

    std::map<std::size_t, Heap> groups;
    std::size_t entry_count = 0;
  };
  static constexpr std::size_t kNoGroupLimit = SIZE_MAX;

  // Chooses the group in which a call of two shards waits, since code 202 does not say which of them is unavailable. In a group
  // that answers, the call would be preferred at each retry.
  void attribute_refusal(Call& call, Time now);
  std::size_t get_backlog_window() const;
  std::size_t get_backlog_size() const { return backlog_.entry_count + backlog_by_age_.entry_count; }
  bool is_backlog_empty() const { return get_backlog_size() + table_.get_deferred_count() == 0; }
  bool should_hold(const Call& call, Time now, Duration retry_after) const;
  // Returns the group whose first entry is next, and that entry. retries is not empty. A group that has group_limit
  // deferred calls in flight comes last.
  std::pair<std::size_t, Entry> find_next_entry(const Queue& retries, Time now, std::size_t group_limit = kNoGroupLimit) const;
  // Returns null if entry is obsolete.
  Call* find_waiting_call(const Entry& entry);
  Time queue_limited_retries(Time now);
  Time queue_retries(Queue& retries, Time now, RetryBudget* budget, std::size_t group_limit = kNoGroupLimit);

  CallTable& table_;
  RetryPolicy policy_;
  RetryBudget budget_, backlog_budget_;
  // A call moves from backlog_ to backlog_by_age_ once it is due and its group is not failing. There its entry has its
  // submit_time.
  Queue free_retries_, budgeted_retries_, backlog_, backlog_by_age_;
  // Set for each group whose last response was a refusal that a change of leader does not explain.
  std::bitset<kGroupCount> is_failing_;
  // The time of each group's last code 202. Among the failing groups, the one that has just got it goes last.
  std::array<Time, kGroupCount> no_quorum_times_{};
  // The greatest size of the backlog since it was last empty.
  std::size_t backlog_peak_count_ = 0;
  Time last_batch_time_;
};

}  // namespace meridian::internal
