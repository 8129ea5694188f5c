#include "dialer.h"

#include "call.h"

namespace meridian::internal {

Dialer::Dialer(EventLoop& loop, Callback callback)
    : loop_(loop), callback_(std::move(callback)), timer_(loop, [this] {
        if (!dials_.empty()) plan_.stagger *= 2;
        dial_next_address();
      }) {}

void Dialer::start(Plan plan) {
  cancel();
  plan_ = std::move(plan);
  if (is_running()) timer_.set_deadline(Clock::now() + plan_.start_delay);
}

void Dialer::cancel() {
  timer_.set_deadline(kNever);
  plan_.addresses.clear();
  dials_.clear();
  last_error_ = {};
}

void Dialer::dial_next_address() {
  dials_.push_back({std::make_unique<Connection>(loop_, plan_.addresses.front(), static_cast<Listener&>(*this))});
  plan_.addresses.erase(plan_.addresses.begin());
  timer_.set_deadline(plan_.addresses.empty() ? kNever : Clock::now() + plan_.stagger);
}

std::vector<Dialer::Dial>::iterator Dialer::find_dial(const Connection& connection) {
  return std::ranges::find(dials_, &connection, [](const Dial& dial) { return dial.connection.get(); });
}

void Dialer::finish(std::unique_ptr<Connection> connection, ConnectionError error) {
  cancel();
  callback_(std::move(connection), error);
}

void Dialer::handle_frame(Connection& source, std::string_view payload) {
  v1::ResponseBatch batch;
  if (!batch.ParseFromArray(payload.data(), static_cast<int>(payload.size()))) {
    return handle_error(source, {"malformed ResponseBatch"});
  }
  if (batch.is_stopping()) return handle_error(source, {"the node is stopping"});
  Dial& dial = *find_dial(source);
  for (const v1::Response& response : batch.responses()) {
    if (response.tag() != 0) {
      source.node.advice = response.node_advice();
    } else if (get_code_class(response.error().code()) == CodeClass::kRefused) {
      source.report_failure();
      return finish(nullptr, {"connect to " + source.get_address() + ": " + response.error().message(), true});
    } else {
      return handle_error(source, {response.error().message()});
    }
  }
  if (!plan_.probe || !batch.responses().empty()) return finish(std::move(dial.connection), {});
  if (!std::exchange(dial.is_greeted, true)) {
    source.queue_frame({});
  } else if (!std::exchange(source.node.is_followed, true)) {
    source.queue_frame(plan_.probe->follow_frame);
  }
  source.expect_frame(plan_.probe->timeout);
}

void Dialer::handle_error(Connection& source, const ConnectionError& error) {
  if (last_error_.message.empty() || !error.is_credential_error) {
    last_error_ = {"connect to " + source.get_address() + ": " + error.message, error.is_credential_error};
  }
  source.report_failure();
  dials_.erase(find_dial(source));
  if (!plan_.addresses.empty()) {
    dial_next_address();
  } else if (dials_.empty()) {
    finish(nullptr, last_error_);
  }
}

}  // namespace meridian::internal
