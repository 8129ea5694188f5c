#include "core.h"

#include <pthread.h>

#include <future>

namespace meridian::internal {
namespace {

constexpr std::size_t kMaxRequestBytes = 2 << 20;

Options validate_options(Options options) {
  const auto require_duration = [](const std::string& name, std::chrono::milliseconds value) {
    if (value >= 1ms && value <= std::chrono::milliseconds(UINT32_MAX)) return;
    throw std::invalid_argument("option " + name + " is " + std::to_string(value.count()) + " ms, expected 1 to 2^32 - 1");
  };
  require_duration("request_timeout", options.request_timeout);
  require_duration("failover_timeout", options.failover_timeout);
  require_duration("retry.min_backoff", options.retry.min_backoff);
  require_duration("retry.max_backoff", options.retry.max_backoff);
  options.retry.max_backoff = std::max(options.retry.min_backoff, options.retry.max_backoff);
  if (options.max_pending_count == 0 || options.max_pending_bytes == 0) {
    throw std::invalid_argument("option max_pending_count or max_pending_bytes is 0, expected a positive limit");
  }
  if (!options.preferred_address.empty()) {
    validate_address(options.preferred_address);
  } else if (options.credentials.addresses.empty()) {
    throw std::invalid_argument("the credentials have no addresses");
  }
  for (const std::string& address : options.credentials.addresses) validate_address(address);
  return options;
}

// Under the default policy, the thread that flush wakes often preempts the tick on its processor. Under SCHED_BATCH it has the
// same share of the CPU, but never preempts when it wakes (journal/cpp-sdk.md). The client also works if either call is refused.
void configure_io_thread() {
  const sched_param parameters{};
  pthread_setschedparam(pthread_self(), SCHED_BATCH, &parameters);
  pthread_setname_np(pthread_self(), "meridian-io");
}

}  // namespace

Core::Core(Options options)
    : options_(validate_options(std::move(options))),
      loop_(options_.credentials),
      worker_(std::make_unique<Worker>(*this)),
      thread_([this] {
        configure_io_thread();
        loop_.run();
      }) {}

SubmitStatus Core::submit(v1::Request& request, Handler handler, IoHandler io_handler) {
  if (!handler) return SubmitStatus::kIncomplete;
  CallList added;
  Call& call = added.emplace_back(request, options_.request_timeout);
  call.handler = std::move(handler);
  call.io_handler = std::move(io_handler);
  return queue_call(request, std::move(added));
}

// added has one call, which encodes request.
SubmitStatus Core::queue_call(v1::Request& request, CallList added) {
  const CallKind kind = added.front().kind;
  const std::size_t byte_count = added.front().counted_bytes = added.front().result.encoded_request.size();
  SubmitStatus status = SubmitStatus::kAccepted;
  if (request.body_case() == v1::Request::BODY_NOT_SET) {
    status = SubmitStatus::kIncomplete;
  } else if (byte_count > kMaxRequestBytes) {
    status = SubmitStatus::kTooLarge;
  } else if (const std::lock_guard lock(mailbox_.mutex); mailbox_.is_closed) {
    status = SubmitStatus::kClosed;
  } else if (kind != CallKind::kSession &&
             (mailbox_.pending_count >= options_.max_pending_count || mailbox_.pending_bytes >= options_.max_pending_bytes)) {
    status = SubmitStatus::kQueueFull;
  } else {
    mailbox_.pending_count++;
    mailbox_.pending_bytes += byte_count;
    mailbox_.submitted.splice(mailbox_.submitted.end(), added);
  }
  if (status == SubmitStatus::kAccepted) {
    request.Clear();
  } else if (kind == CallKind::kNewAction) {
    request.mutable_action()->clear_request_id();
  }
  return status;
}

Result Core::call(v1::Request& request, IoHandler io_handler) {
  const auto promise = std::make_shared<std::promise<Result>>();
  std::future<Result> result = promise->get_future();
  CallList added;
  added.emplace_back(request, options_.request_timeout).io_handler = [this, promise,
                                                                      io_handler = std::move(io_handler)](Call& ended) {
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

void Core::wait_until_connected() {
  std::unique_lock lock(mailbox_.mutex);
  mailbox_.changed.wait_for(lock, options_.request_timeout, [this] {
    return mailbox_.is_closed || !mailbox_.address.empty() || mailbox_.dial_error.is_credential_error;
  });
  if (mailbox_.is_closed) throw std::runtime_error(to_string(SubmitStatus::kClosed));
  if (mailbox_.address.empty()) {
    throw std::runtime_error("no connection: " + (mailbox_.dial_error.message.empty() ? "timeout" : mailbox_.dial_error.message));
  }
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
