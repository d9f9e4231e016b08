#include "control/operate/network_census.h"

#include <fmt/format.h>

namespace ff {
namespace {

std::pair<SiteId, uint64_t> busiest_site(const std::map<SiteId, uint64_t>& counts) {
  return *std::ranges::max_element(counts, {}, [](const auto& one) { return one.second; });
}

}  // namespace

Objection against_learning(const Survey& survey) {
  const auto takes_players = [](const SurveyedForwarder& forwarder) {
    return !forwarder.status.is_null() && forwarder.status.value("ready", false);
  };
  for (SiteId id = 0; id < survey.sites.size(); ++id) {
    const SurveyedSite& site = survey.sites[id];
    if (site.standing == "removed") continue;
    if (site.draining) return fmt::format("{} is drained", site.name);
    if (!has_health(survey, id, "alive")) return fmt::format("{} is dark", site.name);
    if (std::ranges::none_of(site.forwarders, takes_players))
      return fmt::format("no forwarder of {} is known to take players", site.name);
  }
  return std::nullopt;
}

size_t NetworkCensus::take(AdminClient& admins, const Survey& survey) {
  constexpr size_t kHostsAtOnce = 64;  // Their answers are all in memory.
  std::vector<AdminClient::Question> left;
  size_t silent = 0;
  for (const SurveyedSite& site : survey.sites) {
    for (const SurveyedHost& host : site.hosts) {
      host.admin && !is_dead(survey, host.record.node) ? left.push_back({*host.admin, "/networks"})
                                                       : void(++silent);
    }
  }
  while (!left.empty()) {
    const auto first = left.end() - static_cast<ptrdiff_t>(std::min(left.size(), kHostsAtOnce));
    const std::vector asked(first, left.end());
    left.erase(first, left.end());
    const std::vector<nlohmann::json> answers = admins.get(asked);
    for (size_t at = 0; at < asked.size(); ++at) {
      if (answers[at].is_null()) {
        ++silent;
        continue;
      }
      add(answers[at], survey.sites.size());
      if (const nlohmann::json& next = answers[at].at("next"); !next.is_null())
        left.push_back({asked[at].admin, "/networks?from=" + next.dump()});
    }
  }
  return silent;
}

void NetworkCensus::add(const nlohmann::json& entrances, size_t sites) {
  for (const nlohmann::json& row : entrances.at("networks")) {
    const uint64_t count = row.at("tcp").get<uint64_t>() + (trusts_udp_ ? row.at("udp").get<uint64_t>() : 0);
    if (count == 0 || row.at("site") >= sites) continue;
    counts_[row.at("network")][row.at("site")] += count;
    connections_ += count;
  }
}

uint64_t NetworkCensus::agreeing() const {
  uint64_t sum = 0;
  for (const auto& [network, counts] : counts_) sum += busiest_site(counts).second;
  return sum;
}

std::vector<MappedNetwork> NetworkCensus::networks(std::span<const MappedNetwork> earlier) const {
  std::multimap<uint64_t, MappedNetwork, std::greater<>> by_count;
  for (const auto& [network, counts] : counts_) {
    const auto [site, count] = busiest_site(counts);
    by_count.emplace(count, MappedNetwork{Prefix::parse(network).value(), site});
  }
  std::vector<MappedNetwork> all;
  for (const auto& [count, network] : by_count) all.push_back(network);
  std::ranges::copy_if(earlier, std::back_inserter(all),
                       [&](const MappedNetwork& one) { return !counts_.contains(one.prefix.to_string()); });
  all.resize(std::min(all.size(), kMostNetworks));
  return all;
}

}  // namespace ff
