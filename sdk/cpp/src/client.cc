#include "meridian/client.h"

#include "core.h"

namespace meridian {

Expected<std::unique_ptr<Client>> Client::create(Options options) {
  auto core = std::make_shared<internal::Core>(std::move(options));
  if (std::string error = core->start(); !error.empty()) return {.error = std::move(error)};
  return {std::unique_ptr<Client>(new Client(std::move(core)))};
}

Client::~Client() {
  core_->stop();
  core_->discard_handlers();
}

SubmitStatus Client::submit(v1::Request&& request, Handler handler) { return core_->submit(request, std::move(handler), {}); }

void Client::flush() { core_->flush(); }

std::size_t Client::run_handlers(std::chrono::nanoseconds max_duration) { return core_->run_handlers(max_duration); }

SubmitStatus Client::open_session(SessionOptions options, SessionHandler handler) {
  return core_->get_opener().open_session(core_, std::move(options), std::move(handler));
}

std::size_t Client::get_pending_count() const { return core_->get_pending_count(); }

std::string Client::get_address() const { return core_->get_address(); }

Expected<std::string> Client::wait_until_connected() { return core_->wait_until_connected(); }

Result Client::call(v1::Request&& request) { return core_->call(request, {}); }

void Client::run_until_idle() { core_->run_until_idle(); }

void Client::close() {
  core_->stop();
  run_handlers();
}

}  // namespace meridian
