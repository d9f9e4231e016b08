// `why`: when and why a player was reset or refused.
#include <absl/strings/ascii.h>
#include <absl/time/clock.h>
#include <fmt/format.h>

#include "commands.h"
#include "control/admin/endings.h"
#include "control/config/toml_reader.h"
#include "operator_session.h"
#include "table.h"

namespace ff::cli {
namespace {

using nlohmann::json;

struct Options : OperatorOptions {
  std::string to;
  std::vector<std::string> admins;
  std::string token_file;
};

struct Nodes {
  std::vector<std::pair<std::string, Endpoint>> in_reach;
  size_t registered = 0;
};

std::string in_words(const json& row) {
  if (row["ending"] == "dropped") return "it sent more than its service's limits.packets_per_second";
  const std::string cause = row["cause"];
  static const std::map<std::string, std::string> kWords{
      {"dead", "its server's host was declared dead"},
      {"gone", "no host had the connection any more"},
      {"cut", "the site that it reached had no way to its server for a second"},
      {"host_retired", "its server's host was retired, or out of touch for too long"},
      {"no_service", "no service has that address, protocol and port"},
      {"no_backend", "no game server took new connections"},
      {"unclaimed", "no server has claimed that port"},
      {"released",
       "its server no longer has that port: the claim was released or lapsed, the server was replaced, or "
       "the service changed"},
      {"closed_port",
       "its server's port is closed: the server has crashed or exited, or the host's firewall rejects it"},
      {"server_reset", "its server reset it, or has crashed or exited"},
      {"vanished_client", "the client answered nothing for five minutes"},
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

Nodes nodes_in_etcd(Session& session) {
  Survey survey = session.survey_what_answers();
  session.surveyor.ask_hosts(survey, [](const HostRecord& /*any*/) { return true; });
  Nodes nodes;
  const auto add = [&](const auto& some) {
    nodes.registered += some.size();
    for (const auto& node : some) {
      if (node.admin && !node.status.is_null()) nodes.in_reach.emplace_back(node.status["name"], *node.admin);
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
    ++nodes.registered;
    if (!status.is_null()) nodes.in_reach.emplace_back(status["name"], own);
  }
  return nodes;
}

Nodes nodes_known_to(const std::vector<std::string>& forwarders, AdminClient& admins) {
  std::vector<AdminClient::Question> questions;
  for (const std::string& text : forwarders) {
    const std::optional<Endpoint> admin = Endpoint::parse(text);
    if (!admin) throw InputError(fmt::format("--admin: expected ADDRESS:PORT, found {:?}", text));
    questions.push_back({*admin, "/targets"});
  }
  const std::vector<json> answers = admins.get(questions, &json::is_array);
  const auto list = std::ranges::find_if(answers, &json::is_array);
  if (list == answers.end())
    throw std::runtime_error(
        "no forwarder at --admin answers, or accepts this as the token that `flowfabric key token` prints");
  Nodes nodes{.registered = list->size()};
  for (const json& node : *list) {
    for (const json& target : node.at("targets"))
      nodes.in_reach.emplace_back(node.at("labels").at("__meta_flowfabric_node"),
                                  Endpoint::parse(target.get<std::string>()).value());
  }
  return nodes;
}

// Times are on this machine's clock, so the nodes' clocks do not matter.
json find_endings(const Options& options, const Nodes& nodes, AdminClient& admins) {
  std::vector<AdminClient::Question> questions;
  questions.reserve(nodes.in_reach.size());
  for (const auto& [name, admin] : nodes.in_reach)
    questions.push_back({admin, fmt::format("/endings?client={}&service={}", options.target, options.to)});
  const absl::Time now = absl::Now();
  const std::vector<json> answers = admins.get(questions);
  std::vector<json> rows;
  size_t with_older = 0;
  for (size_t i = 0; i < answers.size(); ++i) {
    if (answers[i].is_null()) continue;
    if (answers[i].value("has_older", false)) ++with_older;
    for (json row : answers[i]["endings"]) {
      date_ending(row, now);
      row.update({{"by", nodes.in_reach[i].first}, {"reason", in_words(row)}});
      rows.push_back(std::move(row));
    }
  }
  std::ranges::sort(rows, {}, [](const json& row) { return row["time"]; });
  const size_t answered = std::ranges::count_if(answers, &json::is_object);
  return {{"endings", rows},
          {"nodes", nodes.registered},
          {"nodes_silent", nodes.registered - answered},
          {"nodes_with_older", with_older}};
}

json ask_the_fabric(const Options& options) {
  if (options.admins.empty()) {
    if (options.config.empty()) throw InputError("--config is required, or --admin and --token-file");
    Session session(options);
    return find_endings(options, nodes_in_etcd(session), session.surveyor.admins());
  }
  Config reader;
  reader.settings.keys.cluster = {
      readers_key(std::string(absl::StripAsciiWhitespace(read_small_file(options.token_file))))};
  AdminClient admins(std::move(reader));
  return find_endings(options, nodes_known_to(options.admins, admins), admins);
}

void print_ending(const json& row) {
  const auto cell = [&](const char* field) { return cell_text(row[field]); };
  std::string what = cell("ending") + " by";
  if (row["ending"] == "ended") what = "ended at";
  if (row["ending"] == "dropped")
    what = fmt::format("lost packets for {:.1f} s at", row["lasted_ms"].get<double>() / 1000);
  fmt::print("{} {} {} -> {}: {} {}, because {} ({}){}\n", cell("time"), cell("protocol"), cell("client"),
             cell("service"), what, cell("by"), cell("reason"), cell("cause"),
             cell("host").empty() ? "" : "; its server was on " + cell("host"));
}

void show_why(const Options& options) {
  for (const std::string& text : {options.target, options.to}) {
    if (!Ends::parse(text))
      throw InputError(
          fmt::format("expected an IP address, with or without a port, or a network, found {:?}", text));
  }
  if (options.target.empty() && options.to.empty())
    throw InputError("give the player's address, or --to, or both");
  const json report = ask_the_fabric(options);
  if (options.json) {
    print_json(report);
  } else {
    std::ranges::for_each(report["endings"], print_ending);
    if (report["nodes_with_older"] > 0)
      fmt::print("({} of {} nodes left older endings out; ask about fewer addresses or ports)\n",
                 cell_text(report["nodes_with_older"]), cell_text(report["nodes"]));
    if (report["nodes_silent"] > 0)
      fmt::print("({} of {} nodes do not answer from here)\n", cell_text(report["nodes_silent"]),
                 cell_text(report["nodes"]));
  }
  if (report["endings"].empty()) {
    throw std::runtime_error(
        fmt::format("no node in reach remembers resetting or refusing {}; a client that falls silent, or a "
                    "close in good order, leaves no record",
                    options.target.empty() ? "a player of " + options.to : options.target));
  }
}

}  // namespace

void add_why_command(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  CLI::App* command = app.add_subcommand("why", "Show when and why a player was reset, refused or dropped");
  command->add_option("TARGET", options->target, "The player's ADDRESS, ADDRESS:PORT or NETWORK/BITS");
  command->add_option("--to", options->to, "Only the players of this anycast ADDRESS or ADDRESS:PORT");
  CLI::Option* config =
      command->add_option("-c,--config", options->config, "The file of any node of the fabric");
  default_to_own_file(*config);
  config->required(false);
  CLI::Option* admin = command
                           ->add_option("--admin", options->admins,
                                        "In place of a file: a forwarder's admin port. It may be repeated")
                           ->allow_extra_args(false);
  command->add_option("--token-file", options->token_file, "With --admin: a file with the read token")
      ->needs(admin);
  admin->needs("--token-file");
  command->add_flag("--json", options->json, "Print JSON");
  command->callback([options] { show_why(*options); });
}

}  // namespace ff::cli
