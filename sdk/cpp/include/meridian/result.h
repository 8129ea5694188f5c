#pragma once

#include <functional>
#include <memory>
#include <string>

#include "meridian/v1/ledger.pb.h"

namespace meridian {

// What is known about a call.
enum class Outcome {
  // The action may have committed, or may still commit. Submit Result::make_retry or Result::make_resolve. Never treat it as a
  // rejection.
  kUnknown,
  // The action is durable, or the read succeeded.
  kCommitted,
  // No attempt of the call committed or ever will.
  kRejected,
};

// Returns "unknown", "committed" or "rejected".
const char* to_string(Outcome outcome);

// The end of a call. A copy stays valid after the handler returns.
struct Result {
  Outcome outcome = Outcome::kUnknown;
  // The number of times that the request was sent.
  int attempt_count = 0;
  // Never null in a result of the SDK. The responses of one batch share their memory: copy a message to keep it for long.
  std::shared_ptr<const v1::Response> response{};
  // The request, with the request ID and the session that the SDK gave it.
  std::string encoded_request{};

  bool is_committed() const { return outcome == Outcome::kCommitted; }
  v1::Code get_code() const { return response->error().code(); }
  // Returns the outcome, and for a failure the code and the message.
  std::string format_message() const;
  // Returns the request with its request ID, so that it takes effect at most once however often it is submitted.
  v1::Request make_retry() const;
  // Returns a request that settles an unknown outcome: it gets the action's response, or is rejected with code 400, after which
  // the action can never commit. For any other call, including a resolve, it is make_retry.
  v1::Request make_resolve() const;
};

using Handler = std::function<void(const Result&)>;

// Any value but kAccepted means that nothing was sent, that the request can be submitted again, and that the handler never runs.
enum class [[nodiscard]] SubmitStatus{
    kAccepted,
    // Options::max_pending_count or max_pending_bytes is reached.
    kQueueFull,
    kClosed,
    // The encoded request exceeds 2 MiB.
    kTooLarge,
    // The request has no body, as after an earlier submit, or the handler is empty.
    kIncomplete,
    // SessionOptions::timeout is not from 1 to 2^32 - 1 ms, or only one of on_notification and on_gap is set.
    kInvalidSessionOptions,
    // The credential was refused for a renewal of the session.
    kRenewalRefused,
};

// Returns the cause in words.
const char* to_string(SubmitStatus status);

}  // namespace meridian
