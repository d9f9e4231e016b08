#include "control/admin/endings.h"

#include <algorithm>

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

std::optional<Endpoint> parse_client(std::string_view text) {
  if (const std::optional<IpAddress> address = IpAddress::parse(text)) return Endpoint{*address, 0};
  return Endpoint::parse(text);
}

void find_endings(const EndingLog& log, const Endpoint& client, std::vector<Ending>& found) {
  const size_t limit = found.size() + kMostEndings;
  for (auto ending = log.entries().rbegin(); ending != log.entries().rend() && found.size() < limit;
       ++ending) {
    const Endpoint& its = ending->flow.client;
    if (its.address == client.address && (client.port == 0 || its.port == client.port))
      found.push_back(*ending);
  }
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

nlohmann::json endings_json(const std::vector<Ending>& endings, const HostNames& names, Time now) {
  nlohmann::json rows = nlohmann::json::array();
  for (const Ending& ending : endings) {
    const auto [family, cause] = name_of(ending);
    rows.push_back({{"age_ms", (now - ending.at) / 1ms},
                    {"protocol", protocol_name(ending.flow.protocol)},
                    {"client", ending.flow.client.to_string()},
                    {"service", ending.flow.service.to_string()},
                    {"ending", family.substr(0, family.find('_'))},
                    {"cause", cause},
                    {"host", names.name_of(ending.host)}});
  }
  return {{"endings", rows}};
}

}  // namespace ff
