#include "core.h"

#include <future>

namespace meridian::internal {
namespace {

constexpr std::size_t kMaxRequestBytes = 2 << 20;

// Returns an error message, or "".
std::string validate_options(const Options& options) {
  for (const auto& [name, value] : {std::pair{"request_timeout", options.request_timeout},
                                    {"failover_timeout", options.failover_timeout},
                                    {"retry.min_backoff", options.retry.min_backoff},
                                    {"retry.max_backoff", options.retry.max_backoff}}) {
    if (value < 1ms || value > std::chrono::milliseconds(UINT32_MAX))
      return std::string("option ") + name + " is " + std::to_string(value.count()) + " ms, expected 1 to 2^32 - 1";
  }
  if (options.retry.max_backoff < options.retry.min_backoff) return "option retry.max_backoff is below retry.min_backoff";
  if (options.max_pending_count == 0 || options.max_pending_bytes == 0)
    return "option max_pending_count or max_pending_bytes is 0, expected a positive limit";
  AddressList addresses = options.credentials.addresses;
  if (!options.preferred_address.empty()) addresses.push_back(options.preferred_address);
  for (const std::string& address : addresses) {
    if (!is_valid_address(address)) return "address is \"" + address + "\", expected host:port";
  }
  return addresses.empty() ? "the credentials have no addresses" : "";
}

}  // namespace

std::string Core::start() {
  std::string error = validate_options(options_);
  if (error.empty()) error = loop_.set_credentials(options_.credentials);
  if (!error.empty()) return error;
  worker_ = std::make_unique<Worker>(*this);
  thread_ = std::thread([this] {
    if (options_.on_io_thread_start) options_.on_io_thread_start();
    loop_.run();
  });
  return "";
}

SubmitStatus Core::submit(v1::Request& request, Handler handler, CallHooks hooks) {
  if (!handler) return SubmitStatus::kIncomplete;
  CallList added;
  Call& call = added.emplace_back(request, options_.request_timeout);
  call.handler = std::move(handler);
  call.hooks = std::move(hooks);
  return queue_call(request, std::move(added));
}

// added has one call, which encodes request.
SubmitStatus Core::queue_call(v1::Request& request, CallList added) {
  const Call& call = added.front();
  const std::size_t byte_count = added.front().counted_bytes = added.front().result.encoded_request.size();
  SubmitStatus status = SubmitStatus::kAccepted;
  if (request.body_case() == v1::Request::BODY_NOT_SET) {
    status = SubmitStatus::kIncomplete;
  } else if (call.is_stopped()) {
    status = SubmitStatus::kRenewalRefused;
  } else if (byte_count > kMaxRequestBytes) {
    status = SubmitStatus::kTooLarge;
  } else if (const std::lock_guard lock(mailbox_.mutex); mailbox_.is_closed) {
    status = SubmitStatus::kClosed;
  } else if (call.kind != CallKind::kSession && !call.hooks.is_exempt &&
             (mailbox_.pending_count >= options_.max_pending_count || mailbox_.pending_bytes >= options_.max_pending_bytes)) {
    status = SubmitStatus::kQueueFull;
  } else {
    mailbox_.pending_count++;
    mailbox_.pending_bytes += byte_count;
    mailbox_.submitted.splice(mailbox_.submitted.end(), added);
  }
  if (status == SubmitStatus::kAccepted) {
    request.Clear();
  } else if (call.kind == CallKind::kAction && !call.has_caller_id) {
    request.mutable_action()->clear_request_id();
  }
  return status;
}

Result Core::call(v1::Request& request, CallHooks hooks) {
  const auto promise = std::make_shared<std::promise<Result>>();
  std::future<Result> result = promise->get_future();
  CallList added;
  CallHooks& wrapped = added.emplace_back(request, options_.request_timeout).hooks = hooks;
  wrapped.io_handler = [this, promise, io_handler = std::move(hooks.io_handler)](Call& ended) {
    if (io_handler) io_handler(ended);
    {
      const std::lock_guard lock(mailbox_.mutex);
      mailbox_.release_call(ended);
    }
    mailbox_.changed.notify_all();
    promise->set_value(std::move(ended.result));
  };
  if (const SubmitStatus status = queue_call(request, std::move(added)); status != SubmitStatus::kAccepted)
    return make_refusal(status, request);
  flush();
  return result.get();
}

void Core::flush() {
  {
    const std::lock_guard lock(mailbox_.mutex);
    if ((mailbox_.submitted.empty() && mailbox_.handled.empty()) || std::exchange(mailbox_.is_flush_posted, true)) return;
  }
  loop_.post([this] {
    worker_->engine.send_calls(take_submitted_calls());
    discard_calls(mailbox_.handled);
  });
}

CallList Core::take_submitted_calls() {
  const std::lock_guard lock(mailbox_.mutex);
  mailbox_.is_flush_posted = false;
  return std::exchange(mailbox_.submitted, {});
}

std::size_t Core::run_handlers(Duration max_duration) {
  const bool has_deadline = max_duration != Duration::max();
  const Time start_time = has_deadline ? Clock::now() : Time();
  // Calls that end meanwhile wait for the next run, so that this one ends.
  std::size_t run_count = 0, max_count = SIZE_MAX;
  while (run_count < max_count && (run_count == 0 || !has_deadline || Clock::now() - start_time < max_duration)) {
    CallList taken;
    {
      const std::lock_guard lock(mailbox_.mutex);
      if (mailbox_.completed.empty()) break;
      if (run_count == 0) max_count = mailbox_.completed.size();
      taken.splice(taken.end(), mailbox_.completed, mailbox_.completed.begin());
      mailbox_.release_call(taken.front());
    }
    run_count++;
    std::exchange(taken.front().handler, nullptr)(taken.front().result);
    if (taken.front().has_large_batch) {
      const std::lock_guard lock(mailbox_.mutex);
      mailbox_.handled.splice(mailbox_.handled.end(), taken);
    }
  }
  return run_count;
}

void Core::run_until_idle() {
  while (true) {
    flush();
    {
      std::unique_lock lock(mailbox_.mutex);
      mailbox_.changed.wait(lock, [this] { return !mailbox_.completed.empty() || mailbox_.pending_count == 0; });
      if (mailbox_.completed.empty()) return;
    }
    run_handlers(Duration::max());
  }
}

Expected<std::string> Core::wait_until_connected() {
  std::unique_lock lock(mailbox_.mutex);
  mailbox_.changed.wait_for(lock, options_.request_timeout, [this] {
    return mailbox_.is_closed || !mailbox_.address.empty() || mailbox_.dial_error.is_credential_error;
  });
  if (mailbox_.is_closed) return {.error = to_string(SubmitStatus::kClosed)};
  if (!mailbox_.address.empty()) return {mailbox_.address};
  return {.error = "no connection: " + (mailbox_.dial_error.message.empty() ? "timeout" : mailbox_.dial_error.message)};
}

std::size_t Core::get_pending_count() {
  const std::lock_guard lock(mailbox_.mutex);
  return mailbox_.pending_count;
}

std::string Core::get_address() {
  const std::lock_guard lock(mailbox_.mutex);
  return mailbox_.is_closed ? "" : mailbox_.address;
}

void Core::stop() {
  {
    const std::lock_guard lock(mailbox_.mutex);
    if (std::exchange(mailbox_.is_closed, true)) return;
  }
  mailbox_.changed.notify_all();
  loop_.post([this] {
    const char* message = to_string(SubmitStatus::kClosed);
    worker_->sessions.remove_all_sessions(make_failure(v1::CODE_UNAVAILABLE, message));
    worker_->engine.fail_calls(v1::CODE_UNAVAILABLE, message, take_submitted_calls());
    worker_.reset();
    loop_.stop();
  });
  thread_.join();
}

// The calls are destroyed without the lock, because that may take long, and a handler may own a Session.
void Core::discard_calls(CallList& calls) {
  CallList discarded;
  const std::lock_guard lock(mailbox_.mutex);
  discarded.swap(calls);
}

}  // namespace meridian::internal
