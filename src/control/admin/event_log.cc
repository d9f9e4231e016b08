#include "control/admin/event_log.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include <set>

namespace ff {
namespace {

using nlohmann::json;

constexpr size_t kKeptEvents = 50;
constexpr size_t kNamesShown = 3;

// Each subject with the words for its state.
std::map<std::string, std::string> states_of(const json& status) {
  std::map<std::string, std::string> states;
  states["this node"] = status["draining"] ? "draining" : "not draining";
  states["etcd"] = status["etcd_reachable"] ? "reachable" : "out of reach";
  if (status["role"] == "agent") {
    states["this agent"] = status["in_touch"] ? "in touch" : "out of touch";
    for (const json& backend : status["backends"]) {
      states["backend " + backend["name"].get<std::string>()] =
          fmt::format("{}{}, with weight {}", backend["healthy"] ? "healthy" : "unhealthy",
                      backend["draining"] ? " and draining" : "", backend["weight"].get<uint32_t>());
    }
    return states;
  }
  states["this forwarder's route"] = status["announcement"];
  for (const json& site : status["sites"]) {
    const std::string name = site["name"];
    const std::string hop = status["sites"].at(site["next_hop"].get<size_t>())["name"];
    states["site " + name] = site["health"];
    states["the way to " + name] = hop == name ? "direct" : "through " + hop;
  }
  return states;
}

std::string name_of(const HostRecord& host) { return host.name; }
std::string name_of(const ForwarderRecord& forwarder) { return fmt::to_string(forwarder.number); }

// "a, b, c and 7 more", of the records in `these` that are not in `those`.
template <typename Record>
std::string only_in(const std::vector<Record>& these, const std::vector<Record>& those) {
  if (&these == &those) return "";
  std::set<NodeId> known;
  for (const Record& record : those) known.insert(record.node.id);
  std::vector<std::string> names;
  size_t count = 0;
  for (const Record& record : these) {
    if (!known.contains(record.node.id) && ++count <= kNamesShown) names.push_back(name_of(record));
  }
  const std::string shown = fmt::to_string(fmt::join(names, ", "));
  return count > kNamesShown ? fmt::format("{} and {} more", shown, count - kNamesShown) : shown;
}

}  // namespace

void EventLog::add(std::string text) {
  events_.emplace_front(now_, std::move(text));
  if (events_.size() > kKeptEvents) events_.pop_back();
}

void EventLog::compare_status(const json& status) {
  auto states = states_of(status);
  if (states_.empty()) add("this node started");
  for (const auto& [subject, state] : states) {
    if (states_.empty() || states_[subject] == state) continue;
    add(fmt::format("{} is {}", subject, state));
    spdlog::info("{}", events_.front().second);
  }
  states_ = std::move(states);
}

void EventLog::compare_members(const std::string& site, const SiteMembers& before, const SiteMembers& after) {
  const auto report = [&](std::string_view what, const std::string& names) {
    if (!names.empty()) add(fmt::format("{} in {}: {}", what, site, names));
  };
  report("hosts retired", only_in(*before.hosts, *after.hosts));
  report("hosts joined", only_in(*after.hosts, *before.hosts));
  report("forwarders left", only_in(*before.forwarders, *after.forwarders));
  report("forwarders joined", only_in(*after.forwarders, *before.forwarders));
  if (before.seating->revision != after.seating->revision) add("seats moved in " + site);
}

void EventLog::observe(const json& status, std::shared_ptr<const Membership> membership, Time now) {
  now_ = now;
  compare_status(status);
  for (size_t site = 0; membership_ && membership && site < membership->sites.size(); ++site) {
    compare_members(membership->site_record.names[site], membership_->sites[site], membership->sites[site]);
  }
  membership_ = std::move(membership);
}

json EventLog::to_json(Time now) const {
  json events = json::array();
  for (const auto& [at, text] : events_) events.push_back({{"age_s", (now - at) / 1s}, {"text", text}});
  return events;
}

}  // namespace ff
