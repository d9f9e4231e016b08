#include "control/operate/site_removal.h"

#include <fmt/format.h>

#include "control/operate/safety.h"
#include "control/operate/shortfalls.h"
#include "fabric/base/timing.h"
#include "io/clock.h"

namespace ff {

SiteRemoval::Progress SiteRemoval::advance() {
  Survey survey = surveyor_.read(operations_);
  const SiteRecord& record = survey.membership->site_record;
  const SurveyedSite& site = survey.sites[site_];
  if (record.members.has(site_)) throw Refused(site.name + " has been added again");
  if (std::ranges::any_of(site.seating->seats, [](Seat seat) { return seat.kind != SeatKind::kOutside; }))
    return {Stage::kBusy, "its votes are moving to other sites"};
  if (record.admits(site_)) return {Stage::kBusy, "it is leaving the roll"};

  surveyor_.ask_forwarders(survey);
  surveyor_.ask_hosts(survey, [&](const HostRecord& host) { return host.node.site == site_; });
  surveyor_.renew_view(survey);
  // A host may have made this site its only exit since the removal began.
  const std::optional<std::string> lack = lack_of_exits(survey, {Loss::Kind::kRemoval, site_});
  if (lack && !is_forced_ && !site.forwarders.empty()) return {Stage::kDraining, *lack};
  Progress progress = follow_players(survey);
  if (progress.stage != Stage::kDone) return progress;
  for (const SurveyedHost& host : site.hosts) operations_.retire(host.record);
  for (const SurveyedForwarder& forwarder : site.forwarders) operations_.retire(forwarder.record);
  return progress;
}

// When nothing draws players any more, the forwarders must still hear so, and their rounds must lapse.
SiteRemoval::Progress SiteRemoval::follow_players(const Survey& survey) {
  const std::optional<Time> idle_since = std::exchange(idle_since_, std::nullopt);
  bool runs = false;
  bool is_unseen = false;
  bool has_heard = true;
  const auto answers = [&](const auto& node) {
    runs |= !node.status.is_null();
    is_unseen |=
        node.status.is_null() && against_taking_for_stopped(survey, node.record.node, "").has_value();
    return !node.status.is_null();
  };
  uint64_t connections = 0;
  uint64_t claims = 0;
  uint64_t packets = 0;
  for (const SurveyedHost& host : survey.sites[site_].hosts) {
    if (!answers(host)) continue;
    for (const nlohmann::json& backend : host.status["backends"]) {
      connections += backend["holds"].get<uint64_t>();
      claims += backend["claims"].get<uint64_t>();
      has_heard &= backend["draining"] == true;
    }
  }
  for (const SurveyedForwarder& forwarder : survey.sites[site_].forwarders) {
    if (!answers(forwarder)) continue;
    packets += forwarder.status["counters"]["player_packets"].get<uint64_t>();
    has_heard &= forwarder.status["announcement"] == "withdrawn";
  }
  if (is_unseen)
    return {Stage::kDraining,
            "some of its nodes may run, and do not answer from here; stop them once they have no players"};
  if (connections + claims > 0)
    return {Stage::kDraining,
            fmt::format("its hosts have {} connections and {} claimed ports", connections, claims)};
  if (std::exchange(packets_, packets).value_or(packets) != packets)
    return {Stage::kDraining, "its routers still send it players"};
  if (has_heard) idle_since_ = idle_since.value_or(clock_now());
  if (runs && (!idle_since_ || clock_now() - *idle_since_ < kFailureKnownWithin + kFloorLag))
    return {Stage::kBusy, "its last players may be on their way"};
  return {Stage::kDone, ""};
}

}  // namespace ff
