#pragma once

#include <openssl/evp.h>

#include <nlohmann/json.hpp>

#include "meridian/contracts.h"

// A command, a reply or an event. internal/verify/conformance/protocol_test.go defines the fields.
using Message = nlohmann::json;

inline unsigned char* get_bytes(std::string& text) { return reinterpret_cast<unsigned char*>(text.data()); }

// Returns base64.
inline std::string encode_proto(const google::protobuf::MessageLite& message) {
  // EVP_EncodeBlock also writes a terminating zero, where a string has one.
  std::string bytes = message.SerializeAsString(), text((bytes.size() + 2) / 3 * 4, 0);
  EVP_EncodeBlock(get_bytes(text), get_bytes(bytes), static_cast<int>(bytes.size()));
  return text;
}

template <typename Proto>
Proto decode_proto(std::string text) {
  std::string bytes(text.size(), 0);
  // EVP_DecodeBlock counts a byte for each character of the padding.
  const auto byte_count =
      EVP_DecodeBlock(get_bytes(bytes), get_bytes(text), static_cast<int>(text.size())) - std::ranges::count(text, '=');
  Proto message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(byte_count))) std::abort();
  return message;
}

constexpr std::uint64_t kLargeId = 0xBFFF'FFFF'FFFF'FFFF;
constexpr std::uint32_t kContractType = 902;

inline meridian::TimeBound make_time(std::int64_t nanoseconds) {
  return nanoseconds == 0 ? meridian::TimeBound() : meridian::TimeBound::value_type(std::chrono::nanoseconds(nanoseconds));
}

inline meridian::v1::Item make_item(std::uint64_t id, std::uint64_t version, std::int64_t quantity,
                                    std::uint64_t contents_version) {
  meridian::v1::Item item;
  item.set_id(id);
  item.set_version(version);
  item.set_quantity(quantity);
  item.set_contents_version(contents_version);
  return item;
}

// These map names to encoded requests.
Message build_requests();
Message build_contract_offers();
Message build_contract_steps(const meridian::Contract& open);
