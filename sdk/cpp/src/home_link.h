#pragma once

#include "dialer.h"
#include "failure_detector.h"
#include "meridian/options.h"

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
    // A round of dials failed while there was no connection. Another follows.
    virtual void handle_dial_error(const ConnectionError& error) = 0;

   protected:
    ~Listener() = default;
  };

  HomeLink(EventLoop& loop, const Options& options, Listener& listener);

  // Returns null while no node is connected.
  Connection* get_connection() const { return connection_.get(); }
  Duration get_ping_delay() const { return detector_.get_ping_delay(); }

  // These are the methods of FailureDetector.
  void record_code(Time now, v1::Code code);
  void record_progress(Time now);
  void record_liveness(Time now);

  // Pings a quiet node and starts a failover from a suspect one. timer_delay is how late it runs. Returns when to run it again.
  Time check_node(Time now, Duration timer_delay);
  // Moves the client back to its preferred node after a failover, so that load stays spread over the nodes.
  void check_preferred_address(Time now);
  // Moves the client to the next node that answers, unless its connection is younger than min_age.
  void try_next_node(Duration min_age);
  // Replaces a connection that has failed, preferring the other nodes.
  void reconnect();

 private:
  // Returns the addresses from the one after that of the connection, and without that one.
  std::vector<std::string> list_other_addresses() const;
  void start_dialing(std::vector<std::string> addresses);
  void finish_dialing(std::unique_ptr<Connection> dialed, const ConnectionError& error);
  void cancel_needless_dial();
  void replace_connection(std::unique_ptr<Connection> next);

  Listener& listener_;
  // Starts with the preferred address.
  std::vector<std::string> addresses_;
  Duration failover_timeout_;
  FailureDetector detector_;
  // dialer_ replaces a connection that has failed or is suspect, and prober_ one that works.
  Dialer dialer_, prober_;
  std::unique_ptr<Connection> connection_;
  Time connection_time_, preferred_probe_time_;
  int failed_round_count_ = 0;
};

}  // namespace meridian::internal
