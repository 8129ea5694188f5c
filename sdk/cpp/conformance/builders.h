#pragma once

#include <openssl/evp.h>

#include <nlohmann/json.hpp>

#include "meridian/client.h"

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

// Maps names to encoded requests.
Message build_requests();
