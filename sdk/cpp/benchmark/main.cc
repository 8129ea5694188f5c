// Times the SDK in a game loop of 50 ticks a second: the CPU time of a call on each thread, and the longest calls in a tick.
//
//   meridian-benchmark PATH_OF_SERVICE_CREDENTIALS
#include <sys/resource.h>
#include <time.h>

#include <algorithm>
#include <cstdio>
#include <thread>

#include "meridian/client.h"
#include "meridian/mechanics.h"

using namespace meridian;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

namespace {

constexpr int kTickCount = 250;
constexpr auto kTickInterval = 20ms;
constexpr std::uint64_t kFirstAccount = 9'000'000, kAccountCount = 1000, kInventoryCount = 20;
constexpr int kInventoryItemCount = 1000, kMaxOperationCount = 1000;

double get_cpu_microseconds(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) * 1e6 + static_cast<double>(time.tv_nsec) / 1e3;
}

// Returns how often this thread has given up its processor to wait.
long get_wait_count() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_nvcsw;
}

// The wall times of one method's calls.
class Samples {
 public:
  void measure_call(auto call) {
    const auto start_time = Clock::now();
    call();
    microseconds_.push_back(std::chrono::duration<double, std::micro>(Clock::now() - start_time).count());
  }

  void print_quantiles() {
    std::ranges::sort(microseconds_);
    std::printf(" %.1f / %.1f / %.0f |", microseconds_[microseconds_.size() / 2], microseconds_[microseconds_.size() * 99 / 100],
                microseconds_.back());
  }

 private:
  std::vector<double> microseconds_;
};

v1::Request make_grant(std::uint64_t index, int operation_count) {
  const std::uint64_t account = kFirstAccount + index % kAccountCount;
  Transaction grant({account}, "grant");
  for (int count = 0; count < operation_count; count++) grant.mint_money(account, 1, 1);
  return grant.take_request();
}

v1::Request make_inventory_read(std::uint64_t account_count, std::uint32_t item_count) {
  v1::Request request;
  for (std::uint64_t index = 0; index < account_count; index++) {
    v1::AccountQuery& query = *request.mutable_read()->add_accounts();
    query.set_account(kFirstAccount + index);
    query.set_item_limit(item_count);
  }
  return request;
}

void require_commit(const Result& result) {
  if (!result.is_committed()) throw std::runtime_error(result.format_message());
}

void run_case(Client& client, const char* name, int calls_per_tick,
              const std::function<v1::Request(std::uint64_t)>& make_request) {
  Samples submits, flushes, handlers;
  std::uint64_t call_count = 0;
  double tick_cpu = 0;
  long wait_count = 0;
  const auto get_other_cpu = [] {
    return get_cpu_microseconds(CLOCK_PROCESS_CPUTIME_ID) - get_cpu_microseconds(CLOCK_THREAD_CPUTIME_ID);
  };
  const double start_io_cpu = get_other_cpu();
  auto tick_time = Clock::now();
  for (int tick = 0; tick < kTickCount || client.get_pending_count() > 0; tick++) {
    const long start_wait_count = get_wait_count();
    const double start_cpu = get_cpu_microseconds(CLOCK_THREAD_CPUTIME_ID);
    handlers.measure_call([&] { client.run_handlers(); });
    for (int count = 0; tick < kTickCount && count < calls_per_tick; count++) {
      v1::Request request = make_request(call_count++);
      submits.measure_call([&] {
        if (const auto status = client.submit(std::move(request), require_commit); status != SubmitStatus::kAccepted)
          throw std::runtime_error(to_string(status));
      });
    }
    flushes.measure_call([&] { client.flush(); });
    tick_cpu += get_cpu_microseconds(CLOCK_THREAD_CPUTIME_ID) - start_cpu;
    wait_count += get_wait_count() - start_wait_count;
    std::this_thread::sleep_until(tick_time += kTickInterval);
  }
  const auto divisor = static_cast<double>(call_count);
  std::printf("| %s | %d | %.1f | %.1f |", name, calls_per_tick, tick_cpu / divisor, (get_other_cpu() - start_io_cpu) / divisor);
  for (Samples* samples : {&submits, &flushes, &handlers}) samples->print_quantiles();
  std::printf(" %ld |\n", wait_count);
}

void run_cases(const char* credentials_path) {
  Client client({.credentials = load_credentials(credentials_path)});
  const std::vector stacks(kInventoryItemCount, Stack{34, 1, std::string(32, 'a')});
  for (std::uint64_t index = 0; index < kInventoryCount; index++) {
    require_commit(client.call(make_loot({kFirstAccount + index}, stacks).take_request()));
  }
  std::printf("Microseconds. CPU is for one call, with the building of its request. Methods have p50 / p99 / maximum.\n");
  std::printf("| Request | Calls a tick | CPU in the tick | CPU on the I/O thread | submit | flush | run_handlers | Waits |\n");
  for (const int calls_per_tick : {1, 20, 1000})
    run_case(client, "1 operation", calls_per_tick, [](auto index) { return make_grant(index, 1); });
  run_case(client, "1,000 operations", 1, [](auto index) { return make_grant(index, kMaxOperationCount); });
  run_case(client, "Read of 10 items", 20, [](auto) { return make_inventory_read(1, 10); });
  run_case(client, "Read of 20,000 items", 1, [](auto) { return make_inventory_read(kInventoryCount, kInventoryItemCount); });
  Samples round_trips;
  for (int count = 0; count < 3000; count++)
    round_trips.measure_call([&] { require_commit(client.call(make_inventory_read(1, 10))); });
  std::printf("| Blocking read of 10 items |");
  round_trips.print_quantiles();
  std::printf("\n");
}

}  // namespace

int main(int argument_count, char** arguments) {
  try {
    if (argument_count != 2) throw std::invalid_argument("usage: meridian-benchmark PATH_OF_SERVICE_CREDENTIALS");
    run_cases(arguments[1]);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s\n", error.what());
    return 1;
  }
}
