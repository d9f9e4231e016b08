// `flowfabric lab up|exec|do|down`.
#include <iostream>

#include "commands.h"
#include "lab/kernel/commands.h"
#include "lab/scenario/reader.h"

namespace ff::cli {
namespace {

struct LabArguments {
  std::string folder;
  std::string scenario;
  bool bgp = false;
  lab::Words words;
};

void exec(const std::string& folder, const lab::Words& words) {
  const auto mark = std::ranges::find(words, "--");
  if (mark == words.begin() || words.end() - mark < 2) {
    throw InputError("usage: flowfabric lab exec --dir DIR PLACE -- COMMAND...");
  }
  lab::lab_exec(folder, {words.begin(), mark}, {mark + 1, words.end()});
}

}  // namespace

void add_lab_commands(CLI::App& app) {
  CLI::App* group = kLab.add_to(app);
  group->require_subcommand(1);
  const auto arguments = std::make_shared<LabArguments>();
  const auto add = [&](const std::string& name, const std::string& description) {
    CLI::App* command = group->add_subcommand(name, description);
    command->add_option("--dir", arguments->folder, "The lab's folder")->type_name("DIR")->required();
    return command;
  };

  CLI::App* up = add("up", "Start a scenario's topology, and return when it is ready");
  up->add_option("SCENARIO", arguments->scenario, "Only its [topology] and seed are used")->required();
  up->add_flag("--kernel")
      ->description("Players and game servers use the kernel's network stack (the default)");
  // Tests the real announcements and the forwarders' kernel path; no gain was measured. It is off since it
  // needs BIRD, and the simulated router's delay can be chosen. Use it to try a deployment: see
  // journal/kernel-datapath.md.
  up->add_flag("--bgp", arguments->bgp, "Route with BIRD and BFD in place of the simulated router");
  up->callback([arguments] {
    lab::lab_up(lab::read_scenario(arguments->scenario), arguments->folder, arguments->bgp);
  });

  CLI::App* run = add("exec", "Run a program on one of the lab's machines");
  run->prefix_command();
  run->footer(
      "Follow --dir DIR with a place (client, nat-client, router or backend SITE N), --, and the command.");
  run->callback([arguments, run] { exec(arguments->folder, run->remaining()); });

  CLI::App* apply = add("do", "Make one of the drill's events happen now");
  apply->add_option("WORDS", arguments->words, "The event and its keys, such as site_down site=2")
      ->required();
  apply->callback([arguments] { std::cout << lab::lab_do(arguments->folder, arguments->words); });

  add("down", "End the lab and every program in it")->callback([arguments] {
    lab::lab_down(arguments->folder);
  });
}

}  // namespace ff::cli
