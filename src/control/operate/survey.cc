#include "control/operate/survey.h"

#include <fmt/format.h>

#include <algorithm>

namespace ff {
namespace {

using nlohmann::json;

// A site that is cut off hears only itself, so the best view is the widest.
// The sites that it hears, and then how far it has read in etcd.
std::pair<ptrdiff_t, uint64_t> knowledge_of(const json& status) {
  if (!status.contains("sites")) return {-1, 0};
  const json& sites = status["sites"];
  return {
      std::count_if(sites.begin(), sites.end(), [](const json& site) { return site["health"] == "alive"; }),
      status.value("revision", uint64_t{0})};
}

// Forgets what each has said before.
template <typename Node>
std::vector<Node*> live_nodes(Survey& survey, std::vector<Node> SurveyedSite::* kind, const json& view) {
  absl::flat_hash_set<NodeId> silent = nodes_listed(view, "suspect_nodes");
  silent.merge(nodes_listed(view, "dead_nodes"));
  std::vector<Node*> live;
  for (SurveyedSite& site : survey.sites) {
    for (Node& node : site.*kind) {
      node.status = nullptr;
      if (!silent.contains(node.record.node.id)) live.push_back(&node);
    }
  }
  return live;
}

}  // namespace

bool SurveyedForwarder::shares_route_with(uint16_t number) const {
  if (!status.contains("threads")) return number == record.number;
  const int first = status["first_thread"];
  return number >= first && number < first + status["threads"].get<int>();
}

const SurveyedForwarder& SurveyedSite::forwarder(uint16_t number) const {
  const auto found = std::ranges::find(forwarders, number, [](const auto& one) { return one.record.number; });
  if (found == forwarders.end()) throw InputError(fmt::format("site {} has no forwarder {}", name, number));
  return *found;
}

const SurveyedForwarder* SurveyedSite::drained_thread_of(uint16_t number) const {
  const auto found = std::ranges::find_if(forwarders, [&](const SurveyedForwarder& one) {
    return one.draining && one.shares_route_with(number);
  });
  return found != forwarders.end() ? &*found : nullptr;
}

const SurveyedHost& SurveyedSite::host(const std::string& host_name) const {
  const auto found = std::ranges::find(hosts, host_name, [](const auto& one) { return one.record.name; });
  if (found == hosts.end()) throw InputError(fmt::format("site {} has no host named {:?}", name, host_name));
  return *found;
}

void Survey::recall(const Survey& earlier) {
  view = earlier.view;
  for (size_t site = 0; site < std::min(sites.size(), earlier.sites.size()); ++site) {
    for (SurveyedForwarder& forwarder : sites[site].forwarders) {
      for (const SurveyedForwarder& known : earlier.sites[site].forwarders) {
        if (known.record.node.id == forwarder.record.node.id) forwarder.status = known.status;
      }
    }
  }
}

bool has_health(const Survey& survey, SiteId site, const char* health) {
  return !survey.view.is_null() && site < survey.view["sites"].size() &&
         survey.view["sites"][site]["health"] == health;
}

absl::flat_hash_set<NodeId> nodes_listed(const json& view, const char* list) {
  const auto nodes = view.contains(list) ? view[list].get<std::vector<NodeId>>() : std::vector<NodeId>();
  return {nodes.begin(), nodes.end()};
}

bool is_listed(const Survey& survey, const char* list, const NodeInfo& node) {
  return nodes_listed(survey.view, list).contains(node.id);
}

bool is_dead(const Survey& survey, const NodeInfo& node) { return is_listed(survey, "dead_nodes", node); }

bool is_given_up(const Survey& survey, const NodeInfo& node) {
  return is_dead(survey, node) && !is_listed(survey, "hosts_in_grace", node);
}

Survey survey_of(const std::shared_ptr<const Membership>& membership, const Marks& marks,
                 std::vector<Service> services) {
  Survey survey{.revision = membership->revision,
                .membership = membership,
                .services = std::move(services),
                .once_served = marks.once_served};
  for (const SiteMembers& members : membership->sites) {
    const auto id = static_cast<SiteId>(survey.sites.size());
    const Drains& drains = marks.drains[id];
    SurveyedSite site{.name = membership->site_record.names[id],
                      .draining = drains.site,
                      .servers_draining = marks.servers_drained.has(id),
                      .seating = members.seating,
                      .standing = std::string(membership->site_record.standing(id))};
    for (const ForwarderRecord& one : *members.forwarders)
      site.forwarders.push_back({one, drains.covers(one.number)});
    for (const HostRecord& one : *members.hosts) site.hosts.push_back({one});
    std::ranges::sort(site.hosts, {}, [](const SurveyedHost& host) { return host.record.name; });
    survey.sites.push_back(std::move(site));
  }
  return survey;
}

Survey Surveyor::read(Operator& operations) const {
  const Operator::Fabric fabric = operations.read_fabric();
  Survey survey = survey_of(fabric.membership, fabric.mirror.marks(), fabric.services);
  survey.read_at = fabric.mirror.etcd_revision();
  const auto find_admin = [&](auto& one) {
    one.admin = admin_seen_from(config_.node.site, fabric.mirror.admin_of(one.record), one.record.node);
  };
  for (SurveyedSite& site : survey.sites) {
    std::ranges::for_each(site.forwarders, find_admin);
    std::ranges::for_each(site.hosts, find_admin);
  }
  return survey;
}

Survey Surveyor::without_etcd() {
  Survey survey;
  if (config_.admin && config_.role == Role::kForwarder) {
    survey.view = admins_.get({{reachable_admin(*config_.admin, config_.node.address), "/status"}}).front();
  }
  if (survey.view.contains("sites")) {
    for (const json& site : survey.view["sites"])
      survey.sites.push_back({.name = site["name"], .standing = site.value("standing", "member")});
  } else {
    for (const std::string& name : config_.sites) survey.sites.push_back({.name = name});
  }
  return survey;
}

// Many nodes may give the same loopback port. It is asked once, and the id says whose answer it is.
template <typename Node>
void Surveyor::ask(const std::vector<Node*>& nodes) {
  std::vector<AdminClient::Question> questions;
  std::map<std::string, size_t> positions;
  for (const Node* node : nodes) {
    if (node->admin && positions.try_emplace(node->admin->to_string(), questions.size()).second) {
      questions.push_back({*node->admin, "/status"});
    }
  }
  const std::vector<json> answers = admins_.get(questions);
  const json::json_pointer id("/self/id");
  for (Node* node : nodes) {
    if (!node->admin) continue;
    const json& answer = answers[positions[node->admin->to_string()]];
    node->status = answer.contains(id) && answer[id] == json(node->record.node.id) ? answer : json();
  }
}

void Surveyor::ask_forwarders(Survey& survey, std::optional<SiteId> site) {
  std::vector<SurveyedForwarder*> forwarders;
  for (SurveyedSite& each : survey.sites) {
    for (SurveyedForwarder& forwarder : each.forwarders) {
      if (!site || forwarder.record.node.site == site) forwarders.push_back(&forwarder);
    }
  }
  take_view(survey, forwarders);
}

void Surveyor::ask_near_forwarders(Survey& survey) {
  constexpr size_t kFew = 3;
  std::vector<SurveyedForwarder*> forwarders;
  for (SurveyedForwarder& forwarder : survey.sites[config_.node.site % survey.sites.size()].forwarders) {
    if (forwarder.admin &&
        (forwarders.size() < kFew || forwarder.record.node.address == config_.node.address))
      forwarders.push_back(&forwarder);
  }
  take_view(survey, forwarders);
}

void Surveyor::renew_view(Survey& survey) {
  std::vector<SurveyedForwarder*> forwarders;
  for (SurveyedSite& site : survey.sites) {
    for (SurveyedForwarder& forwarder : site.forwarders) {
      if (!forwarder.status.is_null()) forwarders.push_back(&forwarder);
    }
  }
  survey.view = nullptr;
  take_view(survey, forwarders);
}

void Surveyor::take_view(Survey& survey, const std::vector<SurveyedForwarder*>& forwarders) {
  ask(forwarders);
  for (const SurveyedForwarder* forwarder : forwarders) {
    if (knowledge_of(forwarder->status) > knowledge_of(survey.view)) survey.view = forwarder->status;
  }
}

void Surveyor::ask_hosts(Survey& survey, absl::FunctionRef<bool(const HostRecord&)> wanted) {
  std::vector<SurveyedHost*> hosts;
  for (SurveyedSite& site : survey.sites) {
    for (SurveyedHost& host : site.hosts) {
      if (wanted(host.record)) hosts.push_back(&host);
    }
  }
  ask(hosts);
}

void Surveyor::ask_live_hosts(Survey& survey) { ask(live_nodes(survey, &SurveyedSite::hosts, survey.view)); }

void Surveyor::ask_live_forwarders(Survey& survey, const json& earlier_view) {
  survey.view = nullptr;
  take_view(survey, live_nodes(survey, &SurveyedSite::forwarders, earlier_view));
}

}  // namespace ff
