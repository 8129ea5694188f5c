#include "contract_terms.h"

#include <google/protobuf/util/time_util.h>

#include <nlohmann/json.hpp>

#include "base64.h"

namespace meridian::contract {
namespace {

using google::protobuf::util::TimeUtil;
using Json = nlohmann::json;

// Go's zero time.
constexpr char kNoTime[] = "0001-01-01T00:00:00Z";

// Each of these lists the stored fields of a type, for both directions.
void visit_fields(Stack& stack, auto visit) {
  visit("Type", stack.type);
  visit("Quantity", stack.quantity);
  visit("Attributes", stack.attributes);
}

void visit_fields(Exchange& terms, auto visit) {
  visit("Issuer", terms.issuer);
  visit("Currency", terms.currency);
  visit("Price", terms.price);
  visit("Reward", terms.reward);
  visit("Requested", terms.requested);
  visit("ExpireTime", terms.expire_time);
}

void visit_fields(Shipment& shipment, auto visit) {
  visit("Courier", shipment.courier);
  visit("PackageID", shipment.package_id);
  visit("SealID", shipment.seal_id);
  visit("SealVersion", shipment.seal_version);
}

void visit_fields(Courier& terms, auto visit) {
  visit("Issuer", terms.issuer);
  visit("Recipient", terms.recipient);
  visit("Currency", terms.currency);
  visit("Reward", terms.reward);
  visit("Collateral", terms.collateral);
  visit("Deadline", terms.deadline);
  visit("PackageType", terms.package_type);
  visit("Shipment", terms.shipment);
}

void visit_fields(Job& terms, auto visit) {
  visit("Owner", terms.owner);
  visit("Outputs", terms.outputs);
  visit("FinishTime", terms.finish_time);
}

// Returns null for a value that is omitted.
template <typename Value>
Json encode_value(Value value) {
  Json encoded;
  if constexpr (std::is_integral_v<Value>) {
    encoded = value;
  } else if constexpr (std::is_same_v<Value, std::string>) {
    if (!value.empty()) encoded = internal::encode_base64(value);
  } else if constexpr (std::is_same_v<Value, TimeBound>) {
    if (value) encoded = TimeUtil::ToString(TimeUtil::NanosecondsToTimestamp(value->time_since_epoch().count()));
  } else if constexpr (std::is_same_v<Value, std::optional<Shipment>>) {
    if (value) encoded = encode_value(*value);
  } else if constexpr (std::is_same_v<Value, std::vector<Stack>>) {
    for (const Stack& stack : value) encoded.push_back(encode_value(stack));
  } else {
    visit_fields(value, [&](const char* name, const auto& field) {
      if (Json encoded_field = encode_value(field); !encoded_field.is_null()) encoded[name] = std::move(encoded_field);
    });
  }
  return encoded;
}

// A time beyond the ledger's range, which is from 1970 to 2262, becomes the nearest one in it.
TimeBound decode_time(const std::string& text) {
  using Nanoseconds = std::chrono::nanoseconds;
  if (text == kNoTime) return std::nullopt;
  google::protobuf::Timestamp timestamp;
  if (!TimeUtil::FromString(text, &timestamp)) throw std::invalid_argument("time is " + text + ", expected RFC 3339");
  if (timestamp < TimeUtil::GetEpoch()) return TimeBound::value_type();
  if (timestamp >= TimeUtil::NanosecondsToTimestamp(Nanoseconds::max().count())) return TimeBound::value_type::max();
  return TimeBound::value_type(Nanoseconds(TimeUtil::TimestampToNanoseconds(timestamp)));
}

template <typename Value>
void decode_value(const Json& encoded, Value& value) {
  if (encoded.is_null()) return;
  if constexpr (std::is_integral_v<Value>) {
    encoded.get_to(value);
  } else if constexpr (std::is_same_v<Value, std::string>) {
    value = internal::decode_base64(encoded.get<std::string>());
  } else if constexpr (std::is_same_v<Value, TimeBound>) {
    value = decode_time(encoded.get<std::string>());
  } else if constexpr (std::is_same_v<Value, std::optional<Shipment>>) {
    decode_value(encoded, value.emplace());
  } else if constexpr (std::is_same_v<Value, std::vector<Stack>>) {
    for (const Json& element : encoded) decode_value(element, value.emplace_back());
  } else {
    visit_fields(value, [&](const char* name, auto& field) { decode_value(encoded.value(name, Json()), field); });
  }
}

}  // namespace

template <typename Terms>
std::string encode_terms(const Terms& terms) {
  return Json{{"Kind", get_kind(terms)}, {"Terms", encode_value(terms)}}.dump();
}

template <typename Terms>
std::optional<Terms> decode_terms(const std::string& attributes) {
  try {
    const Json stored = Json::parse(attributes);
    Terms terms;
    if (stored.at("Kind") != get_kind(terms)) return std::nullopt;
    decode_value(stored.at("Terms"), terms);
    return terms;
  } catch (const Json::exception&) {
    return std::nullopt;
  } catch (const std::invalid_argument&) {
    return std::nullopt;
  }
}

template std::string encode_terms(const Exchange&);
template std::string encode_terms(const Courier&);
template std::string encode_terms(const Job&);
template std::optional<Exchange> decode_terms(const std::string&);
template std::optional<Courier> decode_terms(const std::string&);
template std::optional<Job> decode_terms(const std::string&);

}  // namespace meridian::contract
