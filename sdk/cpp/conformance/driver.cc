// Runs the commands of the conformance suite, one JSON object on each line of the standard input, in a game loop.
#include <future>
#include <iostream>
#include <mutex>
#include <thread>

#include "builders.h"
#include "meridian/feed.h"
#include "meridian/queries.h"

using namespace meridian;
using std::chrono::milliseconds;

namespace {

void write_message(const Message& message) {
  static std::mutex mutex;
  const std::lock_guard lock(mutex);
  std::cout << message.dump() << std::endl;
}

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
                    {"request", omits_request ? "" : encode_proto(result.make_retry())},
                    {"resolve", encode_proto(result.make_resolve())}});
  }
};

class Driver {
 public:
  void run_tick(const std::vector<Message>& commands) {
    if (client_) client_->run_handlers();
    for (const Message& command : commands) {
      const Reply reply{command.value("id", 0ul)};
      try {
        if (const SubmitStatus status = run_command(command, reply); status != SubmitStatus::kAccepted)
          throw std::runtime_error(to_string(status));
      } catch (const std::exception& error) {
        reply(Message{{"error", error.what()}});
      }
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
    if (name == "open_session") return open_session(command, reply);
    if (name == "close_session") return session_->close(reply);
    if (name == "list_items" || name == "list_provenance") return list_pages(command, reply);
    if (name == "build_steps") return build_steps(*client_, command, reply);
    if (name == "follow_feed") {
      feeds_.emplace_back(read_feed, credentials_, decode_proto<v1::FeedRequest>(command.value("request", Message())), reply);
      return SubmitStatus::kAccepted;
    }
    Message result = Message::object();
    if (name == "connect") {
      connect_client(command);
    } else if (name == "flush") {
      client_->flush();
    } else if (name == "close") {
      client_->close();
    } else if (name == "get_address") {
      result["address"] = client_->get_address();
    } else if (name == "build_requests") {
      result["requests"] = build_requests();
    } else if (name == "build_offers") {
      result["requests"] = build_offers(command);
    } else {
      throw std::invalid_argument("unknown command " + name);
    }
    reply(result);
    return SubmitStatus::kAccepted;
  }

  void connect_client(const Message& command) {
    const Message& settings = command.at("options");
    credentials_ = load_credentials(settings.at("credentials_path").get<std::string>());
    Options options{.credentials = credentials_};
    options.preferred_address = settings.value("preferred_address", "");
    options.disable_routing = settings.value("disable_routing", false);
    options.failover_timeout = milliseconds(settings.value("failover_timeout_ms", options.failover_timeout.count()));
    options.max_pending_count = settings.value("max_pending_count", options.max_pending_count);
    options.retry.max_attempt_count = settings.value("max_attempt_count", 0);
    client_ = std::make_unique<Client>(options);
    client_->wait_until_connected();
  }

  SubmitStatus open_session(const Message& command, Reply reply) {
    SessionOptions options{.location = command.at("account"), .timeout = milliseconds(command.at("timeout_ms"))};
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
      reply(session_ ? Message::object() : Message{{"error", result.format_message()}});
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
      return list_items(*client_, command.at("account"), {.type = command.value("item_type", 0u)}, handler);
    return list_provenance(*client_, decode_proto<v1::GetProvenance>(command.at("request")), handler);
  }

  static void read_feed(std::stop_token stop, const Credentials& credentials, const v1::FeedRequest& request, Reply reply) {
    try {
      follow_feed(
          credentials, request,
          [](const v1::FeedBatch& batch) {
            write_message({{"name", "feed"}, {"response", encode_proto(batch)}});
          },
          stop);
      reply(Message::object());
    } catch (const std::runtime_error& error) {
      reply(Message{{"error", error.what()}});
    }
  }

  Credentials credentials_;
  std::unique_ptr<Client> client_;
  std::unique_ptr<Session> session_;
  // A run of submit commands is sent only by the next other command.
  bool is_batch_open_ = false;
  std::vector<std::jthread> feeds_;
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
