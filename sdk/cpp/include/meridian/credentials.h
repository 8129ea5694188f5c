#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace meridian {

// The content of a credentials file: everything that a caller needs to reach a cluster.
struct Credentials {
  // The host:port of any number of nodes.
  std::vector<std::string> addresses{};
  // A node of another cluster, such as a restored copy, is refused.
  std::string cluster_id{};
  // The cluster's certificate authority, in PEM form.
  std::string ca_certificate{};
  std::string token{};

  // Returns the DNS name that the certificate of every node has.
  std::string get_server_name() const { return cluster_id + ".meridian"; }
};

// Reads a credentials file. Throws std::invalid_argument if it is missing or malformed.
Credentials load_credentials(const std::filesystem::path& path);

}  // namespace meridian
