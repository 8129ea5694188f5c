#pragma once

#include <condition_variable>
#include <mutex>

#include "call.h"
#include "network.h"

namespace meridian::internal {

// All that the I/O thread shares with the game's threads. Whoever holds mutex splices lists or sets a field, in constant time, so
// a tick never waits for work of the I/O thread.
struct Mailbox {
  // Stops counting a call that has ended. The caller holds mutex.
  void release_call(const Call& ended) {
    pending_count -= ended.counted_bytes > 0;
    pending_bytes -= ended.counted_bytes;
  }

  std::mutex mutex;
  // Signals a change of completed, pending_count, address, dial_error or is_closed.
  std::condition_variable changed;
  CallList submitted, completed;
  // The calls whose handlers have run, for the I/O thread to free at the next flush.
  CallList handled;
  bool is_flush_posted = false, is_closed = false;
  // The calls that count toward the limits of Options.
  std::size_t pending_count = 0, pending_bytes = 0;
  // The node of the home link, or else why the latest round of dials failed.
  std::string address;
  ConnectionError dial_error;
};

}  // namespace meridian::internal
