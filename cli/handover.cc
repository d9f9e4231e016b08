// `handover`: have this host's node start the installed program, and wait until that has taken over.
#include <fmt/format.h>

#include <thread>

#include "commands.h"
#include "io/clock.h"
#include "operator_session.h"
#include "table.h"

namespace ff::cli {
namespace {

using nlohmann::json;

// The node gives its successor 30 s to get ready, and a large one then needs some for its state.
constexpr Duration kHandoverPatience = 120s;
// A successor gets the admin port once its predecessor has ended.
constexpr Duration kNewProcessAnswersWithin = 10s;

json await_successor(AdminClient& admins, const AdminClient::Question& question, const json& before) {
  Time heard_at = clock_now();
  for (const Time end = heard_at + kHandoverPatience; clock_now() < end; std::this_thread::sleep_for(50ms)) {
    json state = admins.get({question}).front();
    const bool is_old = !state.is_null() && state.at("process") == before.at("process");
    if (!state.is_null() && !is_old && state.at("has_taken_over")) return state;
    if (is_old && state.at("under_way") == 0 && state.at("failures") > before.at("failures"))
      throw std::runtime_error("no new process has taken over\n" +
                               state.at("last_failure").get<std::string>());
    if (is_old) heard_at = clock_now();
    if (clock_now() > heard_at + kNewProcessAnswersWithin)
      throw std::runtime_error(state.is_null() ? "the node no longer answers; see its log"
                                               : "the node has restarted instead; see its log");
  }
  throw std::runtime_error("the handover has not ended in time, and may still do so; see the node's log");
}

void hand_over(const std::string& path, bool as_json) {
  const Config config = read_config(path, ServiceNames::kAny);
  if (!config.admin) throw InputError(path + ": node.admin is not set; send the node SIGUSR2 instead");
  AdminClient admins(config);
  const AdminClient::Question question{reachable_admin(*config.admin, config.node.address), "/handover"};
  const json before = json::parse(admins.post(question));
  const json after = await_successor(admins, question, before);
  if (as_json)
    return print_json({{"process", after.at("process")},
                       {"version", after.at("version")},
                       {"former_process", before.at("process")},
                       {"former_version", before.at("version")}});
  fmt::print("Process {} ({}) has taken over from process {} ({}).\n", cell_text(after.at("process")),
             cell_text(after.at("version")), cell_text(before.at("process")),
             cell_text(before.at("version")));
}

}  // namespace

void add_handover_command(CLI::App& app) {
  const auto path = std::make_shared<std::string>();
  CLI::App* command = app.add_subcommand(
      "handover", "Have a node hand over to the installed program, and say if that worked");
  default_to_own_file(*command->add_option("FILE,-c,--config", *path, "The node's file"));
  const CLI::Option* as_json = command->add_flag("--json")->description("Print JSON");
  command->callback([path, as_json] { hand_over(*path, !as_json->empty()); });
}

}  // namespace ff::cli
