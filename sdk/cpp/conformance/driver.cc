// Runs the commands of the conformance suite, one JSON object on each line of the standard input, in a game loop.
#include <ctime>
#include <future>
#include <iostream>
#include <mutex>
#include <thread>

#include "builders.h"
#include "meridian/queries.h"
#include "meridian/transaction.h"

using namespace meridian;
using std::chrono::milliseconds;

namespace {

void write_message(const Message& message) { std::cout << message.dump() << std::endl; }

std::string make_metadata(std::size_t byte_count) {
  std::string metadata;
  for (int value = 0; value < 251; value++) metadata += static_cast<char>(value);
  while (metadata.size() < byte_count) metadata += metadata;
  return metadata.substr(0, byte_count);
}

// Sends the one reply to a command.
struct Reply {
  std::uint64_t id;
  bool omits_request = false;

  void operator()(Message reply) const {
    reply["id"] = id;
    write_message(reply);
  }
  void operator()(const Result& result) const {
    (*this)(Message{{"outcome", to_string(result.outcome)},
                    {"attempt_count", result.attempt_count},
                    {"response", encode_proto(*result.response)},
                    {"request", omits_request ? "" : encode_proto(result.make_retry())}});
  }
};

class Driver {
 public:
  void run_tick(const std::vector<Message>& commands) {
    if (client_) client_->run_handlers();
    for (const Message& command : commands) {
      const Reply reply{command.at("id")};
      if (const SubmitStatus status = run_command(command, reply); status != SubmitStatus::kAccepted)
        reply(Message{{"error", to_string(status)}});
      is_batch_open_ = command.at("name") == "submit";
    }
    if (client_ && !is_batch_open_) client_->flush();
  }

 private:
  SubmitStatus run_command(const Message& command, Reply reply) {
    const std::string name = command.at("name");
    if (name == "submit") {
      auto request = decode_proto<v1::Request>(command.at("request"));
      if ((reply.omits_request = command.contains("metadata_bytes"))) {
        request.mutable_action()->mutable_transaction()->set_metadata(make_metadata(command.at("metadata_bytes")));
      }
      return session_ ? session_->submit(std::move(request), reply) : client_->submit(std::move(request), reply);
    }
    if (name == "resolve") return client_->submit(make_resolve(decode_proto<v1::Request>(command.at("request")).action()), reply);
    if (name == "open_session") return open_session(command, reply);
    if (name == "close_session") return session_->close(reply);
    if (name == "list_items" || name == "list_provenance") return list_pages(command, reply);
    if (name == "build_contract_steps") return read_contract_steps(command, reply);
    Message result = Message::object();
    if (name == "connect") {
      result["error"] = connect_client(command.at("options"));
    } else if (name == "flush") {
      client_->flush();
    } else if (name == "close") {
      client_->close();
    } else if (name == "get_address") {
      result["address"] = client_->get_address();
    } else if (name == "build_requests") {
      result["requests"] = build_requests();
    } else if (name == "build_contract_offers") {
      result["requests"] = build_contract_offers();
    } else if (name == "measure_cpu") {
      result = measure_cpu(command);
    } else {
      result["error"] = "unknown command " + name;
    }
    reply(result);
    return SubmitStatus::kAccepted;
  }

  Message measure_cpu(const Message& command) {
    Message result;
    const std::uint64_t first_account = command.at("account"), end_account = first_account + command.value("call_count", 0u);
    const std::clock_t start_time = std::clock();
    for (int tick = command.at("tick_count"); tick > 0; tick--) {
      client_->run_handlers();
      for (std::uint64_t account = first_account; account < end_account; account++) {
        const SubmitStatus status =
            client_->submit(Transaction({account}, "grant").mint_money(account, 1, 1).take_request(), [&](const Result& ended) {
              if (ended.response->action().transaction_id() == 0) result["error"] = ended.format_message();
            });
        if (status != SubmitStatus::kAccepted) result["error"] = to_string(status);
      }
      client_->flush();
      std::this_thread::sleep_for(milliseconds(20));
    }
    client_->run_until_idle();
    result["cpu_microseconds"] = (std::clock() - start_time) * 1'000'000 / CLOCKS_PER_SEC;
    return result;
  }

