#pragma once

#include "failure_detector.h"
#include "relocator.h"

namespace meridian::internal {

// The client's first connection, and the choice of its node.
//
// When it suspects its node, it dials the others while it keeps the old connection, and abandons the dial if the suspicion ends
// first. Only a switch resends the pending calls.
class HomeLink {
 public:
  class Listener : public Connection::Listener {
   public:
    // The connection was replaced or lost.
    virtual void handle_link_change() = 0;
    // A move has replaced previous, which still owes responses. handle_link_change follows.
    virtual void retire_connection(std::unique_ptr<Connection> previous) = 0;
    // A connection that try_next_node has dialed replaces the home link, unless this takes it.
    virtual bool take_renewal_link(std::unique_ptr<Connection>& dialed) = 0;
    // Returns whether a large request or response is under way on the connection.
    virtual bool has_large_transfer() = 0;
    // A round of dials failed while there was no connection. Another follows.
    virtual void handle_dial_error(const ConnectionError& error) = 0;

   protected:
    ~Listener() = default;
  };

  HomeLink(EventLoop& loop, const Options& options, Listener& listener);

  // Returns null while no node is connected.
  Connection* get_connection() const { return connection_.get(); }
  Duration get_ping_delay() const { return detector_.get_ping_delay(); }
  bool has_other_nodes() const { return book_.has_several(); }

  // These are the methods of FailureDetector.
  Time get_ping_time() const { return detector_.get_ping_time(); }
  void begin_idle_interval(Time now) { detector_.begin_idle_interval(now); }
  void end_idle_interval(Time now) { detector_.end_idle_interval(now); }
  void set_min_timeout(Duration timeout) { detector_.set_min_timeout(timeout); }
  void record_code(Time now, v1::Code code);
  void record_progress(Time now);
  void record_liveness(Time now);

  // Pings a quiet node and starts a failover from a suspect one. timer_delay is how late it runs. Returns when to run it again.
  Time check_node(Time now, Duration timer_delay);
  // Call it after a change of the connection's NodeState.
  void plan_move() { relocator_.plan_move(connection_.get()); }
  // Dials the next node that answers, unless the connection is younger than min_age. During a large transfer, that is the node
  // after that of renewal_link, which may be null, and at last that node itself.
  void try_next_node(Duration min_age, bool has_large_transfer, const Connection* renewal_link);
  // Abandons that dial.
  void cancel_probe() { prober_.cancel(); }
  // next may be null.
  void replace_connection(std::unique_ptr<Connection> next);
  // Replaces a connection that has failed, preferring the other nodes.
  void reconnect();

 private:
  void start_dialing(std::vector<std::string> addresses);
  void finish_dialing(std::unique_ptr<Connection> dialed, const ConnectionError& error);
  void cancel_needless_dial();

  Listener& listener_;
  AddressBook book_;
  Dialer::Probe probe_;
  FailureDetector detector_;
  // dialer_ replaces a connection that has failed or is suspect, and prober_ one that works.
  Dialer dialer_, prober_;
  Relocator relocator_;
  std::unique_ptr<Connection> connection_;
  Time connection_time_;
  int failed_round_count_ = 0;
};

}  // namespace meridian::internal
