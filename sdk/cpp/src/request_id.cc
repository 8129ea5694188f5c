#include <pthread.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <cstring>
#include <system_error>

#include "meridian/requests.h"

namespace meridian {
namespace {

constexpr std::size_t kTimeBytes = 6, kRandomBytes = 10;

// One call of getentropy, which returns at most 256 bytes, serves 25 IDs.
thread_local std::array<char, 25 * kRandomBytes> entropy;
thread_local std::size_t unused_byte_count = 0;

const char* take_random_bytes() {
  if (unused_byte_count == 0) {
    // A forked process must not repeat the IDs of its parent.
    static const int fork_error = pthread_atfork(nullptr, nullptr, [] { unused_byte_count = 0; });
    if (fork_error != 0) throw std::system_error(fork_error, std::generic_category(), "pthread_atfork");
    if (getentropy(entropy.data(), entropy.size()) != 0) throw std::system_error(errno, std::generic_category(), "getentropy");
    unused_byte_count = entropy.size();
  }
  return &entropy[unused_byte_count -= kRandomBytes];
}

}  // namespace

// The layout is that of RFC 9562: 48 bits of Unix milliseconds, then 74 random bits around the version and the variant.
std::string make_request_id() {
  std::string id(kTimeBytes + kRandomBytes, 0);
  const auto milliseconds = std::chrono::system_clock::now().time_since_epoch() / std::chrono::milliseconds(1);
  for (std::size_t index = 0; index < kTimeBytes; index++)
    id[index] = static_cast<char>(milliseconds >> 8 * (kTimeBytes - 1 - index));
  std::memcpy(&id[kTimeBytes], take_random_bytes(), kRandomBytes);
  id[6] = static_cast<char>(0x70 | (id[6] & 0x0F));
  id[8] = static_cast<char>(0x80 | (id[8] & 0x3F));
  return id;
}

}  // namespace meridian
