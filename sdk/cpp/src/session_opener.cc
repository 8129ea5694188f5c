#include "session_opener.h"

#include "core.h"
#include "meridian/requests.h"

namespace meridian::internal {
namespace {

// Returns whether code shows that the request ID of an open is closed, or has a session that is of no use to the caller.
bool is_open_obsolete(v1::Code code) {
  const CodeClass code_class = get_code_class(code);
  return code == v1::CODE_REQUEST_ID_CONFLICT || code_class == CodeClass::kFenced || code_class == CodeClass::kRejected;
}

}  // namespace

struct SessionOpener::Opening {
  std::shared_ptr<Core> core;
  std::shared_ptr<const SessionOptions> options;
  SessionHandler handler;
};

SubmitStatus SessionOpener::open_session(std::shared_ptr<Core> core, SessionOptions options, SessionHandler handler) {
  if (options.timeout.count() < 1 || options.timeout.count() > UINT32_MAX || !options.on_notification != !options.on_gap)
    return SubmitStatus::kInvalidSessionOptions;
  if (!handler) return SubmitStatus::kIncomplete;
  return submit_next_step(std::make_shared<Opening>(
      Opening{std::move(core), std::make_shared<const SessionOptions>(std::move(options)), std::move(handler)}));
}

void SessionOpener::add_unknown_id(std::uint64_t location, const std::string& request_id) {
  const std::lock_guard lock(mutex_);
  unknown_ids_.emplace(location, request_id);
}

SubmitStatus SessionOpener::submit_next_step(const std::shared_ptr<Opening>& opening) {
  const SessionOptions& options = *opening->options;
  std::unique_lock lock(mutex_);
  const auto unknown = unknown_ids_.extract(options.location);
  // The repeat of an open whose session has ended waits for every shard, which a partial fence must not.
  const bool must_resolve = unknown && (options.accept_partial_fence || unknown_ids_.contains(options.location));
  lock.unlock();
  return must_resolve ? submit_resolve(opening, unknown.mapped()) : submit_open(opening, unknown ? unknown.mapped() : "");
}

void SessionOpener::continue_opening(const std::shared_ptr<Opening>& opening) {
  if (const SubmitStatus status = submit_next_step(opening); status != SubmitStatus::kAccepted)
    opening->handler(make_refusal(status, {}), nullptr);
}

SubmitStatus SessionOpener::submit_resolve(const std::shared_ptr<Opening>& opening, const std::string& request_id) {
  v1::Request request = make_resolve(opening->options->location, request_id);
  request.mutable_resolve_request()->set_with_session(true);
  const Handler handler = [this, opening, request_id](const Result& result) {
    if (result.outcome != Outcome::kUnknown) return continue_opening(opening);
    add_unknown_id(opening->options->location, request_id);
    opening->handler(result, nullptr);
  };
  return opening->core->submit(request, handler, {.is_exempt = true});
}

SubmitStatus SessionOpener::submit_open(const std::shared_ptr<Opening>& opening, const std::string& request_id) {
  const SessionOptions& options = *opening->options;
  v1::Request request;
  v1::OpenSession& body = *request.mutable_open_session();
  body.set_location(options.location);
  body.set_request_id(request_id);
  body.set_timeout_ms(static_cast<std::uint32_t>(options.timeout.count()));
  body.set_accept_partial_fence(options.accept_partial_fence);
  const auto state = std::make_shared<SessionState>(opening->options);
  const Handler handler = [this, opening, state, is_repeat = !request_id.empty()](const Result& result) {
    if (result.is_committed()) return opening->handler(result, std::make_unique<Session>(opening->core, state, opening->options));
    if (is_open_obsolete(result.get_code())) {
      if (is_repeat) return continue_opening(opening);
    } else if (is_repeat || result.outcome == Outcome::kUnknown) {
      add_unknown_id(opening->options->location, result.make_retry().open_session().request_id());
    }
    opening->handler(result, nullptr);
  };
  Core* core = opening->core.get();
  return core->submit(request, handler, {[core, state](Call& ended) { core->get_sessions().start_session(state, ended); }});
}

}  // namespace meridian::internal
