#include "meridian/session.h"

#include "core.h"

namespace meridian {
namespace {

// Sets the session of an action, and returns the hooks that report a lost lease or a revocation.
internal::CallHooks bind_request(v1::Request& request, internal::Core& core,
                                 const std::shared_ptr<internal::SessionState>& state) {
  if (request.has_action()) *request.mutable_action()->mutable_session() = state->id;
  const auto report_fence = [&core, state](internal::Call& ended) {
    if (internal::get_code_class(ended.result.get_code()) == internal::CodeClass::kFenced)
      core.get_sessions().report_fence(state, ended.result);
  };
  return {report_fence, &state->is_renewal_refused};
}

void stop_renewal(internal::Core& core, const std::shared_ptr<internal::SessionState>& state) {
  if (state->is_live.exchange(false)) core.post([&core, state] { core.get_sessions().remove_session(*state); });
}

}  // namespace

bool Gap::contains(std::uint64_t account) const {
  const std::uint32_t slot = internal::compute_slot(account);
  return std::ranges::any_of(ranges,
                             [slot](const v1::SlotRange& range) { return range.first() <= slot && slot <= range.last(); });
}

Session::Session(std::shared_ptr<internal::Core> core, std::shared_ptr<internal::SessionState> state,
                 std::shared_ptr<const SessionOptions> options)
    : core_(std::move(core)), state_(std::move(state)), options_(std::move(options)) {}

Session::~Session() { stop_renewal(*core_, state_); }

const v1::Session& Session::get_id() const { return state_->id; }

bool Session::is_live() const { return state_->is_live; }

SubmitStatus Session::submit(v1::Request&& request, Handler handler) {
  return core_->submit(request, std::move(handler), bind_request(request, *core_, state_));
}

Result Session::call(v1::Request&& request) { return core_->call(request, bind_request(request, *core_, state_)); }

SubmitStatus Session::close(Handler handler) {
  if (!handler) return SubmitStatus::kIncomplete;
  stop_renewal(*core_, state_);
  v1::Request request;
  *request.mutable_close_session()->mutable_session() = state_->id;
  return core_->submit(request, std::move(handler), {});
}

}  // namespace meridian
