#include "control/admin/status_page.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <cmath>
#include <numbers>

#include "control/admin/html.h"

namespace ff {
namespace {

using nlohmann::json;

constexpr std::string_view kStyle = R"(
:root { color-scheme: light dark; --line: #8884; --good: #1a8748; --warn: #b97400; --bad: #d3352b }
body { font: 15px/1.45 system-ui, sans-serif; max-width: 62rem; margin: 1.5rem auto; padding: 0 1rem }
h1 { font-size: 1.4rem; margin: 0 } h2 { font-size: 1rem; margin: 1.5rem 0 .4rem }
small, th, dt { color: GrayText; font-weight: normal }
table { border-collapse: collapse; width: 100% }
th, td { text-align: left; padding: .25rem .9rem .25rem 0; border-bottom: 1px solid var(--line) }
td, dd { font-variant-numeric: tabular-nums }
.sites td, .sites th { white-space: nowrap } .sites { flex-basis: 32rem }
dl, main { display: flex; flex-wrap: wrap; gap: 0 2.5rem } dd { margin: 0; font-size: 1.4rem }
section { flex: 1 1 24rem; overflow-x: auto } .wide { flex-basis: 100% }
.good { color: var(--good) } .warn { color: var(--warn) } .bad { color: var(--bad) }
svg { width: 100%; max-height: 17rem } line { stroke: currentColor; stroke-width: 2 }
circle { fill: currentColor } text { fill: CanvasText; font-size: 13px; text-anchor: middle }
line.warn, line.bad { stroke-dasharray: 5 5 }
)";

// Every piece of the status passes through here on its way into the page.
std::string text(const json& value) {
  return html_escaped(value.is_string() ? value.get<std::string>() : value.dump());
}

std::string marked(std::string_view tone, const json& value) {
  return fmt::format("<span class=\"{}\">{}</span>", tone, text(value));
}

std::string_view tone_of(const json& site) {
  if (site["health"] == "alive") return "good";
  return site["health"] == "dead" ? "bad" : "warn";
}

std::string row(const std::vector<std::string>& cells, std::string_view tag = "td") {
  return fmt::format("<tr><{0}>{1}</{0}></tr>", tag, fmt::join(cells, fmt::format("</{0}><{0}>", tag)));
}

std::string section(std::string_view title, const std::string& content, std::string_view style = "") {
  return fmt::format("<section class=\"{}\"><h2>{}</h2>{}</section>", style, title, content);
}

std::string table(const std::vector<std::string>& headings, const std::string& rows) {
  return rows.empty() ? "<small>None.</small>"
                      : fmt::format("<table>{}{}</table>", row(headings, "th"), rows);
}

std::string figure(std::string_view label, const json& value, const json& total = nullptr) {
  return fmt::format("<div><dt>{}</dt><dd>{}{}</dd></div>", label, text(value),
                     total.is_null() ? "" : fmt::format(" <small>of {}</small>", text(total)));
}

std::string sites_table(const json& sites) {
  std::string rows;
  for (const json& site : sites) {
    rows += row({text(site["name"]), text(site.value("standing", "member")),
                 marked(tone_of(site), site["health"]),
                 site["settled"] ? "caught up" : marked("warn", "not caught up"), text(site["forwarders"]),
                 text(site["hosts"]), fmt::format("{:.1f} ms", site["round_trip_us"].get<double>() / 1000)});
  }
  return table({"Site", "Standing", "Health", "Seats", "Forwarders", "Hosts", "Round trip"}, rows);
}

// The sites on a circle, with this forwarder's way to each.
std::string links_picture(const json& sites, size_t own) {
  const auto place = [&](size_t site, double radius) {
    const double angle = 2 * std::numbers::pi * static_cast<double>(site + sites.size() - own) /
                         static_cast<double>(sites.size());
    return std::pair{std::lround(-1.5 * radius * std::cos(angle)), std::lround(-radius * std::sin(angle))};
  };
  std::string lines;
  std::string dots;
  for (size_t site = 0; site < sites.size(); ++site) {
    const size_t hop = sites[site]["next_hop"];
    const auto [x, y] = place(site, 90);
    const auto [from_x, from_y] = place(hop == site ? own : hop, 90);
    lines += fmt::format(R"(<line class="{}" x1="{}" y1="{}" x2="{}" y2="{}"/>)",
                         hop == site ? tone_of(sites[site]) : "warn", from_x, from_y, x, y);
    dots += fmt::format(R"(<circle class="{}" cx="{}" cy="{}" r="{}"/><text x="{}" y="{}">{}{}</text>)",
                        tone_of(sites[site]), x, y, site == own ? 11 : 8, x, y < 0 ? y - 15 : y + 27,
                        text(sites[site]["name"]),
                        hop == site ? "" : fmt::format(" (through {})", text(sites.at(hop)["name"])));
  }
  return fmt::format(R"(<svg viewBox="-220 -125 440 255" role="img" aria-label="Links">{}{}</svg>)", lines,
                     dots);
}

std::string forwarder_part(const json& status) {
  const json& sites = status["sites"];
  const auto alive =
      std::count_if(sites.begin(), sites.end(), [](const json& site) { return site["health"] == "alive"; });
  return fmt::format(
      "<dl class=\"wide\">{}{}{}{}{}</dl>{}{}",
      figure(fmt::format("Sites alive (quorum {})", text(status["quorum"])), alive, sites.size()),
      figure("Connections known here", status["active_votes"], status["max_flows"]),
      figure("Routes in use", status["cached_routes"]),
      figure("Seats caught up", status["seats_caught_up"], status["seats"]),
      figure("Hosts accepting", status["hosts_accepting"], status["hosts"]),
      section("Sites", sites_table(sites), "sites"),
      section("Links from here", links_picture(sites, status["self"]["site"])));
}

std::string agent_part(const json& status) {
  std::string rows;
  for (const json& backend : status["backends"]) {
    rows += row({text(backend["name"]), text(backend["service"]), text(backend["weight"]),
                 backend["healthy"] ? marked("good", "healthy") : marked("bad", "failing"),
                 backend["draining"] ? marked("warn", "draining") : "", text(backend["holds"])});
  }
  return fmt::format(
      "<dl class=\"wide\">{}</dl>{}", figure("Connections", status["holds"], status["max_flows"]),
      section("Backends", table({"Backend", "Service", "Weight", "Health", "Drain", "Connections"}, rows),
              "wide"));
}

std::string events_table(const json& events) {
  std::string rows;
  for (const json& event : events) {
    const int64_t age_s = event["age_s"];
    rows += row({age_s < 120 ? fmt::format("{}&nbsp;s&nbsp;ago", age_s)
                             : fmt::format("{}&nbsp;min&nbsp;ago", age_s / 60),
                 text(event["text"])});
  }
  return table({"When", "What"}, rows);
}

std::string counters_table(const json& counters) {
  std::string rows;
  for (const auto& [family, value] : counters.items()) {
    for (const auto& [cause, count] : value.items()) {
      if (count != 0)
        rows += row({text(absl::StrReplaceAll(family, {{"_", " "}})), text(cause), text(count)});
    }
  }
  return table({"Since the start", "Cause", "Count"}, rows);
}

// What a forwarder knows to be wrong beyond itself, the worst first.
std::string fabric_faults(const json& status) {
  if (!status.contains("sites")) return "";
  const json& sites = status["sites"];
  std::vector<std::string> faults;
  const auto votes = [](const json& site) { return site["health"] == "alive" && site["settled"]; };
  if (status["quorum"] > std::count_if(sites.begin(), sites.end(), votes) ||
      status.value("spare_votes", 0) < 0)
    faults.push_back(marked("bad", "too few sites vote"));
  for (const json& site : sites) {
    if (site["health"] == "alive" || site.value("standing", "") == "removed") continue;
    faults.push_back(marked(tone_of(site), fmt::format("site {} is {}", site["name"].get<std::string>(),
                                                       site["health"].get<std::string>())));
  }
  if (status["hosts_accepting"] == 0) faults.push_back(marked("bad", "no host takes new connections"));
  return fmt::to_string(fmt::join(faults, " and "));
}

std::string headline(const json& status) {
  std::string state = status["ready"] ? marked("good", "ready") : marked("bad", "not ready");
  if (status["draining"]) state = marked("warn", "draining");
  if (const std::string faults = fabric_faults(status); !faults.empty()) {
    if (status["ready"]) state = marked("warn", "serving");
    state += ", but " + faults;
  }
  std::string html = fmt::format("<h1>{} {}: {}</h1><small>flowfabric {}, membership revision {}</small>",
                                 text(status["role"]), text(status["name"]), state, text(status["version"]),
                                 text(status["revision"]));
  for (const char* problem : {"why_not_ready", "etcd_trouble", "reload_refusal", "service_difference"}) {
    if (!status.value(problem, "").empty()) html += fmt::format("<p>{}</p>", marked("warn", status[problem]));
  }
  if (const std::vector<std::string> peers = status.value("broken_paths", json::array()); !peers.empty())
    html += fmt::format(
        "<p>{}</p>", marked("warn", fmt::format("The direct path is broken to: {}", fmt::join(peers, ", "))));
  return html;
}

}  // namespace

std::string status_page(const json& status) {
  return fmt::format(
      R"(<!doctype html><html lang="en"><meta charset="utf-8"><meta name="viewport" content="width=device-width">)"
      R"(<meta http-equiv="refresh" content="2"><title>flowfabric {}</title><style>{}</style>{}<main>{}{}{}</main></html>)",
      text(status["name"]), kStyle, headline(status),
      status["role"] == "agent" ? agent_part(status) : forwarder_part(status),
      section("Recent events", events_table(status["events"])),
      section("Counters", counters_table(status["counters"])));
}

}  // namespace ff
