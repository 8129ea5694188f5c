// Tests what only the C++ SDK has: its threads, its ownership and its errors. The conformance suite runs it against a cluster.
#include "meridian/client.h"

#include <dlfcn.h>
#include <gtest/gtest.h>
#include <netdb.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <set>
#include <thread>

#include "meridian/mechanics.h"

using namespace meridian;
using namespace std::chrono_literals;

namespace {

std::string cluster_directory;
// The tests use the 1,000 accounts from this one, which must be empty.
std::uint64_t first_account = 0;

Options make_options(const std::string& role) {
  return {.credentials = load_credentials(cluster_directory + "/" + role + ".json").value};
}

std::unique_ptr<Client> create_client(const Options& options) { return Client::create(options).value; }

v1::Request make_grant(std::uint64_t account) { return Transaction({account}, "grant").mint_money(account, 1, 1).take_request(); }

std::int64_t read_balance(Client& client, std::uint64_t account) {
  v1::AccountQuery query;
  query.set_account(account);
  query.set_wallets(true);
  const Result result = client.call(make_read(query));
  EXPECT_TRUE(result.is_committed()) << result.format_message();
  return result.response->read().accounts(0).wallets(0).balance();
}

std::unique_ptr<Session> open_session(Client& client, SessionOptions options) {
  std::unique_ptr<Session> session;
  EXPECT_EQ(client.open_session(options, [&](const Result&, std::unique_ptr<Session> opened) { session = std::move(opened); }),
            SubmitStatus::kAccepted);
  client.run_until_idle();
  return session;
}

void ignore_result(const Result&) {}

void run_until(Client& client, const std::function<bool()>& condition) {
  for (const auto deadline = std::chrono::steady_clock::now() + 30s; !condition(); std::this_thread::sleep_for(1ms)) {
    ASSERT_LT(std::chrono::steady_clock::now(), deadline);
    client.run_handlers();
    client.flush();
  }
}

// It runs first, while the process has one thread.
TEST(RequestId, DiffersInAForkedProcess) {
  make_request_id();
  int descriptors[2];
  ASSERT_EQ(pipe(descriptors), 0);
  const pid_t child = fork();
  const std::string id = make_request_id();
  if (child == 0) _exit(write(descriptors[1], id.data(), id.size()) != 16);
  std::string child_id(16, 0);
  ASSERT_EQ(read(descriptors[0], child_id.data(), child_id.size()), 16);
  waitpid(child, nullptr, 0);
  EXPECT_NE(id.substr(6), child_id.substr(6));
}

TEST(Client, RefusesInvalidOptions) {
  const std::function<void(Options&)> changes[] = {
      [](Options& options) { options.credentials.addresses.clear(); },
      [](Options& options) { options.credentials.addresses[0] = "127.0.0.1"; },
      [](Options& options) { options.credentials.cluster_id.clear(); },
      [](Options& options) { options.credentials.ca_certificate = "text"; },
      [](Options& options) { options.preferred_address = "127.0.0.1:65536"; },
      [](Options& options) { options.request_timeout = 0ms; },
      [](Options& options) { options.max_pending_count = 0; },
  };
  for (const auto& change : changes) {
    Options options = make_options("service");
    change(options);
    EXPECT_FALSE(Client::create(options)) << &change - changes;
  }
  EXPECT_FALSE(load_credentials(cluster_directory + "/missing.json"));
  EXPECT_FALSE(load_credentials(cluster_directory));
  for (const char* text : {"", "[]", "{", R"({"token": 1})", R"({"addresses": [1]})"})
    EXPECT_FALSE(parse_credentials(text)) << text;
  const auto client = create_client(make_options("instance"));
  for (const SessionOptions& options : {SessionOptions{.timeout = 0ms}, SessionOptions{.on_gap = [](const Gap&) {}}})
    EXPECT_EQ(client->open_session(options, [](auto&&...) {}), SubmitStatus::kInvalidSessionOptions);
}

TEST(Client, ConsumesOnlyARequestThatItAccepts) {
  Options options = make_options("service");
  options.max_pending_count = 1;
  const auto owned = create_client(options);
  Client& client = *owned;
  v1::Request accepted = make_grant(first_account + 1), refused = make_grant(first_account + 1);
  EXPECT_EQ(client.submit(std::move(accepted), ignore_result), SubmitStatus::kAccepted);
  EXPECT_EQ(client.submit(std::move(accepted), ignore_result), SubmitStatus::kIncomplete);
  EXPECT_EQ(client.submit(std::move(refused), ignore_result), SubmitStatus::kQueueFull);
  EXPECT_EQ(refused.SerializeAsString(), make_grant(first_account + 1).SerializeAsString());
  const Result unsent = client.call(std::move(refused));
  EXPECT_EQ(unsent.get_code(), v1::CODE_OVERLOADED);
  client.run_until_idle();
  EXPECT_EQ(client.call(unsent.make_resolve()).get_code(), v1::CODE_REQUEST_CLOSED);
  EXPECT_EQ(read_balance(client, first_account + 1), 1);
}

TEST(Client, RunsHandlersOnlyOnTheCallersThreadWhileOthersSubmit) {
  constexpr int kThreadCount = 4, kCallCount = 200;
  Options options = make_options("service");
  std::atomic<std::thread::id> io_thread;
  options.on_io_thread_start = [&] { io_thread = std::this_thread::get_id(); };
  const auto owned = create_client(options);
  Client& client = *owned;
  std::set<std::string> request_ids;
  const Handler handler = [&, game_thread = std::this_thread::get_id()](const Result& result) {
    EXPECT_EQ(std::this_thread::get_id(), game_thread);
    EXPECT_TRUE(result.is_committed()) << result.format_message();
    request_ids.insert(result.make_retry().action().request_id());
  };
  std::vector<std::jthread> threads;
  for (int index = 0; index < kThreadCount; index++) {
    threads.emplace_back([&] {
      for (int count = 0; count < kCallCount; count++) {
        EXPECT_EQ(client.submit(make_grant(first_account + 2), handler), SubmitStatus::kAccepted);
        client.flush();
      }
      EXPECT_TRUE(client.call(make_grant(first_account + 2)).is_committed());
    });
  }
  run_until(client, [&] { return request_ids.size() == kThreadCount * kCallCount; });
  threads.clear();
  EXPECT_NE(io_thread.load(), std::thread::id());
  EXPECT_NE(io_thread.load(), std::this_thread::get_id());
  EXPECT_EQ(read_balance(client, first_account + 2), kThreadCount * (kCallCount + 1));
  EXPECT_EQ(client.get_pending_count(), 0u);
}

TEST(Client, KeepsTheHandlersAfterATimeLimit) {
  const auto owned = create_client(make_options("service"));
  Client& client = *owned;
  int run_count = 0;
  const Handler handler = [&](const Result& result) {
    EXPECT_EQ(result.outcome, Outcome::kUnknown);
    if (++run_count > 1) return;
    EXPECT_EQ(client.run_handlers(0ns), 1u);
    EXPECT_EQ(client.run_handlers(), 2u);
  };
  for (int count = 0; count < 4; count++)
    EXPECT_EQ(client.submit(make_grant(first_account + 3), handler), SubmitStatus::kAccepted);
  client.close();
  EXPECT_EQ(run_count, 4);
}

TEST(Client, DiscardsHandlersWhenItIsDestroyedBeforeItsSession) {
  auto client = create_client(make_options("instance"));
  const std::unique_ptr<Session> session = open_session(*client, {.location = first_account + 4});
  ASSERT_TRUE(session);
  const auto captured = std::make_shared<int>();
  EXPECT_EQ(session->submit(make_checkout(first_account + 5, {}), [captured](const Result&) { ADD_FAILURE(); }),
            SubmitStatus::kAccepted);
  EXPECT_EQ(client->open_session({.location = first_account + 6}, [captured](auto&&...) { ADD_FAILURE(); }),
            SubmitStatus::kAccepted);
  client->flush();
  client.reset();
  EXPECT_EQ(captured.use_count(), 1);
  EXPECT_FALSE(session->is_live());
  EXPECT_EQ(session->submit(make_checkout(first_account + 5, {}), ignore_result), SubmitStatus::kClosed);
}

TEST(Client, ReportsTheRefusalOfAKindThatIsNotUtf8) {
  const auto owned = create_client(make_options("service"));
  Client& client = *owned;
  const Result result = client.call(Transaction({first_account}, "\xff").mint_money(first_account, 1, 1).take_request());
  EXPECT_EQ(result.outcome, Outcome::kRejected);
  EXPECT_EQ(result.get_code(), v1::CODE_INVALID_ARGUMENT);
}

// Sets has_node_gap if the node reported a gap for the account, as after a change of leader, which may replace a notification.
void check_overflow_gaps(std::uint64_t account, bool& has_node_gap) {
  const auto instance = create_client(make_options("instance")), service = create_client(make_options("service"));
  std::string events;
  const auto record_gap = [&](const Gap& gap) {
    if (gap.ranges.size() == 1 && gap.ranges[0].first() == 0 && gap.ranges[0].last() == (1 << 14) - 1) {
      events += gap.contains(account) ? "G" : "?";
    } else if (gap.contains(account)) {
      has_node_gap = true;
    }
  };
  const std::unique_ptr<Session> session =
      open_session(*instance, {.location = account + 1,
                               .on_lease_lost = [&](const v1::Lease&) { events += "L"; },
                               .on_notification = [&](const v1::Notification&) { events += "N"; },
                               .on_gap = record_gap,
                               .max_queued_notification_count = 0});
  ASSERT_TRUE(session);
  const std::uint64_t epoch = session->call(make_checkout(account, {})).response->action().epoch();
  ASSERT_TRUE(service->call(make_grant(account)).is_committed());
  run_until(*instance, [&] { return !events.empty() || has_node_gap; });
  const auto other = create_client(make_options("instance"));
  ASSERT_TRUE(
      open_session(*other, {.location = account + 2})->call(make_checkout(account, {.replace_epoch = epoch})).is_committed());
  run_until(*instance, [&] { return events.size() >= 3 || has_node_gap; });
  if (has_node_gap) return;
  EXPECT_EQ(events, "GLG");
}

TEST(Session, ReplacesTheNotificationsBeyondItsLimitWithAGap) {
  bool has_node_gap = true;
  for (std::uint64_t account = first_account + 100; std::exchange(has_node_gap, false); account += 3)
    check_overflow_gaps(account, has_node_gap);
}

TEST(Session, IsRenewedDuringALongTick) {
  const auto owned = create_client(make_options("instance"));
  Client& client = *owned;
  const std::unique_ptr<Session> session = open_session(client, {.location = first_account + 7, .timeout = 3s});
  ASSERT_TRUE(session);
  std::this_thread::sleep_for(7s);
  const Result checkout = session->call(make_checkout(first_account + 8, {}));
  EXPECT_TRUE(checkout.is_committed()) << checkout.format_message();
}

constexpr std::string_view kBlockedHost = "blocked.invalid";
std::atomic<bool> is_lookup_blocked = false;

TEST(Client, IsNotBlockedByALookupThatHangs) {
  Options options = make_options("service");
  const std::string address = options.credentials.addresses[0], port = address.substr(address.rfind(':'));
  options.preferred_address = std::string(kBlockedHost) + port;
  options.credentials.addresses = {"localhost" + port};
  is_lookup_blocked = true;
  auto client = create_client(options);
  EXPECT_EQ(client->wait_until_connected().error, "");
  client.reset();
  EXPECT_TRUE(is_lookup_blocked.exchange(false)) << "the client's destructor waited for the lookup";
}

}  // namespace

// Replaces the C library's function. A lookup of kBlockedHost fails once is_lookup_blocked is cleared, or clears it after a
// minute.
extern "C" int getaddrinfo(const char* host, const char* service, const addrinfo* hints, addrinfo** results) {
  if (!host || host != kBlockedHost)
    return reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"))(host, service, hints, results);
  const auto deadline = std::chrono::steady_clock::now() + 60s;
  while (is_lookup_blocked && std::chrono::steady_clock::now() < deadline) std::this_thread::sleep_for(10ms);
  is_lookup_blocked = false;
  return EAI_AGAIN;
}

int main(int argument_count, char** arguments) {
  testing::InitGoogleTest(&argument_count, arguments);
  if (argument_count != 3) {
    std::cerr << "usage: meridian-client-test CLUSTER_DIRECTORY FIRST_ACCOUNT\n";
    return 2;
  }
  cluster_directory = arguments[1];
  first_account = std::stoull(arguments[2]);
  return RUN_ALL_TESTS();
}
