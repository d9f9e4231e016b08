#include "control/entrances.h"

#include <map>

#include "fabric/tables/hold.h"
#include "packet/prefix.h"

namespace ff {

Entrances Entrances::in(std::span<const Hold> records, size_t from) {
  constexpr size_t kRecordsInASlice = 16384;
  Entrances found;
  records = records.subspan(std::min(from, records.size()));
  if (records.size() > kRecordsInASlice) found.next = from + kRecordsInASlice;
  for (const Hold& hold : records.first(std::min(records.size(), kRecordsInASlice))) {
    // An open TCP hold's client has seen its server's first number, and each packet that set `via` had it.
    if (hold.id != HoldId::kNone && (hold.flow.is_tcp() ? hold.open() : !hold.unconfirmed()))
      found.clients.push_back({hold.flow.client.address, hold.via_site(), hold.flow.is_tcp()});
  }
  return found;
}

nlohmann::json Entrances::to_json() const {
  std::map<std::pair<std::string, SiteId>, std::array<size_t, 2>> counts;
  for (const auto& [address, site, is_tcp] : clients) {
    Prefix network{address, static_cast<uint8_t>(address.is_v4() ? 24 : 48)};
    std::ranges::fill(std::span(network.address.bytes).last(address.is_v4() ? 1 : 10), 0);
    ++counts[{network.to_string(), site}][is_tcp ? 0 : 1];
  }
  nlohmann::json rows = nlohmann::json::array();
  for (const auto& [place, count] : counts)
    rows.push_back({{"network", place.first}, {"site", place.second}, {"tcp", count[0]}, {"udp", count[1]}});
  return {{"networks", std::move(rows)}, {"next", next ? nlohmann::json(*next) : nlohmann::json()}};
}

}  // namespace ff
