#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <vector>

#include "meridian/result.h"

namespace meridian {

namespace internal {
class Core;
struct SessionState;
}  // namespace internal

// The accounts whose notifications may be missing.
struct Gap {
  std::vector<v1::SlotRange> ranges;

  bool contains(std::uint64_t account) const;
};

// Configures a Session. Only location is required. The callbacks run in Client::run_handlers, while the Session exists.
struct SessionOptions {
  std::uint64_t location = 0;
  // How long the session survives without a renewal.
  std::chrono::milliseconds timeout{10'000};
  // Lets the session open while a shard is down, although the location's earlier sessions may still commit there. The result's
  // unconfirmed_shards names such shards. It is off by default, because the old process could then still act
  // (journal/design/session-fences.md).
  bool accept_partial_fence = false;
  // Runs once for a lease that is stale, and before the handler of any action that the ledger refuses for it. The instance must
  // stop using the account's items.
  std::function<void(const v1::Lease&)> on_lease_lost{};
  // Runs once when the instance must stop using the session. With code 301 it has expired, was replaced or was closed by someone
  // else, and all its leases are lost. With another code its credential was refused: the Session sends nothing more, but its
  // leases last until it expires or is replaced, and an action with an unknown outcome may still commit.
  std::function<void(const v1::Error&)> on_revoked{};
  // If set, gets each change that others make to a leased account, once and in that account's serial order. The session then also
  // learns of a lost lease without an action. A notification can precede the result of the account's checkout.
  std::function<void(const v1::Notification&)> on_notification{};
  // Is required with on_notification. The game must read its leased accounts in the gap again, with status.
  std::function<void(const Gap&)> on_gap{};
  // While this many notifications wait for run_handlers, a gap replaces the later ones.
  std::size_t max_queued_notification_count = 1 << 16;
};

// One incarnation of a location's instance. The I/O thread renews it, also during a long tick.
//
// It never opens a new incarnation, which would fence out a legitimate replacement, and never moves an action to a newer lease.
// The ledger alone decides whether a lease is live, so a revoked session still sends what it is given.
class Session {
 public:
  // Use Client::open_session.
  Session(std::shared_ptr<internal::Core> core, std::shared_ptr<internal::SessionState> state,
          std::shared_ptr<const SessionOptions> options);
  // Stops the renewal. Without close, the session then expires after its timeout.
  ~Session();
  Session(const Session&) = delete;
  Session& operator=(const Session&) = delete;

  // Returns the location and the incarnation.
  const v1::Session& get_id() const;

  // Returns false once the session is closed, or is known to be revoked.
  bool is_live() const;

  // These are Client::submit and the blocking Client::call. They set the session of an action.
  SubmitStatus submit(v1::Request&& request, Handler handler);
  Result call(v1::Request&& request);

  // Stops the renewal and submits the revocation, which returns all items to their owners. It commits once every shard has
  // confirmed that. Code 301 means that the session had already ended.
  SubmitStatus close(Handler handler);

 private:
  std::shared_ptr<internal::Core> core_;
  std::shared_ptr<internal::SessionState> state_;
  std::shared_ptr<const SessionOptions> options_;
};

}  // namespace meridian
