#include "control/operate/reports.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "control/operate/etcd_spread.h"
#include "control/operate/safety.h"

namespace ff {
namespace {

using nlohmann::json;

json field(const json& object, const char* name) { return object.contains(name) ? object[name] : json(); }

// A sum that lacks a term would mislead, so then there is none.
json sum_over_forwarders(const SurveyedSite& site, const char* name) {
  uint64_t sum = 0;
  for (const SurveyedForwarder& forwarder : site.forwarders) {
    if (forwarder.status.is_null()) return nullptr;
    sum += forwarder.status[name].get<uint64_t>();
  }
  return sum;
}

json recorded_part(const SurveyedSite& site) {
  size_t backends = 0;
  for (const SurveyedHost& host : site.hosts) backends += host.record.backends.size();
  return {{"draining", site.draining},
          {"servers_draining", site.servers_draining},
          {"forwarders", site.forwarders.size()},
          {"forwarders_draining", std::ranges::count(site.forwarders, true, &SurveyedForwarder::draining)},
          {"hosts", site.hosts.size()},
          {"backends", backends},
          {"seats", site.seating->seats.size()},
          {"seats_caught_up", sum_over_forwarders(site, "seats_caught_up")},
          {"votes", sum_over_forwarders(site, "votes")}};
}

// Null if that is not known. Without etcd, only an objection proves something.
json verdict_of(const Survey& survey, const Objection& objection) {
  const bool is_known = !survey.view.is_null() && (objection || survey.revision != Revision::kNone);
  return is_known ? json(!objection) : json();
}

json site_report(const Survey& survey, SiteId id) {
  const json seen = id < field(survey.view, "sites").size() ? survey.view["sites"][id] : json();
  json report{{"name", survey.sites[id].name},
              {"voting", seen.is_null() ? json() : json(is_voting(survey, id))},
              {"can_lose", verdict_of(survey, against_losing_site(survey, id))}};
  for (const char* name : {"health", "settled", "forwarders", "hosts", "draining", "servers_draining",
                           "forwarders_draining", "backends", "seats", "seats_caught_up", "votes"}) {
    report[name] = field(seen, name);
  }
  if (survey.revision != Revision::kNone) report.update(recorded_part(survey.sites[id]));
  return report;
}

json backend_row(const SurveyedSite& site, const SurveyedHost& host, size_t position,
                 const std::vector<Service>& services) {
  const BackendRecord& backend = host.record.backends[position];
  const json live = host.status.is_null() || position >= host.status["backends"].size()
                        ? json()
                        : host.status["backends"][position];
  return {{"name", fmt::format("{}/{}/{}", site.name, host.record.name, backend.name)},
          {"service", backend.service < services.size() ? json(services[backend.service].name) : json()},
          {"weight", backend.weight},
          {"draining", backend.draining},
          {"healthy", field(live, "healthy")},
          {"packet_path", field(host.status, "packet_path")},
          {"connections", field(live, "holds")}};
}

// Each forwarder in reach that has some, with the nodes at their other ends.
json broken_paths(const Survey& survey) {
  json paths = json::object();
  const auto add = [&](const json& status) {
    if (!field(status, "broken_paths").empty())
      paths[status["name"].get<std::string>()] = status["broken_paths"];
  };
  add(survey.view);
  for (const SurveyedSite& site : survey.sites) {
    for (const SurveyedForwarder& forwarder : site.forwarders) add(forwarder.status);
  }
  return paths;
}

// Those that hold up a rebuild or a move, by any forwarder in reach.
json awaited_nodes(const Survey& survey, const char* list) {
  std::set<std::string> hosts;
  const auto add = [&](const json& status) {
    for (const json& host : field(status, list)) hosts.insert(host.get<std::string>());
  };
  add(survey.view);
  for (const SurveyedSite& site : survey.sites) {
    for (const SurveyedForwarder& forwarder : site.forwarders) add(forwarder.status);
  }
  return hosts;
}

// Of the nodes in reach. The full ones come first.
json crowded_tables(const Survey& survey) {
  json tables = json::array();
  const auto add = [&](const json& status) {
    if (field(status, "table_crowded") != true) return;
    json row;
    for (const char* name : {"role", "name", "max_flows", "table_full", "noisiest_address", "noisiest_flows"})
      row[name] = field(status, name);
    tables.insert(row["table_full"] == true ? tables.begin() : tables.end(), row);
  };
  if (survey.revision == Revision::kNone) add(survey.view);
  for (const SurveyedSite& site : survey.sites) {
    for (const SurveyedForwarder& forwarder : site.forwarders) add(forwarder.status);
    for (const SurveyedHost& host : site.hosts) add(host.status);
  }
  return tables;
}

json forwarders_without_etcd(const Survey& survey) {
  json names = json::array();
  for (const SurveyedSite& site : survey.sites) {
    for (const SurveyedForwarder& forwarder : site.forwarders) {
      if (field(forwarder.status, "etcd_reachable") == false)
        names.push_back(field(forwarder.status, "name"));
    }
  }
  return names;
}

// Since each forwarder started. Null if the fabric has no map.
json mapped_openings(const Survey& survey) {
  if (survey.view.is_null() || survey.view.value("networks", "").empty()) return nullptr;
  std::map<std::string, uint64_t> counts{{"own_site", 0}, {"other_site", 0}, {"unknown_network", 0}};
  uint64_t all = 0;
  for (const SurveyedSite& site : survey.sites) {
    for (const SurveyedForwarder& forwarder : site.forwarders) {
      if (forwarder.status.is_null()) continue;
      for (auto& [cause, count] : counts) {
        const auto more =
            forwarder.status.value(json::json_pointer("/counters/mapped_openings/" + cause), uint64_t{0});
        count += more;
        all += more;
      }
    }
  }
  json openings = counts;
  openings["in_region"] =
      all > 0 ? json(static_cast<double>(counts["own_site"]) / static_cast<double>(all)) : json();
  return openings;
}

}  // namespace

json fabric_report(const Survey& survey) {
  json sites = json::array();
  for (SiteId site = 0; site < survey.sites.size(); ++site) {
    const SurveyedSite& one = survey.sites[site];
    if (one.standing == "removed" && one.forwarders.empty() && one.hosts.empty()) continue;
    sites.push_back(site_report(survey, site));
    sites.back()["standing"] = one.standing;
  }
  const Objection objection = against_losing_a_site(survey);
  const json verdict = verdict_of(survey, objection);
  const Objection reason =
      objection || !verdict.is_null() ? objection : "etcd does not answer, so the drains are not known";
  const std::optional<std::string> weakness = weakness_of_etcd(survey);
  const auto if_seen = [&](const json& value) { return survey.view.is_null() ? json() : value; };
  return {{"sites", sites},
          {"etcd_reachable", survey.revision != Revision::kNone && survey.etcd_alarm.empty()},
          {"forwarders_without_etcd", forwarders_without_etcd(survey)},
          {"etcd_depends_on", weakness ? json(*weakness) : json()},
          {"etcd_members_behind", survey.etcd_members_behind},
          {"seen_by", field(survey.view, "name")},
          {"roll", survey.roll().size()},
          {"panels_in_place", field(survey.view, "panels_in_place")},
          {"quorum", survey.quorum()},
          {"sites_voting", if_seen(voting_sites(survey))},
          {"has_quorum", if_seen(has_quorum(survey))},
          {"copies", field(survey.view, "copies")},
          {"panels", field(survey.view, "panels")},
          {"mapped_openings", mapped_openings(survey)},
          {"hosts", field(survey.view, "hosts")},
          {"hosts_accepting", field(survey.view, "hosts_accepting")},
          {"broken_paths", broken_paths(survey)},
          {"awaited_hosts", awaited_nodes(survey, "awaited_hosts")},
          {"networks_stage", field(survey.view, "networks_stage")},
          {"move_awaits", awaited_nodes(survey, "move_awaits")},
          {"crowded_tables", crowded_tables(survey)},
          {"can_lose_a_site", verdict},
          {"reason", reason ? json(*reason) : json()}};
}

json forwarder_report(const Survey& survey) {
  json rows = json::array();
  for (const SurveyedSite& site : survey.sites) {
    for (const auto& [record, draining, admin, status] : site.forwarders) {
      json row{{"name", fmt::format("{}/{}", site.name, record.number)},
               {"address", record.node.address.to_string()},
               {"draining", draining || site.drained_thread_of(record.number) != nullptr},
               {"seats", std::ranges::count(site.seating->seats, record.node.id, &Seat::holder)}};
      for (const char* name : {"announcement", "packet_path", "seats_caught_up", "votes", "version", "keys"})
        row[name] = field(status, name);
      rows.push_back(std::move(row));
    }
  }
  return rows;
}

json backend_report(const Survey& survey, const std::vector<Service>& services) {
  json rows = json::array();
  for (const SurveyedSite& site : survey.sites) {
    for (const SurveyedHost& host : site.hosts) {
      for (size_t i = 0; i < host.record.backends.size(); ++i)
        rows.push_back(backend_row(site, host, i, services));
    }
  }
  return rows;
}

}  // namespace ff
