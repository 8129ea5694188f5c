#pragma once

#include <openssl/evp.h>

#include <stdexcept>
#include <string>

namespace meridian::internal {

inline std::string encode_base64(const std::string& bytes) {
  // EVP_EncodeBlock also writes a terminating zero, where a string has one.
  std::string text((bytes.size() + 2) / 3 * 4, 0);
  EVP_EncodeBlock(reinterpret_cast<unsigned char*>(text.data()), reinterpret_cast<const unsigned char*>(bytes.data()),
                  static_cast<int>(bytes.size()));
  return text;
}

// Throws std::invalid_argument unless text is padded base64.
inline std::string decode_base64(const std::string& text) {
  std::string bytes(text.size(), 0);
  const int byte_count = EVP_DecodeBlock(reinterpret_cast<unsigned char*>(bytes.data()),
                                         reinterpret_cast<const unsigned char*>(text.data()), static_cast<int>(text.size()));
  // EVP_DecodeBlock counts a byte for each character of the padding.
  const int padding_count = text.ends_with("==") ? 2 : text.ends_with('=');
  if (byte_count < padding_count) throw std::invalid_argument("text is \"" + text + "\", expected base64");
  bytes.resize(static_cast<std::size_t>(byte_count - padding_count));
  return bytes;
}

}  // namespace meridian::internal
