#pragma once

#include <string>

namespace meridian {

// A value, or why there is none. The SDK throws no exception.
template <typename Value>
struct [[nodiscard]] Expected {
  Value value{};
  // Empty on success. It names the parameter at fault and its value.
  std::string error{};

  explicit operator bool() const { return error.empty(); }
};

}  // namespace meridian
