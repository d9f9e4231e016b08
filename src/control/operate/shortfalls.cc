#include "control/operate/shortfalls.h"

#include <fmt/format.h>
#include <sodium.h>

#include <algorithm>

namespace ff {
namespace {

bool takes_site(const Loss& loss, SiteId site) {
  return (loss.kind == Loss::Kind::kSite || loss.kind == Loss::Kind::kRemoval) && loss.site == site;
}

bool takes_route(const Loss& loss, const ForwarderRecord& forwarder) {
  return forwarder.node.site == loss.site && loss.forwarder.value_or(forwarder.number) == forwarder.number;
}

bool takes_backend(const Loss& loss, const HostRecord& host, const BackendRecord& backend) {
  return takes_site(loss, host.node.site) ||
         (loss.hosts.contains(host.node.id) && (!loss.backend || backend.name == loss.backend));
}

// With no forwarder to ask, a registration is the best evidence there is.
bool may_be_alive(const Survey& survey, SiteId site) {
  return survey.view.is_null() || has_health(survey, site, "alive");
}

// One that does not answer is vouched for by the others, who hear it and have seated it.
bool takes_players(const Survey& survey, const SurveyedForwarder& forwarder) {
  const NodeInfo& node = forwarder.record.node;
  if (!has_health(survey, node.site, "alive")) return false;
  if (!forwarder.status.is_null()) {
    return forwarder.status["announcement"] != "withdrawn" && forwarder.status.value("fault", "").empty() &&
           forwarder.status.value("route_doubt", "").empty();
  }
  return !is_dead(survey, node) && !is_listed(survey, "suspect_nodes", node) &&
         !is_listed(survey, "closed_forwarders", node) &&
         std::ranges::count(survey.sites[node.site].seating->seats, node.id, &Seat::holder) > 0;
}

// As the end of an objection.
std::string doubt_about_a_route(const Survey& survey) {
  for (const SurveyedSite& site : survey.sites) {
    for (const SurveyedForwarder& one : site.forwarders) {
      if (one.draining || one.status.is_null()) continue;
      if (const std::string doubt = one.status.value("route_doubt", ""); !doubt.empty())
        return fmt::format(" (at {}/{}, {})", site.name, one.record.number, doubt);
    }
  }
  return "";
}

bool is_seen_in(std::string_view list, const Survey& survey, const SurveyedHost& host, ServiceId service) {
  const nlohmann::json::json_pointer closed(
      fmt::format("/{}/{}", list, fmt::underlying(host.record.node.id)));
  return survey.view.contains(closed) && (survey.view[closed].get<uint64_t>() >> service & 1) != 0;
}

// etcd knows nothing of health. A forwarder knows it by service, and the host's own agent by backend.
bool known_to_fail(const Survey& survey, const SurveyedHost& host, bool is_shut,
                   const BackendRecord& backend) {
  // A weight of 0 closes the service too, but not to claims.
  const bool may_take_claims =
      backend.weight == 0 && !is_shut && !is_seen_in("failing_claims", survey, host, backend.service);
  if (!may_take_claims && is_seen_in("closed_hosts", survey, host, backend.service)) return true;
  if (!host.status.contains("backends")) return false;
  return std::ranges::any_of(host.status["backends"], [&](const nlohmann::json& one) {
    return one["name"] == backend.name && one["healthy"] == false;
  });
}

// The live sites that can exchange packets with `from`, directly or through others but for `without`.
SiteSet in_touch_with(const Survey& survey, SiteId from, SiteId without) {
  const auto reaches = [&](SiteId one, SiteId other) {
    return SiteSet::of_bits(survey.view["sites"][one].value("reaches", SiteSet::all().bits())).has(other);
  };
  SiteSet there;
  SiteSet back;
  there.add(from);
  back.add(from);
  SiteSet both = there;
  for (size_t hops = 0; hops < survey.sites.size(); ++hops) {
    for (SiteId next = 0; next < survey.sites.size(); ++next) {
      if (next == without || !has_health(survey, next, "alive")) continue;
      for (SiteId last = 0; last < survey.sites.size(); ++last) {
        if (there.has(last) && reaches(last, next)) there.add(next);
        if (back.has(last) && reaches(next, last)) back.add(next);
      }
      if (there.has(next) && back.has(next)) both.add(next);
    }
  }
  return both;
}

// Players whose server is in the one and who come in at the other would be reset, even with a quorum left.
std::optional<std::string> lack_of_paths(const Survey& survey, SiteId site) {
  if (!has_health(survey, site, "alive")) return std::nullopt;
  std::vector<SiteId> others;
  for (SiteId other = 0; other < survey.sites.size(); ++other) {
    if (other != site && has_health(survey, other, "alive")) others.push_back(other);
  }
  if (others.empty()) return std::nullopt;
  const SiteSet joined = in_touch_with(survey, others.front(), site);
  const auto apart = std::ranges::find_if(others, [&](SiteId other) { return !joined.has(other); });
  if (apart == others.end()) return std::nullopt;
  return fmt::format("without {}, there would be no way between {} and {}", survey.sites[site].name,
                     survey.sites[others.front()].name, survey.sites[*apart].name);
}

// The threads of a process share one route, which the drain of any withdraws.
bool is_withdrawn_by(const Loss& loss, const Survey& survey, const SurveyedForwarder& one) {
  return std::ranges::any_of(survey.sites[one.record.node.site].forwarders,
                             [&](const SurveyedForwarder& other) {
                               return other.record.node.address.address == one.record.node.address.address &&
                                      (other.draining || takes_route(loss, other.record));
                             });
}

std::optional<std::string> lack_of_ways_in(const Survey& survey, const Loss& loss) {
  for (const SurveyedSite& site : survey.sites) {
    for (const SurveyedForwarder& one : site.forwarders) {
      if (takes_players(survey, one) && !is_withdrawn_by(loss, survey, one)) return std::nullopt;
    }
  }
  return (loss.kind == Loss::Kind::kSite
              ? fmt::format("no site but {} takes players", survey.sites[loss.site].name)
              : "no other forwarder in a live site would take players") +
         doubt_about_a_route(survey);
}

// Which hosts can send their replies after a loss.
class ExitsLeft {
 public:
  ExitsLeft(const Survey& survey, const Loss& loss) {
    const auto lives = [&](const SurveyedForwarder& one) {
      const bool will_stop = loss.kind == Loss::Kind::kForwarder && is_withdrawn_by(loss, survey, one);
      return !will_stop && !is_dead(survey, one.record.node);
    };
    for (SiteId id = 0; id < survey.sites.size(); ++id) {
      const SurveyedSite& site = survey.sites[id];
      live_.set(id, !takes_site(loss, id) && may_be_alive(survey, id) &&
                        std::ranges::any_of(site.forwarders, lives));
      staying_.set(id, site.standing != "leaving" && site.standing != "removed");
    }
  }

