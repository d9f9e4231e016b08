// `service`: change and show the fabric's services.
#include <fmt/format.h>

#include "commands.h"
#include "control/services/apply.h"
#include "operator_session.h"

namespace ff::cli {
namespace {

void apply_file(Session& session, double timeout_s) {
  const std::string& path = session.options.target;
  const AppliedServices done =
      apply_services(session.config, read_service_file(read_small_file(path), path),
                     {session.options.force, std::chrono::ceil<Duration>(timeout_s * 1s)});
  session.confirm(done.version);
  std::vector<std::string> parts;
  for (const auto& [verb, names] :
       {std::pair{"added", done.added}, {"changed", done.changed}, {"removed", done.removed}}) {
    if (!names.empty()) parts.push_back(fmt::format("{} {}", verb, fmt::join(names, ", ")));
  }
  for (const auto& [from, to] : done.renamed) parts.push_back(fmt::format("renamed {} to {}", from, to));
  if (parts.empty()) parts.emplace_back("the fabric has these services already");
  if (!done.all_nodes_have_them) parts.emplace_back("some node has yet to read them from etcd");
  session.report(fmt::to_string(fmt::join(parts, "; ")), {{"added", done.added},
                                                          {"changed", done.changed},
                                                          {"removed", done.removed},
                                                          {"renamed", done.renamed},
                                                          {"all_nodes", done.all_nodes_have_them}});
}

void show_services(Session& session) {
  const ServiceRecord record = read_service_record(session.config);
  if (!record.proposed.services.empty())
    fmt::print(stderr, "A change is proposed. If no `service apply` is running, run one to end it.\n");
  if (!record.is_applied())
    throw Refused("no services have been applied, so those of the nodes' files are in force");
  std::vector<std::string> tables;
  nlohmann::json rows = nlohmann::json::array();
  for (size_t id = 0; id < record.in_force.tables.size(); ++id) {
    const std::string& table = record.in_force.tables[id];
    if (table.empty()) continue;
    tables.push_back("[[service]]\n" + table);
    rows.push_back({{"number", id}, {"name", record.in_force.services[id].name}, {"table", table}});
  }
  session.report(fmt::to_string(fmt::join(tables, "\n")), {{"services", rows}});
}

void update_services(Session& session) {
  const std::set<std::string> changed = session.operations.update_services();
  session.report(changed.empty() ? "the fabric has these services already"
                                 : fmt::format("recorded {}; now give every node the same and restart it",
                                               fmt::join(changed, ", ")),
                 {{"changed", changed}});
}

}  // namespace

void add_service_commands(CLI::App& app) {
  CLI::App& group =
      *app.add_subcommand("service", "Change or show the fabric's services")->require_subcommand(1);
  const auto timeout_s = std::make_shared<double>(20);
  add_operator_command(group, "apply", "Make a file's services the fabric's, with no restart",
                       [timeout_s](Session& session) { apply_file(session, *timeout_s); })
      .target("A file of [[service]] tables, or a node's file")
      .forceable()
      ->add_option("--timeout", *timeout_s, "Seconds to wait for the nodes at each step")
      ->check(CLI::Range(0.0, 3600.0))
      ->capture_default_str();
  add_operator_command(group, "show", "Print the applied services, as a file for `service apply`",
                       show_services);
  add_operator_command(group, "update", "Make a node file's services the ones that every node must have",
                       update_services);
}

}  // namespace ff::cli
