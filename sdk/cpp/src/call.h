#pragma once

#include <atomic>
#include <cstdint>
#include <list>
#include <optional>

#include "clock.h"
#include "meridian/result.h"

namespace meridian::internal {

struct Leader;

constexpr int kSlotBits = 14;
constexpr std::uint32_t kSlotCount = 1 << kSlotBits;
// A retry group is 1/kGroupCount of the slots.
constexpr std::size_t kGroupCount = 256;

inline std::uint32_t compute_slot(std::uint64_t key) {
  return static_cast<std::uint32_t>(key * 0x9E3779B97F4A7C15 >> (64 - kSlotBits));
}

// The hundreds digit of a code.
enum class CodeClass { kSuccess, kRefused, kNoResult, kFenced, kRejected };

inline CodeClass get_code_class(v1::Code code) { return static_cast<CodeClass>(code / 100); }

enum class CallKind { kRead, kAction, kResolve, kSession };

enum class CallState { kQueued, kSent, kAwaitingRetry };

struct Call;

// What the SDK's own code adds to a call.
struct CallHooks {
  // Runs on the I/O thread, before the handler is queued.
  std::function<void(Call&)> io_handler{};
  // Is set once the call's session must send nothing more. io_handler keeps it alive.
  const std::atomic<bool>* is_stopped = nullptr;
  // The limits of Options do not refuse the call.
  bool is_exempt = false;
};

// One request, from its submission until its handler has run. It moves between the threads as a node of a CallList.
struct Call {
  Call() = default;
  // Encodes request, after it has given a request ID to an action or an OpenSession that has none.
  Call(v1::Request& request, Duration default_timeout);

  // Sets the result to what response proves.
  void set_response(std::shared_ptr<const v1::Response> response);

  bool is_stopped() const { return hooks.is_stopped && *hooks.is_stopped; }

  // While the call awaits a retry, result.response is the latest response with a 2xx code.
  Result result;
  // Runs on the game's thread. It is empty in the SDK's own calls and in blocking calls.
  Handler handler;
  CallHooks hooks;
  // The call counts toward the limits of Options while this is not 0.
  std::size_t counted_bytes = 0;
  // The response is in a batch that would take the tick long to free, so the call returns to the I/O thread after its handler.
  bool has_large_batch = false;

  CallKind kind = CallKind::kRead;
  bool is_renewal = false;
  // The request ID is from the caller, who may have sent it before.
  bool has_caller_id = false;
  // The slot of the shard that serves the call first.
  std::uint32_t slot = 0;
  // The retry group in which the call waits, plus kGroupCount for an order. It is that of slot unless is_in_other_group.
  std::size_t group = 0;
  // The group of its book or second account, likewise. is_in_other_group is set while the two are swapped.
  std::optional<std::size_t> other_group;
  bool is_in_other_group = false;
  // Set after the first code 202.
  bool had_no_quorum = false;
  Time submit_time, deadline;

  std::uint64_t tag = 0;
  CallState state = CallState::kQueued;
  v1::Code last_code = v1::CODE_OK;
  // The attempts of a read that got code 203. Each doubles the timeout of the next.
  int timeout_count = 0;
  // Set while the attempt that is queued or sent bypasses the home link.
  Leader* leader = nullptr;
  Time route_time;
  // When the call leaves the backlog. It is Time() until the call first joins it.
  Time backlog_end_time;
  // Set while an attempt from the backlog is queued or sent.
  bool is_deferred = false;
};

using CallList = std::list<Call>;

// Returns the epoch of the lease of request that error refuses with code 300, or 0.
std::uint64_t find_stale_epoch(const v1::Request& request, const v1::Error& error);

// Returns a response that the SDK makes itself.
std::shared_ptr<const v1::Response> make_failure(v1::Code code, const std::string& message);

// Returns the result that stands for a request that was not accepted.
Result make_refusal(SubmitStatus status, const v1::Request& request);

}  // namespace meridian::internal