  // The forwarders of a site that is being removed outlast only its own hosts.
  bool serve(const HostRecord& host) const {
    return host.exit_sites.empty() ||
           !(host.exit_sites & live_ & (staying_ | SiteSet::only(host.node.site))).empty();
  }

 private:
  SiteSet live_;
  SiteSet staying_;
};

// The backends that meet one need of a service.
struct Supply {
  std::vector<const HostRecord*> left;  // Those that are known to work.
  bool is_needed = false;
  bool shrinks = false;
};

// A backend of weight 0 serves only claims, so a service that has weights needs one of those too.
std::map<std::pair<ServiceId, bool>, Supply> supplies_after(const Survey& survey, const Loss& loss) {
  std::map<std::pair<ServiceId, bool>, Supply> supplies;  // By service, and whether it takes a weight.
  // A service that no host has ever had is yet to be launched.
  const auto launched = [&](ServiceId id) -> Supply& {
    Supply& supply = supplies[{id, false}];
    supply.is_needed = id < survey.services.size() && !survey.services[id].addresses.empty();
    return supply;
  };
  std::ranges::for_each(survey.once_served, launched);
  const ExitsLeft exits(survey, loss);
  const auto dead = nodes_listed(survey.view, "dead_nodes");
  const auto shut = nodes_listed(survey.view, "shut_hosts");
  const auto count = [&](Supply& supply, const SurveyedHost& host, const BackendRecord& backend) {
    // A site is dead when its forwarders are, and its hosts may then serve through the others.
    if (backend.draining || dead.contains(host.record.node.id)) return;
    if (takes_backend(loss, host.record, backend)) {
      supply.shrinks = true;
    } else if (may_be_alive(survey, host.record.node.site) &&
               !known_to_fail(survey, host, shut.contains(host.record.node.id), backend) &&
               exits.serve(host.record)) {
      supply.left.push_back(&host.record);
    }
  };
  for (const SurveyedSite& site : survey.sites) {
    for (const SurveyedHost& host : site.hosts) {
      for (const BackendRecord& backend : host.record.backends) {
        if (backend.is_former) continue;
        count(launched(backend.service), host, backend);
        if (backend.weight == 0) continue;
        Supply& weighted = supplies[{backend.service, true}];
        weighted.is_needed = true;
        count(weighted, host, backend);
      }
    }
  }
  return supplies;
}

std::string lack_of_backends(const Survey& survey, const Loss& loss, ServiceId service, bool is_caused) {
  const std::string name = service < survey.services.size() ? survey.services[service].name : "a service";
  if (!is_caused) return fmt::format("no backend takes the new connections of {}", name);
  return loss.kind == Loss::Kind::kSite
             ? fmt::format("all of {}'s backends are in {}", name, survey.sites[loss.site].name)
             : "no other backend would take the service's new connections";
}

}  // namespace

std::optional<std::string> lack_of_exits(const Survey& survey, const Loss& loss) {
  if (!takes_site(loss, loss.site) && loss.kind != Loss::Kind::kForwarder) return std::nullopt;
  const std::string lost =
      survey.sites[loss.site].name + (loss.forwarder ? fmt::format("/{}", *loss.forwarder) : "");
  const ExitsLeft exits(survey, loss);
  for (const SurveyedSite& site : survey.sites) {
    for (const auto& [host, admin, status] : site.hosts) {
      if (host.exit_sites.has(loss.site) && !takes_site(loss, host.node.site) && !exits.serve(host) &&
          !is_given_up(survey, host.node))
        return fmt::format("without {}, no forwarder in the exit_sites of {}/{} would send its replies", lost,
                           site.name, host.name);
    }
  }
  return std::nullopt;
}

Outlook outlook_after(const Survey& survey, const Loss& loss) {
  Outlook outlook{.premise = {survey.read_at}};
  const auto note = [&](const std::optional<std::string>& lack) {
    if (lack) outlook.shortfalls.push_back({*lack, true});
  };
  if (takes_site(loss, loss.site)) note(lack_of_paths(survey, loss.site));
  if (survey.revision == Revision::kNone) return outlook;
  if (loss.kind != Loss::Kind::kBackends) note(lack_of_ways_in(survey, loss));
  note(lack_of_exits(survey, loss));
  std::map<ServiceId, const HostRecord*> examples;  // One with a weight comes last, and meets both needs.
  for (const auto& [need, supply] : supplies_after(survey, loss)) {
    if (!supply.is_needed) continue;
    if (supply.left.empty()) {
      outlook.shortfalls.push_back(
          {lack_of_backends(survey, loss, need.first, supply.shrinks), supply.shrinks});
    } else {
      // One host is enough. By chance, so that commands that run at once seldom hold each other up.
      examples[need.first] = supply.left[randombytes_uniform(supply.left.size())];
    }
  }
  for (const auto& [service, host] : examples) outlook.premise.hosts.emplace(host->node.site, host->name);
  return outlook;
}

}  // namespace ff
