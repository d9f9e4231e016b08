#include "lab/scenario/event_reader.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <set>

#include "control/config/config.h"
#include "membership/panels.h"

namespace ff::lab {
namespace {

constexpr double kMaxStepMs = 10 * 365 * 24 * 3600e3;

// Which words a key takes in place of a number: each takes those before it too.
enum class Words : uint8_t { kOnlyRandom = 1, kAlsoAll, kAlsoLeader };

int read_target(const TomlValue& value, size_t count, Words words = Words::kOnlyRandom) {
  if (!value.is_text()) return static_cast<int>(value.integer(0, static_cast<int64_t>(count) - 1));
  std::vector<std::string_view> names{"random", "all", "leader"};
  names.resize(static_cast<size_t>(words));
  if (std::ranges::count(names, value.text()) == 0) {
    value.fail(fmt::format("expected a number without quotes, or \"{}\"; found {:?}",
                           fmt::join(names, "\" or \""), value.text()));
  }
  return std::array{kRandom, kAll, kLeader}.at(value.choice(names));
}

std::optional<double> read_optional_time(const TomlValue& value) {
  return value.present() ? std::optional(value.number(0, kMaxTimeMs)) : std::nullopt;
}

int read_peer(const TomlValue& value, const Event& event, int sites, Words words = Words::kOnlyRandom) {
  const int peer = read_target(value, sites, words);
  if (peer >= 0 && peer == event.site) value.fail("must differ from `site`");
  return peer;
}

std::vector<int> read_side(const TomlValue& value, int sites) {
  std::set<int> side;
  for (const TomlValue& site : value.list(1, sites - 1))
    side.insert(static_cast<int>(site.integer(0, sites - 1)));
  return {side.begin(), side.end()};
}

void read_targets(const TomlValue& table, int sites, Event& event) {
  switch (event.action) {
    case Action::kPartition:
      event.sites = read_side(table["sites"], sites);
      return;
    case Action::kSetCopies:
      event.count = static_cast<int>(table["copies"].integer(kFewestCopies, kMaxSites));
      return;
    case Action::kControlCrash:
      event.member = read_target(table["member"], sites, Words::kAlsoLeader);
      return;
    case Action::kFlood:
      event.site = read_target(table["site"], sites, Words::kAlsoAll);
      return;
    case Action::kForwarderCrash:
    case Action::kForwarderRestart:
    case Action::kForwarderUpgrade:
    case Action::kForwarderPause:
      event.site = read_target(table["site"], sites, Words::kAlsoAll);
      event.forwarder = read_target(table["forwarder"], kMaxForwardersPerSite, Words::kAlsoAll);
      return;
    case Action::kPathCut:
    case Action::kStarve:
      event.site = read_target(table["site"], sites);
      if (table["backend"].present()) {
        event.backend = read_target(table["backend"], kMaxBackendsPerSite, Words::kAlsoAll);
      } else {
        event.forwarder = read_target(table["forwarder"], kMaxForwardersPerSite, Words::kAlsoAll);
      }
      return;
    case Action::kAgentRestart:
    case Action::kAgentUpgrade:
    case Action::kBackendDrain:
    case Action::kBackendWeight:
    case Action::kBackendClaim:
    case Action::kBackendCrash:
      event.backend = read_target(table["backend"], kMaxBackendsPerSite, Words::kAlsoAll);
      event.site = read_target(table["site"], sites, Words::kAlsoAll);
      return;
    default:
      event.site = read_target(table["site"], sites);
  }
}

std::optional<double> read_length(const TomlValue& table, Action action) {
  switch (action) {
    case Action::kSitePause:
    case Action::kForwarderPause:
    case Action::kFlood:
    case Action::kStarve:
      return table["for_ms"].number(0, kMaxTimeMs);
    case Action::kSiteIsolate:
    case Action::kSiteDrain:
    case Action::kPartition:
    case Action::kLinkCut:
    case Action::kLinkDegrade:
    case Action::kPathCut:
    case Action::kReplicationLag:
    case Action::kMembershipLag:
    case Action::kRouteShift:
      return read_optional_time(table["for_ms"]);
    case Action::kAgentRestart:
    case Action::kForwarderRestart:
      return table["restart_after_ms"].number(0, kMaxTimeMs, 0);
    case Action::kForwarderCrash:
    case Action::kBackendCrash:
    case Action::kControlCrash:
      return read_optional_time(table["restart_after_ms"]);
    default:
      return std::nullopt;
  }
}

void read_details(const TomlValue& table, int sites, Event& event) {
  switch (event.action) {
    case Action::kSiteUp:
      event.disk = static_cast<Disk>(table["disk"].choice({"kept", "old", "empty"}, 0));
      break;
    case Action::kForwarderCrash:
      event.disk = table["disk"].choice({"kept", "empty"}, 0) == 0 ? Disk::kKept : Disk::kEmpty;
      break;
    case Action::kLinkCut:
      event.peer = read_peer(table["peer"], event, sites);
      event.one_way = table["one_way"].flag(false);
      break;
    case Action::kLinkDegrade:
      event.peer = read_peer(table["peer"], event, sites);
      event.loss = table["loss"].number(0, 1, 0);
      event.one_way = table["one_way"].flag(false);
      event.delay_ms = table["delay_ms"].number(0, kMaxTimeMs, 0);
      break;
    case Action::kReplicationLag:
    case Action::kMembershipLag:
      event.delay_ms = table["lag_ms"].number(0, kMaxTimeMs);
      break;
    case Action::kPathCut:
      event.peer = read_peer(table["peer"], event, sites, Words::kAlsoAll);
      event.peer_forwarder =
          static_cast<int>(table["peer_forwarder"].integer(0, kMaxForwardersPerSite - 1, kAll));
      event.way = static_cast<Way>(table["way"].choice({"both", "in", "out"}, 0));
      event.one_tuple = table["one_tuple"].flag(false);
      break;
    case Action::kRouteShift:
      event.peer = read_peer(table["to"], event, sites);
      event.share = table["share"].number(0, 1);
      break;
    case Action::kBackendAdd:
      event.count = static_cast<int>(table["count"].integer(1, kMaxBackendsPerSite, 1));
      break;
    case Action::kBackendWeight:
      event.weight = static_cast<uint32_t>(table["weight"].integer(0, kMaxWeight));
      break;
    case Action::kBackendClaim:
      event.port = static_cast<uint16_t>(table["port"].integer(1, UINT16_MAX));
      break;
    case Action::kStarve:
      event.delay_ms = table["wait_ms"].number(1, 1000);
      event.run_ms = table["run_ms"].number(0.1, 1000);
      break;
    case Action::kClockStep:
      event.by_ms = table["by_ms"].number(-kMaxStepMs, kMaxStepMs);
      break;
    case Action::kFlood:
      event.kind = static_cast<FloodKind>(table["kind"].choice({"syn", "ack", "garbage", "udp"}));
      event.per_s = table["per_s"].number(0, kMaxRatePerS);
      event.twice = table["twice"].flag(false);
      break;
    default:
      break;
  }
}

// A shell strips quotes, so a bare word is taken for text.
std::string as_toml_line(std::string_view assignment) {
  const size_t equals = assignment.find('=');
  if (equals == std::string_view::npos)
    throw InputError(fmt::format("expected key=value, found {:?}", assignment));
  const std::string_view value = assignment.substr(equals + 1);
  const bool is_word =
      value.empty() || (absl::ascii_isalpha(value.front()) && value != "true" && value != "false");
  return is_word ? fmt::format("{}={:?}\n", assignment.substr(0, equals), value)
                 : fmt::format("{}\n", assignment);
}

}  // namespace

Event read_action(const TomlValue& table, int sites) {
  const size_t action = table["do"].choice({kActionNames.begin(), kActionNames.end()});
  Event event{.action = static_cast<Action>(action)};
  if (!table["do"].is_text() || table["do"].text() != action_name(event.action)) {
    table.members();  // Without an action, nothing can be said of the other keys.
    return event;
  }
  read_targets(table, sites, event);
  event.for_ms = read_length(table, event.action);
  read_details(table, sites, event);
  return event;
}

Event parse_action(const std::string& action, const std::vector<std::string>& assignments, int sites) {
  std::string text = fmt::format("do={:?}\n", action);
  for (const std::string& assignment : assignments) text += as_toml_line(assignment);
  const TomlFile file(text, "argument");
  Event event = read_action(file.root(), sites);
  file.finish();
  return event;
}

}  // namespace ff::lab
