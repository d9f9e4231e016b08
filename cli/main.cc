// The program flowfabric: the nodes, and the operator's commands.
#include <unistd.h>

#include <cstdio>
#include <filesystem>

#include "commands.h"

namespace ff::cli {
namespace {

void add_commands(CLI::App& app) {
  add_node_commands(app);
  add_handover_command(app);
  add_setup_commands(app);
  add_service_commands(app);
  add_inspect_commands(app);
  add_top_command(app);
  add_why_command(app);
  add_changes_command(app);
  add_backend_commands(app);
  add_block_commands(app);
  add_network_commands(app);
  add_claim_commands(app);
  add_site_commands(app);
  add_site_changes(app);
  for (const LabCommand& command : kLabCommands) command.add_to(app);  // For the help.
}

bool is_lab_command(std::string_view word) {
  return std::ranges::any_of(kLabCommands, [&](const LabCommand& command) { return word == command.name; });
}

int become_the_lab(char** argv) {
  const auto program = std::filesystem::read_symlink("/proc/self/exe").replace_filename("flowfabric-lab");
  execv(program.c_str(), argv);
  std::perror(("flowfabric: this command needs " + program.string()).c_str());
  return kFailed;
}

}  // namespace
}  // namespace ff::cli

int main(int argc, char** argv) {
  if (argc > 1 && ff::cli::is_lab_command(argv[1])) return ff::cli::become_the_lab(argv);
  return ff::cli::run_program(argc, argv, ff::cli::add_commands);
}
