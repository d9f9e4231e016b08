#include "control/operate/etcd_spread.h"

#include <fmt/format.h>

#include <algorithm>

namespace ff {
namespace {

struct Place {
  std::string site;  // Both are empty if they are not known.
  std::string node;
};

bool share_a_subnet(const IpAddress& one, const IpAddress& other) {
  const size_t bytes = one.is_v4() ? one.bytes.size() - 1 : one.bytes.size() / 2;
  return std::ranges::equal(std::span(one.bytes).first(bytes), std::span(other.bytes).first(bytes));
}

Place place_of_member(const Survey& survey, const std::string& machine) {
  const std::optional<Endpoint> member = Endpoint::parse(machine + ":1");
  if (!member) return {};
  std::set<std::string> sites;
  Place exact;
  for (const SurveyedSite& site : survey.sites) {
    const auto compare = [&, own = member->address](const NodeInfo& node, const auto& name) {
      for (const IpAddress& address : {node.address.address, node.wan_address.address}) {
        if (share_a_subnet(own, address)) sites.insert(site.name);
        if (own == address) exact = {site.name, fmt::format("{}/{}", site.name, name)};
      }
    };
    for (const SurveyedHost& one : site.hosts) compare(one.record.node, one.record.name);
    for (const SurveyedForwarder& one : site.forwarders) compare(one.record.node, one.record.number);
  }
  return sites.size() == 1 ? Place{*sites.begin(), exact.node} : exact;
}

}  // namespace

std::optional<std::string> weakness_of_etcd(const Survey& survey) {
  const std::vector<std::string>& machines = survey.etcd_machines;
  const auto is_too_many = [&](size_t lost) { return 2 * lost >= machines.size(); };
  std::map<std::string, size_t> by_site;
  for (const std::string& machine : machines) {
    const auto [site, node] = place_of_member(survey, machine);
    if (is_too_many(std::ranges::count(machines, machine)))
      return fmt::format("the machine at {}{}", machine, node.empty() ? "" : ", which also runs " + node);
    if (!site.empty()) ++by_site[site];
  }
  for (const auto& [site, members] : by_site) {
    if (survey.roll().size() > 1 && is_too_many(members)) return "the site " + site;
  }
  return std::nullopt;
}

}  // namespace ff
