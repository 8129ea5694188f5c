#include "meridian/credentials.h"

#include <cerrno>
#include <fstream>
#include <locale>
#include <nlohmann/json.hpp>
#include <system_error>

namespace meridian {

Credentials load_credentials(const std::filesystem::path& path) {
  const std::string prefix = "credentials file " + path.string() + ": ";
  std::ifstream file(path);
  if (!file) throw std::invalid_argument(prefix + std::generic_category().message(errno));
  try {
    // As in the Go SDK, keys may have any letter case.
    auto content = nlohmann::json::object();
    for (const auto parsed = nlohmann::json::parse(file); const auto& field : parsed.items()) {
      std::string key = field.key();
      for (char& letter : key) letter = std::tolower(letter, std::locale::classic());
      content[key] = field.value();
    }
    Credentials loaded{
        .cluster_id = content.at("cluster_id"), .ca_certificate = content.at("ca_certificate"), .token = content.at("token")};
    if (const auto addresses = content.value("addresses", nlohmann::json()); !addresses.is_null())
      addresses.get_to(loaded.addresses);
    return loaded;
  } catch (const nlohmann::json::parse_error& error) {
    // The library's message quotes the input, which may be the token.
    throw std::invalid_argument(prefix + "invalid JSON at byte " + std::to_string(error.byte));
  } catch (const std::exception& error) {
    throw std::invalid_argument(prefix + error.what());
  }
}

}  // namespace meridian
