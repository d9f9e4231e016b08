#include "control/operate/claim_list.h"

#include <fmt/format.h>

namespace ff {

nlohmann::json list_claims(const Config& config, const Survey& survey, AdminClient& admins) {
  Store store(config, 10s);
  std::map<ServicePort, nlohmann::json> rows;
  std::map<NodeId, std::set<ServicePort>> by_host;
  const std::vector<Service>& services = config.settings.services;
  std::set<NodeId> retired;
  for (const Retirement& retirement : survey.membership->retired) retired.insert(retirement.host);
  for (const etcd::Entry& entry :
       store.client().run(etcd::Txn().read_under(store.keys().claims()).large()).entries) {
    const ServicePort port = store.keys().meaning_of(entry.key).claimed;
    const ClaimRecord claim = decode_claim(entry);
    if (retired.contains(claim.host)) continue;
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
