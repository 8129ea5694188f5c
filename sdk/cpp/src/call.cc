#include "call.h"

#include <array>

#include "meridian/requests.h"

namespace meridian::internal {
namespace {

constexpr int kItemCounterBits = 48;

std::uint32_t compute_book_slot(std::uint32_t commodity) { return compute_slot(std::uint64_t{1} << 63 | commodity); }

std::size_t find_group(const v1::Request& request, std::uint32_t slot) {
  const bool is_order = request.action().has_place_order() || request.action().has_amend_order();
  return std::min(slot, kSlotCount - 1) * kGroupCount / kSlotCount + (is_order ? kGroupCount : 0);
}

// Returns the account of the operation, and its recipient or 0.
std::array<std::uint64_t, 2> list_accounts(const v1::Operation& o) {
  return {o.mint_item().account() | o.burn_item().account() | o.move_item().account() | o.split_item().account() |
              o.merge_items().account() | o.set_attributes().account() | o.mint_money().account() | o.burn_money().account() |
              o.pay().account() | o.set_claim().account() | o.set_draw_locations().account(),
          o.move_item().to_account() | o.split_item().to_account() | o.pay().to_account()};
}

// Returns the group of the action's book, or of the first other account in its operations.
std::optional<std::size_t> find_other_group(const v1::Request& request) {
  const v1::Action& action = request.action();
  const std::uint32_t commodity =
      action.place_order().commodity() | action.amend_order().commodity() | action.cancel_orders().commodity();
  if (commodity != 0) return find_group(request, compute_book_slot(commodity));
  for (const v1::Operation& operation : action.transaction().operations()) {
    for (const std::uint64_t account : list_accounts(operation)) {
      if (account != 0 && account != action.actor()) return find_group(request, compute_slot(account));
    }
  }
  return std::nullopt;
}

// Returns kSlotCount, which no shard has, for a request that is never routed.
std::uint32_t find_slot(const v1::Request& request) {
  switch (request.body_case()) {
    case v1::Request::kAction:
      return compute_slot(request.action().actor());
    case v1::Request::kRead:
      if (!request.read().accounts().empty()) return compute_slot(request.read().accounts(0).account());
      return compute_book_slot(request.read().book().commodity());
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
bool is_rejection(const Call& call) {
  const v1::Error& error = call.result.response->error();
  const CodeClass code_class = get_code_class(error.code());
  if (code_class == CodeClass::kNoResult || code_class > CodeClass::kRejected) return false;
  if (call.kind == CallKind::kRead || call.is_renewal) return true;
  if (call.kind == CallKind::kResolve) {
    return code_class == CodeClass::kRejected &&
           (!error.closure().sessions_only() || call.result.make_retry().resolve_request().with_session());
  }
  if (code_class == CodeClass::kRejected) return true;
  // A copy may exist with another body, lease or credential.
  if (call.has_caller_id) return false;
  if (code_class == CodeClass::kFenced) {
    // An OpenSession has committed. Every copy of an action names the same lease, which is never live again once it was granted.
    const v1::Request request = call.result.make_retry();
    return !request.has_open_session() && find_stale_epoch(request, error) <= error.current_epoch();
  }
  // Even the same bytes can be valid on another node, which has another release or knows another cluster version.
  // A refusal of the credential ends a connection, not an attempt, so every attempt that was sent may have passed.
  return call.result.attempt_count <= (error.code() == v1::CODE_UNAUTHENTICATED ? 0 : 1);
}

// A node of a release without that filter drops it from a ListHistory, and returns every record.
bool ignores_credential_filter(const Result& pending, const v1::Response& response) {
  const std::uint64_t credential_id = response.has_history() ? pending.make_retry().list_history().credential_id() : 0;
  return credential_id != 0 && std::ranges::any_of(response.history().records(), [&](const v1::TransactionRecord& record) {
           return record.credential_id() != credential_id;
         });
}

CallKind get_call_kind(const v1::Request& request) {
  switch (request.body_case()) {
    case v1::Request::kAction:
      return CallKind::kAction;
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
      group(find_group(request, slot)),
      other_group(find_other_group(request)),
      submit_time(Clock::now()),
      deadline(submit_time + (request.timeout_ms() == 0 ? default_timeout : std::chrono::milliseconds(request.timeout_ms()))) {
  if (request.has_action() || request.has_open_session()) {
    std::string& request_id = *(request.has_action() ? request.mutable_action()->mutable_request_id()
                                                     : request.mutable_open_session()->mutable_request_id());
    has_caller_id = !request_id.empty();
    if (!has_caller_id) request_id = make_request_id();
  }
  result.encoded_request = request.SerializeAsString();
}

void Call::set_response(std::shared_ptr<const v1::Response> response) {
  if (ignores_credential_filter(result, *response)) {
    response = make_failure(v1::CODE_INVALID_ARGUMENT,
                            "the node has ignored credential_id, which needs cluster version 6: finish the cluster's upgrade");
  }
  const v1::Code code = response->error().code();
  result.response = std::move(response);
  if (code == v1::CODE_OK) {
    result.outcome = Outcome::kCommitted;
  } else {
    result.outcome = is_rejection(*this) ? Outcome::kRejected : Outcome::kUnknown;
  }
}

std::uint64_t find_stale_epoch(const v1::Request& request, const v1::Error& error) {
  for (const v1::Lease& lease : request.action().leases()) {
    if (error.code() == v1::CODE_STALE_LEASE && lease.account() == error.account()) return lease.epoch();
  }
  return 0;
}

std::shared_ptr<const v1::Response> make_failure(v1::Code code, const std::string& message) {
  auto response = std::make_shared<v1::Response>();
  response->mutable_error()->set_code(code);
  response->mutable_error()->set_message(message);
  return response;
}

Result make_refusal(SubmitStatus status, const v1::Request& request) {
  const v1::Code code = status == SubmitStatus::kQueueFull        ? v1::CODE_OVERLOADED
                        : status == SubmitStatus::kClosed         ? v1::CODE_UNAVAILABLE
                        : status == SubmitStatus::kRenewalRefused ? v1::CODE_UNAUTHENTICATED
                        : status == SubmitStatus::kTooLarge       ? v1::CODE_LIMIT_EXCEEDED
                                                                  : v1::CODE_INVALID_ARGUMENT;
  // Like any unknown outcome, it needs a request ID that a retry or a resolve can name.
  v1::Request identified = request;
  Call refused(identified, {});
  refused.set_response(make_failure(code, to_string(status)));
  return std::move(refused.result);
}

}  // namespace meridian::internal
