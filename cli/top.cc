// `top`: the whole fabric, live in a terminal.
#include <absl/time/clock.h>
#include <fmt/format.h>
#include <unistd.h>

#include <cmath>
#include <thread>

#include "commands.h"
#include "control/operate/top_report.h"
#include "io/clock.h"
#include "operator_session.h"
#include "status_lines.h"
#include "table.h"

namespace ff::cli {
namespace {

using nlohmann::json;

struct TopOptions {
  double interval_s = 1;
  std::optional<uint32_t> count;
};

// etcd is needed only for the list of nodes, so the view goes on with the last list while etcd is away.
class LiveSurvey {
 public:
  explicit LiveSurvey(Session& session) : session_(session), last_(session.survey_what_answers()) {
    session.surveyor.ask_live_hosts(last_);
  }

  json next_report() {
    const Survey before = last_;
    read_nodes();
    if (last_.revision == Revision::kNone) {
      last_ = session_.surveyor.without_etcd();
    } else {
      session_.surveyor.ask_live_forwarders(last_, before.view);
      session_.surveyor.ask_live_hosts(last_);
    }
    json report = top_report(before, last_, ask_for_busiest());
    report["etcd_reachable"] = has_etcd_;
    return report;
  }

 private:
  void read_nodes() {
    if (clock_now() < retry_at_) return;
    has_etcd_ = false;
    retry_at_ = clock_now() + 15s;
    try {
      last_ = session_.surveyor.read(impatient_);
    } catch (const etcd::Unavailable&) {
      return;
    } catch (const HistoryLost&) {
      return;
    }
    has_etcd_ = true;
    retry_at_ = {};
  }

  std::vector<json> ask_for_busiest() {
    std::vector<AdminClient::Question> questions;
    for (const SurveyedSite& site : last_.sites) {
      for (const SurveyedHost& host : site.hosts) {
        if (host.admin && !host.status.is_null()) questions.push_back({*host.admin, "/busiest"});
      }
    }
    return session_.surveyor.admins().get(questions);
  }

  Session& session_;
  Operator impatient_{session_.config, 2s};
  Survey last_;
  bool has_etcd_ = false;
  Time retry_at_{};
};

// With short headings, and figures such as 1.5M.
void print_figures(const json& rows, const std::vector<std::pair<std::string, std::string>>& columns) {
  json shown = json::array();
  for (const json& row : rows) {
    json& cells = shown.emplace_back();
    for (const auto& [heading, field] : columns) cells[heading] = abbreviated(row[field]);
  }
  std::vector<std::string> headings;
  std::ranges::transform(columns, std::back_inserter(headings), [](const auto& one) { return one.first; });
  fmt::print("\n");
  print_table(shown, headings);
}

void print_causes(std::string_view title, const json& causes) {
  std::vector<std::string> parts;
  for (const json& cause : causes)
    parts.push_back(fmt::format("{} {}", cell_text(abbreviated(cause["per_s"])), cell_text(cause["name"])));
  if (parts.empty()) parts.emplace_back("none");
  fmt::print("{} a second: {}.\n", title, fmt::join(parts, ", "));
}

void print_top(const json& report) {
  fmt::print("{}  ", absl::FormatTime("%H:%M:%SZ", absl::Now(), absl::UTCTimeZone()));
  if (report["nodes"] > 0)
    fmt::print("{} of {} nodes answer.", cell_text(report["nodes_heard"]), cell_text(report["nodes"]));
  if (report["etcd_reachable"] == false)
    fmt::print(" etcd does not answer, so {}.",
               report["nodes"] > 0 ? "new nodes are missing" : "the nodes are not known");
  fmt::print("\n");
  print_figures(report["sites"], {{"site", "name"},
                                  {"health", "health"},
                                  {"voting", "voting"},
                                  {"draining", "draining"},
                                  {"packets/s", "packets_in_per_s"},
                                  {"connections", "connections"},
                                  {"opened/s", "opened_per_s"}});
  fmt::print("\n");
  print_status_lines(report);
  print_causes("Resets", report["reset_connections"]);
  print_causes("Refusals", report["refused_connections"]);
  print_causes("Dropped packets", report["dropped_packets"]);
  print_figures(report["services"], {{"service", "name"},
                                     {"connections", "connections"},
                                     {"packets/s in", "packets_in_per_s"},
                                     {"bytes/s in", "bytes_in_per_s"},
                                     {"packets/s out", "packets_out_per_s"},
                                     {"bytes/s out", "bytes_out_per_s"}});
  for (const std::string kind : {"addresses", "ports"})
    print_figures(
        report[kind],
        {{"busiest " + kind, "name"}, {"~packets/s", "packets_per_s"}, {"~connections", "connections"}});
}

void show_top(Session& session, const TopOptions& options) {
  if (std::isnan(options.interval_s)) throw InputError("--interval: expected a number");
  const bool is_live = isatty(STDOUT_FILENO) == 1 && !session.options.json;
  const uint32_t count = options.count.value_or(is_live ? 0 : 1);
  LiveSurvey survey(session);
  for (uint32_t shown = 0; count == 0 || shown < count; ++shown) {
    std::this_thread::sleep_for(options.interval_s * 1s);
    const json report = survey.next_report();
    if (is_live) fmt::print("\x1b[H\x1b[J");
    session.options.json ? fmt::print("{}\n", report.dump()) : print_top(report);
    if (std::fflush(stdout) != 0) return;
  }
}

}  // namespace

void add_top_command(CLI::App& app) {
  const auto options = std::make_shared<TopOptions>();
  const OperatorCommand top =
      add_operator_command(app, "top", "Show the whole fabric's health and traffic, live",
                           [options](Session& session) { show_top(session, *options); });
  top->add_option("--interval", options->interval_s, "Seconds between views (default 1)")
      ->check(CLI::Range(0.1, 3600.0));
  top->add_option("--count", options->count,
                  "How many views; 0 for no end. Default: no end in a terminal, else 1");
}

}  // namespace ff::cli
