#include "fabric/limits/crowding.h"

namespace ff {
namespace {

// An address with a thousandth of a table is drawn so often in one sample of 10^13.
constexpr size_t kFewestHits = 16;

}  // namespace

void TableSample::add(const Flow& flow) {
  ++size_;
  const IpAddress subscriber = subscriber_of(flow.client.address).address;
  if (++by_address_[subscriber] == kFewestHits) frequent_.push_back(subscriber);
  if (const auto service = rules_.shares_tables() ? services_.find(flow) : std::nullopt)
    ++by_service_[*service];
}

size_t TableSample::if_outstanding(size_t hits, size_t used) const {
  const size_t flows = scaled(hits, used);
  return hits >= kFewestHits && flows >= kFewestNoisyFlows ? flows : 0;
}

size_t TableSample::of_address(const IpAddress& address, size_t used) const {
  const auto found = by_address_.find(subscriber_of(address).address);
  return found != by_address_.end() ? if_outstanding(found->second, used) : 0;
}

size_t TableSample::of_others(const IpAddress& address, size_t used) const {
  if (frequent_.empty() || of_address(address, used) > 0) return 0;
  size_t flows = 0;
  for (const IpAddress& other : frequent_) flows += of_address(other, used);
  return flows;
}

TableStatus TableSample::status(size_t used, TableUse tightest) const {
  TableStatus status{.is_crowded = true, .is_full = tightest.free() == 0};
  for (const IpAddress& address : frequent_) {
    if (const size_t flows = of_address(address, used); flows > status.noisiest_flows) {
      status.noisiest = subscriber_of(address);
      status.noisiest_flows = flows;
    }
  }
  return status;
}

}  // namespace ff
