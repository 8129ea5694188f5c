#pragma once

#include <nlohmann/json.hpp>

#include "base64.h"
#include "meridian/client.h"

// A command, a reply or an event. internal/verify/conformance/protocol_test.go defines the fields.
using Message = nlohmann::json;

inline std::string encode_proto(const google::protobuf::MessageLite& message) {
  return meridian::internal::encode_base64(message.SerializeAsString());
}

template <typename Proto>
Proto decode_proto(const Message& encoded) {
  Proto message;
  if (!encoded.is_null() && !message.ParseFromString(meridian::internal::decode_base64(encoded)))
    throw std::invalid_argument("malformed " + message.GetTypeName());
  return message;
}

// These run the commands of the same names. The results map names to encoded requests.
Message build_requests();
Message build_offers(const Message& command);
meridian::SubmitStatus build_steps(meridian::Client& client, const Message& command, std::function<void(Message)> reply);
