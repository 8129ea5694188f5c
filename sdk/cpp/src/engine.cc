#include "engine.h"

#include <google/protobuf/arena.h>

namespace meridian::internal {
namespace {

// Spaces the scans for expired calls, so that a backlog cannot make them expensive.
constexpr Duration kScanDelayPerCall = 10us;
// Groups retries that are due at about the same time into one batch.
constexpr Duration kMinMaintenanceDelay = 4ms;
constexpr std::size_t kLargeBatchBytes = 32 << 10;
// The size of a request, or of the received part of a frame, from which it counts as a large transfer.
constexpr std::size_t kMinLargeTransferBytes = 64 << 10;
// The calls of a former home link wait at most this many failover timeouts.
constexpr int kRetiredLinkFactor = 20;

// Returns null if payload is malformed. The batch is on an arena, which is freed in a few blocks.
std::shared_ptr<const v1::ResponseBatch> parse_batch(std::string_view payload) {
  google::protobuf::ArenaOptions options;
  options.max_block_size = 64 << 10;
  options.start_block_size = std::min(1024 + 8 * payload.size(), options.max_block_size);
  const auto arena = std::make_shared<google::protobuf::Arena>(options);
  v1::ResponseBatch* batch = v1::ResponseBatch::default_instance().New(arena.get());
  if (!batch->ParseFromArray(payload.data(), static_cast<int>(payload.size()))) return nullptr;
  return {arena, batch};
}

// Returns whether the home link owes the answer to a large request.
bool is_uploading(const Call& call) {
  return call.state == CallState::kSent && !call.leader && call.result.encoded_request.size() >= kMinLargeTransferBytes;
}

}  // namespace

Engine::Engine(EventLoop& loop, const Options& options, Mailbox& mailbox, Observer& observer)
    : mailbox_(mailbox),
      observer_(observer),
      request_timeout_(options.request_timeout),
      failover_timeout_(options.failover_timeout),
      max_attempt_count_(options.retry.max_attempt_count),
      retries_(table_, options),
      home_(loop, options, *this),
      router_(loop, table_, *this, options.disable_routing),
      timer_(loop, [this] { run_maintenance(); }) {}

void Engine::send_calls(CallList calls) {
  if (calls.empty()) return;
  if (router_.has_renewal_link() && std::ranges::any_of(calls, &Call::is_renewal)) {
    // A large request may have ended without a response, and a client with one address has no use for that link after the
    // transfer.
    promote_renewal_link();
    if (router_.has_renewal_link() && !has_large_transfer()) router_.replace_renewal_link(nullptr);
  }
  const Time now = Clock::now();
  if (table_.get_calls().empty()) {
    home_.end_idle_interval(now);
    arm_timer(now, home_.get_ping_time());
    expiry_scan_time_ = kNever;
  }
  const bool has_stopped_call = std::ranges::any_of(calls, &Call::is_stopped);
  while (!calls.empty()) expiry_scan_time_ = std::min(expiry_scan_time_, table_.add_call(calls).deadline);
  if (has_stopped_call) {
    fail_stopped_calls();
    deliver_results();
  }
  arm_timer(now, std::min(now + home_.get_ping_delay(), expiry_scan_time_));
  send_batch(now);
}

std::uint64_t Engine::send_call(v1::Request request, std::function<void(Call&)> io_handler) {
  CallList calls;
  Call& call = calls.emplace_back(request, request_timeout_);
  call.hooks.io_handler = std::move(io_handler);
  send_calls(std::move(calls));
  return call.tag;
}

void Engine::cancel_call(std::uint64_t tag) {
  CallList cancelled;
  if (Call* call = table_.find_call(tag)) remove_call(*call, cancelled);
}

void Engine::send_batch(Time now) {
  Connection* connection = home_.get_connection();
  router_.route_renewals(now);
  if (table_.get_home_queue().empty() || !connection || !connection->is_writable()) return;
  batch_.clear();
  retries_.queue_retries_for_batch(now);
  router_.append_refresh(batch_, now);
  arm_timer(now, router_.route_calls(now));
  table_.append_calls(batch_, table_.get_home_queue(), nullptr, now);
  if (!batch_.empty()) connection->send_frame(batch_);
}

void Engine::handle_writable(Connection& source) {
  if (&source == home_.get_connection()) return send_batch(Clock::now());
  router_.send_batch(*router_.find_leader(source), Clock::now());
}

void Engine::handle_partial_frame(Connection& source, std::size_t received_bytes) {
  const Time now = Clock::now();
  Leader* leader = router_.find_leader(source);
  if (!leader) {
    partial_frame_bytes_ = received_bytes;
    return home_.record_liveness(now);
  }
  if (leader->expiry_time == Time()) return;
  // A former home link lasts while it makes progress.
  leader->expiry_time = std::max(leader->expiry_time, now + kRetiredLinkFactor * failover_timeout_);
  source.expect_frame(failover_timeout_);
}

void Engine::try_next_node(Duration min_age) { home_.try_next_node(min_age, has_large_transfer(), router_.get_renewal_link()); }

const Call* Engine::find_oldest_upload() {
  const auto found = std::ranges::find_if(table_.get_calls(), is_uploading);
  return found == table_.get_calls().end() ? nullptr : &*found;
}

// If the transfer stalls, the failure detector replaces the link.
bool Engine::has_large_transfer() { return partial_frame_bytes_ >= kMinLargeTransferBytes || find_oldest_upload(); }

void Engine::select_upload() {
  if (const Call* oldest = upload_tag_ == 0 ? find_oldest_upload() : nullptr) {
    upload_tag_ = oldest->tag;
    upload_attempt_count_ = oldest->result.attempt_count;
  }
}

bool Engine::take_renewal_link(std::unique_ptr<Connection>& dialed) {
  if (!has_large_transfer()) return false;
  if (!router_.has_renewal_link()) upload_tag_ = 0;
  select_upload();
  router_.replace_renewal_link(std::move(dialed));
  send_batch(Clock::now());
  return true;
}

// The renewal link becomes the home link when the transfer ends, before the next has made progress. The client thus leaves a
// saturated link after one transfer, and loses no time if the next link is no faster.
void Engine::promote_renewal_link() {
  if (!router_.has_renewal_link() || !home_.has_other_nodes() || partial_frame_bytes_ >= kMinLargeTransferBytes) return;
  select_upload();
  const Call* upload = table_.find_call(upload_tag_);
  if (upload && is_uploading(*upload) && upload->result.attempt_count == upload_attempt_count_) return;
  home_.replace_connection(router_.replace_renewal_link(nullptr));
}

void Engine::handle_batch_fields(Connection& source, Leader* leader, const std::shared_ptr<const v1::ResponseBatch>& batch,
                                 Time now) {
  if (batch->is_busy()) router_.record_busy(now);
  if (batch->is_stopping()) source.node.is_stopping = true;
  if (leader) {
    if (batch->is_stopping()) router_.suspend_leader(*leader, now);
    return;
  }
  if (const uint32_t timeout_ms = batch->min_failover_timeout_ms()) home_.set_min_timeout(std::chrono::milliseconds(timeout_ms));
  if (batch->is_stopping()) home_.plan_move();
  for (const v1::NotificationBatch& notifications : batch->notifications())
    observer_.handle_notifications({batch, &notifications});
}

void Engine::handle_frame(Connection& source, std::string_view payload) {
  const Time now = Clock::now();
  Leader* leader = router_.find_leader(source);
  if (!leader) partial_frame_bytes_ = 0;
  if (payload.empty()) {
    if (leader) return;
    home_.record_liveness(now);
    return promote_renewal_link();
  }
  const auto batch = parse_batch(payload);
  if (!batch) return drop_connection(source);
  handle_batch_fields(source, leader, batch, now);
  for (const v1::Response& response : batch->responses()) {
    if (response.tag() == 0) {
      if (response.error().code() == v1::CODE_UNAUTHENTICATED) refusal_ = {response.error().message(), true};
      drop_connection(source);
      break;
    }
    if (response.tag() >= kFirstCallTag) {
      match_response(leader, {batch, &response}, payload.size() >= kLargeBatchBytes, now);
    } else if (!leader && response.has_routes()) {
      router_.apply_routes(response.routes(), now);
    } else if (response.has_node_advice()) {
      source.node.advice = response.node_advice();
      if (!leader) home_.plan_move();
    }
  }
  leader ? router_.close_unused_retired_links() : promote_renewal_link();
  deliver_results();
  send_batch(now);  // For the calls of a former leader.
}

void Engine::match_response(Leader* source, std::shared_ptr<const v1::Response> response, bool is_batch_large, Time now) {
  const v1::Error& error = response->error();
  if (!source) home_.record_code(now, error.code());
  Call* call = table_.find_call(response->tag());
  // The failure of an attempt that was abandoned says nothing of the present one.
  if (!call || (error.code() != v1::CODE_OK && (call->state != CallState::kSent || call->leader != source))) return;
  if (get_code_class(error.code()) != CodeClass::kNoResult) {
    call->has_large_batch = is_batch_large;
    retries_.add_answer(*call, error.code());
    return complete_call(*call, std::move(response));
  }
  if (source) router_.suspend_leader(*source, now);
  if (call->kind != CallKind::kSession && max_attempt_count_ != 0 && call->result.attempt_count >= max_attempt_count_) {
    return complete_call(*call, std::move(response));
  }
  table_.end_attempt(*call);
  call->last_code = error.code();
  call->timeout_count += call->kind == CallKind::kRead && error.code() == v1::CODE_DEADLINE_EXCEEDED;
  call->result.response = std::make_shared<v1::Response>(*response);  // A copy does not keep the whole batch in memory.
  arm_timer(now, retries_.schedule_retry(*call, now, std::chrono::milliseconds(error.retry_after_ms())));
}

void Engine::handle_error(Connection& source, const ConnectionError&) { drop_connection(source); }

void Engine::drop_connection(Connection& failed) {
  if (&failed == home_.get_connection()) return home_.reconnect();
  const Time now = Clock::now();
  router_.close_link(*router_.find_leader(failed), now);
  send_batch(now);
}

void Engine::retire_connection(std::unique_ptr<Connection> previous) {
  router_.retire_link(std::move(previous), Clock::now() + kRetiredLinkFactor * failover_timeout_);
}

void Engine::handle_link_change() {
  dial_error_ = {};
  partial_frame_bytes_ = 0;
  if (router_.has_renewal_link()) router_.replace_renewal_link(nullptr);
  publish_connection_status();
  if (!home_.get_connection()) return;
  refusal_ = {};
  const Time now = Clock::now();
  router_.invalidate_routes();
  resend_calls(now);
  observer_.handle_new_connection();
  arm_timer(now, now);  // For the calls that have joined the backlog.
  send_batch(now);
}

// Queues the pending calls for a new connection, or moves them to the backlog if they have waited for long.
void Engine::resend_calls(Time now) {
  for (Call& call : table_.get_calls()) {
    if (call.leader) continue;
    table_.end_attempt(call);
    const bool is_waiting =
        call.state == CallState::kAwaitingRetry && (call.last_code == v1::CODE_OVERLOADED || now < call.backlog_end_time);
    if (!is_waiting && !retries_.add_to_backlog(call, now, now) && call.state != CallState::kQueued) table_.queue_call(call);
  }
  table_.prune_home_queue();
}

void Engine::handle_dial_error(const ConnectionError& error) {
  dial_error_ = refusal_.is_credential_error ? refusal_ : error;
  publish_connection_status();
  if (dial_error_.is_credential_error) fail_calls(v1::CODE_UNAUTHENTICATED, dial_error_.message);
}

void Engine::publish_connection_status() {
  std::string address = home_.get_connection() ? home_.get_connection()->get_address() : "";
  ConnectionError error = dial_error_;
  {
    const std::lock_guard lock(mailbox_.mutex);
    std::swap(mailbox_.address, address);
    std::swap(mailbox_.dial_error, error);
  }
  mailbox_.changed.notify_all();
}

void Engine::fail_calls(v1::Code code, const std::string& message, CallList unsent) {
  while (!unsent.empty()) table_.add_call(unsent);
  const auto failure = make_failure(code, message);
  while (!table_.get_calls().empty()) complete_call(table_.get_calls().front(), failure);
  deliver_results();
}

void Engine::fail_stopped_calls() {
  const auto failure = make_failure(v1::CODE_UNAUTHENTICATED, to_string(SubmitStatus::kRenewalRefused));
  for (auto next = table_.get_calls().begin(); next != table_.get_calls().end();) {
    if (Call& call = *next++; call.is_stopped()) complete_call(call, failure);
  }
}

void Engine::complete_call(Call& call, std::shared_ptr<const v1::Response> response) {
  call.set_response(std::move(response));
  remove_call(call, ended_);
}

void Engine::remove_call(Call& call, CallList& destination) {
  table_.remove_call(call, destination);
  if (table_.get_calls().empty()) home_.begin_idle_interval(Clock::now());
}

void Engine::post_callback(std::function<void()> callback) {
  deliverable_.emplace_back().handler = [callback = std::move(callback)](const Result&) { callback(); };
}

void Engine::deliver_results() {
  while (!ended_.empty()) {
    Call& call = ended_.front();
    if (call.hooks.io_handler) call.hooks.io_handler(call);
    call.handler ? deliverable_.splice(deliverable_.end(), ended_, ended_.begin()) : ended_.pop_front();
  }
  if (deliverable_.empty()) return;
  {
    const std::lock_guard lock(mailbox_.mutex);
    mailbox_.completed.splice(mailbox_.completed.end(), deliverable_);
  }
  mailbox_.changed.notify_all();
}

// Makes run_maintenance run no later than about deadline.
void Engine::arm_timer(Time now, Time deadline) {
  deadline = std::max(deadline, now + kMinMaintenanceDelay);
  if (deadline < timer_.get_deadline()) timer_.set_deadline(maintenance_time_ = deadline);
}

void Engine::run_maintenance() {
  const Time now = Clock::now();
  const Duration timer_delay = now - maintenance_time_;
  expire_calls(now);
  // The home link owes no answer.
  if (table_.get_direct_count() > 0 && table_.get_direct_count() == table_.get_calls().size()) home_.record_progress(now);
  const Time next_time =
      std::min({expiry_scan_time_, router_.recall_overdue_calls(now, timer_delay), retries_.queue_due_retries(now)});
  router_.close_unused_retired_links();
  router_.ping_retired_links(failover_timeout_);
  send_batch(now);
  if (!table_.get_calls().empty()) arm_timer(now, std::min(next_time, home_.check_node(now, timer_delay)));
  deliver_results();
}

void Engine::expire_calls(Time now) {
  if (now < expiry_scan_time_) return;
  CallList& calls = table_.get_calls();
  Time earliest_deadline = kNever;
  for (auto next = calls.begin(); next != calls.end();) {
    Call& call = *next++;
    if (now < call.deadline) {
      earliest_deadline = std::min(earliest_deadline, call.deadline);
    } else if (call.result.response) {
      complete_call(call, call.result.response);
    } else {
      std::string message = "no response before the timeout, after " + std::to_string(call.result.attempt_count) + " attempts";
      if (!dial_error_.message.empty()) message += ": " + dial_error_.message;
      complete_call(call, make_failure(v1::CODE_DEADLINE_EXCEEDED, message));
    }
  }
  expiry_scan_time_ = std::max(earliest_deadline, now + std::ssize(calls) * kScanDelayPerCall);
  table_.prune_home_queue();
}

}  // namespace meridian::internal
