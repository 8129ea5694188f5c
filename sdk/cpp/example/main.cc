// A small simulation instance. A miner sells ore to a buyer's resting order, and loses a ship. Nothing in a tick blocks.
//
//   meridian-gameserver PATH_OF_INSTANCE_CREDENTIALS
#include <cstdlib>
#include <iostream>
#include <thread>

#include "meridian/client.h"
#include "meridian/mechanics.h"

using namespace meridian;
using namespace std::chrono_literals;

namespace {

// The game chooses its own identifiers.
constexpr std::uint64_t kLocation = 30000143, kMinerAccount = 1011, kBuyerAccount = 1012;
constexpr std::uint32_t kCurrency = 1, kOreType = 35, kShipType = 587, kWreckType = 900;
constexpr std::int64_t kOreQuantity = 100, kOrePrice = 5;

constexpr auto kTickInterval = 50ms, kHandlerBudget = 2ms;

[[noreturn]] void exit_with_error(const std::string& message) {
  std::cerr << message << std::endl;
  std::_Exit(1);
}

template <typename Value>
Value require_value(Expected<Value> expected) {
  if (!expected) exit_with_error(expected.error);
  return std::move(expected.value);
}

class Instance {
 public:
  explicit Instance(Client& ledger) : ledger_(ledger) {}

  void run() {
    require_value(ledger_.wait_until_connected());
    open_session();
    for (auto tick_time = std::chrono::steady_clock::now(); ledger_.get_pending_count() > 0 || is_order_open_;) {
      ledger_.run_handlers(kHandlerBudget);
      // A game simulates its world here, and submits what happened.
      ledger_.flush();
      std::this_thread::sleep_until(tick_time += kTickInterval);
    }
    // Closing the session ends its leases, which returns the items to their owners.
    require_accepted(
        session_->close([](const Result& result) { std::cout << "closed the session: " << result.format_message() << "\n"; }));
    ledger_.run_until_idle();
  }

 private:
  using CommitHandler = std::function<void(const v1::ActionResult&)>;

  static void require_accepted(SubmitStatus status) {
    if (status != SubmitStatus::kAccepted) exit_with_error(to_string(status));
  }

  void open_session() {
    const SessionOptions options{
        .location = kLocation,
        .on_lease_lost =
            [](const v1::Lease& lease) { exit_with_error("lost the lease of account " + std::to_string(lease.account())); },
        .on_revoked = [](const v1::Error& error) { exit_with_error("the session has ended: " + error.message()); },
        .on_notification = [this](const v1::Notification& notification) { show_fills(notification); },
        .on_gap =
            [this](const Gap& gap) {
              if (gap.contains(kBuyerAccount)) reload_orders();
            },
    };
    require_accepted(ledger_.open_session(options, [this](const Result& result, std::unique_ptr<Session> session) {
      if (!session) exit_with_error(result.format_message());
      session_ = std::move(session);
      log_in(kBuyerAccount, [this](Party buyer) {
        buyer_epoch_ = buyer.epoch;
        buy_ore(buyer);
      });
    }));
  }

  // Calls on_commit in a later tick, once the action is durable. Only then may the game show it.
  void submit_action(v1::Request&& request, CommitHandler on_commit) {
    require_accepted(session_->submit(std::move(request), [this, on_commit](const Result& result) {
      switch (result.outcome) {
        case Outcome::kCommitted:
          return on_commit(result.response->action());
        case Outcome::kUnknown:
          // The action may have committed. Resolving it gives its result, or ensures that it never commits.
          return submit_action(result.make_resolve(), on_commit);
        case Outcome::kRejected:
          // A game undoes its prediction here.
          exit_with_error(result.format_message());
      }
    }));
  }

  void log_in(std::uint64_t account, std::function<void(Party)> on_login) {
    submit_action(make_checkout(account, {.all_items = true}), [=](const v1::ActionResult& lease) {
      on_login({account, lease.epoch()});
    });
  }

