#include "lab/drill/page.h"

#include <fmt/format.h>

#include <cmath>

#include "control/admin/html.h"
#include "lab/drill/promises.h"
#include "lab/drill/report.h"
#include "lab/scenario/timeline.h"

namespace ff::lab {
namespace {

constexpr double kSliceS = in_seconds(kSlice);
constexpr size_t kMostColumns = 300;
constexpr size_t kMostEventsShown = 40;
constexpr double kWidth = 340;
constexpr double kHeight = 64;

constexpr std::string_view kStyle = R"(
body { font: 14px/1.45 system-ui, sans-serif; color: #1f2933; background: #fff; max-width: 1280px; margin: 24px auto; padding: 0 16px }
h1 { font-size: 22px; margin: 0 0 4px } h2 { font-size: 16px; margin: 20px 0 6px } p { margin: 0 0 14px; color: #52606d }
.held { color: #18794e } .broken { color: #c62828 } .void, .excused { color: #a15c00 }
.plots { width: 100%; border-collapse: collapse } .plots th { font-weight: 600; white-space: nowrap }
svg { display: block; width: 100% } svg text { font-size: 10px; fill: #52606d }
.axis { stroke: #cbd2d9; fill: none } .event { stroke: #1f2933; stroke-dasharray: 2 3; opacity: .25 } .event.major { opacity: .9 }
.limit { stroke: #c62828; stroke-width: 1.2; stroke-dasharray: 4 2 }
.promises { display: grid; grid-template-columns: repeat(auto-fit, minmax(260px, 1fr)); gap: 14px; margin: 14px 0 }
.promises section { border: 1px solid #cbd2d9; border-radius: 6px; padding: 10px 12px } .promises h2, .promises p { margin: 0 }
pre { font-size: 12px; background: #f5f7fa; padding: 10px; margin: 0; overflow-x: auto })";

struct Measure {
  std::string_view title;
  std::string_view colour;
  double (*of)(const Slice&);
  bool is_rate;      // Merged slices give their mean, not their worst.
  double limit = 0;  // Drawn in, unless it is 0.
};

constexpr std::array kMeasures{
    Measure{"Packets delivered, a second", "#3b7dd8",
            [](const Slice& s) { return static_cast<double>(s.packets) / kSliceS; }, true},
    Measure{"Worst added delay, ms", "#e08a1e", [](const Slice& s) { return to_ms(s.worst_added_delay); },
            false, kMostAddedDelay / 1ms},
    Measure{"Resets, a second", "#c62828",
            [](const Slice& s) { return static_cast<double>(s.resets) / kSliceS; }, true}};

// A round number no smaller than `value`.
double round_up(double value) {
  const double unit = std::pow(10, std::floor(std::log10(std::max(value, 1.0))));
  const double step = unit >= 10 && value < 3 * unit ? unit / 2 : unit;
  return step * std::max(1.0, std::ceil(value / step));
}

std::vector<double> columns_of(std::vector<Slice> slices, double duration_s, const Measure& measure) {
  slices.resize(std::max<size_t>(1, std::lround(duration_s / kSliceS)));
  std::vector<double> columns(std::min(slices.size(), kMostColumns));
  for (size_t i = 0; i < columns.size(); ++i) {
    const size_t begin = i * slices.size() / columns.size();
    const size_t count = ((i + 1) * slices.size() / columns.size()) - begin;
    for (const Slice& slice : std::span(slices).subspan(begin, count)) {
      const double value = measure.of(slice);
      columns[i] =
          measure.is_rate ? columns[i] + (value / static_cast<double>(count)) : std::max(columns[i], value);
    }
  }
  return columns;
}

// What befalls a whole site is dark in every row. A lesser event is faint, and only in its own site's row.
std::string marks(const std::vector<Event>& timeline, int site, double duration_s) {
  std::string svg;
  for (const Event& event : timeline) {
    const bool major = action_name(event.action).starts_with("site_") || event.action == Action::kPartition;
    const bool here = event.site == site || event.peer == site || event.site == kNone;
    if (!major && (!here || timeline.size() > kMostEventsShown)) continue;
    svg += fmt::format(R"(<path class="event{}" d="M{:.1f} 0V{}"><title>{}</title></path>)",
                       major ? " major" : "", event.at_ms / 1000 / duration_s * kWidth, kHeight,
                       describe(event));
  }
  return svg;
}

std::string plot(const std::vector<double>& columns, double top, std::string_view colour,
                 const std::string& overlay, double duration_s) {
  std::string path = fmt::format("M0 {}", kHeight);
  for (size_t i = 0; i < columns.size(); ++i) {
    path += fmt::format("V{:.1f}H{:.1f}", kHeight * (1 - (columns[i] / top)),
                        kWidth * static_cast<double>(i + 1) / static_cast<double>(columns.size()));
  }
  std::string svg = fmt::format(
      R"(<svg viewBox="-46 -8 {2} {3}"><path d="{4}V{1}Z" fill="{5}"/><path class="axis" d="M0 0V{1}H{0}"/>)"
      R"(<text x="-4" y="4" text-anchor="end">{6:.0f}</text><text x="-4" y="{1}" text-anchor="end">0</text>)",
      kWidth, kHeight, kWidth + 62, kHeight + 24, path, colour, top);
  const double step_s = round_up(duration_s / 6);
  for (int tick = 0; tick * step_s <= duration_s; ++tick) {
    svg += fmt::format(R"(<text x="{:.1f}" y="{}" text-anchor="middle">{} s</text>)",
                       tick * step_s / duration_s * kWidth, kHeight + 12, tick * step_s);
  }
  return svg + overlay + "</svg>";
}

// A row for each site and a column for each measure, whose plots share one scale.
std::string plots(const Outcome& outcome, const std::vector<Event>& timeline, double duration_s) {
  std::string head;
  std::vector<std::string> rows(outcome.series.by_site.size());
  for (const Measure& measure : kMeasures) {
    head += fmt::format("<th>{}</th>", measure.title);
    std::vector<std::vector<double>> by_site;
    double highest = measure.limit;
    for (const std::vector<Slice>& slices : outcome.series.by_site) {
      highest =
          std::max(highest, std::ranges::max(by_site.emplace_back(columns_of(slices, duration_s, measure))));
    }
    for (size_t site = 0; site < rows.size(); ++site) {
      std::string overlay = marks(timeline, static_cast<int>(site), duration_s);
      if (measure.limit > 0) {
        overlay += fmt::format(R"(<path class="limit" d="M0 {:.1f}H{}"/>)",
                               kHeight * (1 - (measure.limit / round_up(highest))), kWidth);
      }
      rows[site] += fmt::format("<td>{}</td>",
                                plot(by_site[site], round_up(highest), measure.colour, overlay, duration_s));
    }
  }
  std::string table = fmt::format(R"(<table class="plots"><tr><th></th>{}</tr>)", head);
  for (size_t site = 0; site < rows.size(); ++site)
    table += fmt::format("\n<tr><th>Site {}</th>{}</tr>", site, rows[site]);
  return table + "</table>";
}

std::string first_events(const std::vector<Event>& timeline) {
  std::string text = list_events(std::span(timeline).first(std::min(timeline.size(), kMostEventsShown)));
  if (timeline.size() > kMostEventsShown)
    text += fmt::format("and {} more\n", timeline.size() - kMostEventsShown);
  return timeline.empty() ? "none" : text;
}

}  // namespace

std::string render_page(const nlohmann::ordered_json& report, const Outcome& outcome,
                        const std::vector<Event>& timeline) {
  return fmt::format(R"(<!doctype html>
<html lang="en"><meta charset="utf-8"><meta name="viewport" content="width=device-width">
<title>{0}: {1}</title><style>{2}</style>
<h1>{0}, seed {3}: <span class="{1}">{1}</span></h1>
<p>{8}</p>
{7}
<h2>Site by site</h2>
<p>Each row shows the players that the router was sending to that site. Upright lines are events; dark ones befall a whole site. The red line is the limit.</p>
{4}
<h2>Figures</h2><pre>{5}</pre>
<h2>Events</h2><pre>{6}</pre>
</html>
)",
                     html_escaped(report.at("name")), report.at("verdict").get<std::string>(), kStyle,
                     report.at("seed").dump(),
                     plots(outcome, timeline, report.at("duration_ms").get<double>() / 1000),
                     html_escaped(summarize(report)), first_events(timeline), render_promises(report),
                     describe_slow_motion(report));
}

}  // namespace ff::lab
