#include "control/operate/flow_search.h"

#include <fmt/format.h>

#include <algorithm>

namespace ff {
namespace {

using nlohmann::json;

constexpr size_t kMaxPossibleFlows = 256;

void add_flows(const Service& offered, Flow flow, std::vector<Flow>& flows) {
  for (const IpAddress& address : offered.addresses) {
    if (address.is_v4() != flow.is_v4()) continue;
    for (const PortRange ports : offered.ports) {
      for (uint32_t port = ports.first; port <= ports.last; ++port) {
        if (flows.size() == kMaxPossibleFlows) {
          throw InputError(
              "the services have too many ports to try; name the one that the player uses with --to "
              "ADDRESS:PORT");
        }
        flow.service = {address, static_cast<uint16_t>(port)};
        flows.push_back(flow);
      }
    }
  }
}

// A null answer for each node that is missing or out of reach.
template <typename Node>
std::vector<json> ask(AdminClient& admins, const std::vector<const Node*>& nodes, const Flow& flow) {
  const auto in_reach = [](const Node* node) {
    return node != nullptr && node->admin && !node->status.is_null();
  };
  const std::string target = fmt::format("/flow?client={}&service={}&protocol={}", flow.client.to_string(),
                                         flow.service.to_string(), protocol_name(flow.protocol));
  std::vector<AdminClient::Question> questions;
  for (const Node* node : nodes) {
    if (in_reach(node)) questions.push_back({*node->admin, target});
  }
  const std::vector<json> given = admins.get(questions);
  std::vector<json> answers;
  answers.reserve(nodes.size());
  size_t next = 0;
  for (const Node* node : nodes) answers.push_back(in_reach(node) ? given[next++] : json());
  return answers;
}

ShardId ask_for_shard(const Survey& survey, AdminClient& admins, const Flow& flow) {
  for (const SurveyedSite& site : survey.sites) {
    for (const SurveyedForwarder& forwarder : site.forwarders) {
      const json answer = ask(admins, std::vector{&forwarder}, flow).front();
      if (!answer.is_null()) return answer["shard"];
    }
  }
  throw std::runtime_error("no forwarder's admin port answers from here");
}

const SurveyedForwarder* home_in(const SurveyedSite& site, ShardId shard) {
  if (site.seating->seats.empty()) return nullptr;
  const auto home = std::ranges::find(site.forwarders, site.seating->seats.at(shard).holder,
                                      [](const SurveyedForwarder& one) { return one.record.node.id; });
  return home == site.forwarders.end() ? nullptr : &*home;
}

const SurveyedHost* host_with(const Survey& survey, NodeId id) {
  for (const SurveyedSite& site : survey.sites) {
    for (const SurveyedHost& host : site.hosts) {
      if (host.record.node.id == id) return &host;
    }
  }
  return nullptr;
}

std::string host_name(const Survey& survey, NodeId id) {
  const SurveyedHost* host = host_with(survey, id);
  if (host == nullptr) return fmt::format("retired host {}", static_cast<uint32_t>(id));
  return fmt::format("{}/{}", survey.sites[host->record.node.site].name, host->record.name);
}

json site_row(const Survey& survey, const SurveyedSite& site, const SurveyedForwarder* home,
              const json& answer) {
  json row{{"site", site.name},
           {"home", home == nullptr ? json() : json(home->record.number)},
           {"knows", nullptr},
           {"votes", nullptr}};
  if (answer.is_null()) return row;
  row["knows"] = !answer["votes"].empty();
  row["votes"] = json::array();
  for (const json& vote : answer["votes"]) row["votes"].push_back(host_name(survey, vote["host"]));
  return row;
}

// The host that has confirmed the flow, or else any that has a vote for it.
NodeId likeliest_host(const std::vector<json>& answers) {
  NodeId host = NodeId::kNone;
  for (const json& answer : answers) {
    if (answer.is_null()) continue;
    for (const json& vote : answer["votes"]) {
      host = vote["host"];
      if (vote["routed"]) return host;
    }
  }
  return host;
}

std::optional<json> find_flow(const Survey& survey, AdminClient& admins, const Flow& flow) {
  const ShardId shard = ask_for_shard(survey, admins, flow);
  std::vector<const SurveyedForwarder*> homes;
  homes.reserve(survey.sites.size());
  for (const SurveyedSite& site : survey.sites) homes.push_back(home_in(site, shard));
  const std::vector<json> answers = ask(admins, homes, flow);
  const NodeId host = likeliest_host(answers);
  if (host == NodeId::kNone) return std::nullopt;
  const json held = ask(admins, std::vector{host_with(survey, host)}, flow).front();
  json report{{"protocol", protocol_name(flow.protocol)},
              {"client", flow.client.to_string()},
              {"service", flow.service.to_string()},
              {"shard", shard},
              {"host", host_name(survey, host)},
              {"held", held.is_null() ? json() : json(!held["backend"].is_null())},
              {"backend", held.is_null() ? json() : held["backend"]}};
  for (size_t i = 0; i < homes.size(); ++i)
    report["sites"].push_back(site_row(survey, survey.sites[i], homes[i], answers[i]));
  return report;
}

}  // namespace

std::vector<Flow> possible_flows(const std::vector<Service>& services, const Endpoint& client,
                                 const std::optional<Endpoint>& service, std::optional<Protocol> protocol) {
  std::vector<Flow> flows;
  for (const Protocol each : {Protocol::kTcp, Protocol::kUdp}) {
    if (protocol && protocol != each) continue;
    const Flow flow{client, service.value_or(Endpoint{}), each};
    if (service && find_service(services, flow)) flows.push_back(flow);
    for (const Service& offered : services) {
      if (!service && std::ranges::count(offered.protocols, each) > 0) add_flows(offered, flow, flows);
    }
  }
  if (flows.empty()) throw InputError("no service has such an address, port and protocol");
  return flows;
}

json find_flows(const Survey& survey, AdminClient& admins, const std::vector<Flow>& flows) {
  json found = json::array();
  for (const Flow& flow : flows) {
    if (std::optional<json> report = find_flow(survey, admins, flow)) found.push_back(std::move(*report));
  }
  return found;
}

}  // namespace ff
