// `service`: change and show the fabric's services.
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "commands.h"
#include "control/services/apply.h"
#include "operator_session.h"

namespace ff::cli {
namespace {

struct ApplyChoices {
  double timeout_s = 20;
  bool is_dry_run = false;
  std::set<std::string> only;
  std::vector<std::string> renames;
};

Renames read_renames(const std::vector<std::string>& texts) {
  Renames renames;
  for (const std::string& text : texts) {
    const std::pair<std::string, std::string> names = absl::StrSplit(text, absl::MaxSplits('=', 1));
    if (!is_plain_name(names.first) || !is_plain_name(names.second) || !renames.insert(names).second)
      throw InputError(fmt::format("--rename: expected OLD=NEW, once for each service, found {:?}", text));
  }
  return renames;
}

void apply_file(Session& session, const ApplyChoices& choices) {
  const std::string& path = session.options.target;
  const AppliedServices done =
      apply_services(session.config, read_service_file(read_small_file(path), path),
                     {session.options.force, std::chrono::ceil<Duration>(choices.timeout_s * 1s),
                      choices.is_dry_run, choices.only, read_renames(choices.renames)});
  nlohmann::json facts{{"added", done.added},
                       {"changed", done.changed},
                       {"removed", done.removed},
                       {"renamed", done.renamed},
                       {"token_names", done.token_names}};
  std::string text = done.summary();
  if (choices.is_dry_run) {
    text =
        text.empty() ? "This would change no service." : "Nothing was written. This would have " + text + ".";
    if (done.may_end_connections)
      text += session.options.force
                  ? " That may end live connections."
                  : " The hosts will refuse it if it would end a live connection or a claim.";
    facts["may_end_connections"] = done.may_end_connections;
    return session.report_unconfirmed(text, facts);
  }
  session.confirm(done.version);
  if (text.empty()) text = "the fabric has these services already";
  if (!done.all_nodes_have_them) text += "; some node has yet to read them from etcd";
  for (const auto& [name, token_name] : done.token_names)
    text += fmt::format(
        "\nAn earlier service had the name {}, and its tokens are not this one's. Make new ones with `key "
        "token --claim --service {}`.",
        name, token_name);
  facts["all_nodes"] = done.all_nodes_have_them;
  session.report(text, facts);
  session.trim_log();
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
    const Service& service = record.in_force.services[id];
    rows.push_back(
        {{"number", id}, {"name", service.name}, {"table", table}, {"token_names", token_names_of(service)}});
  }
  session.report(fmt::to_string(fmt::join(tables, "\n")), {{"services", rows}});
}

void update_services(Session& session) {
  const std::set<std::string> changed = session.operations.update_services(session.options.force);
  session.report(changed.empty() ? "the fabric has these services already"
                                 : fmt::format("recorded {}; now give every node the same and restart it",
                                               fmt::join(changed, ", ")),
                 {{"changed", changed}});
}

}  // namespace

void add_service_commands(CLI::App& app) {
  CLI::App& group =
      *app.add_subcommand("service", "Change or show the fabric's services")->require_subcommand(1);
  const auto choices = std::make_shared<ApplyChoices>();
  OperatorCommand apply =
      add_operator_command(group, "apply", "Make a file's services the fabric's, with no restart",
                           [choices](Session& session) { apply_file(session, *choices); });
  apply.target("A file of [[service]] tables, or a node's file").forceable();
  apply->add_flag("--dry-run", choices->is_dry_run, "Say what would change, and write nothing");
  apply
      ->add_option("--only", choices->only, "Leave all services but this one as they are. It may be repeated")
      ->type_name("NAME")
      ->allow_extra_args(false);
  apply->add_option("--rename", choices->renames, "The file's NEW is the service OLD. It may be repeated")
      ->type_name("OLD=NEW")
      ->allow_extra_args(false);
  apply->add_option("--timeout", choices->timeout_s, "Seconds to wait for the nodes at each step")
      ->check(CLI::Range(0.0, 3600.0))
      ->capture_default_str();
  add_operator_command(group, "show", "Print the applied services, as a file for `service apply`",
                       show_services);
  add_operator_command(group, "update", "Make a node file's services the ones that every node must have",
                       update_services)
      .forceable();
}

}  // namespace ff::cli
