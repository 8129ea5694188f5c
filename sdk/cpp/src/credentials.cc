#include "meridian/credentials.h"

#include <fstream>
#include <locale>
#include <nlohmann/json.hpp>
#include <sstream>

namespace meridian {

Expected<Credentials> parse_credentials(std::string_view text) {
  const auto content = nlohmann::json::parse(text, nullptr, /*allow_exceptions=*/false);
  if (!content.is_object()) return {.error = "the content is not a JSON object"};
  Credentials parsed;
  const std::map<std::string, std::string*> destinations{{"cluster_id", &parsed.cluster_id},
                                                         {"formation_id", &parsed.formation_id},
                                                         {"ca_certificate", &parsed.ca_certificate},
                                                         {"token", &parsed.token}};
  for (const auto& field : content.items()) {
    // As in the Go SDK, keys may have any letter case.
    std::string key = field.key();
    for (char& letter : key) letter = std::tolower(letter, std::locale::classic());
    if (const auto destination = destinations.find(key); destination != destinations.end()) {
      if (!field.value().is_string()) return {.error = key + " is not a string"};
      field.value().get_to(*destination->second);
    } else if (key == "addresses") {
      for (const nlohmann::json& address : field.value()) {
        if (!address.is_string()) return {.error = "addresses is not a list of strings"};
        parsed.addresses.push_back(address.get<std::string>());
      }
    }
  }
  return {std::move(parsed)};
}

Expected<Credentials> load_credentials(const std::string& path) {
  std::ostringstream text;
  Expected<Credentials> loaded{.error = "it is missing, unreadable or empty"};
  if (text << std::ifstream(path).rdbuf()) loaded = parse_credentials(text.str());
  if (!loaded) loaded.error = "credentials file " + path + ": " + loaded.error;
  return loaded;
}

}  // namespace meridian
