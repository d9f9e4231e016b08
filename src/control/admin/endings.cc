#include "control/admin/endings.h"

#include <algorithm>
#include <ranges>

#include "packet/prefix.h"

namespace ff {
namespace {

constexpr size_t kMostEndings = 100;  // A carrier's NAT may have thousands.
constexpr size_t kKeptNames = 2 * kMaxHostsPerSite;

const HostRecord* find_host(const std::vector<HostRecord>& hosts, NodeId id) {
  const auto found =
      std::ranges::lower_bound(hosts, id, {}, [](const HostRecord& host) { return host.node.id; });
  return found != hosts.end() && found->node.id == id ? &*found : nullptr;
}

}  // namespace

std::optional<Ends> Ends::parse(std::string_view text) {
  if (const std::optional<Prefix> network = text.empty() ? Prefix::everything(false) : Prefix::parse(text))
    return Ends{network->address, network->last()};
  const std::optional<Endpoint> one = Endpoint::parse(text);
  return one ? std::optional(Ends{one->address, one->address, one->port}) : std::nullopt;
}

bool find_endings(const EndingLog& log, const Ends& clients, const Ends& services,
                  std::vector<Ending>& found) {
  const size_t limit = found.size() + kMostEndings;
  for (const Ending& ending : std::views::reverse(log.entries())) {
    if (!clients.has(ending.flow.client) || !services.has(ending.flow.service)) continue;
    if (found.size() == limit) return true;
    found.push_back(ending);
  }
  return false;
}

void HostNames::observe(std::shared_ptr<const Membership> membership) {
  for (size_t site = 0; membership_ && membership && site < membership_->sites.size(); ++site) {
    const auto& before = membership_->sites[site].hosts;
    if (before != membership->sites[site].hosts) note_departures(*before, *membership->sites[site].hosts);
  }
  membership_ = std::move(membership);
}

void HostNames::note_departures(const std::vector<HostRecord>& before, const std::vector<HostRecord>& after) {
  for (const HostRecord& host : before) {
    if (find_host(after, host.node.id) != nullptr) continue;
    retired_.emplace_back(host.node.id, full_name(host));
    if (retired_.size() > kKeptNames) retired_.pop_front();
  }
}

std::string HostNames::name_of(NodeId host) const {
  for (size_t site = 0; membership_ && site < membership_->sites.size(); ++site) {
    if (const HostRecord* record = find_host(*membership_->sites[site].hosts, host))
      return full_name(*record);
  }
  const auto found = std::ranges::find(retired_, host, &std::pair<NodeId, std::string>::first);
  return found == retired_.end() ? "" : found->second;
}

nlohmann::json endings_json(const std::vector<Ending>& endings, const HostNames& names,
                            const std::vector<Service>& services, Time now) {
  nlohmann::json rows = nlohmann::json::array();
  for (const Ending& ending : endings) {
    const auto [family, cause] = name_of(ending);
    const std::optional<ServiceId> service = find_service(services, ending.flow);
    rows.push_back({{"age_ms", (now - ending.at) / 1ms},
                    {"lasted_ms", (ending.last_told_at - ending.at) / 1ms},
                    {"service_name", service ? services[*service].name : ""},
                    {"protocol", protocol_name(ending.flow.protocol)},
                    {"client", ending.flow.client.to_string()},
                    {"service", ending.flow.service.to_string()},
                    {"ending", family.substr(0, family.find('_'))},
                    {"cause", cause},
                    {"host", names.name_of(ending.host)}});
  }
  return {{"endings", rows}};
}

void date_ending(nlohmann::json& row, absl::Time now) {
  const absl::Time at = now - absl::Milliseconds(row["age_ms"].get<int64_t>());
  row["time"] = absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", at, absl::UTCTimeZone());
}

}  // namespace ff
