#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "meridian/expected.h"

namespace meridian {

// The content of a credentials file: everything that a caller needs to reach a cluster.
struct Credentials {
  // The host:port of any number of nodes.
  std::vector<std::string> addresses{};
  // A node of another cluster, such as a restored copy, is refused.
  std::string cluster_id{};
  // A copy of the cluster that has formed on its own is refused too. If this is empty, the client pins the first that it reaches.
  std::string formation_id{};
  // The cluster's certificate authorities, in PEM form.
  std::string ca_certificate{};
  std::string token{};

  // Returns the DNS name that the certificate of every node has.
  std::string get_server_name() const { return cluster_id + ".meridian"; }
};

// These take the JSON of a credentials file, and its path.
Expected<Credentials> parse_credentials(std::string_view text);
Expected<Credentials> load_credentials(const std::string& path);

}  // namespace meridian
