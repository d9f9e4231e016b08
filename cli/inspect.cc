// `status` and `flow`: the commands that only look.
#include <fmt/format.h>

#include <future>
#include <thread>

#include "commands.h"
#include "control/claim_request.h"
#include "control/etcd/member_revisions.h"
#include "control/operate/flow_search.h"
#include "control/operate/reports.h"
#include "control/operate/safety.h"
#include "io/clock.h"
#include "operator_session.h"
#include "status_lines.h"
#include "table.h"

namespace ff::cli {
namespace {

using nlohmann::json;

void print_panels(const json& report, const Settings& own) {
  if (report["copies"].is_null() || report["copies"] == 0) return;
  const size_t copies = report["copies"];
  const size_t roll = report["roll"];
  if (copies < roll) {
    print_table(report["panels"], {"anchor", "voters", "shards", "voting", "quorum"});
    fmt::print("\n");
  }
  if (report["panels_in_place"] == false) {
    fmt::print("Votes are moving between sites.\n");
  } else if (copies != std::min(own.founding_panels().copies, roll)) {
    fmt::print(
        "The fabric keeps {} copies, whatever this file says; `flowfabric site copies` changes that.\n",
        copies);
  }
}

void print_status(const json& report, const Settings& own) {
  print_table(report["sites"], {"name", "health", "voting", "draining", "forwarders", "hosts", "backends",
                                "seats", "seats_caught_up", "votes"});
  fmt::print("\n");
  print_panels(report, own);
  print_status_lines(report);
}

// Whenever seats move, as when a dark site's are emptied, the other sites' reports lag for a moment.
Survey settled_survey(Session& session) {
  const auto is_settling = [](const Survey& survey) {
    if (survey.view.is_null() || has_quorum(survey)) return false;
    const auto alive = std::ranges::count_if(survey.view["sites"],
                                             [](const json& site) { return site["health"] == "alive"; });
    return std::cmp_greater_equal(alive, survey.quorum());
  };
  Survey survey = session.survey_what_answers();
  for (const Time end = clock_now() + 2s; is_settling(survey) && clock_now() < end;) {
    std::this_thread::sleep_for(100ms);
    survey = session.survey_what_answers();
  }
  return survey;
}

void show_status(Session& session) {
  // Beside the survey, so that a dark member adds no wait.
  auto behind = std::async(std::launch::async, etcd::members_behind, session.config.etcd);
  Survey survey = settled_survey(session);
  if (survey.revision != Revision::kNone) {
    survey.etcd_alarm = session.operations.etcd_alarm();
    survey.etcd_machines = session.operations.client().cluster().machines;
  }
  session.surveyor.ask_live_hosts(survey);
  survey.etcd_members_behind = behind.get();
  const json report = fabric_report(survey);
  session.options.json ? print_json(report) : print_status(report, session.config.settings);
  if (report["has_quorum"] != true) throw CLI::RuntimeError(kFailed);
}

struct ReadyOptions {
  bool must_be_own = false;
  bool need_only_answer = false;
};

void check_ready(Session& session, const ReadyOptions& options) {
  const Config& config = session.config;
  if (!config.admin) throw InputError(config.path.string() + ": this needs node.admin");
  const json status = session.surveyor.admins()
                          .get({{reachable_admin(*config.admin, config.node.address), "/status"}})
                          .front();
  if (status.is_null()) throw std::runtime_error("the node does not answer");
  if (options.must_be_own && status.value("pid_namespace", "") != pid_namespace())
    throw std::runtime_error("the node runs in another container");
  if (!options.need_only_answer && status["ready"] != true)
    throw std::runtime_error(fmt::format("the node is not ready: {}", status.value("why_not_ready", "")));
  session.report_unconfirmed("ready", {{"ready", true}});
}

Endpoint read_endpoint(const std::string& text) {
  const std::optional<Endpoint> endpoint = Endpoint::parse(text);
  if (!endpoint)
    throw InputError(
        fmt::format("expected ADDRESS:PORT, like 192.0.2.1:5000 or [2001:db8::1]:5000, found {:?}", text));
  return *endpoint;
}

void print_flow(const json& flow) {
  const std::string host = flow["host"];
  std::string owner = host + ", whose agent does not answer from here";
  if (flow["held"] == true) owner = fmt::format("{}/{}", host, cell_text(flow["backend"]));
  if (flow["held"] == false) owner = fmt::format("none; {} has votes but does not hold it", host);
  fmt::print("{} {} -> {} (shard {})\nBackend: {}\n", cell_text(flow["protocol"]), cell_text(flow["client"]),
             cell_text(flow["service"]), cell_text(flow["shard"]), owner);
  print_table(flow["sites"], {"site", "home", "knows", "votes"});
}

struct FlowOptions {
  std::string service;
  std::string protocol;
};

void show_flow(Session& session, const FlowOptions& options) {
  std::optional<Protocol> protocol;
  if (!options.protocol.empty()) protocol = options.protocol == "tcp" ? Protocol::kTcp : Protocol::kUdp;
  const std::vector<Flow> flows = possible_flows(
      session.with_applied_services().settings.services, read_endpoint(session.options.target),
      options.service.empty() ? std::nullopt : std::optional(read_endpoint(options.service)), protocol);
  Survey survey = session.survey();
  session.surveyor.ask_hosts(survey, [](const HostRecord& /*any*/) { return true; });
  const json found = find_flows(survey, session.surveyor.admins(), flows);
  if (session.options.json) {
    print_json(found);
  } else {
    for (const json& flow : found) print_flow(flow);
  }
  if (found.empty())
    throw std::runtime_error("no home in reach knows a connection from " + session.options.target);
}

}  // namespace

void add_inspect_commands(CLI::App& app) {
  add_operator_command(app, "status", "Show the sites, the quorum, and whether a site could be lost now",
                       show_status);
  const auto probe = std::make_shared<ReadyOptions>();
  OperatorCommand ready =
      add_operator_command(app, "ready", "Fail unless the file's node is ready, as a container's probe",
                           [probe](Session& session) { check_ready(session, *probe); });
  ready->add_flag("--own", probe->must_be_own, "It must also run in this container");
  ready->add_flag("--running", probe->need_only_answer, "It need only answer, whatever faults it has");
  const auto options = std::make_shared<FlowOptions>();
  OperatorCommand flow = add_operator_command(app, "flow", "Find a player's connection",
                                              [options](Session& session) { show_flow(session, *options); });
  flow.target("The player's ADDRESS:PORT");
  flow->add_option("--to", options->service, "The ADDRESS:PORT that the player connects to");
  flow->add_option("--protocol", options->protocol, "Default: both")->check(CLI::IsMember({"tcp", "udp"}));
}

}  // namespace ff::cli