  // Returns an error message, or "".
  std::string connect_client(const Message& settings) {
    const Expected<Credentials> credentials = load_credentials(settings.at("credentials_path"));
    if (!credentials) return credentials.error;
    Options options{.credentials = credentials.value};
    options.request_timeout = milliseconds(settings.value("request_timeout_ms", options.request_timeout.count()));
    options.preferred_address = settings.value("preferred_address", "");
    options.disable_routing = settings.value("disable_routing", false);
    options.failover_timeout = milliseconds(settings.value("failover_timeout_ms", options.failover_timeout.count()));
    options.max_pending_count = settings.value("max_pending_count", options.max_pending_count);
    options.retry.max_attempt_count = settings.value("max_attempt_count", 0);
    auto created = Client::create(options);
    client_ = std::move(created.value);
    return client_ ? client_->wait_until_connected().error : created.error;
  }

  SubmitStatus open_session(const Message& command, Reply reply) {
    SessionOptions options{.location = command.at("account"), .timeout = milliseconds(command.at("timeout_ms"))};
    options.accept_partial_fence = command.value("accepts_partial_fence", false);
    options.on_lease_lost = [](const v1::Lease& lease) {
      write_message({{"name", "lease_lost"}, {"account", lease.account()}, {"epoch", lease.epoch()}});
    };
    options.on_revoked = [](const v1::Error& error) { write_message({{"name", "revoked"}, {"code", error.code()}}); };
    if (command.value("subscribes", false)) {
      options.on_notification = [](const v1::Notification& notification) {
        write_message({{"name", "notification"}, {"response", encode_proto(notification)}});
      };
      options.on_gap = [accounts = command.value("ids", std::vector<std::uint64_t>())](const Gap& gap) {
        Message event{{"name", "gap"}};
        for (const std::uint64_t account : accounts) {
          if (gap.contains(account)) event["ids"].push_back(account);
        }
        write_message(event);
      };
    }
    return client_->open_session(options, [this, reply](const Result& result, std::unique_ptr<Session> session) {
      session_ = std::move(session);
      reply(session_ ? Message{{"ids", result.response->session().unconfirmed_shards()}}
                     : Message{{"error", result.format_message()}});
    });
  }

  SubmitStatus read_contract_steps(const Message& command, Reply reply) {
    const Escrow escrow{command.at("account"), kContractType};
    return read_contract(*client_, escrow, command.at("ids").at(0), [reply](const Result& result, std::optional<Contract> open) {
      if (!result.is_committed()) return reply(Message{{"error", result.format_message()}});
      reply(Message{{"requests", open ? build_contract_steps(*open) : Message::object()}});
    });
  }

  SubmitStatus list_pages(const Message& command, Reply reply) {
    const PageHandler handler = [reply, ids = std::vector<std::uint64_t>()](const Result& page, bool is_last) mutable {
      if (!page.is_committed()) return reply(Message{{"error", page.format_message()}});
      for (const v1::AccountView& view : page.response->read().accounts()) {
        for (const v1::Item& item : view.items()) ids.push_back(item.id());
      }
      for (const v1::TransactionRecord& record : page.response->history().records()) ids.push_back(record.transaction_id());
      if (is_last) reply(Message{{"ids", ids}});
    };
    if (command.at("name") == "list_items")
      return list_items(*client_, command.value("account", std::uint64_t{0}), {.type = command.value("item_type", 0u)}, handler);
    return list_provenance(*client_, decode_proto<v1::GetProvenance>(command.at("request")), handler);
  }

  std::unique_ptr<Client> client_;
  std::unique_ptr<Session> session_;
  // A run of submit commands is sent only by the next other command.
  bool is_batch_open_ = false;
};

}  // namespace

int main() {
  std::cin.tie(nullptr);
  std::mutex mutex;
  std::vector<Message> commands;
  const auto take_commands = [&] {
    const std::lock_guard lock(mutex);
    return std::exchange(commands, {});
  };
  const auto reader = std::async(std::launch::async, [&] {
    for (std::string line; std::getline(std::cin, line);) {
      Message command = Message::parse(line);
      const std::lock_guard lock(mutex);
      commands.push_back(std::move(command));
    }
  });
  Driver driver;
  while (reader.wait_for(milliseconds(1)) == std::future_status::timeout) driver.run_tick(take_commands());
}
