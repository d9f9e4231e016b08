#include "lab/drill/promises.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "lab/check/story.h"
#include "lab/rules/split_deadline.h"

namespace ff::lab {
namespace {

using Json = nlohmann::ordered_json;

constexpr double kBarWidth = 190;
constexpr double kRowHeight = 17;

struct Row {
  std::string label;
  double value = 0;
};

struct Promise {
  std::string_view title;
  std::vector<Row> rows;
  double limit = 0;
  std::string_view unit;
  std::vector<Row> faults;  // Any of these breaks it.
  std::string remark;
  double missed = 0;  // Deadlines, excused or not.
};

double number(const Json& report, const std::string& path) { return report.at(Json::json_pointer(path)); }

std::vector<Row> spread_of(const Json& report, const std::string& key) {
  return {{"median", number(report, key + "/p50")},
          {"99%", number(report, key + "/p99")},
          {"worst", number(report, key + "/max")}};
}

std::array<Promise, 4> promises_of(const Json& report) {
  const auto at = [&](const std::string& path) { return number(report, path); };
  const auto remark = [&](const std::string& path, std::string_view what, const std::string& deadline) {
    return fmt::format("{:.0f} {}. {:.0f} past the limit, excused or not.", at(path), what,
                       at("/missed/" + deadline));
  };
  std::vector<Row> delays = spread_of(report, "/added_delay_ms");
  delays.push_back({"bystanders", at("/bystander_delay_ms/max")});
  return {{{"1. Connections survive",
            delays,
            to_ms(kMostAddedDelay),
            " ms",
            {{"broken", at("/violations/broken")}, {"late", at("/violations/late")}},
            remark("/connections/moved_survived", "changed site and went on", "delay"),
            at("/missed/delay")},
           {"2. One backend each",
            {{"misrouted", at("/violations/misrouted")},
             {"stray", at("/stray_packets")},
             {"doubled", at("/violations/doubled")}},
            0,
            " packets",
            {{"misrouted", at("/violations/misrouted")},
             {"stray", at("/stray_packets")},
             {"doubled", at("/violations/doubled")}},
            fmt::format("Every packet of {:.0f} connections was checked.", at("/connections/opened"))},
           {"3. The rest are reset",
            spread_of(report, "/reset_ms"),
            at("/reset_after_ms") + to_ms(kMostAnswerTime - 1s),
            " ms",
            {{"blackholed", at("/violations/blackholed")}},
            remark("/connections/reset", "were reset", "reset"),
            at("/missed/reset")},
           {"4. New ones are answered",
            spread_of(report, "/setup_ms"),
            to_ms(kMostAnswerTime),
            " ms",
            {{"unanswered", at("/violations/unanswered")}, {"wrongly refused", at("/wrong_refusals")}},
            remark("/connections/refused", "were refused", "answer"),
            at("/missed/answer")}}};
}

std::string bars(const Promise& promise) {
  const double top =
      std::max({1.0, 1.15 * promise.limit, std::ranges::max(promise.rows, {}, &Row::value).value});
  std::string svg;
  double y = 0;
  for (const Row& row : promise.rows) {
    svg +=
        fmt::format(R"(<text x="-6" y="{0}" text-anchor="end">{1}</text><text x="{2}" y="{0}">{3:.0f}</text>)"
                    R"(<rect y="{4}" width="{5:.1f}" height="11" fill="{6}"/>)",
                    y + 9, row.label, kBarWidth + 6, row.value, y, row.value / top * kBarWidth,
                    row.value > promise.limit ? "#e08a1e" : "#3b7dd8");
    y += kRowHeight;
  }
  return fmt::format(R"(<svg viewBox="-62 -18 300 90">{0}<path class="limit" d="M{1:.1f} -4V{2}"/>)"
                     R"(<text x="{1:.1f}" y="-7" text-anchor="middle">limit {3:.0f}{4}</text></svg>)",
                     svg, promise.limit / top * kBarWidth, y - 2, promise.limit, promise.unit);
}

std::string card(const Promise& promise) {
  std::vector<std::string> faults;
  for (const Row& fault : promise.faults) {
    if (fault.value > 0) faults.push_back(fmt::format("{:.0f} {}", fault.value, fault.label));
  }
  const std::string otherwise = promise.missed > 0 ? "excused" : "held";
  return fmt::format(R"(<section><h2>{}</h2><strong class="{}">{}</strong>{}<p>{}</p></section>)",
                     promise.title, faults.empty() ? otherwise : "broken",
                     faults.empty() ? otherwise : fmt::to_string(fmt::join(faults, ", ")), bars(promise),
                     promise.remark);
}

}  // namespace

std::string render_promises(const Json& report) {
  std::string cards;
  for (const Promise& promise : promises_of(report)) cards += card(promise) + "\n";
  return fmt::format(R"(<div class="promises">{}</div>)", cards);
}

}  // namespace ff::lab
