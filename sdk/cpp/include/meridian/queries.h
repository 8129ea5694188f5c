// Queries of several pages. They do not block: each page is a call, and its handler submits the next.
#pragma once

#include <optional>

#include "meridian/client.h"

namespace meridian {

// Gets each page, which may be empty. A result that is not committed is the last.
using PageHandler = std::function<void(const Result& page, bool is_last)>;

// Selects items. The default selects all.
struct ItemFilter {
  // The items directly in this container, or with 0 those at the top level.
  std::optional<std::uint64_t> container_id{};
  // The items of this type, unless it is 0.
  std::uint32_t type = 0;
};

// Lists the account's items in ID order, in response->read().accounts(0). If all pages have the same version and the same
// lease_version, they show the account at one instant.
SubmitStatus list_items(Client& client, std::uint64_t account, const ItemFilter& filter, PageHandler handler);

// Lists the provenance of an item, from query's cursor on, in response->history().
SubmitStatus list_provenance(Client& client, v1::GetProvenance query, PageHandler handler);

}  // namespace meridian
