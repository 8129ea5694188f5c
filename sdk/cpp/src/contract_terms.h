// The stored form of a contract's terms: the JSON that the Go package client/contract reads and writes.
#pragma once

#include "meridian/contract.h"

namespace meridian::contract {

inline std::string get_kind(const Exchange&) { return "exchange"; }
inline std::string get_kind(const Courier&) { return "courier"; }
inline std::string get_kind(const Job&) { return "job"; }

template <typename Terms>
std::string encode_terms(const Terms& terms);

// Returns nothing unless attributes has terms of that kind.
template <typename Terms>
std::optional<Terms> decode_terms(const std::string& attributes);

}  // namespace meridian::contract
