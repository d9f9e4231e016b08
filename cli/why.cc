// `why`: when and why a player was reset or refused.
#include <absl/time/clock.h>
#include <fmt/format.h>

#include "commands.h"
#include "control/admin/endings.h"
#include "operator_session.h"
#include "table.h"

namespace ff::cli {
namespace {

using nlohmann::json;

std::string in_words(const std::string& cause) {
  static const std::map<std::string, std::string> kWords{
      {"dead", "its server's host was declared dead"},
      {"gone", "no host had the connection any more"},
      {"cut", "the site that it reached had no way to its server for a second"},
      {"host_retired", "its server's host was retired, or out of touch for too long"},
      {"no_service", "no service has that address, protocol and port"},
      {"no_backend", "no game server took new connections"},
      {"table_full", "a table was full"},
      {"conflict", "the sites did not agree on a server"},
      {"dead_host",
       "the host that was chosen for it, or that last had its address and port, died or fell silent"},
      {"busy", "the fabric was overloaded"},
      {"limited", "its address had most of a crowded table, or it met a limit in [service.limits]"},
      {"blocked", "its address is blocked; see `flowfabric block list`"},
      {"timeout", "a majority of the sites, or the host, did not answer in time"},
      {"unanswered", "its host did not answer it: a firewall there drops it, or the server accepts no more"},
      {"backstop", "the forwarder failed while it opened the connection"}};
  const auto found = kWords.find(cause);
  return found == kWords.end() ? cause : found->second;
}

// Every node that answers, with its name.
std::vector<std::pair<std::string, Endpoint>> nodes_in_reach(Session& session, size_t& registered) {
  Survey survey = session.survey_what_answers();
  session.surveyor.ask_hosts(survey, [](const HostRecord& /*any*/) { return true; });
  std::vector<std::pair<std::string, Endpoint>> nodes;
  const auto add = [&](const auto& some) {
    registered += some.size();
    for (const auto& node : some) {
      if (node.admin && !node.status.is_null()) nodes.emplace_back(node.status["name"], *node.admin);
    }
  };
  for (const SurveyedSite& site : survey.sites) {
    add(site.forwarders);
    add(site.hosts);
  }
  const Config& config = session.config;
  if (survey.revision == Revision::kNone && config.admin) {
    fmt::print(stderr, "So only the node of {} is asked.\n", config.path.string());
    const Endpoint own = reachable_admin(*config.admin, config.node.address);
    const json status = session.surveyor.admins().get({{own, "/status"}}).front();
    ++registered;
    if (!status.is_null()) nodes.emplace_back(status["name"], own);
  }
  return nodes;
}

// Times are on this machine's clock, so the nodes' clocks do not matter.
json find_endings(Session& session) {
  size_t registered = 0;
  const auto nodes = nodes_in_reach(session, registered);
  std::vector<AdminClient::Question> questions;
  questions.reserve(nodes.size());
  for (const auto& [name, admin] : nodes)
    questions.push_back({admin, "/endings?client=" + session.options.target});
  const absl::Time now = absl::Now();
  const std::vector<json> answers = session.surveyor.admins().get(questions);
  std::vector<json> rows;
  for (size_t i = 0; i < answers.size(); ++i) {
    if (answers[i].is_null()) continue;
    for (json row : answers[i]["endings"]) {
      const absl::Time at = now - absl::Milliseconds(row["age_ms"].get<int64_t>());
      row.update({{"time", absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", at, absl::UTCTimeZone())},
                  {"by", nodes[i].first},
                  {"reason", in_words(row["cause"])}});
      rows.push_back(std::move(row));
    }
  }
  std::ranges::sort(rows, {}, [](const json& row) { return row["time"]; });
  const size_t answered = std::ranges::count_if(answers, &json::is_object);
  return {{"endings", rows}, {"nodes", registered}, {"nodes_silent", registered - answered}};
}

void print_ending(const json& row) {
  const auto cell = [&](const char* field) { return cell_text(row[field]); };
  fmt::print("{} {} {} -> {}: {} by {}, because {} ({}){}\n", cell("time"), cell("protocol"), cell("client"),
             cell("service"), cell("ending"), cell("by"), cell("reason"), cell("cause"),
             cell("host").empty() ? "" : "; its server was on " + cell("host"));
}

void show_why(Session& session) {
  const std::string& client = session.options.target;
  if (!parse_client(client))
    throw InputError(fmt::format("expected an IP address, with or without a port, found {:?}", client));
  const json report = find_endings(session);
  if (session.options.json) {
    print_json(report);
  } else {
    std::ranges::for_each(report["endings"], print_ending);
    if (report["nodes_silent"] > 0)
      fmt::print("({} of {} nodes do not answer from here)\n", cell_text(report["nodes_silent"]),
                 cell_text(report["nodes"]));
  }
  if (report["endings"].empty())
    throw std::runtime_error("no node in reach remembers resetting or refusing " + client);
}

}  // namespace

void add_why_command(CLI::App& app) {
  add_operator_command(app, "why", "Show when and why a player was reset or refused", show_why)
      .target("The player's ADDRESS, or ADDRESS:PORT");
}

}  // namespace ff::cli
