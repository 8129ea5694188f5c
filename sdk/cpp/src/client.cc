#include "meridian/client.h"

#include "core.h"
#include "meridian/requests.h"

namespace meridian {

Client::Client(Options options) : core_(std::make_shared<internal::Core>(std::move(options))) {}

Client::~Client() {
  core_->stop();
  core_->discard_handlers();
}

SubmitStatus Client::submit(v1::Request&& request, Handler handler) {
  return core_->submit(request, std::move(handler), nullptr);
}

void Client::flush() { core_->flush(); }

std::size_t Client::run_handlers(std::chrono::nanoseconds max_duration) { return core_->run_handlers(max_duration); }

SubmitStatus Client::open_session(SessionOptions options, std::function<void(const Result&, std::unique_ptr<Session>)> handler) {
  if (options.timeout.count() < 1 || options.timeout.count() > UINT32_MAX) {
    throw std::invalid_argument("option timeout is " + std::to_string(options.timeout.count()) + " ms, expected 1 to 2^32 - 1");
  }
  if (options.on_notification && !options.on_gap)
    throw std::invalid_argument("option on_gap is empty, but on_notification is set");
  if (!handler) return SubmitStatus::kIncomplete;
  v1::Request request;
  request.mutable_open_session()->set_location(options.location);
  request.mutable_open_session()->set_request_id(make_request_id());
  request.mutable_open_session()->set_timeout_ms(static_cast<std::uint32_t>(options.timeout.count()));
  const auto owned = std::make_shared<const SessionOptions>(std::move(options));
  const auto state = std::make_shared<internal::SessionState>(owned);
  return core_->submit(
      request,
      [core = core_, state, owned, handler = std::move(handler)](const Result& result) {
        handler(result, result.is_committed() ? std::make_unique<Session>(core, state, owned) : nullptr);
      },
      [core = core_.get(), state](internal::Call& opening) { core->get_sessions().start_session(state, opening); });
}

std::size_t Client::get_pending_count() const { return core_->get_pending_count(); }

std::string Client::get_address() const { return core_->get_address(); }

void Client::wait_until_connected() { core_->wait_until_connected(); }

Result Client::call(v1::Request&& request) { return core_->call(request, nullptr); }

void Client::run_until_idle() { core_->run_until_idle(); }

void Client::close() {
  core_->stop();
  run_handlers();
}

}  // namespace meridian
