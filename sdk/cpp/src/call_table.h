#pragma once

#include <algorithm>
#include <array>
#include <deque>
#include <unordered_map>

#include "call.h"

namespace meridian::internal {

// The tags of the calls that wait for a connection's next batch. Those that have ended or moved since are skipped.
using SendQueue = std::deque<std::uint64_t>;

// The tags below kFirstCallTag belong to requests that are not in the table.
constexpr std::uint64_t kRoutesTag = 1, kAdviceTag = 2, kFirstCallTag = 3;

// The calls of the I/O thread that have no result yet, in the order of their submission.
class CallTable {
 public:
  CallList& get_calls() { return calls_; }
  SendQueue& get_home_queue() { return home_queue_; }
  std::size_t get_direct_count() const { return direct_count_; }
  std::size_t get_deferred_count() const { return deferred_count_; }
  std::size_t get_deferred_count(std::size_t group) const { return group_deferred_counts_[std::min(group, kGroupCount)]; }

  // Moves the first call of source to the table, and queues it.
  Call& add_call(CallList& source);
  // Returns null if the call has ended.
  Call* find_call(std::uint64_t tag);
  // Moves the call to destination.
  void remove_call(Call& call, CallList& destination);

  // Adds the call to the home link's queue.
  void queue_call(Call& call);
  // Removes the home link's tags of calls that are no longer queued.
  void prune_home_queue();
  // These mark the next attempt as direct or deferred, until end_attempt.
  void set_leader(Call& call, Leader& leader);
  void set_deferred(Call& call);
  // Takes any call whose attempt has been answered or abandoned.
  void end_attempt(Call& call);

  // Moves calls from the queue of leader, or of the home link if that is null, to an encoded RequestBatch, until that is full.
  void append_calls(std::string& batch, SendQueue& queue, const Leader* leader, Time now);

 private:
  CallList calls_;
  std::unordered_map<std::uint64_t, CallList::iterator> calls_by_tag_;
  std::uint64_t next_tag_ = kFirstCallTag;
  SendQueue home_queue_;
  std::size_t direct_count_ = 0, deferred_count_ = 0;
  // All orders share the last element, since those of a saturated book have many actors.
  std::array<std::uint32_t, kGroupCount + 1> group_deferred_counts_{};
};

}  // namespace meridian::internal
