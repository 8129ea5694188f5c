#include "meridian/result.h"

#include "meridian/requests.h"

namespace meridian {

const char* to_string(Outcome outcome) {
  return outcome == Outcome::kCommitted ? "committed" : outcome == Outcome::kRejected ? "rejected" : "unknown";
}

const char* to_string(SubmitStatus status) {
  switch (status) {
    case SubmitStatus::kAccepted:
      return "accepted";
    case SubmitStatus::kQueueFull:
      return "max_pending_count or max_pending_bytes is reached";
    case SubmitStatus::kClosed:
      return "the client is closed";
    case SubmitStatus::kTooLarge:
      return "the request exceeds 2 MiB";
    case SubmitStatus::kInvalidSessionOptions:
      return "expected a timeout of 1 to 2^32 - 1 ms, and both on_notification and on_gap or neither";
    case SubmitStatus::kRenewalRefused:
      return "the session cannot be renewed, and keeps its leases until it expires or is replaced";
    case SubmitStatus::kIncomplete:
      break;
  }
  return "the request has no body, or the handler is empty";
}

std::string Result::format_message() const {
  if (is_committed()) return to_string(outcome);
  return std::string(to_string(outcome)) + ": code " + std::to_string(get_code()) + ": " + response->error().message();
}

v1::Request Result::make_retry() const {
  v1::Request request;
  if (!request.ParseFromString(encoded_request)) request.Clear();
  return request;
}

v1::Request Result::make_resolve() const {
  v1::Request request = make_retry();
  if (!request.has_action()) return request;
  return meridian::make_resolve(request.action());
}

}  // namespace meridian
