#include "control/operate/claim_list.h"

#include <fmt/format.h>

namespace ff {
namespace {

std::vector<etcd::Entry> claims_in_force(Store& store, const Membership& membership) {
  std::set<NodeId> retired;
  for (const Retirement& retirement : membership.retired) retired.insert(retirement.host);
  std::vector<etcd::Entry> entries =
      store.client().run(etcd::Txn().read_under(store.keys().claims()).large()).entries;
  std::erase_if(entries,
                [&](const etcd::Entry& entry) { return retired.contains(decode_claim(entry).host); });
  return entries;
}

}  // namespace

nlohmann::json list_claims(const Config& config, const Survey& survey, AdminClient& admins) {
  Store store(config, 10s);
  store.client().check_cluster();
  std::map<ServicePort, nlohmann::json> rows;
  std::map<NodeId, std::set<ServicePort>> by_host;
  const std::vector<Service>& services = config.settings.services;
  for (const etcd::Entry& entry : claims_in_force(store, *survey.membership)) {
    const ServicePort port = store.keys().meaning_of(entry.key).claimed;
    const ClaimRecord claim = decode_claim(entry);
    rows[port] = {{"service", port.service < services.size() ? services[port.service].name
                                                             : std::to_string(port.service)},
                  {"port", port.port},
                  {"host", store.keys().name_of_host(claim.host_key)},
                  {"state", nullptr},
                  {"owner", nullptr},
                  {"target", nullptr}};
    by_host[claim.host].insert(port);
  }

  std::vector<AdminClient::Question> questions;
  std::vector<NodeId> asked;
  for (const SurveyedSite& site : survey.sites) {
    for (const SurveyedHost& host : site.hosts) {
      if (!host.admin || !by_host.contains(host.record.node.id)) continue;
      questions.push_back({*host.admin, "/claims"});
      asked.push_back(host.record.node.id);
    }
  }
  for (auto host = asked.begin(); const nlohmann::json& answer : admins.get(questions)) {
    const std::set<ServicePort>& ports = by_host[*host++];
    if (answer.is_null()) continue;
    for (const ServicePort port : ports)
      rows[port].update({{"state", "spare"}, {"owner", ""}, {"target", nlohmann::json::array()}});
    for (const nlohmann::json& claim : answer.at("claims")) {
      const ServicePort port{claim.at("service"), claim.at("port")};
      if (!ports.contains(port)) continue;
      rows[port].update({{"state", claim.at("live") ? "claimed" : "ended"},
                         {"owner", claim.at("owner")},
                         {"target", claim.at("target")}});
    }
  }

  nlohmann::json list = nlohmann::json::array();
  for (auto& [port, row] : rows) list.push_back(std::move(row));
  return list;
}

}  // namespace ff
