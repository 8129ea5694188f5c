#include "meridian/queries.h"

#include "call.h"
#include "meridian/requests.h"

namespace meridian {
namespace {

constexpr std::uint32_t kInventoryPageSize = 1000;

// Changes request to that of the page after response, and returns whether there is one.
using AdvancePage = bool (*)(v1::Request& request, const v1::Response& response);

// handler is shared, so that it can keep state between pages.
SubmitStatus submit_page(Client& client, v1::Request&& request, AdvancePage advance_page, std::shared_ptr<PageHandler> handler) {
  if (!*handler) return SubmitStatus::kIncomplete;
  return client.submit(std::move(request), [&client, advance_page, handler](const Result& page) {
    v1::Request next = page.make_retry();
    const bool has_next = page.is_committed() && advance_page(next, *page.response);
    (*handler)(page, !has_next);
    if (!has_next) return;
    const SubmitStatus status = submit_page(client, std::move(next), advance_page, handler);
    if (status != SubmitStatus::kAccepted) (*handler)(internal::make_refusal(status, next), true);
  });
}

bool advance_item_page(v1::Request& request, const v1::Response& response) {
  const v1::AccountView& view = response.read().accounts(0);
  const std::uint64_t last_item_id = view.items().empty() ? 0 : view.items().rbegin()->id();
  request.mutable_read()->mutable_accounts(0)->set_after_item_id(std::max(last_item_id, view.next_after_item_id()));
  return view.has_more_items();
}

bool advance_provenance_page(v1::Request& request, const v1::Response& response) {
  request.mutable_get_provenance()->set_cursor(response.history().cursor());
  return !response.history().cursor().empty();
}

}  // namespace

SubmitStatus list_items(Client& client, std::uint64_t account, const ItemFilter& filter, PageHandler handler) {
  v1::AccountQuery query;
  query.set_account(account);
  query.set_item_limit(kInventoryPageSize);
  query.set_lease_version(true);
  query.set_item_type(filter.type);
  if (filter.container_id) query.set_container_id(*filter.container_id);
  return submit_page(client, make_read(std::move(query)), advance_item_page, std::make_shared<PageHandler>(std::move(handler)));
}

SubmitStatus list_provenance(Client& client, v1::GetProvenance query, PageHandler handler) {
  v1::Request request;
  *request.mutable_get_provenance() = std::move(query);
  return submit_page(client, std::move(request), advance_provenance_page, std::make_shared<PageHandler>(std::move(handler)));
}

}  // namespace meridian
