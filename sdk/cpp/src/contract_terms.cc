#include "contract_terms.h"

#include <openssl/evp.h>

#include <algorithm>
#include <cstdio>
#include <limits>
#include <nlohmann/json.hpp>
#include <regex>
#include <utility>

namespace meridian {
namespace {

using TermsJson = nlohmann::ordered_json;

// Go's zero time, which stands for no bound.
constexpr std::string_view kUnsetTime = "0001-01-01T00:00:00Z";

// Each overload calls visit with the key and the member of each stored field, in the order of the Go SDK. A third argument says
// that the field is omitted.
void visit_fields(Stack& stack, auto&& visit) {
  visit("Type", stack.type), visit("Quantity", stack.quantity), visit("Attributes", stack.attributes);
}

void visit_fields(Exchange& terms, auto&& visit) {
  visit("Issuer", terms.issuer), visit("Currency", terms.currency), visit("Price", terms.price), visit("Reward", terms.reward);
  visit("Requested", terms.requested, terms.requested.empty()), visit("ExpireTime", terms.expire_time, !terms.expire_time);
}

void visit_fields(Shipment& shipment, auto&& visit) {
  visit("Courier", shipment.courier), visit("PackageID", shipment.package_id);
  visit("SealID", shipment.seal_id), visit("SealVersion", shipment.seal_version);
}

void visit_fields(Courier& terms, auto&& visit) {
  visit("Issuer", terms.issuer), visit("Recipient", terms.recipient), visit("Currency", terms.currency);
  visit("Reward", terms.reward), visit("Collateral", terms.collateral), visit("Deadline", terms.deadline);
  visit("PackageType", terms.package_type), visit("Shipment", terms.shipment, !terms.shipment);
}

void visit_fields(Job& terms, auto&& visit) {
  visit("Owner", terms.owner), visit("Outputs", terms.outputs), visit("FinishTime", terms.finish_time);
}

unsigned char* get_text_bytes(std::string& text) { return reinterpret_cast<unsigned char*>(text.data()); }

// Returns RFC 3339 in UTC, without trailing zeros in the fraction.
std::string format_time(std::chrono::sys_time<std::chrono::nanoseconds> time) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(time);
  const auto midnight = std::chrono::floor<std::chrono::days>(seconds);
  const std::chrono::year_month_day date(midnight);
  const auto second = static_cast<int>((seconds - midnight).count());
  const auto nanosecond = static_cast<int>((time.time_since_epoch().count() % 1'000'000'000 + 1'000'000'000) % 1'000'000'000);
  char buffer[96];
  std::snprintf(buffer, sizeof buffer, "%04d-%02u-%02uT%02d:%02d:%02d.%09d", int{date.year()}, unsigned{date.month()},
                unsigned{date.day()}, second / 3600, second / 60 % 60, second % 60, nanosecond);
  std::string text = buffer;
  text.erase(text.find_last_not_of('0') + 1);
  if (text.back() == '.') text.pop_back();
  return text + "Z";
}

// Reads RFC 3339. A time outside the years 1678 to 2262 saturates.
bool parse_time(const std::string& text, TimeBound& bound) {
  if (text == kUnsetTime) return true;
  static const std::regex kPattern(R"((\d{4})-(\d\d)-(\d\d)T(\d\d):(\d\d):(\d\d)(?:\.(\d{1,9}))?(?:Z|([+-])(\d\d):(\d\d)))");
  std::smatch match;
  if (!std::regex_match(text, match, kPattern)) return false;
  const auto get_number = [&](std::size_t group) { return std::atoi(match.str(group).c_str()); };
  const auto date = std::chrono::year(get_number(1)) / get_number(2) / get_number(3);
  if (!date.ok() || get_number(4) > 23 || get_number(5) > 59 || get_number(6) > 59) return false;
  const int offset_minutes = (match[8] == "-" ? -1 : 1) * (get_number(9) * 60 + get_number(10));
  const std::int64_t seconds = std::int64_t{std::chrono::sys_days(date).time_since_epoch().count()} * 86400 +
                               (get_number(4) * 60 + get_number(5) - offset_minutes) * 60 + get_number(6);
  constexpr std::int64_t kMaxNanoseconds = std::numeric_limits<std::int64_t>::max(),
                         kMaxSeconds = kMaxNanoseconds / 1'000'000'000;
  const std::int64_t fraction = std::atoi((match.str(7) + "000000000").substr(0, 9).c_str());
  const bool is_saturated = std::pair(seconds, fraction) > std::pair(kMaxSeconds, kMaxNanoseconds % 1'000'000'000);
  bound.emplace(
      std::chrono::nanoseconds(is_saturated ? kMaxNanoseconds : std::max(seconds, -kMaxSeconds) * 1'000'000'000 + fraction));
  return true;
}

template <typename Value>
TermsJson encode_value(Value& value) {
  TermsJson encoded;
  if constexpr (std::is_integral_v<Value>) {
    encoded = value;
  } else if constexpr (std::is_same_v<Value, std::string>) {
    // EVP_EncodeBlock also writes a terminating zero, where a string has one.
    std::string text((value.size() + 2) / 3 * 4, 0);
    EVP_EncodeBlock(get_text_bytes(text), get_text_bytes(value), static_cast<int>(value.size()));
    if (!text.empty()) encoded = text;
  } else if constexpr (std::is_same_v<Value, TimeBound>) {
    encoded = value ? format_time(*value) : std::string(kUnsetTime);
  } else if constexpr (std::is_same_v<Value, std::vector<Stack>>) {
    for (Stack& stack : value) encoded.push_back(encode_value(stack));
  } else if constexpr (std::is_same_v<Value, std::optional<Shipment>>) {
    encoded = encode_value(*value);
  } else {
    visit_fields(value, [&](const char* key, auto& field, bool is_omitted = false) {
      if (!is_omitted) encoded[key] = encode_value(field);
    });
  }
  return encoded;
}

bool decode_base64(std::string text, std::string& bytes) {
  bytes.resize(text.size());
  const int byte_count = EVP_DecodeBlock(get_text_bytes(bytes), get_text_bytes(text), static_cast<int>(text.size()));
  // EVP_DecodeBlock counts a byte for each character of the padding.
  const auto padding_count = std::ranges::count(text, '=');
  if (byte_count < padding_count) return false;
  bytes.resize(static_cast<std::size_t>(byte_count - padding_count));
  return true;
}

// Returns whether encoded has the type of value. A null or missing field keeps its default. Without exceptions, the JSON library
// aborts on a wrong type, so each is checked first.
template <typename Value>
bool decode_value(const TermsJson& encoded, Value& value) {
  if (encoded.is_null()) return true;
  if constexpr (std::is_integral_v<Value>) {
    if (!encoded.is_number_integer()) return false;
    encoded.get_to(value);
    return encoded.is_number_unsigned() ? std::in_range<Value>(encoded.get<std::uint64_t>())
                                        : std::in_range<Value>(encoded.get<std::int64_t>());
  } else if constexpr (std::is_same_v<Value, std::string>) {
    return encoded.is_string() && decode_base64(encoded.get<std::string>(), value);
  } else if constexpr (std::is_same_v<Value, TimeBound>) {
    return encoded.is_string() && parse_time(encoded.get<std::string>(), value);
  } else if constexpr (std::is_same_v<Value, std::vector<Stack>>) {
    return encoded.is_array() && std::all_of(encoded.begin(), encoded.end(), [&](const TermsJson& element) {
             return decode_value(element, value.emplace_back());
           });
  } else if constexpr (std::is_same_v<Value, std::optional<Shipment>>) {
    return decode_value(encoded, value.emplace());
  } else {
    bool is_valid = encoded.is_object();
    visit_fields(value, [&](const char* key, auto& field, bool = false) {
      is_valid = is_valid && (!encoded.contains(key) || decode_value(encoded[key], field));
    });
    return is_valid;
  }
}

}  // namespace

const char* internal::get_contract_kind(const Terms& terms) {
  constexpr const char* kKinds[] = {"exchange", "courier", "job"};
  return kKinds[terms.index()];
}

std::string internal::encode_terms(const Terms& terms) {
  TermsJson stored;
  stored["Kind"] = get_contract_kind(terms);
  stored["Terms"] = std::visit([](auto copy) { return encode_value(copy); }, terms);
  return stored.dump();
}

std::string internal::encode_shipment(const Contract& open, const Courier& terms) {
  TermsJson changed = TermsJson::parse(encode_terms(terms));
  changed["Terms"]["Deadline"] = TermsJson::parse(open.item.attributes())["Terms"]["Deadline"];
  return changed.dump();
}

std::optional<Terms> Contract::get_terms() const {
  TermsJson stored = TermsJson::parse(item.attributes(), nullptr, /*allow_exceptions=*/false);
  if (!stored.is_object()) return std::nullopt;
  for (Terms terms : {Terms(Exchange()), Terms(Courier()), Terms(Job())}) {
    if (stored["Kind"] != internal::get_contract_kind(terms)) continue;
    if (std::visit([&](auto& fields) { return decode_value(stored["Terms"], fields); }, terms)) return terms;
  }
  return std::nullopt;
}

}  // namespace meridian
