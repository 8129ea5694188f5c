// The framed protocol has no feed, so this reads POST /v1/feed: one FeedBatch in JSON on each line.
#include "meridian/feed.h"

#include <curl/curl.h>
#include <google/protobuf/util/json_util.h>

#include <condition_variable>

#include "call.h"

namespace meridian {
namespace {

using namespace internal;

// The limit on the wait for data doubles with each round of nodes that sends no batch.
constexpr Duration kMinTimeout = 3s, kMaxTimeout = 1min;
constexpr Duration kMinBackoff = 10ms, kMaxBackoff = 1s;
constexpr Duration kFiniteRetryTimeout = 2min;

using StringList = std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)>;

StringList make_string_list(const std::string& element) {
  return {curl_slist_append(nullptr, element.c_str()), curl_slist_free_all};
}

bool parse_json(const std::string& text, google::protobuf::Message& message) {
  google::protobuf::util::JsonParseOptions options;
  options.ignore_unknown_fields = true;
  return google::protobuf::util::JsonStringToMessage(text, &message, options).ok();
}

// The feed's stream from one node.
struct Attempt {
  // Has the position of the last batch that was consumed.
  v1::FeedRequest& request;
  const std::function<void(const v1::FeedBatch&)>& consume;
  std::stop_token stop;
  Duration timeout;
  Time progress_time = Clock::now();
  std::string line{};
  bool has_batch = false;
  // Has CODE_OK if the feed is complete.
  v1::Error error{};
  std::exception_ptr exception{};

  void set_failure(const std::string& message) {
    if (error.code() == v1::CODE_OK) error = make_failure(v1::CODE_UNAVAILABLE, message)->error();
  }

  void handle_line() {
    v1::FeedBatch batch;
    if (parse_json(line, batch) && (batch.has_position() || !batch.records().empty())) {
      has_batch = true;
      if (batch.has_position()) *request.mutable_after() = batch.position();
      consume(batch);
    } else if (v1::Response failure; parse_json(line, failure)) {
      error = failure.error();
    } else {
      set_failure("a line is not a FeedBatch");
    }
    line.clear();
  }

  // Returns whether to continue.
  bool handle_data(std::string_view data) {
    for (std::size_t end; error.code() == v1::CODE_OK && !stop.stop_requested() && (end = data.find('\n')) != data.npos;) {
      line.append(data.substr(0, end));
      data.remove_prefix(end + 1);
      handle_line();
    }
    line.append(data);
    progress_time = Clock::now();
    return error.code() == v1::CODE_OK && !stop.stop_requested();
  }

  // An exception must not pass through libcurl.
  static std::size_t receive_data(char* data, std::size_t, std::size_t byte_count, void* context) {
    auto& self = *static_cast<Attempt*>(context);
    try {
      return self.handle_data({data, byte_count}) ? byte_count : 0;
    } catch (...) {
      self.exception = std::current_exception();
      return 0;
    }
  }

  static int check_progress(void* context, curl_off_t, curl_off_t, curl_off_t, curl_off_t) {
    const auto& self = *static_cast<Attempt*>(context);
    return self.stop.stop_requested() || Clock::now() - self.progress_time > self.timeout;
  }

  CURLcode read_from_node(Credentials credentials, const std::string& address) {
    const std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> handle(curl_easy_init(), curl_easy_cleanup);
    const StringList header = make_string_list("Authorization: Bearer " + credentials.token),
                     target = make_string_list("::" + address);
    std::string body;
    if (!handle || !header || !target || !google::protobuf::util::MessageToJsonString(request, &body).ok())
      throw std::bad_alloc();
    const auto set_option = [&](CURLoption option, auto value) {
      if (const CURLcode code = curl_easy_setopt(handle.get(), option, value); code != CURLE_OK) {
        throw std::runtime_error("libcurl option " + std::to_string(option) + ": " + curl_easy_strerror(code));
      }
    };
    // The URL has the name to verify, and CONNECT_TO the node. Only the cluster's authority is trusted.
    curl_blob authority{credentials.ca_certificate.data(), credentials.ca_certificate.size(), CURL_BLOB_COPY};
    set_option(CURLOPT_URL, ("https://" + credentials.get_server_name() + "/v1/feed").c_str());
    set_option(CURLOPT_CONNECT_TO, target.get());
    set_option(CURLOPT_PROXY, "");
    set_option(CURLOPT_CAINFO_BLOB, &authority);
    set_option(CURLOPT_CAPATH, static_cast<const char*>(nullptr));
    set_option(CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_1_1});
    set_option(CURLOPT_HTTPHEADER, header.get());
    set_option(CURLOPT_POSTFIELDS, body.c_str());
    set_option(CURLOPT_NOSIGNAL, 1L);
    set_option(CURLOPT_WRITEFUNCTION, &receive_data);
    set_option(CURLOPT_WRITEDATA, this);
    set_option(CURLOPT_NOPROGRESS, 0L);
    set_option(CURLOPT_XFERINFOFUNCTION, &check_progress);
    set_option(CURLOPT_XFERINFODATA, this);
    const CURLcode code = curl_easy_perform(handle.get());
    if (exception) std::rethrow_exception(exception);
    if (code != CURLE_OK) set_failure(curl_easy_strerror(code));
    long status = 0;
    curl_easy_getinfo(handle.get(), CURLINFO_RESPONSE_CODE, &status);
    if (status != 200 || !line.empty()) set_failure("incomplete response with HTTP status " + std::to_string(status));
    return code;
  }
};

}  // namespace

void follow_feed(const Credentials& credentials, v1::FeedRequest request,
                 const std::function<void(const v1::FeedBatch&)>& consume, std::stop_token stop) {
  std::vector<std::string> addresses = credentials.addresses;
  if (addresses.empty()) throw std::invalid_argument("the credentials have no addresses");
  std::ranges::shuffle(addresses, get_random_engine());
  const int node_count = static_cast<int>(addresses.size());
  Time retry_deadline;
  for (int failure_count = 0, unverified_count = 0; !stop.stop_requested();
       std::ranges::rotate(addresses, addresses.begin() + 1)) {
    Attempt attempt{request, consume, stop, compute_backoff(kMinTimeout, kMaxTimeout, 1 + failure_count / node_count)};
    const CURLcode code = attempt.read_from_node(credentials, addresses.front());
    if (attempt.error.code() == v1::CODE_OK || stop.stop_requested()) return;
    failure_count = attempt.has_batch ? 1 : failure_count + 1;
    unverified_count = code == CURLE_PEER_FAILED_VERIFICATION || code == CURLE_SSL_CACERT_BADFILE ? unverified_count + 1 : 0;
    if (failure_count == 1) retry_deadline = Clock::now() + kFiniteRetryTimeout;
    if (get_code_class(attempt.error.code()) != CodeClass::kNoResult || unverified_count == node_count ||
        (request.stop_at_present() && Clock::now() > retry_deadline)) {
      throw std::runtime_error("feed from " + addresses.front() + ": code " + std::to_string(attempt.error.code()) + ": " +
                               attempt.error.message());
    }
    const Duration backoff = compute_backoff(kMinBackoff, kMaxBackoff, failure_count);
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any().wait_for(
        lock, stop, add_jitter(std::max<Duration>(backoff, attempt.error.retry_after_ms() * 1ms)), [] { return false; });
  }
}

}  // namespace meridian
