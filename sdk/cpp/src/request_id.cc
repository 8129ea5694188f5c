#include <openssl/rand.h>

#include <chrono>
#include <cstdio>
#include <cstdlib>

#include "meridian/requests.h"

namespace meridian {

// The layout is that of RFC 9562: 48 bits of Unix milliseconds, then 74 random bits around the version and the variant.
std::string make_request_id() {
  constexpr std::size_t kTimeBytes = 6, kRandomBytes = 10;
  std::string id(kTimeBytes + kRandomBytes, 0);
  const auto milliseconds = std::chrono::system_clock::now().time_since_epoch() / std::chrono::milliseconds(1);
  for (std::size_t index = 0; index < kTimeBytes; index++)
    id[index] = static_cast<char>(milliseconds >> 8 * (kTimeBytes - 1 - index));
  // OpenSSL reseeds after a fork. A buffer of its output would repeat the parent's IDs.
  if (RAND_bytes(reinterpret_cast<unsigned char*>(&id[kTimeBytes]), kRandomBytes) != 1) {
    std::fputs("meridian: OpenSSL has no source of random bytes for a request ID\n", stderr);
    std::abort();
  }
  id[6] = static_cast<char>(0x70 | (id[6] & 0x0F));
  id[8] = static_cast<char>(0x80 | (id[8] & 0x3F));
  return id;
}

}  // namespace meridian
