#pragma once

#include "call_table.h"
#include "dialer.h"

namespace meridian::internal {

// A node that leads a shard.
//
// Its direct link has no failover and no pings. Whatever goes wrong, be it a dead node, a partition or an overload, shows as a
// 2xx code or an overdue call. The calls then take the home link, as all do until resume_time.
struct Leader {
  std::string address;
  // Null until a dial has succeeded.
  std::unique_ptr<Connection> connection{};
  SendQueue queue{};
  // A node sets is_busy only on a connection that has asked for routes.
  bool has_sent_get_routes = false;
  // When the last suspension ends, and how long it lasts.
  Time resume_time{};
  Duration suspension{};
  // Is set if this stands for a former home link, which gets no new call. Its calls are overdue from then on.
  Time expiry_time{};
};

// Sends the first attempt of a call straight to the leader of its shard, while the round trip between the nodes is significant
// and no node reports that it is busy. Retries and session calls use the home link, whose failover is therefore all that a call
// depends on. See journal/design/routing.md.
class Router {
 public:
  // listener gets the events of the direct links.
  Router(EventLoop& loop, CallTable& table, Connection::Listener& listener, bool is_disabled);

  // Returns null for the home link.
  Leader* find_leader(const Connection& connection);

  // Appends a GetRoutes to an encoded batch of the home link, if one is due.
  void append_refresh(std::string& batch, Time now);
  void apply_routes(const v1::Routes& routes, Time now);
  // Has the routes refreshed soon.
  void invalidate_routes();
  void record_busy(Time now);

  // Moves calls from the home link's queue to direct links, and sends them. Returns when to call recall_overdue_calls.
  Time route_calls(Time now);
  void send_batch(Leader& leader, Time now);
  // Queues the overdue calls of direct links for the home link. timer_delay is how late it runs. Returns when to run it again.
  Time recall_overdue_calls(Time now, Duration timer_delay);
  void suspend_leader(Leader& leader, Time now);
  // Queues the calls of the leader for the home link.
  void close_link(Leader& leader, Time now);

  // Keeps a former home link for the responses that it owes. Session calls, which include subscriptions, do not wait for it.
  void retire_link(std::unique_ptr<Connection> connection, Time expiry_time);
  void close_unused_retired_links();
  // Fails each of those links whose node does not answer within timeout.
  void ping_retired_links(Duration timeout);

  // Sets the connection, or null, that carries the renewals while a large transfer occupies the home link. Returns the previous
  // one.
  std::unique_ptr<Connection> replace_renewal_link(std::unique_ptr<Connection> connection);
  const Connection* get_renewal_link() const { return renewal_link_.connection.get(); }
  bool has_renewal_link() const { return renewal_link_.connection != nullptr; }
  // Moves the renewals from the home link's queue to that connection, if there is one, and sends them.
  void route_renewals(Time now);

 private:
  bool is_worthwhile(Time now) const;
  bool is_eligible(const Leader& leader, Time now) const;
  Duration get_overdue_delay() const;
  Leader* choose_leader(const Call& call, Time now) const;
  void append_get_routes(std::string& batch) const;
  void replace_leaders(const v1::Routes& routes, Time now);
  void dial_next_leader(Time now);
  void finish_dialing(std::unique_ptr<Connection> dialed);

  CallTable& table_;
  Connection::Listener& listener_;
  bool is_disabled_;
  Dialer dialer_;
  Leader* dialed_leader_ = nullptr;
  std::vector<std::unique_ptr<Leader>> leaders_, retired_links_;
  Leader renewal_link_{.address = {}, .expiry_time = kNever};
  // shard_leaders_ has the leader, or null, of the shard that ends at each of last_slots_.
  std::vector<std::uint32_t> last_slots_;
  std::vector<Leader*> shard_leaders_;
  std::uint64_t digest_ = 0;
  // What the node of the home link advertises, which may differ from the address that was dialed.
  std::string home_address_;
  Duration round_trip_{}, refresh_delay_{};
  std::size_t call_count_ = 0;
  Time refresh_time_, busy_end_time_, overdue_scan_time_;
};

}  // namespace meridian::internal
