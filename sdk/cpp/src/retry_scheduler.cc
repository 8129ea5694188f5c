#include "retry_scheduler.h"

namespace meridian::internal {
namespace {

constexpr double kInitialTokenCount = 100, kTokensPerSecond = 4, kTokensPerAnswer = 0.2, kTokensPerAnsweredRetry = 2;
// How often a call that waits for a token looks for one that an answer has earned.
constexpr Duration kTokenPollInterval = 100ms;
// How long after a batch a retry that needs a token waits to join the next one. A message costs a node far more than a request.
constexpr Duration kBatchDelay = 75ms;
constexpr Duration kMaxSessionBackoff = 200ms;
// The age of a call that no ordinary change of leader explains.
constexpr Duration kMinBacklogAge = 1500ms;
// The least retry_after_ms of a refusal by a node's queue, which holds seconds of work.
constexpr Duration kQueueRetryDelay = 500ms;
// The calls in flight from the backlog are at most kMinBacklogWindow, plus its peak size over kBacklogWindowDivisor.
constexpr std::size_t kMinBacklogWindow = 16, kBacklogWindowDivisor = 16;

// Session calls, and the first retries after a change of leader, need no token.
bool is_retry_free(const Call& call) {
  return call.kind == CallKind::kSession || (call.result.attempt_count <= 2 && call.last_code == v1::CODE_UNAVAILABLE);
}

}  // namespace

RetryBudget::RetryBudget(std::size_t max_pending_count)
    : token_count_(kInitialTokenCount), capacity_(std::max(kInitialTokenCount, static_cast<double>(max_pending_count))) {}

void RetryBudget::add_answer(bool is_retry) {
  token_count_ = std::min(capacity_, token_count_ + (is_retry ? kTokensPerAnsweredRetry : kTokensPerAnswer));
}

bool RetryBudget::take_token(Time now) {
  const std::chrono::duration<double> elapsed = now - std::exchange(refill_time_, now);
  token_count_ = std::max(token_count_, std::min(kInitialTokenCount, token_count_ + elapsed.count() * kTokensPerSecond));
  if (token_count_ < 1) return false;
  token_count_--;
  return true;
}

RetryScheduler::RetryScheduler(CallTable& table, const Options& options)
    : table_(table), policy_(options.retry), budget_(options.max_pending_count), backlog_budget_(options.max_pending_count) {}

void RetryScheduler::Queue::add_entry(const Call& call, Time time) {
  groups[call.group].push({time, call.tag, call.result.attempt_count});
  entry_count++;
}

void RetryScheduler::Queue::remove_first_entry(std::size_t group) {
  if (groups[group].pop(); groups[group].empty()) groups.erase(group);
  entry_count--;
}

Time RetryScheduler::schedule_retry(Call& call, Time now, Duration retry_after) {
  Duration backoff = compute_backoff(policy_.min_backoff, policy_.max_backoff, call.result.attempt_count);
  if (call.kind == CallKind::kSession) backoff = std::min(backoff, kMaxSessionBackoff);
  if (call.last_code == v1::CODE_NO_QUORUM) attribute_refusal(call, now);
  if (call.last_code != v1::CODE_UNAVAILABLE) is_failing_[call.group % kGroupCount] = true;
  const Time retry_time = now + add_jitter(std::max(backoff, retry_after));
  call.state = CallState::kAwaitingRetry;
  if (!add_to_backlog(call, now, retry_time, retry_after)) {
    (is_retry_free(call) ? free_retries_ : budgeted_retries_).add_entry(call, retry_time);
  }
  return retry_time;
}

void RetryScheduler::attribute_refusal(Call& call, Time now) {
  if (call.other_group && !is_failing_[call.group % kGroupCount] &&
      (call.had_no_quorum || is_failing_[*call.other_group % kGroupCount])) {
    std::swap(call.group, *call.other_group);
    call.is_in_other_group = !call.is_in_other_group;
  }
  call.had_no_quorum = true;
  no_quorum_times_[call.group % kGroupCount] = now;
}

// That includes an old call that a node's queue has refused, and any overload while the backlog lasts.
bool RetryScheduler::should_hold(const Call& call, Time now, Duration retry_after) const {
  const bool is_brief_overload = call.last_code == v1::CODE_OVERLOADED && retry_after < kQueueRetryDelay && is_backlog_empty();
  return call.last_code == v1::CODE_NO_QUORUM || (now - call.submit_time >= kMinBacklogAge && !is_brief_overload);
}

bool RetryScheduler::add_to_backlog(Call& call, Time now, Time retry_time, Duration retry_after) {
  if (call.backlog_end_time == Time() && call.kind != CallKind::kSession && should_hold(call, now, retry_after)) {
    call.backlog_end_time = now + (call.deadline - now) / 4 * 3;
  }
  if (retry_time >= call.backlog_end_time) return false;
  if (is_backlog_empty()) backlog_peak_count_ = 0;
  call.state = CallState::kAwaitingRetry;
  backlog_.add_entry(call, retry_time);
  backlog_peak_count_ = std::max(backlog_peak_count_, get_backlog_size());
  budgeted_retries_.add_entry(call, call.backlog_end_time);
  return true;
}

void RetryScheduler::add_answer(const Call& call, v1::Code code) {
  // A rejection may come from the actor's shard alone.
  const bool is_success = code == v1::CODE_OK;
  if (is_success || !call.is_in_other_group) is_failing_[call.group % kGroupCount] = false;
  if (call.other_group && (is_success || call.is_in_other_group)) is_failing_[*call.other_group % kGroupCount] = false;
  for (RetryBudget* budget : {&budget_, &backlog_budget_}) budget->add_answer(call.result.attempt_count > 1 || call.is_deferred);
}

Time RetryScheduler::queue_due_retries(Time now) {
  const Time next_time = queue_retries(free_retries_, now, nullptr), batch_time = last_batch_time_ + kBatchDelay;
  if (now >= batch_time) return std::min(next_time, queue_limited_retries(now));
  return budgeted_retries_.groups.empty() ? next_time : std::min(next_time, batch_time);
}

void RetryScheduler::queue_retries_for_batch(Time now) {
  last_batch_time_ = now;
  queue_limited_retries(now);
}

Time RetryScheduler::queue_limited_retries(Time now) {
  while (backlog_.entry_count > 0) {
    const auto [group, first] = find_next_entry(backlog_, now);
    if (now < first.time || is_failing_[group % kGroupCount]) break;
    backlog_.remove_first_entry(group);
    if (const Call* call = find_waiting_call(first)) backlog_by_age_.add_entry(*call, call->submit_time);
  }
  const Time budgeted_time = queue_retries(budgeted_retries_, now, &budget_);
  Time backlog_time;
  // A saturated book or account gets more than half of the window only if no other group has a due call.
  for (const std::size_t group_limit : {get_backlog_window() / 2, kNoGroupLimit}) {
    backlog_time = queue_retries(backlog_by_age_, now, &backlog_budget_, group_limit);
    backlog_time = std::min(backlog_time, queue_retries(backlog_, now, &backlog_budget_, group_limit));
  }
  return std::min(budgeted_time, backlog_time);
}

std::size_t RetryScheduler::get_backlog_window() const { return kMinBacklogWindow + backlog_peak_count_ / kBacklogWindowDivisor; }

std::pair<std::size_t, RetryScheduler::Entry> RetryScheduler::find_next_entry(const Queue& retries, Time now,
                                                                              std::size_t group_limit) const {
  const auto next = std::ranges::min_element(retries.groups, {}, [&](const auto& group) {
    const Time time = group.second.top().time;
    const bool is_secondary = time > now || is_failing_[group.first % kGroupCount];
    return std::tuple(table_.get_deferred_count(group.first) >= group_limit, is_secondary,
                      is_secondary ? std::max(time, no_quorum_times_[group.first % kGroupCount]) : time);
  });
  return {next->first, next->second.top()};
}

Call* RetryScheduler::find_waiting_call(const Entry& entry) {
  Call* call = table_.find_call(entry.tag);
  return call && call->state == CallState::kAwaitingRetry && call->result.attempt_count == entry.attempt_count ? call : nullptr;
}

Time RetryScheduler::queue_retries(Queue& retries, Time now, RetryBudget* budget, std::size_t group_limit) {
  const bool is_backlog = budget == &backlog_budget_;
  const std::size_t window = get_backlog_window();
  while (retries.entry_count > 0) {
    const auto [group, first] = find_next_entry(retries, now, group_limit);
    if (table_.get_deferred_count(group) >= group_limit) break;
    if (Call* call = find_waiting_call(first)) {
      if (now < first.time) return first.time;
      if ((is_backlog && table_.get_deferred_count() >= window) || (budget && !budget->take_token(now)))
        return now + kTokenPollInterval;
      table_.queue_call(*call);
      if (is_backlog) table_.set_deferred(*call);
    }
    retries.remove_first_entry(group);
  }
  return kNever;
}

}  // namespace meridian::internal
