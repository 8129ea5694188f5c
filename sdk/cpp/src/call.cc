#include "call.h"

#include "meridian/requests.h"

namespace meridian::internal {
namespace {

constexpr int kItemCounterBits = 48;

// Returns kSlotCount, which no shard has, for a request that is never routed.
std::uint32_t find_slot(const v1::Request& request) {
  switch (request.body_case()) {
    case v1::Request::kAction:
      return compute_slot(request.action().actor());
    case v1::Request::kRead:
      if (!request.read().accounts().empty()) return compute_slot(request.read().accounts(0).account());
      return compute_slot(std::uint64_t{1} << 63 | request.read().book().commodity());
    case v1::Request::kListOrders:
      return compute_slot(request.list_orders().account());
    case v1::Request::kListHistory:
      return compute_slot(request.list_history().account());
    case v1::Request::kGetItem:
      return static_cast<std::uint32_t>(request.get_item().item_id() >> kItemCounterBits) % kSlotCount;
    default:
      return kSlotCount;
  }
}

// Only successes and 4xx codes are stored under the request ID. Any other code describes one attempt, so it is a rejection only
// if it also rules out every other copy of the request.
bool is_rejection(CallKind kind, v1::Code code, int attempt_count) {
  const CodeClass code_class = get_code_class(code);
  if (code_class == CodeClass::kNoResult || code_class > CodeClass::kRejected) return false;
  if (code_class == CodeClass::kRejected || kind == CallKind::kRead || kind == CallKind::kSession) return true;
  if (kind == CallKind::kResolve) return false;
  // Every copy has the same body.
  if (code == v1::CODE_INVALID_ARGUMENT || code == v1::CODE_LIMIT_EXCEEDED) return true;
  if (code == v1::CODE_REQUEST_ID_CONFLICT) return attempt_count <= 1;
  // A copy may exist under another lease or credential.
  if (kind == CallKind::kRepeatedAction) return false;
  // Every copy names the same lease, which never becomes live again.
  if (code_class == CodeClass::kFenced) return true;
  // A refusal of the credential ends a connection, not an attempt, so every attempt that was sent may have passed.
  return attempt_count <= (code == v1::CODE_UNAUTHENTICATED ? 0 : 1);
}

CallKind get_call_kind(const v1::Request& request) {
  switch (request.body_case()) {
    case v1::Request::kAction:
      return request.action().request_id().empty() ? CallKind::kNewAction : CallKind::kRepeatedAction;
    case v1::Request::kResolveRequest:
      return CallKind::kResolve;
    case v1::Request::kOpenSession:
    case v1::Request::kRenewSession:
    case v1::Request::kCloseSession:
    case v1::Request::kSubscribe:
      return CallKind::kSession;
    default:
      return CallKind::kRead;
  }
}

}  // namespace

Call::Call(v1::Request& request, Duration default_timeout)
    : kind(get_call_kind(request)),
      is_renewal(request.has_renew_session()),
      slot(find_slot(request)),
      submit_time(Clock::now()),
      deadline(submit_time + (request.timeout_ms() == 0 ? default_timeout : std::chrono::milliseconds(request.timeout_ms()))) {
  if (kind == CallKind::kNewAction) request.mutable_action()->set_request_id(make_request_id());
  result.encoded_request = request.SerializeAsString();
}

void Call::set_response(std::shared_ptr<const v1::Response> response) {
  const v1::Code code = response->error().code();
  result.response = std::move(response);
  if (code == v1::CODE_OK) {
    result.outcome = Outcome::kCommitted;
  } else {
    result.outcome = is_rejection(kind, code, result.attempt_count) ? Outcome::kRejected : Outcome::kUnknown;
  }
}

std::shared_ptr<const v1::Response> make_failure(v1::Code code, const std::string& message) {
  auto response = std::make_shared<v1::Response>();
  response->mutable_error()->set_code(code);
  response->mutable_error()->set_message(message);
  return response;
}

Result make_refusal(SubmitStatus status, const v1::Request& request) {
  const v1::Code code = status == SubmitStatus::kQueueFull  ? v1::CODE_OVERLOADED
                        : status == SubmitStatus::kClosed   ? v1::CODE_UNAVAILABLE
                        : status == SubmitStatus::kTooLarge ? v1::CODE_LIMIT_EXCEEDED
                                                            : v1::CODE_INVALID_ARGUMENT;
  // Like any unknown outcome, it needs a request ID that a retry or a resolve can name.
  v1::Request identified = request;
  Call refused(identified, {});
  refused.set_response(make_failure(code, to_string(status)));
  return std::move(refused.result);
}

}  // namespace meridian::internal
