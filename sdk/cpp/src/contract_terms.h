#pragma once

#include "meridian/contracts.h"

namespace meridian::internal {

// Returns "exchange", "courier" or "job".
const char* get_contract_kind(const Terms& terms);

// Returns the attributes of a contract: the JSON that the Go SDK writes. Contract::get_terms reverses it.
std::string encode_terms(const Terms& terms);

// Is encode_terms for the acceptance of open, which has valid terms. It keeps the stored deadline, which a TimeBound may not
// hold.
std::string encode_shipment(const Contract& open, const Courier& terms);

}  // namespace meridian::internal