  static v1::PlaceOrder make_ore_order(v1::Side side) {
    v1::PlaceOrder order;
    order.set_commodity(kOreType);
    order.set_side(side);
    order.set_price(kOrePrice);
    order.set_quantity(kOreQuantity);
    return order;
  }

  // Calls in flight are unordered, so each step waits for the one that it depends on.
  void buy_ore(Party buyer) {
    v1::Request bounty =
        Transaction(buyer, "bounty").mint_money(buyer.account, kCurrency, kOreQuantity * kOrePrice).take_request();
    submit_action(std::move(bounty), [=, this](const v1::ActionResult&) {
      submit_action(make_place_order(buyer, make_ore_order(v1::SIDE_BUY)), [this](const v1::ActionResult& placed) {
        is_order_open_ = placed.order().resting_quantity() > 0;
        log_in(kMinerAccount, [this](Party miner) {
          mine_ore(miner);
          lose_ship(miner);
        });
      });
    });
  }

  void mine_ore(Party miner) {
    submit_action(make_loot(miner, {{kOreType, kOreQuantity}}).take_request(), [=, this](const v1::ActionResult& mined) {
      std::cout << "mined item " << mined.created_item_ids(0) << "\n";
      v1::PlaceOrder order = make_ore_order(v1::SIDE_SELL);
      order.set_item_id(mined.created_item_ids(0));
      submit_action(make_place_order(miner, order),
                    [](const v1::ActionResult& sale) { std::cout << "sold ore for " << sale.order().money_change() << "\n"; });
    });
  }

  void lose_ship(Party pilot) {
    Transaction launch(pilot, "launch");
    launch.mint_item({kShipType, 1}, {pilot.account});
    launch.mint_item({kOreType, 5}, {pilot.account, launch.refer_to_created_item()});
    submit_action(launch.take_request(), [=, this](const v1::ActionResult& ship) {
      const Kill kill{.hull_id = ship.created_item_ids(0),
                      .dropped_units = {{ship.created_item_ids(1), 2}},
                      .destroys_remainder = true,
                      .location = kLocation,
                      .wreck_type = kWreckType};
      submit_action(make_kill(pilot, kill).take_request(), [](const v1::ActionResult& wreck) {
        std::cout << "destroyed ship, wreck " << wreck.created_item_ids(0) << "\n";
      });
    });
  }

  void show_fills(const v1::Notification& notification) {
    for (const v1::Effect& fill : notification.effects()) {
      if (fill.type() != v1::EFFECT_TYPE_FILL_REPORTED) continue;
      std::cout << "account " << notification.account() << " traded " << fill.quantity() << " units at " << fill.price() << "\n";
      if (fill.remaining_quantity() == 0) is_order_open_ = false;
    }
  }

  // After a gap, a read replaces the notifications that may be missing.
  void reload_orders() {
    v1::AccountQuery query;
    query.set_account(kBuyerAccount);
    query.set_status(true);
    query.set_orders(true);
    require_accepted(ledger_.submit(make_read(query), [this, epoch = buyer_epoch_](const Result& result) {
      if (result.outcome == Outcome::kUnknown) return reload_orders();
      if (!result.is_committed()) exit_with_error(result.format_message());
      const v1::AccountView& view = result.response->read().accounts(0);
      if (epoch != 0 && (view.status().epoch() != epoch || !view.status().has_session()))
        exit_with_error("lost the lease of the buyer");
      if (view.orders().empty()) is_order_open_ = false;
    }));
  }

  Client& ledger_;
  std::unique_ptr<Session> session_;
  // Is 0 until the buyer has logged in.
  std::uint64_t buyer_epoch_ = 0;
  bool is_order_open_ = false;
};

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count != 2) exit_with_error("usage: meridian-gameserver PATH_OF_INSTANCE_CREDENTIALS");
  const auto ledger = require_value(Client::create({.credentials = require_value(load_credentials(arguments[1]))}));
  Instance(*ledger).run();
}
