#include "call_table.h"

#include <google/protobuf/io/coded_stream.h>

namespace meridian::internal {
namespace {

// A node's timeout for a request without timeout_ms.
constexpr Duration kAttemptTimeout = 5s;
// With one more request, a full batch is still below a node's limit of 4 MiB.
constexpr std::size_t kFullBatchBytes = 128 << 10;

// Appends the key and the length of a length-delimited field.
void append_field_header(std::string& output, std::uint32_t field_number, std::size_t length) {
  using google::protobuf::io::CodedOutputStream;
  constexpr std::uint32_t kLengthDelimited = 2;
  std::uint8_t header[16];
  const std::uint8_t* end = CodedOutputStream::WriteVarint64ToArray(
      length, CodedOutputStream::WriteTagToArray(field_number << 3 | kLengthDelimited, header));
  output.append(reinterpret_cast<const char*>(header), static_cast<std::size_t>(end - header));
}

}  // namespace

Call& CallTable::add_call(CallList& source) {
  const auto added = source.begin();
  calls_.splice(calls_.end(), source, added);
  added->tag = next_tag_++;
  calls_by_tag_.emplace(added->tag, added);
  queue_call(*added);
  return *added;
}

Call* CallTable::find_call(std::uint64_t tag) {
  const auto found = calls_by_tag_.find(tag);
  return found == calls_by_tag_.end() ? nullptr : &*found->second;
}

void CallTable::remove_call(Call& call, CallList& destination) {
  end_attempt(call);
  destination.splice(destination.end(), calls_, calls_by_tag_.extract(call.tag).mapped());
  if (calls_.empty()) home_queue_.clear();
}

void CallTable::queue_call(Call& call) {
  end_attempt(call);
  call.state = CallState::kQueued;
  call.is_renewal ? home_queue_.push_front(call.tag) : home_queue_.push_back(call.tag);
}

void CallTable::prune_home_queue() {
  std::erase_if(home_queue_, [this](std::uint64_t tag) {
    const Call* call = find_call(tag);
    return !call || call->state != CallState::kQueued;
  });
}

void CallTable::set_leader(Call& call, Leader& leader) {
  if (!std::exchange(call.leader, &leader)) direct_count_++;
}

void CallTable::set_deferred(Call& call) {
  if (std::exchange(call.is_deferred, true)) return;
  deferred_count_++;
  group_deferred_counts_[std::min(call.group, kGroupCount)]++;
}

void CallTable::end_attempt(Call& call) {
  if (std::exchange(call.leader, nullptr)) direct_count_--;
  if (!std::exchange(call.is_deferred, false)) return;
  deferred_count_--;
  group_deferred_counts_[std::min(call.group, kGroupCount)]--;
}

void CallTable::append_calls(std::string& batch, SendQueue& queue, const Leader* leader, Time now) {
  // The fields of each attempt follow the encoded request. Of two values of a scalar field, a parser keeps the last.
  v1::Request suffix;
  for (; !queue.empty() && batch.size() < kFullBatchBytes; queue.pop_front()) {
    Call* call = find_call(queue.front());
    if (!call || call->state != CallState::kQueued || call->leader != leader || call->deadline <= now) continue;
    suffix.set_tag(call->tag);
    const Duration timeout = compute_backoff(kAttemptTimeout, call->deadline - now, call->timeout_count + 1);
    suffix.set_timeout_ms(static_cast<std::uint32_t>(timeout / 1ms + 1));
    const std::uint32_t field_number =
        call->is_deferred ? v1::RequestBatch::kDeferredRequestsFieldNumber : v1::RequestBatch::kRequestsFieldNumber;
    append_field_header(batch, field_number, call->result.encoded_request.size() + suffix.ByteSizeLong());
    suffix.AppendToString(&batch.append(call->result.encoded_request));
    call->state = CallState::kSent;
    call->result.attempt_count++;
  }
}

}  // namespace meridian::internal
