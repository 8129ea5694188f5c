#pragma once

#include <map>
#include <mutex>

#include "meridian/client.h"

namespace meridian::internal {

// Opens a client's sessions. A delayed copy of an OpenSession with an unknown outcome would revoke a later session of its
// location, so the next open repeats or resolves that request first.
class SessionOpener {
 public:
  // core owns this object. Any thread may call it, and the later steps run as handlers.
  SubmitStatus open_session(std::shared_ptr<Core> core, SessionOptions options, SessionHandler handler);

 private:
  struct Opening;

  SubmitStatus submit_next_step(const std::shared_ptr<Opening>& opening);
  SubmitStatus submit_resolve(const std::shared_ptr<Opening>& opening, const std::string& request_id);
  // request_id is empty for a new request.
  SubmitStatus submit_open(const std::shared_ptr<Opening>& opening, const std::string& request_id);
  void continue_opening(const std::shared_ptr<Opening>& opening);
  void add_unknown_id(std::uint64_t location, const std::string& request_id);

  std::mutex mutex_;
  // By location. An ID is absent while a call repeats or resolves it.
  std::multimap<std::uint64_t, std::string> unknown_ids_;
};

}  // namespace meridian::internal
